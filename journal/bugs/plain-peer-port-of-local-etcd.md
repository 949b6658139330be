# A local etcd from 0.1.0 kept a plain HTTP peer port

**Found by** a review of the access control.

**How it showed.** Any web page could send a POST to that port.

**Cause.** Members store each other's URLs, so the scheme of a directory was never changed.

**Fix.** The first start registers both schemes for every member, records the new one, and restarts the members with
TLS. An interruption at any step leaves members that reach each other.

**Rejected.** Replacing the URLs: the members would lose their quorum before the last update.

**Cost.** One more start of etcd, once. Members keep the unused HTTP URL.

**Test.** `tests/migrations/test_etcd_peer_urls.py`.
