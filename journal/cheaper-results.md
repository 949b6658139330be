# Cheaper results

## Problem

With [kept sums](kept-sums.md), a result of the benchmark's `realistic` shape (40,000 workers, 200 tests, 3 metrics, 8,000 lineages) still took about 0.5 s of CPU
after 300 new records, and its tables 420 to 670 MiB. Dashboards need all reads of a run in about 0.15 s.

## Changes

1. **No cells by lineage.** One pass over the log gives the sums of every factor, and of all slices of a tag.
2. **pass@k has one query,** and each bound one fit.
3. **Joint weights are skipped** where a bound shows that a factor and a tag cross.
4. **Rows have narrow summaries,** which a snapshot only appends to.
