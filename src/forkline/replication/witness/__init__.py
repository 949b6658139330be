"""The nodes' copies of the metadata, which detect and repair a metadata store that has lost writes.

etcd orders every change of a run, but it can be emptied or restored from a snapshot, and a run
could then be sealed twice. So the nodes also store each change, and compare the store with their
copies. docs/protocol.md has the argument. The modules use these terms:

    witness     a replica in its role as a holder of such copies (`store_witness`, `witness_store`)
    home group  the nodes that witness a run ID, wherever the run's records are (`homes`)
    slot        one of 1,024 hash buckets of run IDs. Each belongs to one home group
    handoff     the move of slots to another group (`handoff`)
    vote        a witness's reply that it has stored a value, or that it has no copy of a run
    confirmed   stored by a majority of the home group and of each unarchived stream. Clients are
                told only confirmed values (`confirmation`)
    includes    one value of a run includes another if it is equal or a later one of its history
    anchors     the newest two writes that a node has stored. It checks that the store has them
    admitted    a disk that may lack earlier votes is admitted, and votes again, once it has copied
                its slots from a store that the other nodes of its group have checked
    stale       a store that lacks a write which some node has witnessed. Every commit then fails
    generation  one history of the store. A *recovery* rebuilds a stale store from the nodes'
                copies, and begins the next generation (`metadata_recovery`)
    lost disk   a disk that an operator has decided to continue without. The runs of which it
                may have known more are *marked*, and report it in `lost_disks` (`missing_disks`)
"""
