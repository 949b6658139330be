# An export behind an HTTP/1.0 proxy

## The problem

nginx speaks HTTP/1.0 to its upstream by default. The node then sent the export without chunks or a
length, so its end was the end of the connection. A failure inside the node reset the connection, but
a killed ingress cannot: the kernel closed its socket normally, and nginx finished its own reply.
The client got status 200, no error, and 351 of 8,000 lines.

## Options

| Option | Outcome |
|---|---|
| Refuse HTTP/1.0 | Breaks every export behind a default nginx |
| Set `SO_LINGER` to 0 beforehand, so that a death resets the connection | Free, but it depends on every hop passing the reset on, which nginx does not over TLS |
| A header or trailer line in the file | Every line of an export is a record, and programs rely on that |
| Mark each line but the last with white space | `head` or `grep` of an export would be refused as broken |
| A header with the record count | Only our client would check it, and an open run's export would depend on its index |
| **`Content-Length`** | Every HTTP implementation checks it. The export is rendered twice, for HTTP/1.0 only |
| **End every write in the middle of a record** | Free. A file that stops between two writes is invalid JSON, even if a script ignores curl's exit code |

The size is the same on every replica, because an export is the distinct records with their smallest
metadata. The node still counts what it sends, and resets the connection if the size differs.

`tests/cluster/test_proxied_export.py` kills the node behind nginx 1.22.

## What remains

A transfer that breaks inside a write can end exactly between two lines, with a probability of about 2
in the length of a line. The HTTP client still reports the error, and [delimiters](bugs/export-cut-between-lines.md) in the saved file
show it. The node sends nothing while it measures, so [a long export can time out](bugs/export-silent-behind-proxy.md).

[A count in every record](export-ids.md) later replaced `Content-Length` and the delimiters.
