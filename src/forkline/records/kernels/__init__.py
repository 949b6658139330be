"""Compiled conversion between JSON text and stored records.

These kernels may decline a record, but never judge it: the pure Python code in `canonical` defines
the bytes and produces every error. `tests/records/fuzz.py` compares the two.
"""
