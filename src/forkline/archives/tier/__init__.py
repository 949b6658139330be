"""Archives in an object store, with the nodes' files as a cache. See journal/archive-tier.md.

`archive_tier` assembles the parts. `object_reconciler` uploads an archive, reads it back and
commits its key, after which `archive_cache` may evict the file. `metadata_backup` also writes the
runs' metadata to the bucket, so that a new cluster can be restored from the bucket alone.
"""
