# An export that was cut between two lines read as whole

**Found by** the model that wrote the export's framing.

**How it showed.** The first 15 of 20 lines passed a gate.

**Cause.** Nothing in the file said where it ends. Unchanged bytes cannot: the cut file is the whole export of a smaller run.

**Fix.** The first record has one sequence of white space, and the last another. JSON readers ignore both. A set of files with more starts
than ends is incomplete, so concatenated, sorted and split exports stay whole. A trailer line would break programs that take each line for a record,
and a count in the metadata would change every record.

**Cost.** `head` of an export, or a filter that removes only its last line, is refused too. Raw exports have no delimiters. A program that
parses a cut file and sends its records, or posts it to the API, loses the sign.

**Test.** `tests/cli/test_cut_exports.py`.
