# A node of an earlier release stopped the upgraded cluster

**Found by** two independent testers (models).

**How it showed.** One host missed the upgrade and started 0.4.0 once. It took a run's new option for damage and marked the store as stale, so all upgraded nodes answered 503. A node of 0.5.0 opened an upgraded directory and store, and accepted records.

**Cause.** No value that every start reads had a later format version, and the directory's version had not changed since 0.5.0.

**Fix.** The first replica of this release stores the key `generation` again, in format version 5. Releases 0.4.0 and 0.5.0 decode that key before their first write, and compare its revision in every commit. So they exit at a start, also with `--recover-metadata` or on an empty directory, and a running process commits nothing more. The directory's version is 6.

A start by mistake must not stop an earlier cluster. So a directory of another cluster or node upgrades no store, and an empty one waits while other nodes last ran an earlier release.

**What failed.** A running node of 0.4.0 or 0.5.0 does not exit: it retries every `ConfigurationError` of a poll, and fails `/readyz`. The values that end such a process are a later generation or a later epoch of its node. The first makes it rewrite its table, and the second makes its disk count as old, so neither was built. A running replica of this release does exit beside a later one.

**Cost.** The format. In a rolling upgrade, which the manual excludes, the earlier nodes stop creating and sealing runs at the first upgraded node. A cluster that has lost all of its disks must start once with its earlier release.

**Tests.** `tests/metadata/test_store_upgrade.py`, `test_running_node_exits_once_a_later_release_upgrades_the_store` in `tests/cluster/test_upgrade.py`, and `tests/storage/test_identity.py`.
