"""A replica's start: how far its disk is trusted, and how it obtains what it lacks.

`startup` takes a new *epoch*, a number that distinguishes this process from the node's earlier
ones, and compares the disk with its checkpoints. `repair` then pulls each unfinished stream from
the peers, and continues to do so for batches that the replica misses later. `resumption` and
`cluster_restore` cover a start without the metadata store, and that of a restored cluster.
"""
