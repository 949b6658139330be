# An export that was cut between two lines read as whole

**Found by** the model that wrote the export's framing.

**How it showed.** The first 15 of 20 lines passed a gate.

**Cause.** Nothing in the file said where it ends. Unchanged bytes cannot: the cut file is the whole export of a smaller run.

**Fix.** The first record has one sequence of white space, and the last another. JSON readers ignore both. A set of files with more starts
than ends is incomplete, so concatenated, sorted and split exports stay whole. A trailer line would break programs that take each line for a record,
and a count in the metadata would change every record.

**Cost.** `head` of an export, or a filter that removes only its last line, is refused too. Raw exports have no delimiters. A program that
parses a cut file and sends its records, or posts it to the API, loses the sign.

**Test.** `tests/cli/commands/test_gate_exports.py`.

**Open: posted to the API.** A node ignores the delimiters, so a run with 19 of 20 lines wins a comparison. Refusing a body with a start and no end
would break programs that post an export in parts, as one of over 64 MiB requires. In an attempt, a node stored a digest of each delimiter's line in etcd,
and sealed a run with more starts than ends only with `allow_incomplete`. It was
[undone](large-submission-is-stored-in-part.md#an-attempt-that-was-built-and-undone-submission-marks): after a retry with `runs submit` or `submit_many`,
whose parsed records have no end delimiter, the run never sealed, and an export without its middle part still counted as whole.
`tests/known_issues/test_unchecked_exports.py` shows the bug.

**Attempt: a refusal at the node.** A node refused a body with a start and no end, as `forkline-submit` does. That closed the bug's test. On three nodes, it also refused
the first request of every whole export that was posted in parts. Of 4,000 records, the run then held 3,903 from the chunks of `export_ndjson`, 3,500 from files of
500 lines, and 3,999 from single lines. It was not kept. Those programs work with 0.3.0, and one that continues after an error would get the very
partial run that the refusal is to prevent, because no later part has a start. A broken download never ends between two lines, so a cut body
comes from a later step, and equals the first part of a split byte for byte.

**Review.** An independent reviewer (a model) agreed that no rule can judge the request: its bytes equal the first part of a split. It did not agree that no fix exists. If the start delimiter carried the export's
record count, a node could store that, and a seal with fewer records could count as incomplete. That would survive a retry with parsed records and notice a missing middle part, the two reasons for which the marks were undone.
It needs a new export format and a commit in the path of a submission, and was not tried.

## Tables

**Found by** an independent tester (a model), who removed the last 25 or 30 rows of a CSV export. `check` passed. A `--late` table that ended within its
last record also cancelled its run's gap.

**Fix.** An interrupted copy, a full disk and `head` keep a prefix of the bytes. A deliberate filter usually parses the table and writes it again. So the
delimiters lie in what a parser discards: the first row quotes its `execution`, and the last its `repeat`. The last row counts only with its line end.
They count only below the export's unquoted header, because a writer that quotes all text could produce them. The rule is that of JSON Lines.

**Measured.** Of a table with 200 rows, all 199 cuts between rows have a gap, in both formats. Of 26 filters by worker or tag, none is refused after pandas,
and 3 are as filters of lines. pandas and SQLite read the same values as without the quotes.

**Not built.** A column with a mark or a row number would survive a data frame, and refuse filtered tables. A trailer or an empty line would be a row to some
readers. Strict parsers may refuse mixed line ends.

**Cost.** `awk` and `cut` show the quotes. A cut table that was then rewritten, as by a spreadsheet with a row limit, has no sign, and neither has an export of
one row or of an earlier release. A file with only an end cancels another file's start.

**Test.** `tests/cli/commands/test_gate_exports.py`.

**Check of the quotes.** An independent tester (a model) got unchanged results from exports that pandas, Polars, DuckDB and PyArrow had saved again, in three styles of quoting, and from sorted and concatenated ones.
It found two costs: a whole export without its last line break is refused, and DuckDB failed to read `repeat` in 30,000 rows whose first a filter of lines had dropped.

**Later.** [A count in every record](../export-ids.md) replaced this design, and closed what is open above.
