# The export of a sealed run needed its late records

**Found by** a review of the export's marks.

**How it showed.** In an etcd outage, a sealed run with one late record could not be exported.

**Cause.** The export's mark names the number of late records, and counting them needs etcd and the late streams.

**Fix.** After 2 s the mark omits the number. An independent tester (a model) found the same count in `runs export`, which
now gives up after one `--timeout`.

**Cost.** Such an export stays incomplete for a gate, even beside the export of the late records.

**Test.** `tests/cluster/test_metadata_loss.py`.
