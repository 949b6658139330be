"""Archives in an object store, with the nodes' files as a cache. See journal/archive-tier.md."""
