# Late workers of a roster were also filled in as missing

**Found by** an independent tester (a model).

**How it showed.** Ten of 100 workers reported late. The gate's lower bound was 0.65, against 0.74 with
`expected_workers`.

**Cause.** The gate lacked the roster, and assumed that every late worker was outside it.

**Fix.** For a run with late records it reads the roster, and counts who is still missing.

**Cost.** One read of the roster.

**Test.** `test_late_workers_replace_missing_ones_only_if_they_are_on_the_roster` in
`tests/cli/sources/test_source_reader.py`.
