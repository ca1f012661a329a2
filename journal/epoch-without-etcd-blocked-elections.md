# An epoch that never reached etcd blocked every election

Suspected by an independent model tester of the ledger, from the code, and then reproduced on virtual time.

A leader sent its `Epoch` to a mirror, but failed before etcd stored it. Another mirror lost its promise with an old disk, and a
second leader, with etcd as its witness, confirmed records in a lower epoch. When the first mirror returned, its log ranked
highest, lacked those records, and conflicted with every other.

An `Epoch` goes to etcd before any other log, so etcd knows every epoch that any log has. It costs one more round trip in a
failover.

Test: `test_epoch_that_never_reached_etcd_outranks_no_confirmed_record`.
