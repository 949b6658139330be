# A retry without a time replaced its first execution

**Found by** an independent tester (a model), with the command line.

**How it showed.** With `--retry-column started_at`, first executions that scored 0.5 gave 1.0, because the retries had empty times.

**Cause.** An empty cell sorted first, which is right only among attempt numbers. Repeat columns had the same rule.

**Fix.** Among times, an empty cell is refused if it decides which execution or attempt counts.

**Cost.** A column that has times only for retries must be filled in, or replaced by numbers.

**Tests.** `test_empty_time_is_refused_only_where_it_decides_the_order` in `tests/importers/tables/test_row_attempts.py`.
