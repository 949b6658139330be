"""The archives of closed streams: building, copying, verifying and placing them.

Once a stream is closed, its batches in the log are replaced by one *archive* file of its distinct
records. One replica builds it (`archive_producer`), and the others copy it (`archive_transfer`).
The replicas take such turns by *rank*, their position in an order that all of them derive alike
(`archive_placement`). When nodes join or leave, `archive_mover` moves the file. Start with
`archive_manager`, which chooses the next step for each stream.
"""
