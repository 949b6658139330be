"""CPU use of the nodes and of etcd while many runs are open and nothing is sent."""

import asyncio
import contextlib

from benchmarks.control_plane import Caller, CpuMeter, create_parser, open_runs, start_cluster
from benchmarks.report import Figures, print_figures
from forkline.node.local_cluster import LocalCluster


async def measure_idle(
    cluster: LocalCluster, run_count: int, delay_seconds: float, seconds: float
) -> Figures:
    async with contextlib.aclosing(Caller(cluster.urls)) as caller:
        await open_runs(caller, run_count)
    await asyncio.sleep(delay_seconds)
    meter = CpuMeter(cluster)
    await asyncio.sleep(seconds)
    return {"open_run_count": run_count, "errors": caller.errors} | meter.summarize()


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--open-runs", type=int, default=10_000, help="each holds one record")
    parser.add_argument("--delay-seconds", type=float, default=30, help="before the timed part")
    parser.set_defaults(seconds=20)
    options = parser.parse_args()
    with start_cluster(options) as cluster:
        measurement = measure_idle(
            cluster, options.open_runs, options.delay_seconds, options.seconds
        )
        print_figures(asyncio.run(measurement))


if __name__ == "__main__":
    main()
