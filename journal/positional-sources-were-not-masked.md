# `data.mask_documents` was ignored for sources of release 0.5.0

A model tester upgraded a run and set the mask. The loss was 0.2088, where `transformers` with the mask gives 0.0000.

The positional splits passed arrays of tokens to `Windows`, which lost their index. They now pass ranges of the shard, as the content split does, and so copy no tokens.
These rules are a stored format, so I compared the windows before and after on 1,500 random sources and splits: all were equal.

The test is `test_positional_split_keeps_the_document_boundaries`.
