# `/readyz` passed while etcd rejected the nodes' certificate

**Found by** an independent tester (a model), with a real etcd that restarted with another client CA.

**How it showed.** Every creation got 503, and all three nodes stayed ready.

**Cause.** A node tells a refusal from an outage by etcd's `/health`, which needs the same certificate.

**Fix.** A handshake that fails on a certificate at every member that is up counts as a refusal, whichever side rejects it.

**Cost.** The nodes are also unready if etcd's own certificate has expired. A proxy that closes the connection without an alert still looks like an outage.

**Test.** `test_rejected_certificate_is_a_refusal` in `tests/metadata/test_member_health.py`.
