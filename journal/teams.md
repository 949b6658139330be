# Several teams on one cluster

## Problem

A token covered one run or everything, so a team's CI could read and seal every other team's runs. Revoking a token needed a new secret, and all nodes
had to restart together, because peers authenticate with it. None of the options below was chosen by a measurement.

## Scope

| Option | Outcome |
|---|---|
| A label such as `team=vision` | Rejected. A node would have to read the run before it refuses, which reveals that it exists, and a label can be edited |
| A list of tokens in etcd | Rejected. Every new token would need a lookup, and an outage of etcd would refuse sandboxes |
| A prefix of the run ID | Chosen. The request's head still decides alone, and the list's index already has a range by prefix |

A route without a run in its path needs a token for everything, so a new route is refused until someone decides otherwise. A restore can set any
result and has no quota, so a team's administrator cannot restore.

## Rotation

With one proof in the peers' handshake, a rotation takes three rolling restarts: accept the new secret, use it, drop the old one. Each side now sends a proof for
each of two secrets, and one common secret suffices, so it takes two. The kernel that verifies tokens has both keys too. Otherwise
every sandbox would move to the slower general path at the first restart, while the cluster lacks a node.

A second line in the secret's file was rejected: `openssl rand -base64 96` writes two lines, which have always been one secret.
