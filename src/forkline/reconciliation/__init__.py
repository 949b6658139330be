"""The background loops that keep a replica's disk in line with the metadata store.

`reconciler` runs the loops. `run_reconciler` does the work that a changed run needs, and `sweeper`
finds the runs that need work because the disk or the membership has changed. `catch_up` and
`redundancy_check` decide whether the node is ready, which means that another node may stop.
"""
