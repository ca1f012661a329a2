# A damaged Parquet file gave wrong tokens

A model tester changed one bit of a file with page checksums, and `prepare-data` wrote other tokens in 4 of 8 trials. `pyarrow` verifies checksums only on request,
which the reader now makes: 0 of 8. A file without checksums has no such protection. The cost was not measured.

The test is `test_damaged_parquet_page_is_refused_by_its_checksum`.
