# A data revision could change the encoding

Suspected by an independent model tester, and reproduced with `local`.

**Symptom.** A revision replaced all sources with the output of a tokenizer that had the same vocabulary and no merges. The run accepted it.

**Cause.** Encodings were compared only among the current sources. The ledger had only the vocabulary's fingerprint.

**Fix.** `DataVersion` has the hash of the encoding, and a revision must keep it.

**Cost.** One more field in the record. Token files of 0.4.0 have no such hash, and are not compared.

**Test.** `test_data_revision_cannot_change_the_encoding_of_all_sources`.
