"""The metadata store: etcd, or SQLite served through the same protocol on one machine.

The store holds one value for each run and each node, and no record. `model` defines those values.
`registry` lists the keys and changes them, always by compare-and-swap. It uses a `KeyValueStore`
(`store`), which `etcd` implements. Other packages read runs through
`forkline.replication.witness.confirmation`, which also detects a store that has lost writes.
"""

from forkline.metadata.etcd import open_store

__all__ = ["open_store"]
