"""Times one metric's mean over tests and forks, beside DuckDB's group-by of the same scores.

    taskset -c 0-3 python -m experiments.duckdb_group_by WORKER_COUNT

The run is the `realistic` one of `benchmarks.main_job --shape`. Both systems have the scores in
memory. Forkline uses one thread, and also resolves re-executions and counts workers and extremes.
It is cold without kept sums, and warm if those lack the last 300 records. The last row is a whole
result, with its intervals, divided by its three metrics. All are medians of wall time in ms.
"""

import statistics
import sys
import time

import duckdb
import numpy as np
import pyarrow as pa

from experiments.dashboard_reads import index_run
from forkline.pooling import methods
from forkline.pooling.index import score_index
from forkline.pooling.pool import run_rounds
from forkline.pooling.scores.sample_sums import compute_sample_mean
from forkline.pooling.scores.scored_run import design_run
from forkline.reduce.memory.reducer_heap import share_heap_among_threads
from forkline.reduce.reduce_warmup import load_kernels
from forkline.request_validation import build_pooling_options

NEW_RECORD_COUNT, TRIAL_COUNT, TESTS_PER_RECORD = 300, 7, 200
QUERY = """
SELECT avg(mean) FROM (
    SELECT avg(mean) AS mean
    FROM (SELECT test, avg(score) AS mean FROM scores GROUP BY test, fork) GROUP BY test)
"""


def measure_median(function, prepare=lambda: None):
    """Return the median milliseconds of `function`, which follows an untimed `prepare`."""
    durations = []
    for _ in range(TRIAL_COUNT):
        prepare()
        start = time.perf_counter()
        function()
        durations.append(1000 * (time.perf_counter() - start))
    return statistics.median(durations)


def build_table(scores, sample):
    """Return a row for each score of `sample.metric` in the index of `scores`."""
    log, offsets = scores.log, np.arange(TESTS_PER_RECORD)
    segments = log.segments[log.subjects == log.find_subject(sample.metric)].T[:, :, None]
    common_counts = segments[score_index.COMMON_COUNT]
    rare_starts = segments[score_index.RARE_START] - common_counts
    starts = np.where(offsets < common_counts, segments[score_index.COMMON_START], rare_starts)
    if segments[score_index.VALUES_START].min() >= 0:
        values = log.values[segments[score_index.VALUES_START] + offsets]
    else:
        values = np.array([0, 1, np.nan])[log.passes[segments[score_index.PASSES_START] + offsets]]
    return pa.table(
        {
            "test": log.keys[starts + offsets].ravel(),
            "fork": scores.get_row_groups(sample.grouping).groups.repeat(TESTS_PER_RECORD),
            "score": pa.array(values.ravel(), from_pandas=True),
        }
    )


def main():
    share_heap_among_threads()
    load_kernels()
    index, records, config = index_run("realistic", int(sys.argv[1]), (), NEW_RECORD_COUNT)
    options, earlier = build_pooling_options(**config), index.sort_records()
    index.add_records(b"".join(records))
    order = index.sort_records()

    def compute_result(order=order):
        rounds = methods.compute_result(index.build_columns(order), options)
        run_rounds(rounds, [index.take_snapshot(order)])

    def measure_cold_and_warm(function):
        preparations = index.kept_tables.clear, lambda: compute_result(earlier)
        return [measure_median(function, prepare) for prepare in preparations]

    snapshot = index.take_snapshot(order)
    run = run_rounds(design_run(index.build_columns(order), options, "resolved"), [snapshot])
    print("| | DuckDB, one thread | DuckDB, four threads | Forkline, cold | Forkline, warm |")
    for metric in "resolved", "cost":
        sample, connection, cells = run.designs[metric].sample, duckdb.connect(), []
        connection.from_arrow(build_table(snapshot.scores.selection, sample)).create("scores")
        for thread_count in 1, 4:
            connection.execute(f"SET threads = {thread_count}")
            cells.append(measure_median(lambda x=connection: x.execute(QUERY).fetchall()))
        cells += measure_cold_and_warm(
            lambda x=sample: run_rounds(compute_sample_mean(x), [index.take_snapshot(order)])
        )
        print(f"| `{metric}` |", " | ".join(f"{cell:.0f}" for cell in cells), "|", flush=True)
    cold, warm = (item / len(run.designs) for item in measure_cold_and_warm(compute_result))
    print(f"| A result, for each metric | | | {cold:.0f} | {warm:.0f} |")


if __name__ == "__main__":
    main()
