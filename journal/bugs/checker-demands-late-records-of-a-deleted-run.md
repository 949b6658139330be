# The simulator reported lost late records of a deleted run

**Found by** seed 110003571, at commit e5d1350b.

**How it showed.** "The recovery has lost a late stream that a remaining disk had", after a forced recovery on five nodes.

**Cause.** It was the checker's. Two disks had a second late stream of the run. The other three had continued on a restored store, where a client deleted the run. The recovery rightly chose the tombstone, which that
majority had stored. The checker excuses a seal that a tombstone lacks, and did not excuse a late stream.

**Fix.** A late stream is not required of a run that the store has as deleted. The seed then passes every other check at that commit.
