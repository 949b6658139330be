"""Measures the CPU time of a dashboard's reads of a growing run, in one process.

    python -m experiments.dashboard_reads WORKER_COUNT [ROUND_COUNT]

The runs are those of `benchmarks.main_job --shape`. Each round adds 0.75% of the records and reads
the result, and then another metric, a slice and the explanation of the same record set. The table
has milliseconds: the first result, and the medians of the later rounds. A result includes sorting
the records and building their columns. journal/cheaper-results.md has the figures.
"""

import dataclasses
import gc
import re
import subprocess
import sys
import time
from itertools import product

import msgspec
import numpy as np

from benchmarks.generator import DECLARATIONS, Evaluation, RunSpec, generate_run_config
from benchmarks.verification import generate_stored_records
from forkline.pooling import methods
from forkline.pooling.pool import LocalReduction, run_rounds
from forkline.records.placeholders import ValidRoster
from forkline.reduce.memory.reducer_heap import share_heap_among_threads
from forkline.reduce.reduce_warmup import load_kernels
from forkline.request_validation import build_pooling_options
from forkline.schema import Roster

NEW_RECORD_SHARE = 0.0075


def index_run(shape, worker_count, declarations, held_count):
    """Return the index without the last `held_count` records, those records and the options."""
    fields = {"suite_seed": 0, "declarations": declarations}
    evaluation = Evaluation(shape=shape, planned_worker_count=worker_count, **fields)
    spec = RunSpec("r", 1, "shared", 2 * worker_count, evaluation=evaluation)
    # The generator's error for too many records names their number.
    streams = {"stdout": subprocess.DEVNULL, "stderr": subprocess.PIPE}
    process = subprocess.run(
        [".tools/bin/loadgen", "records"], input=msgspec.json.encode(spec), check=False, **streams
    )
    count = int(re.search(rb"with length (\d+)", process.stderr)[1])
    spec = msgspec.structs.replace(spec, worker_count=count)
    config, records = generate_run_config(spec), list(generate_stored_records(spec))
    roster = config.pop("roster")
    roster = ValidRoster(msgspec.convert(roster, Roster) if declarations else roster)
    reduction = LocalReduction(records[:-held_count], roster=roster)
    return reduction.partitions[0][0], records[-held_count:], config


def measure_reads(index, config):
    """Return the milliseconds of each read of all records of `index`."""
    times, order = [time.thread_time()], index.sort_records()
    columns = dataclasses.replace(index.build_columns(order), needs_worker_layout=True)
    snapshots = [index.take_snapshot(order)]
    repositories = snapshots[0].scores.selection.tags.get_column("repo")
    [repository] = repositories.decode_values(np.ones(len(repositories.hashes), np.bool_), 1)
    for compute, changes in (
        (methods.compute_result, {}),
        (methods.compute_result, {"metric": "cost"}),
        (methods.compute_result, {"where": {"repo": repository}}),
        (methods.compute_explanation, {}),
    ):
        run_rounds(compute(columns, build_pooling_options(**config | changes)), snapshots)
        times.append(time.thread_time())
    return 1000 * np.diff(times)


def main():
    share_heap_among_threads()
    load_kernels()
    worker_count, round_count = map(int, [*sys.argv[1:], 7][:2])
    size = max(1, round(NEW_RECORD_SHARE * worker_count))
    print("| Run | First result | Result | Metric | Slice | Explanation | Tables |")
    for shape, declarations in product(("realistic", "single-task"), ((), DECLARATIONS)):
        index, records, config = index_run(shape, worker_count, declarations, size * round_count)
        gc.collect()
        rounds = [measure_reads(index, config)]
        for start in range(0, len(records), size):
            index.add_records(b"".join(records[start : start + size]))
            rounds.append(measure_reads(index, config))
        cells = [f"{value:.0f}" for value in (rounds[0][0], *np.median(rounds[1:], axis=0))]
        cells.append(f"{index.kept_tables.size_bytes >> 20} MiB")
        print(f"| {shape}{', declared' * bool(declarations)} |", " | ".join(cells), "|", flush=True)


if __name__ == "__main__":
    main()
