"""Time of `rank`, `trend`, `tests` and `runs export` on sealed runs of --shape.

The runs are tied, so a ranking compares every pair.
"""

import json
import subprocess
import sys
import tempfile
import time

from msgspec.structs import replace

from benchmarks.evaluation_job import (
    add_evaluation_options,
    build_evaluation_stream,
    seal_untimed_run,
)
from benchmarks.local_cluster import start_cluster
from benchmarks.options import build_plan, create_parser, prepare_process


def time_command(urls: list[str], *arguments: str) -> None:
    """Print the wall time of the first call and of a repetition."""
    command = [sys.executable, "-m", "forkline", *arguments, "--json", "--url", ",".join(urls)]
    seconds = []
    for _ in range(2):
        started_at = time.perf_counter()
        report = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)
        seconds.append(time.perf_counter() - started_at)
    counts = {name: len(value) for name, value in report.items() if isinstance(value, list)}
    print(f"{arguments[0]:<6}{seconds[0]:6.2f} s, again {seconds[1]:6.2f} s: {counts}", flush=True)


def main() -> None:
    parser = create_parser(__doc__)
    add_evaluation_options(parser)
    parser.add_argument("--runs", type=int, default=30)
    parser.add_argument("--downloads", type=int, default=3, help="runs of `tests` and the export")
    parser.add_argument("--idle-seconds", type=float, default=0, help="after the last seal")
    parser.set_defaults(shape="single-task")
    options = parser.parse_args()
    prepare_process(options)
    with start_cluster(options) as system, tempfile.TemporaryDirectory() as directory:
        plan = build_plan(options, system, options.rate)
        stream = build_evaluation_stream(options, "candidate", options.rate, options.workers)
        run_ids = [
            seal_untimed_run(replace(plan, seed=seed), str(seed), stream).spec.run_id
            for seed in range(options.runs)
        ]
        time.sleep(options.idle_seconds)
        time_command(system.urls, "rank", *run_ids)
        time_command(system.urls, "trend", *run_ids)
        time_command(system.urls, "rank", *run_ids, "--missing-score=random")
        if downloaded := run_ids[: options.downloads]:
            time_command(system.urls, "tests", *downloaded, "--pass-score=1")
            time_command(system.urls, "runs", "export", *downloaded, f"-o{directory}/all.parquet")


if __name__ == "__main__":
    main()
