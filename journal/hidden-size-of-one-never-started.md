# A hidden size of 1 never started

A model tester's sweep of odd shapes found it. One channel gives the checksum no signal, so no codec was checkable, and the last stage's verifier failed on an empty list.
With `weight_gradient = "auto"`, the configuration is now refused. `test_hidden_size_without_a_checkable_codec_is_refused` shows it.
