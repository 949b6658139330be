"""Authenticated request and reply between the processes of a cluster.

Protocol code calls a `Transport` (`transport`). `peers` and `server` implement its two sides on
TCP. A `NodeContext` (`node_context`) gives a process that transport and the metadata store.
"""
