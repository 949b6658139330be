# An export that was cut between two lines read as whole

**Found by** the model that wrote the export's framing.

**How it showed.** The first 15 of 20 lines passed a gate.

**Cause.** Nothing in the file said where it ends. Unchanged bytes cannot: the cut file is the whole export of a smaller run.

**Fix.** The first record has one sequence of white space, and the last another. JSON readers ignore both. A set of files with more starts
than ends is incomplete, so concatenated, sorted and split exports stay whole. A trailer line would break programs that take each line for a record,
and a count in the metadata would change every record.

**Cost.** `head` of an export, or a filter that removes only its last line, is refused too. Raw exports have no delimiters. A program that
parses a cut file and sends its records loses the sign.

**Posted to the API.** A node ignored the delimiters, so a run with 19 of 20 lines won a comparison. Refusing a body with a start and no end
would break programs that post an export in parts, as one of over 64 MiB requires. A node instead adds a digest of each delimiter's line to the run's
[submission marks](large-submission-is-stored-in-part.md): a start before it stores the records, and an end afterwards. A run with more starts than ends is
sealed only with `allow_incomplete`, which labels it. The first and last parts therefore need etcd, and a body with a tab leaves the fast path.
A cut export must be repeated over HTTP, since parsed records have no end delimiter.

**Tests.** `tests/cli/test_cut_exports.py` and `tests/cluster/test_posted_exports.py`.
