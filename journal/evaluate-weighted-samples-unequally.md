# `evaluate` weighted equal samples unequally, and tokenized text unlike the run

A model tester found both, in plain use.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| 2.0317 "on 158 held-out samples", and 2.0220 with `--samples 158` | 256 samples wrapped around the held-out part, so 98 counted twice | The samples of a source share its weight equally. Dropping the repetitions alone would have changed a mixture's weights | `test_evaluate_counts_no_sample_twice` |
| `--data valid.txt` gave 4.47, and the same text as a token file 3.73 | Nothing recorded `--parse-special-tokens`, so separators became ordinary text | The token file and the ledger's data version record it | `test_evaluate_parses_special_tokens_like_the_data_of_the_run` |

Files and runs of 0.6.0 lack the record, and the option cannot be inferred, because a parsed separator is usually also the end token. They need a token file for `--data`.

A second model tester found two gaps. The option came from the newest revision, so an earlier step's loss went from 3.73 to 4.48 after a revision with conversations. It now comes from the step's last revision with text.
The run's own held-out loss still repeated samples, and reported 32 where 16 exist. It now schedules at most as many as all sources hold out. In a mixture, a tiny source's samples still repeat to keep its weight.
