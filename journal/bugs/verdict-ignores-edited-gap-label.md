# A node's verdict ignored an edited `incomplete_import` label

**Found by** an independent tester (a model), and a developer (a model) from the code.

**How it showed.** A run that got the label after its creation, as `runs submit --allow-incomplete` sets it, won a comparison in the cluster.

**Cause.** The comparison read the labels of the creation.

**Fix.** It reads the current labels. A node's archive, on which a gate passed too, stores those that the run has when it is built.

**Wrong guess.** The first fix took an open run's labels from the node's cache; the same tester showed that.

**Cost.** A comparison reads each open run from etcd. In an outage it takes 2 s longer, and names no winner.

**Test.** `tests/cluster/test_run_labels.py`, and `test_archive_has_the_edited_gap_label` in `tests/cli/commands/test_gate_exports.py`.
