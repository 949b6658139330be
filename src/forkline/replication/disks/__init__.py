"""What a node records about its own disk, so that a start detects lost writes.

A disk can be emptied, restored from a backup or cloned while its node is down. A replica on such a
disk must not count toward a quorum for batches that it no longer has. So each replica records how
far its log is durable in a *checkpoint*: in the metadata store, on the disk (`local_checkpoint`)
and in the machine's memory (`hosts`). `disk_history` derives from those how far a disk is trusted.
"""
