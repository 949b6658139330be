# A restore with hard-linked markers passed for a current disk

**Found by** an independent reviewer (a model) of [the markers](file-times-misjudge-restores.md).

**How it showed.** A backup took `markers/` as hard links, and the other files as copies. After a power loss and a restore of both, the disk counted as current. With a second damaged disk, a seal could omit acknowledged records.

**Cause.** A marker proves its value by the inode in its name. A hard link keeps an earlier name with that same inode.

| Option | Outcome |
|---|---|
| Let the ctimes decide if a marker has several links | Not built. Deleting the backup hides the links, and a `cp -al` of current files would count as a restore |
| Also keep the value in the inode, as its size or mtime | Not built. It needs a second fsync for each commit |
| Invalidate an inode at the first write after it has gained a link | Chosen |

**Fix.** After each rename, the node reads the marker's link count. Above 1, it creates a new marker, and extends the old file to one byte before it removes it. Every link shows that size, and a marker with a size is a copy. A link without a later write stays valid, as its value is still the last one.

**Cost.** One `stat` for each write of a marker, and four more fsyncs for the first write after a link. A crash between those leaves two markers, so the ctimes decide.

**Limit.** Links that an earlier release has written past stay undetected.

**Tests.** `test_restore_with_hard_linked_markers_is_detected` in `tests/replication/disks/test_restore_markers.py`, and `test_hard_link_is_an_original_only_until_the_next_write` in `tests/storage/test_name_marker.py`.
