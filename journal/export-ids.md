# An export states its size in every record

## The problem

[Delimiters](bugs/export-cut-between-lines.md) showed a cut only in the original bytes. A run that got 19 of an export's 20 lines through the API won a comparison, and a cut table passed
once pandas had saved it. Nothing else showed a cut over HTTP/1.0, so those exports [were rendered twice](bugs/export-silent-behind-proxy.md).

## The design

Each record's metadata, and each row, has `v1-COUNT-DIGEST`. A gate counts the distinct records or rows of each value. Metadata is no part of a record ID, so copies still count once.
The delimiters are gone. The count comes from the archiver, which reads only record IDs: the reducers' count needs an index, and an export is the way out for a run whose index does not fit.

| Question | Decision |
|---|---|
| A run keeps the copy with the shortest metadata, so an export that is posted beside its originals loses some marks | The digest is that of the record IDs, and a run with exactly that set is whole. Offline, all copies count |
| Should a cluster count all copies too? | No. An archive keeps one, so a gate would change its decision seconds after the seal |
| Two overlapping exports in one run | `runs submit` checks the counts, and then removes the marks. Through the API, the run is refused although it is whole. With one copy of each record, only a search of all subsets could match the shorter export's digest. Removing the marks in `submit_many` would hide a call that was killed, and sending the records again without them would double every copy |
| The export of a run that holds a cut export | Replacing the mark would hide the cut, and a survey would delay the first byte. A record keeps its earlier values; an equal record set adds none |
| `runs amend --exclude-worker` | It removes the marks if the source's exports are whole, and otherwise keeps them |
| A cut inside the last cell of a row | With the count last, `…-20` would become a valid `…-2`. The digest is last, and has a fixed length |

## Measured

A sealed run of 40,000 records, 156 MB, from three local nodes of one core each on a busy machine; medians of three.

| Export | First byte, 0.4.0 | Now | Whole, 0.4.0 | Now |
|---|---|---|---|---|
| HTTP/1.1 | 0.03 s | 0.02 s | 0.57 s | 0.66 s |
| HTTP/1.1, records with metadata | 0.01 s | 0.02 s | 0.59 s | 0.62 s |
| HTTP/1.0 | 0.51 s | 0.02 s | 0.99 s | 0.66 s |

## Costs

Each record grows by 46 to 59 bytes. A filtered export needs `--allow-incomplete`. A cut export of 0.4.0, which that release refused, now counts as whole.

Behind an HTTP/1.0 proxy, the death of a node can end an export without a transport error. Our client checks `Forkline-Record-Count`; `curl` and earlier clients do not. Their file then ends
within a line, or gates refuse it by its marks. Only a raw export that breaks exactly between two lines shows nothing.
