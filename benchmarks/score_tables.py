"""Time the pooling of large score tables in several layouts, beside a group-by of DuckDB.

    python -m benchmarks.score_tables DIRECTORY [--layout workers] [--format csv] [--cpu 0]

Each trial is a new process on one core. Imports, the loading of kernels and, for a data frame, the
loading of the table precede the timing. DuckDB computes only the estimate and its standard error
by clusters and by branches. It checks no row, and computes no record ID. In the layout
`worker-trials` it averages a worker's trials first, so nulls give it a slightly different estimate.
"""

import argparse
import json
import os
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np

LAYOUTS = ("workers", "trials", "worker-trials", "wide", "metric-rows", "million-tests", "shuffled")
FORMATS = ("parquet", "csv", "jsonl", "pandas")
METRICS = ("score", "cost", "tokens", "judge", "timed_out")
PEER_QUERY = """
WITH cells AS MATERIALIZED (
    SELECT test_id, repo, {branch} branch, avg(score) score {other_means} FROM {table}
    WHERE score IS NOT NULL {condition} GROUP BY ALL),
tests AS MATERIALIZED (SELECT test_id, repo, avg(score) mean, count(*) n FROM cells GROUP BY ALL),
total AS (SELECT avg(mean) theta, count(*) t FROM tests),
clusters AS (SELECT sum((mean - theta) / t) r FROM tests, total GROUP BY repo),
branches AS (SELECT sum(if(n > 1, (score - mean) / (n - 1), mean - theta) / t) r
             FROM cells JOIN tests USING (test_id), total GROUP BY branch)
SELECT theta, (SELECT sum(r * r) FROM clusters), (SELECT sum(r * r) FROM branches) FROM total
"""


def generate_table(layout: str, score_count: int) -> Any:
    """Return a pyarrow table with about `score_count` scores, of which 2% are null."""
    import pyarrow as pa

    def format_names(template: str, numbers: Any) -> Any:
        names = [template.format(x, x % 16, x % 64, x % 256) for x in range(numbers.max() + 1)]
        return pa.array(names).take(numbers)

    rng, metric_count = np.random.default_rng(0), 5 if layout in ("wide", "metric-rows") else 1
    row_count = score_count // {"wide": metric_count, "million-tests": 8}.get(layout, 1)
    rows = rng.permutation(row_count) if layout == "shuffled" else np.arange(row_count)
    workers, tests = np.divmod(rows // metric_count if layout == "metric-rows" else rows, 200)
    columns: dict[str, Any] = {"worker_id": format_names("worker-{:06}", workers)}
    if layout in ("trials", "million-tests"):  # one worker, without an ID
        tests, trials = np.divmod(rows, 100 if layout == "trials" else 1)
        columns = {"trial": trials} if layout == "trials" else {}
    elif layout == "worker-trials":
        workers, tests, trials = np.unravel_index(rows, (row_count // 800 + 1, 200, 4))
        columns = {"worker_id": workers, "trial": trials}
    else:  # 180 common tests, and 20 of a suite of 20,000
        starts = rng.integers(0, 20_000, workers.max() + 1)[workers]
        tests = np.where(tests < 180, tests, 180 + (starts + 997 * tests) % 20_000)
        columns["lineage"] = format_names("root/b{1}/c{2}/d{3}/e{0}/f{0}", workers // 40)
    columns["test_id"] = tests if layout == "worker-trials" else format_names("task-{:07}", tests)
    columns["repo"] = format_names("repo-{}", tests % 32)
    scores = [
        (rng.random(row_count) < rng.random(tests.max() + 1)[tests]).astype(float),
        rng.exponential(2, row_count),
        rng.integers(100, 10_000, row_count),
        rng.integers(0, 11, row_count) / 10,
        rng.random(row_count) < 0.05,
    ]
    if layout == "metric-rows":
        columns["metric"] = pa.array(METRICS).take(rows % metric_count)
        scores = [np.choose(rows % metric_count, scores)]
    for name, values in zip(METRICS[:metric_count], scores, strict=False):
        columns[name] = pa.array(values, mask=rng.random(row_count) < 0.02)
    return pa.table(columns)


def write_table(layout: str, score_count: int, path: Path) -> None:
    import duckdb
    import pyarrow.parquet

    table = generate_table(layout, score_count)
    if path.suffix == ".parquet":
        pyarrow.parquet.write_table(table, path)
    else:
        duckdb.sql("SET enable_progress_bar=false")
        duckdb.from_arrow(table).query("scores", f"COPY scores TO '{path}'")


def prepare_duckdb(layout: str, source: Any) -> Callable[[], float]:
    import duckdb

    duckdb.sql("SET threads=1; SET enable_progress_bar=false")
    if not isinstance(source, Path):
        duckdb.register("frame", source)
    branches = {"trials": "0", "million-tests": "0", "worker-trials": "worker_id"}
    other_means = "".join(f", avg({name}::DOUBLE)" for name in METRICS[1:])
    query = PEER_QUERY.format(
        table=f"'{source}'" if isinstance(source, Path) else "frame",
        branch=branches.get(layout, "split_part(lineage, '/', 2)"),
        other_means=other_means if layout == "wide" else "",
        condition="AND metric = 'score'" if layout == "metric-rows" else "",
    )
    return lambda: duckdb.sql(query).fetchall()[0][0]


def prepare_forkline(layout: str, source: Any) -> Callable[[], float]:
    import forkline
    from forkline.importers import FileSet, ImportOptions
    from forkline.node.kernels import load_kernels

    load_kernels()
    options = ImportOptions(score_columns=METRICS if layout == "wide" else (), cluster_by="repo")

    def pool_table() -> float:
        with FileSet([source], options, lambda _: None) as files:
            return forkline.pool(files.iterate_records(), cluster_by="repo").estimate

    return pool_table


def run_trial(tool: str, layout: str, format_name: str, path: Path) -> None:
    source: Any = path
    if format_name == "pandas":
        import pandas

        source = pandas.read_parquet(path)
    compute = (prepare_duckdb if tool == "duckdb" else prepare_forkline)(layout, source)
    start_s = time.process_time()
    estimate, cpu_s = compute(), time.process_time() - start_s
    # `ru_maxrss` would include the memory of the parent before `exec`.
    peak_kib = int(Path("/proc/self/status").read_text().partition("VmHWM:")[2].split()[0])
    print(json.dumps([cpu_s, peak_kib >> 10, estimate]))


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("directory", type=Path, help="keeps the generated tables")
    parser.add_argument("--layout", action="append", choices=LAYOUTS)
    parser.add_argument("--format", default="parquet", choices=FORMATS)
    parser.add_argument("--scores", type=int, default=8_000_000)
    parser.add_argument("--trials", type=int, default=3)
    parser.add_argument("--cpu", type=int, default=min(os.sched_getaffinity(0)))
    parser.add_argument("--tool", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    suffix = arguments.format.replace("pandas", "parquet")
    for layout in arguments.layout or LAYOUTS:
        path = arguments.directory / f"{layout}-{arguments.scores}.{suffix}"
        if arguments.tool:
            os.sched_setaffinity(0, [arguments.cpu])
            return run_trial(arguments.tool, layout, arguments.format, path)
        if not path.exists():
            write_table(layout, arguments.scores, path)
        command = [
            sys.executable,
            "-m",
            __spec__.name,
            str(arguments.directory),
            f"--layout={layout}",
        ]
        command += [f"--{name}={getattr(arguments, name)}" for name in ("format", "scores", "cpu")]
        trials = [
            [
                json.loads(subprocess.check_output([*command, f"--tool={x}"]))
                for x in ("forkline", "duckdb")
            ]
            for _ in range(arguments.trials)
        ]
        (own_s, own_mib, estimate), (peer_s, peer_mib, expected) = np.median(trials, 0)
        print(
            f"{layout} {arguments.format}: Forkline {own_s:.3f} s, {own_mib:.0f} MiB; DuckDB "
            f"{peer_s:.3f} s, {peer_mib:.0f} MiB; ratio {own_s / peer_s:.1f}; the estimates differ "
            f"by {abs(estimate - expected):.0e}",
            flush=True,
        )
    return None


if __name__ == "__main__":
    main()
