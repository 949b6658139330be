"""A node's files: the write-ahead log of batches, and the archives of closed streams.

A *batch* holds records of one stream, and is opaque here. `log` appends batches to *segment* files
(`segment`), and `batch_store` indexes them by stream. `archive_store` lists the archive files.
All of them use a `Disk` (`disk`), which the simulator replaces.
"""
