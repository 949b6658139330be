# Tokens and browser access

## Problem

Sandboxes run untrusted code and send 40,000 requests for each run. Authorization must cost almost
nothing, work while etcd is down, and confine a sandbox to its own run.

## Options

| Option | Verdict |
|---|---|
| Random tokens stored in etcd | Revocable, but puts etcd, or a cache that goes stale, on the acknowledgement path |
| JWT | Adds a dependency and algorithm negotiation, and no third party verifies these tokens |
| Client certificates | A certificate for each run, and TLS even where it is too expensive ([http-layer.md](http-layer.md)) |
| **Claims signed with HMAC-SHA-256** | 10 us to verify once, then cached. No state. Cannot be revoked singly |

Only the last was built and measured. A cached request keeps its claims, and their expiry is checked
on every use; a test expires a token between two byte-identical requests.

A submit token cannot read even its own run. A provisional result would tell an agent under
evaluation how its siblings scored.

## A node without a secret

Any web page can POST to loopback without a preflight, and the server accepts any `Content-Type`
because curl and urllib label JSON as a form. So the node checks `Origin` and `Sec-Fetch-Site`. DNS
rebinding defeats both, so it also checks `Host`. Allowing only `localhost` would refuse container
and tunnel names. Rebinding from the internet needs a name in public DNS, which has a dot, so IP
addresses and single-label names are allowed. The remaining risk is an attacker who controls
single-label name resolution on the local network; a secret removes it.

## The metadata port

The first guard covered only the HTTP API. A `text/plain` POST with a foreign `Origin` to the local
SQLite server deleted a sealed run. That server now applies the same check. The etcd of a local cluster
has the same fault, and is not ours to change:

| Option | Verdict |
|---|---|
| `--cors`, `--host-whitelist` | They stop a page from reading replies and from rebinding. etcd still executes a cross-origin POST |
| Unix sockets | `cluster.json` documents each member's URL |
| A password derived from the secret | Without a secret it is a public constant |
| **A random password in the cluster's directory** | Chosen. Nodes needed passwords anyway, for an etcd with authentication |

etcd's peer port has no passwords, so a new directory uses `--peer-auto-tls`, whose certificate a browser
refuses. Members store each other's URLs, so an older directory keeps plain HTTP there.

etcd's gateway cannot carry a certificate's identity. With authentication on, it refuses a certificate
with a common name, and takes a token from `/v3/auth/authenticate`. A member forgets its tokens when it
restarts, so a node keeps one for each member and logs in again when one is rejected. The read that
fetches the store's revision used a key outside `forkline/`, which a confined role may not read.
Tested with etcd 3.4.16 and 3.4.23.
