# Large options blocked a seal for good

**Found by** an independent tester (a model).

**Symptom.** A run with a megabyte of `stratum_weights` was created, and then stayed `sealing`, because etcd refused its result. A larger creation got 500.

**Cause.** Names are limited in characters, and etcd's requests in bytes.

**Fix.** A creation refuses over 400 KiB of options, which is above the largest in ASCII. A restore takes any stored run.

**Test.** `test_largest_options_labels_and_result_fit_etcd` seals the largest run on a real etcd.
