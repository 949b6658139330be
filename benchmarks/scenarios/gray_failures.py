"""Latency through the Python client, beside the main job, while something else injects faults.

The --phases follow one another from --start-at, and each gets one row of figures.
"""

import argparse
import asyncio
import gc
import itertools
import math
import multiprocessing
import threading
import time
from concurrent.futures import ProcessPoolExecutor

import msgspec
from msgspec.structs import replace

from benchmarks.generator import Event, Plan, Sealed
from benchmarks.main_job import open_system
from benchmarks.measurement import Measurement, measure_load
from benchmarks.options import build_plan, create_parser, prepare_process
from benchmarks.report import Figures, summarize_latencies
from benchmarks.scenarios.client_load import ClientLoad, LatencySample
from benchmarks.system import System
from benchmarks.verification import verify_sealed_runs
from forkline import Client

CLIENT_METRICS = ("ack", "first_ack", "read", "large_read", "seal", "create")
DELETION_DELAY_SECONDS = 15  # long enough for the run to be archived
GENERATOR_FAILOVER_SECONDS = 0.25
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


def summarize_phase(
    samples: list[LatencySample], background: Measurement, seconds: range
) -> Figures:
    """Return the latencies of the calls that were scheduled in `seconds`."""
    figures: Figures = {}
    samples = [s for s in samples if seconds.start <= s.scheduled_seconds < seconds.stop]
    for metric in CLIENT_METRICS:
        latencies = sorted(s.latency_seconds for s in samples if s.metric == metric)
        quantiles = {"p99": 0.99, "max": 1.0} if metric == "ack" else {"max": 1.0}
        for name, probability in quantiles.items():
            index = math.ceil(probability * len(latencies)) - 1
            figures[f"{metric}_{name}_ms"] = round(1000 * latencies[index]) if latencies else None
    large_seals = summarize_latencies("large_seal", background.select_latencies("seal", seconds))
    return figures | {
        "large_seal_max_ms": large_seals["large_seal_max_ms"],
        "generator_per_second": background.count_acknowledgements(seconds) // len(seconds),
    }


def parse_options() -> argparse.Namespace:
    parser = create_parser(__doc__)
    add = parser.add_argument_group("faults").add_argument
    add("--urls", required=True, help="comma-separated; a token is read from FORKLINE_TOKEN")
    add("--ca-file", default="", help="PEM file that verifies https URLs")
    add("--start-at", type=float, help="Unix time of the first phase; None: in 5 s")
    add("--phases", type=parse_phases, required=True, help="NAME:SECONDS,NAME:SECONDS,...")
    add("--client-rate", type=float, default=1000, help="records a second, in addition to --rate")
    parser.set_defaults(node_cpus=[])
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    prepare_process(options)
    bounds = [0, *itertools.accumulate(seconds for _, seconds in options.phases)]
    context = multiprocessing.get_context("spawn")
    with open_system(options) as system, ProcessPoolExecutor(1, context) as executor:
        plan = replace(
            build_plan(options, system, options.rate),
            start_at=options.start_at or time.time() + 5,
            duration_seconds=bounds[-1],
            attempt_timeout_seconds=GENERATOR_FAILOVER_SECONDS,
            max_backlog_seconds=GENERATOR_BACKLOG_SECONDS,
        )
        generation = executor.submit(measure_background, system, plan)
        load = ClientLoad(system, plan.start_at, plan.duration_seconds)
        gc.freeze()  # a full collection would count as latency
        asyncio.run(load.run(options.client_rate, plan.run_prefix))
        background = generation.result()
    rows = [
        {"phase": name, **summarize_phase(load.samples, background, range(start, end))}
        for (name, _), start, end in zip(options.phases, bounds, bounds[1:], strict=False)
    ]
    for values in (rows[0].keys(), *(row.values() for row in rows)):
        print("\t".join(map(str, values)), flush=True)
    if options.output:
        options.output.write_bytes(msgspec.json.encode({"phases": rows, "samples": load.samples}))
    figures = verify_sealed_runs(options, background.sealed_runs)
    print(msgspec.json.encode({**figures, "phases": rows}).decode())


if __name__ == "__main__":
    main()
