# An export was reset although its reader exceeded the minimum rate

Found by an independent tester (a model).

**Symptom.** Readers at 20 and 32 KiB/s lost an export of 40 MB after 1.0 and 8.3 MB. The documented minimum is 16 KiB/s.

**Cause.** The deadline allowed only for the bytes in the ingress's own buffer. Megabytes wait ahead of those in the socket buffers and
in the client, and the ingress sees no progress while they are read.

**Fix.** Every written byte moves the deadline, by its time at the minimum rate. The credit is limited to 8 MiB, or a reader that
stalled after a gigabyte would keep its export for 18 hours. The idle and closing timeouts, which could cut off a response's last
4 KiB, wait for the same time.

**Cost.** A stalled reader can hold one of the 16 exports of an ingress for 512 s longer.

**Test.** `tests/server/http/test_limits.py`.
