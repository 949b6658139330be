# Uploads never finished on a slow uplink

**Found by** an independent tester (a model).

**How it showed.** A backup of 18 MB at 250 KiB/s exited with 6 after sending 93 MB.

**Cause.** obstore's idle timeout of 60 s also runs while a request's body is sent.

**Fix.** Bodies of more than 256 KiB use a client with a timeout of 20 minutes, in backups and in nodes.

**Cost.** A bucket that hangs during such an upload is noticed after 20 minutes. A backup with 240 MiB in flight needs about 200 KiB/s.

**Test.** `test_upload_may_take_longer_than_the_idle_timeout` in `tests/archives/tier/test_remote_object_store.py`.
