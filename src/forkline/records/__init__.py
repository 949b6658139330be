"""Worker records: validation, canonical encoding, batches, archives and files.

A *stored record* is the canonical binary form of a record, and its hash is the record's ID.
`record_layout` defines the bytes. `validation` and `canonical` produce them in pure Python, and
`kernels` do the same faster. `ingest` is the entry point for untrusted input, and `formats` has
the containers of stored records.

Importing this package loads neither NumPy nor Numba.
"""

from forkline.records.record import Record

__all__ = ["Record"]
