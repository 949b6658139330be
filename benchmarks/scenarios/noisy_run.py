"""Acknowledgement latency of the main job while one token sends costly records to another run."""

import argparse
import contextlib
import json
import multiprocessing
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor

from benchmarks.generator import Event, Started
from benchmarks.local_cluster import start_cluster
from benchmarks.measurement import measure_load
from benchmarks.options import build_plan, create_parser, prepare_process
from benchmarks.raw_client import RawConnection, create_tls_context, encode_submission
from benchmarks.report import Report, publish_report, summarize_measurement
from benchmarks.system import System
from benchmarks.verification import verify_sealed_runs
from forkline.records.record_limits import MAX_COMBINING_MARKS
from forkline.tokens import create_token

RUN_ID = "noisy"
WORKER_ID = "w-0000-00000000"
CONNECTION_COUNTS = {"combining-marks": 3, "many-ids": 300}


def build_body(noise: str) -> bytes:
    """Return a valid record: 16 MB of IDs that must be normalized, or 9,000 SHA-256 IDs."""
    if noise == "many-ids":
        ids = [f"{index * 0x9E3779B97F4A7C15**4 % 2**256:064x}" for index in range(9000)]
    else:
        # The combining classes descend, so normalization must reorder the marks.
        marks = "\u0301" * (MAX_COMBINING_MARKS // 2) + "\u0316" * (MAX_COMBINING_MARKS // 2)
        ids = [f"{index}" + f"x{marks}" * (1000 // (len(marks) + 1)) for index in range(8000)]
    record = {"worker_id": WORKER_ID, "estimate": 0.5, "precision": 100, "sample_count": len(ids)}
    return json.dumps(record | {"evidence": ids}, ensure_ascii=False).encode()


def send_noise(options: argparse.Namespace, system: System) -> dict[str, int]:
    """Send distinct records without a pause on each connection. Return the outcomes' counts."""
    headers = {"Authorization": f"Bearer {create_token(system.secret, 'submit', RUN_ID)}"}
    request = encode_submission(RUN_ID, build_body(options.noise_type), headers)
    prefix, _, suffix = request.partition(WORKER_ID.encode())
    tls_context = create_tls_context(system)
    deadline = time.monotonic() + options.warmup_seconds + options.seconds

    def send_records(index: int) -> Counter[str]:
        outcomes: Counter[str] = Counter()
        while time.monotonic() < deadline:
            url = system.urls[index % len(system.urls)]
            try:
                with contextlib.closing(RawConnection(url, tls_context)) as connection:
                    while connection.is_reusable and time.monotonic() < deadline:
                        connection.socket.sendall(
                            prefix + b"w-%04d-%08d" % (index, outcomes.total())
                        )
                        connection.socket.sendall(suffix)
                        outcomes[str(connection.read_status())] += 1
            except OSError as error:
                outcomes[type(error).__name__] += 1
        return outcomes

    count = CONNECTION_COUNTS[options.noise_type]
    with ThreadPoolExecutor(count) as pool:
        return dict(sum(pool.map(send_records, range(count)), Counter()))


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--noise-type", choices=CONNECTION_COUNTS, default="many-ids")
    parser.set_defaults(tokens="run")
    options = parser.parse_args()
    prepare_process(options)
    context = multiprocessing.get_context("spawn")
    with start_cluster(options) as system, ProcessPoolExecutor(1, context) as pool:
        system.request("PUT", f"/v1/runs/{RUN_ID}", body=b"{}")
        pool.submit(len, "").result()  # starts the process
        noise = []

        def start_noise(event: Event) -> None:
            if isinstance(event, Started):
                noise.append(pool.submit(send_noise, options, system))

        measurement = measure_load(system, build_plan(options, system, options.rate), start_noise)
        outcomes = noise[0].result()

    figures = summarize_measurement(measurement, options.warmup_seconds)
    figures["noisy_outcomes"] = outcomes
    figures |= verify_sealed_runs(options, measurement.sealed_runs)
    publish_report(options, Report(figures, measurement))


if __name__ == "__main__":
    main()
