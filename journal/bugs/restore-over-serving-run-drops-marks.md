# A restore over a serving run dropped its marks

**Found by** an independent tester (a model).

**How it showed.** A later manifest had `may_lack_pin` or `lost_disks`. Its restore over the run of an earlier one succeeded without the first, and for a sealed run without both.

**Cause.** Only a new run took `may_lack_pin`, and only an open one `lost_disks`.

**Fix.** A restore that adds records or a seal is provably later, and sets both. Any other adds its late records, and then fails if the run lacks a mark. Setting it could undo the return of the disks, or an unpin.

**Cost.** Repeating such a restore after an unpin, or after the disks' return, exits with 4.

**Test.** `tests/backup/test_backup_restorer.py`.
