# `NAME-valid.txt` was trained on beside `NAME-train.txt`

**Found by** a model tester, with the file names of TinyStories. `prepare-data` read both without a message, although the manual says that such a directory is an error.

**Cause.** The name of a text file is often a title, such as "The Turing Test", so a split's name inside it did not count.

**Fix.** It counts if another name has the same prefix before `train`. My first version needed the whole name to match, and a second model tester passed it with shards, compression and `_dev`. The second looked only at a name's first such word, and a third tester passed it with `pre-training-valid.txt`. `test_text_file_beside_its_training_split_is_refused` has both cases.

**Cost.** A source that named such a directory is now refused, and needs a pattern.

**Later finds.** A fourth tester showed that `prepare-data` read `unit-test-train.jsonl` with `unit-test-valid.jsonl`, because both looked like evaluation data, and refused `web-dev-train.jsonl` beside `web-train.jsonl`.
The last split's name in a file name now decides. `StoriesValid.txt` and `s_testset.jsonl` count too. `corpus_valid.txt` beside `corpus.txt` still looks like a title.
The tests are `has_a_split_word` and `earlier_split_word`.

**A regression of that change.** A fifth model tester showed that `TrainStation.txt` beside `TestCricket.txt` was refused, and that `tinystories-valid.txt` beside `TinyStories-train.txt` and `wiki_valid_no_train_overlap.txt` were read.
Names were cut at every capital, and any later `train` hid a split's name. Now they are cut only before a split's name that no letter follows, and only a final `train` directly after the name hides it.
The cost is that `web-dev-docs-train.jsonl` beside `web-train.jsonl` needs a pattern again. The tests are `titles_that_begin` and two cases of the first test.

**Open.** A sixth model tester showed that `Train_station.txt` beside `Test_cricket.txt` is refused, which 0.6.0 accepted. Only the text before the split's name is compared.
Comparing the rest too would accept `s-valid.txt` beside `s-train-00.txt.gz`, so the refusal stays: `titles_with_separators` is expected to fail.
