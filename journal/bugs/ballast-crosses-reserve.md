# The ballast's growth made a disk count as full

**Found by** an independent tester (a model).

**How it showed.** By reading the code. In a unit test, 2 MiB of ballast took 17 MiB of free space below a reserve of 16 MiB, as an upgrade can.

**Cause.** The ballast grew while half of the reserve stayed free.

**Fix.** It does not grow if that would cross the reserve. It still grows below the reserve, where records are refused anyway.

**Cost.** A node within the missing ballast's size of its reserve lacks that ballast if another program fills the disk at once.

**Test.** `tests/storage/test_ballast.py`.
