"""The main job once for each three nodes: in one cluster, or in independent 3-node clusters."""

import argparse
import contextlib
import dataclasses
import time
from concurrent.futures import ThreadPoolExecutor

from msgspec.structs import replace

from benchmarks.local_cluster import start_cluster
from benchmarks.measurement import Measurement, measure_load
from benchmarks.options import build_plan, create_parser, prepare_process
from benchmarks.report import Report, combine_measurements, publish_report, summarize_measurement
from benchmarks.system import System
from benchmarks.verification import verify_sealed_runs

GROUP_SIZE = 3
START_DELAY_SECONDS = 3  # for the generators to create their first runs


def split_options(options: argparse.Namespace, cluster_count: int) -> list[argparse.Namespace]:
    """Return the options of each cluster, with its share of the nodes and their CPUs."""
    cpu_count = len(options.node_cpus) // cluster_count
    changes = {
        "nodes": options.nodes // cluster_count,
        "cluster_options": f"--base-port=0 --replication-factor={GROUP_SIZE} "
        + options.cluster_options,
    }
    return [
        argparse.Namespace(
            **vars(options) | changes | {"node_cpus": options.node_cpus[start : start + cpu_count]}
        )
        for start in range(0, cluster_count * cpu_count, cpu_count)
    ]


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--independent", action="store_true", help="the control: 3-node clusters")
    parser.set_defaults(nodes=12, connections=512, rate=60_000)
    options = parser.parse_args()
    prepare_process(options)
    group_count = options.nodes // GROUP_SIZE
    clusters = split_options(options, group_count if options.independent else 1)

    with contextlib.ExitStack() as stack, ThreadPoolExecutor(group_count) as executor:
        systems = list(executor.map(stack.enter_context, map(start_cluster, clusters)))
        # Only one generator watches the resources of a cluster.
        systems += [dataclasses.replace(systems[0], nodes=[])] * (group_count - len(systems))
        start_at = time.time() + START_DELAY_SECONDS

        def measure_system(system: System) -> Measurement:
            plan = build_plan(options, system, options.rate / group_count)
            return measure_load(system, replace(plan, start_at=start_at))

        measurements = list(executor.map(measure_system, systems))

    measurement = combine_measurements(measurements)
    figures = summarize_measurement(measurement, options.warmup_seconds)
    del figures["generator_us_per_record"]  # each generator's figure includes the others
    cpu_seconds = sum(sum(item.usage.cpu_seconds.values()) for item in measurements if item.usage)
    record_count = measurement.select_latencies("acknowledgement").get_count()
    figures["cpu_us_per_record"] = round(1e6 * cpu_seconds / record_count, 1)
    figures |= verify_sealed_runs(options, measurement.sealed_runs)
    publish_report(options, Report(figures, measurement))


if __name__ == "__main__":
    main()
