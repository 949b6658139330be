"""The leaderless quorum protocol. It receives its disk, network and clock as parameters.

A *stream* is a grow-only set of batches of records on a fixed group of replicas. An append is
acknowledged once a majority has fsynced it. To close a stream, a node *fences* a majority, which
then acknowledges nothing more, and takes the union of their batches. Any two majorities share a
node, so that union has every acknowledged batch. docs/protocol.md has the whole protocol.

Start with these modules:

    appender        an ingress process sends batches to the replicas
    replica         a replica stores and lists them
    quorum          waiting for a majority of replies
    quorum_reader   reading and fencing a stream

The subpackages keep that argument valid when data is lost: `disks` and `recovery` for a node's
disk, and `witness` for the metadata store.
"""
