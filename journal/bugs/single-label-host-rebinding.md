# A page could reach a node without a secret through a single-label name

Recorded by a model in [access-control.md](../access-control.md).

**Symptom.** A page at `http://machine:7400` whose name came to resolve to loopback passed the `Host` check, and had every permission.

**Cause.** Any name without a dot counted as local, for the sake of container names. The local network can answer for such names.

**Fix.** Such a name is refused if the request comes from a browser. `Origin` and `Sec-Fetch-Site` alone would miss a same-origin GET
over plain HTTP, so `Accept-Language` counts too: by the Fetch standard, a browser adds it unless the page has set it. This was tested
with those headers, not with a browser. Refusing the names for all clients would have broken every container set-up.

**Cost.** A browser, or Node's `fetch`, needs an IP address, `localhost`, the `--advertised-host` or a secret.

**Test.** `tests/server/test_access.py`.
