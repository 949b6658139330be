"""CPU time of one ingress process for each record, by the form of the request.

The requests arrive in waves, one on each connection, so every form gets equally large groups.
"""

import argparse
import gzip
import time
from collections.abc import Callable

import zstandard

from benchmarks.generator import RunSpec, generate_record_lines
from benchmarks.local_cluster import start_cluster
from benchmarks.options import build_shape, create_parser, prepare_process
from benchmarks.raw_client import RawConnection, create_tls_context, encode_submission
from benchmarks.report import print_figures
from benchmarks.resources import ResourceMonitor
from benchmarks.system import System
from forkline.tokens import create_token

HEADERS_BY_FORM = {
    "plain": {},
    "worker_tokens": {},
    "chunked": {"Transfer-Encoding": "chunked"},
    "gzip": {"Content-Encoding": "gzip"},
    "zstd": {"Content-Encoding": "zstd"},
    "connect": {"Connection": "close"},
}
COMPRESSORS: dict[str, Callable[[bytes], bytes]] = {
    "gzip": lambda body: gzip.compress(body, 1),
    "zstd": zstandard.compress,
}


def build_requests(system: System, spec: RunSpec, form: str) -> list[bytes]:
    """Return one request for each worker of the run."""
    requests, expires_at = [], time.time() + 3600
    for line in generate_record_lines(spec):
        expires_at += form == "worker_tokens"
        token = create_token(system.secret, "submit", spec.run_id, expires_at)
        headers = HEADERS_BY_FORM[form] | {"Authorization": f"Bearer {token}"}
        requests.append(encode_submission(spec.run_id, COMPRESSORS.get(form, bytes)(line), headers))
    return requests


def measure_form(options: argparse.Namespace, system: System, form: str, seed: int) -> float:
    """Return the ingress's microseconds for each record."""
    spec = RunSpec(f"{form}-{seed}", seed, options.evidence, options.workers, build_shape(options))
    system.request("PUT", f"/v1/runs/{spec.run_id}", body=b"{}")
    requests = build_requests(system, spec, form)
    url, tls_context = system.urls[0], create_tls_context(system)
    connections = [RawConnection(url, tls_context) for _ in range(options.connections)]
    ingress = [p for p in system.nodes[0].list_processes() if "ingress" in " ".join(p.cmdline())]
    with ResourceMonitor(system) as monitor:
        start_seconds = monitor.take_sample().cpu_seconds["ingress"]
        for start in range(0, len(requests), len(connections)):
            wave = requests[start : start + len(connections)]
            # A process that keeps up with this client would find one request in each poll.
            ingress[0].suspend()
            for connection, request in zip(connections, wave, strict=False):
                connection.socket.sendall(request)
            ingress[0].resume()
            for index, connection in enumerate(connections[: len(wave)]):
                if (status := connection.read_status()) != 200:
                    raise AssertionError(f"a request of the form {form} got status {status}")
                if not connection.is_reusable:
                    connection.close()
                    connections[index] = RawConnection(url, tls_context)
        cpu_seconds = monitor.take_sample().cpu_seconds["ingress"] - start_seconds
    for connection in connections:
        connection.close()
    system.request("DELETE", f"/v1/runs/{spec.run_id}")
    return round(1e6 * cpu_seconds / len(requests), 1)


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--forms", nargs="+", choices=HEADERS_BY_FORM, default=[*HEADERS_BY_FORM])
    parser.add_argument("--repeats", type=int, default=3, help="trials of each form, alternately")
    parser.set_defaults(nodes=1, tokens="run", connections=64, workers=8000)
    options = parser.parse_args()
    options.cluster_options += " -- --ingress-count=1"
    prepare_process(options)
    microseconds: dict[str, list[float]] = {form: [] for form in options.forms}
    with start_cluster(options) as system:
        for trial in range(options.repeats):
            for form, values in microseconds.items():
                values.append(measure_form(options, system, form, options.seed + trial))
    print_figures({f"{form}_ingress_us": values for form, values in microseconds.items()})


if __name__ == "__main__":
    main()
