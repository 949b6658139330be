# One peer port for all reducers

This entry was written after the change, from its commit (c67ce127) and its code. Nothing here was timed.

## Problem

Release 0.4.0 has one reducer a node, and `--peer-port` names the first of three consecutive ports. [A reducer for each core](serving-reads.md#using-the-cores)
first got a port each, so a node needed up to ten. Existing firewalls and container definitions open three. After an upgrade, peers would
have been unable to reach most reducers, and the number of ports would have depended on the machine's cores.

## Options

The first and the last were built. The others are compared by reasoning.

| Option | Outcome |
|---|---|
| A port for each reducer, with an upgrade step: open ten ports, or pass `--reducer-count 1` | Built first and removed. Every deployment with fixed ports had to change |
| `SO_REUSEPORT` | The kernel chooses the process by a hash, but a caller needs the one that has the run's index |
| One process forwards the frames | Every reply and every copied stream would pass through an interpreter that also computes, and its failure would cut off all reducers |
| Choosing the process after the handshake | The state of a TLS connection cannot move to another process |
| **The caller's first byte is the reducer's index, and the descriptor is passed on** | Kept: `rpc/shared_listener.py`, 80 lines |

## How it works

All reducers of a node accept on one socket. Whichever accepts a connection reads one byte, and sends the descriptor to that reducer over a Unix socket
pair. TLS and the peer handshake then start there, so no other byte is copied and an established connection costs nothing extra.

- `TCP_DEFER_ACCEPT` returns a connection only once its first byte has arrived. Routing therefore never waits, and needs no state or timer.
- The byte is not authenticated. It only selects a process, which still requires the cluster's key.
- A connection with an invalid index is closed, as is one whose reducer has too many waiting.
- The index is one byte, so `--reducer-count` is at most 256.

## Cost

A connection for a reducer that is not serving yet waits in its socket pair instead of being refused. The port refuses connections only once all reducers
have closed it. A caller therefore notices one silent reducer by its pings. A reducer that is paused between `accept` and the hand-over holds that one connection
until the caller's handshake times out.

`tests/rpc/test_shared_listener.py` checks that each call reaches its own reducer, also one that starts late, beside a connection that sends no index.
