"""Containers of stored records: batches, blocks, archives, rosters and `Partial`."""
