"""Latency through the Python client, beside the main job, while something else injects faults.

The --phases follow one another from --start-at, and each gets one row of figures. Run each
--role on its own machine: a generator that fills its machine's link would delay the client.
"""

import argparse
import asyncio
import functools
import gc
import math
import secrets
import threading
from collections.abc import Callable

import msgspec
from msgspec.structs import replace

from benchmarks.generator import Event, Plan, Sealed
from benchmarks.main_job import open_system
from benchmarks.measurement import Measurement, measure_load
from benchmarks.options import build_plan, create_parser, prepare_process
from benchmarks.report import Figures, print_figures
from benchmarks.scenarios.client_load import ClientLoad, LatencySample
from benchmarks.system import System
from benchmarks.verification import verify_sealed_runs
from forkline import Client

CLIENT_METRICS = ("ack", "first_ack", "read", "large_read", "seal", "create")
DELETION_DELAY_SECONDS = 90  # long enough for the run to be archived, and for its reads to end
GENERATOR_RUN_PREFIX = "background-"
GENERATOR_FAILOVER_SECONDS = 0.5
GENERATOR_BACKLOG_SECONDS = 60


def parse_phases(text: str) -> list[tuple[str, int]]:
    """Parse a list such as `healthy:5,partition:8,healed:8`."""
    pairs = [part.split(":") for part in text.split(",")]
    return [(name, int(seconds)) for name, seconds in pairs]


def measure_background(system: System, plan: Plan) -> Measurement:
    """Run the generator, and delete its runs so that a long load fits on the disks."""
    timers: list[threading.Timer] = []
    with Client(system.urls, token=system.token, ca_file=system.ca_file) as client:

        def handle_event(event: Event) -> None:
            if isinstance(event, Sealed):
                run_ids = [event.spec.run_id]
                timers.append(threading.Timer(DELETION_DELAY_SECONDS, client.delete_run, run_ids))
                timers[-1].start()

        measurement = measure_load(system, plan, handle_event)
        for timer in timers:
            timer.cancel()
        for sealed in measurement.sealed_runs:
            client.delete_run(sealed.spec.run_id)
    return measurement


def summarize_client(samples: list[LatencySample], seconds: range) -> Figures:
    """Return the latencies of the calls that were scheduled in `seconds`."""
    figures: Figures = {}
    samples = [s for s in samples if seconds.start <= s.scheduled_seconds < seconds.stop]
    for metric in CLIENT_METRICS:
        latencies = sorted(s.latency_seconds for s in samples if s.metric == metric)
        quantiles = {"p99": 0.99, "max": 1.0} if metric == "ack" else {"max": 1.0}
        for name, probability in quantiles.items():
            index = math.ceil(probability * len(latencies)) - 1
            figures[f"{metric}_{name}_ms"] = round(1000 * latencies[index]) if latencies else None
    return figures


def summarize_generator(measurement: Measurement, seconds: range) -> Figures:
    """Return the generator's rate, and the longest seal of its runs."""
    return {
        "records_per_second": measurement.count_acknowledgements(seconds) // len(seconds),
        "large_seal_max_ms": measurement.select_latencies("seal", seconds).get_quantile_ms(1),
    }


def parse_options() -> argparse.Namespace:
    parser = create_parser(__doc__)
    add = parser.add_argument_group("faults").add_argument
    add("--urls", required=True, help="comma-separated; a token is read from FORKLINE_TOKEN")
    add("--ca-file", default="", help="PEM file that verifies https URLs")
    add("--start-at", type=float, required=True, help="Unix time of the first phase")
    add("--phases", type=parse_phases, required=True, help="NAME:SECONDS,NAME:SECONDS,...")
    add("--role", choices=("client", "generator"), required=True, help="the source of --rate")
    parser.set_defaults(node_cpus=[])
    return parser.parse_args()


def print_phases(options: argparse.Namespace, summarize: Callable[[range], Figures]) -> None:
    """Print a table, and then the same rows as one line of JSON."""
    rows, end = [], 0
    for name, seconds in options.phases:
        end += seconds
        rows.append({"phase": name, **summarize(range(end - seconds, end))})
    print(*rows[0], sep="\t")
    for row in rows:
        print(*row.values(), sep="\t")
    print(msgspec.json.encode({"phases": rows}).decode(), flush=True)


def main() -> None:
    options = parse_options()
    prepare_process(options)
    duration_seconds = sum(seconds for _, seconds in options.phases)
    with open_system(options) as system:
        if options.role == "client":
            load = ClientLoad(system, options.start_at, duration_seconds)
            gc.freeze()  # a full collection would count as latency
            asyncio.run(load.run(options.rate, GENERATOR_RUN_PREFIX))
            output: object = load.samples
            summarize = functools.partial(summarize_client, load.samples)
        else:
            plan = replace(
                build_plan(options, system, options.rate),
                run_prefix=GENERATOR_RUN_PREFIX + secrets.token_hex(4),
                start_at=options.start_at,
                duration_seconds=duration_seconds,
                attempt_timeout_seconds=GENERATOR_FAILOVER_SECONDS,
                max_backlog_seconds=GENERATOR_BACKLOG_SECONDS,
            )
            measurement = measure_background(system, plan)
            output, summarize = measurement, functools.partial(summarize_generator, measurement)
    print_phases(options, summarize)
    if options.output:
        options.output.write_bytes(msgspec.json.encode(output))
    if options.role == "generator":
        print_figures(verify_sealed_runs(options, measurement.sealed_runs))


if __name__ == "__main__":
    main()
