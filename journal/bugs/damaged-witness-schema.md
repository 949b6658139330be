# A damaged schema in the witness table caused a crash loop

**Found by** an independent tester (a model), on 0.3.0.

**How it showed.** With the high bit of one byte of the schema text flipped in `witness.sqlite3`, the replica failed at every
start. The file was never renamed and filled again.

**Cause.** SQLite quotes the byte in its error message, so Python raises `UnicodeDecodeError` instead of `sqlite3.Error`.

**Fix.** Both errors count as damage, here and in the SQLite store of a local cluster.

Flipping 2,744 bits of a table of two rows, one at a time, then raised no other error and caused no hang. But 28 flips hid
rows without any error, which is [another bug](damaged-witness-file-hides-runs.md).

**Cost.** None.

**Test.** `test_schema_that_is_not_utf_8_is_reported_as_damage` in `tests/storage/test_sorted_table.py`.
