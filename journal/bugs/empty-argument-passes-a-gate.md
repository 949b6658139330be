# An unset variable made a gate pass

**Found by** an independent tester (a model), on real processes.

**How it showed.** `forkline compare "$CANDIDATE" baseline/records.jsonl` with an empty variable gated the working directory, which held the baseline, and exited with 0.
Over HTTP, `/gate?at_least=0.75` passed with `&where=`, `&at_most=`, `&distribution_free` or an unknown name without a value. Of two values, the last counted.

**Cause.** Libraries gave empty input a meaning: `Path("")` is `.`, and `parse_qsl` drops blank values. Both parsers keep the last of two values. msgspec also converts the text
`null`, which `jq` prints for an absent key, to "not given".

**Fix.** Every command refuses an empty argument before it parses any, and two values of a single-valued option. Options that have an environment variable may still be
overridden, because scripts append them to a stored command. The importers refuse the path `""`. The query parser refuses a blank value, `null` and two values.

A second tester (a model) showed that an unquoted variable leaves no argument at all: `--token --at-most=0.55` took the bound for the token. `stratum_weights=null` and a
repeated key in `where` also passed. All three are now errors. The first fix had refused `--test-column ""`, which names the index column of pandas; that works again.

`prefix`, `runs` and `cursor` may stay empty. The client of 0.5.0 sends them so, clients are upgraded after the nodes, and no gate has them.

**Cost.** A script that passes `--token ""`, or overrides a bound by repeating it, now gets exit code 2.

**Test.** `tests/cli/test_argument_checks.py` and `tests/server/test_routing.py`.
