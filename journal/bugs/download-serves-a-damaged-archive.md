# `GET /v1/runs/ID/archive` served a damaged, cut or empty file with 200

**Found by** two independent testers (models), on real processes.

**How it showed.** After a flipped bit on one node, every download from it had the damage, and no repair began. A truncated or deleted file gave a complete reply with half of the bytes, or none.

**Cause.** The route forwarded chunks unverified, and took a short read for the end.

**Fix.** The node checks each frame's checksum, the footer and the run's digest while it streams, in constant memory. A failure is reported to the holder, which repairs its file. Within the first MiB the
download continues from another replica. Later it is aborted, because the replicas' files differ, and the next request gets an intact one. Verifying the file beforehand would read it twice, and would
still miss damage in between.

**Cost.** One XXH3 pass over each download, and one more peer call.

**Tests.** `tests/records/formats/test_archive_format.py`, and `test_download_takes_an_intact_copy_and_starts_a_repair` in `tests/cluster/test_maintenance.py`.
