# `evaluate --data` did not use the run's data settings

Model testers found that it printed 3.8716 where `transformers` with the run's document mask gives 2.8435, and 4.4998 for text whose token file gives 3.7891.

It built a default `DataConfig`, and took the checkpoint's tokenizer with its default end token. That tokenizer could also lack the data's added tokens.
It now changes only the sources of the run's `[data]`, and shares `find_run_tokenizer` with `export`. Both scripts now give the expected values.

By reading: `evaluate --data` and `prepare-data` read a directory's `train` and `test` files together. `init` refuses any evaluation file, but these two commands
must accept a directory that has only such files, so they refuse the mixture.

The tests are in `tests/deployment/test_chat_run.py`. The fix has no cost on a step's path.
