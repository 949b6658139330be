# Ordinary system errors stopped a node

**Found by** an independent tester (a model). It showed the first six rows on real processes; the others were found by reading.

| How it showed | Cause | Fix |
|---|---|---|
| Crashes or 507 with a read-only or full temporary directory | SQLite spilled a statement's journal there | `temp_store = MEMORY` |
| A large roster got 500 without one | The parser's subprocess used temporary files | Memory files. A pipe would take the interpreter lock for every block |
| `EMFILE` in a scrub marked intact archives as damaged | Every `OSError` counted as corruption | A lack of descriptors or memory is `unavailable` |
| An empty kernel cache file stopped every start | Numba does not fsync its cache, and raises `EOFError` | An unreadable entry is a miss, and a failed save is ignored |
| Crashes if the data directory's parent had mode 0711 | Each listing opened the parent to fsync it | Skip a parent that cannot be opened |
| A reducer logged 100 lines a second while its replica was down | A failed poll skipped its delay | Wait 1 s |
| Five quick exits would end the restarts of a unit | systemd's default start limit | `StartLimitIntervalSec=0` |
| SQLite before 3.32, or a Python without `os.memfd_create`, would fail | Use of `iif` and of that function | `CASE`, and one call of the C library |

**Cost.** The kernel cache replaces a private attribute of Numba's dispatcher. A large document's copy takes memory while it is parsed.

**Unchanged.** `EIO` on a read of the log ended the replica without marking damage, until [a later fix](bad-sector-crash-loops-a-node.md).
A hard descriptor limit below `--max-connections` is not refused, because nodes with few clients work under it;
a failed `accept` is logged and retried.

**Tests.** `tests/node/test_system_errors.py` and `tests/reduce/partitions/test_tailer.py`. The use of `iif` has none, because it needs an old SQLite.
