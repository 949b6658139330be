# A replaced host upgraded a running cluster

**Found by** an independent tester (a model). It was in no release.

**Symptom.** A host whose node had been replaced started with 0.6.0 beside a running cluster of 0.5.0. It upgraded the metadata store, so every creation and seal got 503 until all nodes were upgraded.

**Cause.** Only a removed node or an empty directory waited for the upgrade. The old host's directory has an identity, and its name is a member.

**Fix.** A directory also waits if the store names another one for its node, or if it has `superseded.marker`.

**Limit.** An unmarked copy of a member's directory has the member's ID, and still upgrades the store. So does an empty directory of a cluster's only node.

**Test.** `test_only_the_current_directory_of_a_member_upgrades_the_store`.
