"""Command-line options shared by the benchmarks, and the workload that they describe."""

import argparse
import math
import os
import resource
import secrets
import tempfile
from pathlib import Path

from msgspec.structs import replace

from benchmarks.generator import (
    EVIDENCE_PATTERNS,
    ID_FORMATS,
    SCORE_TYPES,
    TOKEN_SCOPES,
    Plan,
    Shape,
    Stream,
    build_generator,
)
from benchmarks.system import System
from forkline.client.client_options import ClientOptions

# Shares of the load. Unequal shares keep the seals of the busy runs from coinciding.
BUSY_SHARES = (0.5, 0.3)
QUIET_RUN_COUNT = 6
DEFAULT_BATCH_SIZE = 100
SANDBOX_CONNECTION_COUNT = 40_000


class _SelectSandboxPreset(argparse.Action):
    """Sets the options of the job as sandboxes send it. Later options override them."""

    def __call__(self, _: object, options: argparse.Namespace, *arguments: object) -> None:
        options.scores, options.tokens, options.metadata = "pass-fail", "run", "etcd"
        options.connections = math.ceil(SANDBOX_CONNECTION_COUNT / options.nodes)


def parse_cpus(text: str) -> list[int]:
    """Parse a list such as `0-3,8`."""
    bounds = [[int(cpu) for cpu in part.split("-")] for part in text.split(",")]
    return [cpu for bound in bounds for cpu in range(bound[0], bound[-1] + 1)]


def create_parser(description: str | None) -> argparse.ArgumentParser:
    """Return a parser with the options of the machine, the workload and the output."""
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument_group("machine").add_argument
    add("--nodes", type=int, default=3, help="nodes started on this machine")
    add("--node-cpus", type=parse_cpus, default="0-11", help="divided equally among the nodes")
    add("--generator-cpus", type=parse_cpus, help="None: all other CPUs")
    add("--scratch-directory", type=Path, default=tempfile.gettempdir(), help="holds node data")
    add("--metadata", choices=("sqlite", "etcd"), default="sqlite", help="the metadata store")
    add("--base-port", type=int, help="HTTP port of the first node; None: any free ports")
    add("--cluster-options", default="", help="further options of `forkline cluster up`")

    add = parser.add_argument_group("workload").add_argument
    add(
        "--sandboxes",
        action=_SelectSandboxPreset,
        nargs=0,
        help="pass/fail scores, tokens, 40,000 connections and etcd; later options override these",
    )
    add("--rate", type=float, default=9300, help="records a second, duplicates included")
    add("--seconds", type=int, default=20, help="length of the timed part")
    add("--warmup-seconds", type=int, default=2, help="untimed load before it")
    add("--mode", choices=("keep-alive", "connect", "batch"), default="keep-alive", help=" ")
    add("--client", choices=("eager", "python"), default="eager", help="the rules for retries")
    add("--tls", action="store_true", help="start the local cluster with TLS")
    add("--tokens", choices=TOKEN_SCOPES, default="none", help="a submit token for each of these")
    add("--batch-size", type=int, default=DEFAULT_BATCH_SIZE, help="in batch mode")
    add("--connections", type=int, help="for each node; None: 1024, or 64 in batch mode")
    add("--on-demand", action="store_true", help="connect only while all connections are in use")
    add("--evidence", choices=(*EVIDENCE_PATTERNS, "mixed"), default="shared", help=" ")
    add("--ids", choices=ID_FORMATS, help="None: name with --scores, else sha256")
    add("--scores", choices=SCORE_TYPES, default="none", help="per-test scores instead of a mean")
    add("--noise", type=float, default=0.1, help="fraction of scores that each worker redraws")
    add("--tags", action="store_true", help="tag each scored test with its repository")
    add("--metadata-bytes", type=int, default=0, help="in each record")
    add(
        "--routing",
        choices=("follow", "fixed", "any"),
        default="follow",
        help="send to a run's current nodes, to those of its creation, or to all nodes",
    )
    add("--chunked", action="store_true", help="send bodies with chunked transfer coding")
    add("--workers", type=int, default=40_000, help="workers of a run")
    add("--equal-runs", action="store_true", help="give the open runs equal shares of the load")
    add("--mix-count", type=int, default=1, help="copies of the eight runs, which share --rate")
    add("--single-run", action="store_true", help="send one run of --workers, and then seal it")
    add("--read-interval", type=float, default=4.0, help="seconds between reads of an open run")
    add("--seed", type=int, default=0, help="combined with the run prefix")
    add("--run-prefix", help="None: random, so that every load sends fresh records")

    add = parser.add_argument_group("output").add_argument
    add("--skip-verification", action="store_true", help="do not check the sealed results")
    add("--timeline", action="store_true", help="print latency and disk figures for each second")
    add("--output", type=Path, help="write the report and its histograms to this JSON file")
    return parser


def prepare_process(options: argparse.Namespace) -> None:
    """Move this process, and so the generator, off the nodes' CPUs. Allow many connections."""
    build_generator()
    other_cpus = sorted(os.sched_getaffinity(0) - set(options.node_cpus))
    options.generator_cpus = options.generator_cpus or other_cpus
    if not options.generator_cpus:
        raise SystemExit("--node-cpus leaves no CPU for the generator; pass --generator-cpus")
    os.sched_setaffinity(0, options.generator_cpus)
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))


def build_shape(options: argparse.Namespace) -> Shape:
    """Return the record shape in `options`."""
    return Shape(
        ids=options.ids or ("sha256" if options.scores == "none" else "name"),
        scores=options.scores,
        noise_fraction=options.noise,
        has_tags=options.tags,
        metadata_bytes=options.metadata_bytes,
    )


def build_stream(options: argparse.Namespace, label: str, records_per_second: float) -> Stream:
    """Return a stream of runs with the size, evidence and read interval in `options`."""
    return Stream(
        label=label,
        records_per_second=records_per_second,
        worker_count=options.workers,
        evidence=EVIDENCE_PATTERNS if options.evidence == "mixed" else (options.evidence,),
        shape=build_shape(options),
        batch_size=options.batch_size if options.mode == "batch" else 1,
        read_interval_seconds=options.read_interval,
    )


def build_plan(options: argparse.Namespace, system: System, rate: float) -> Plan:
    """Return the main job at `rate` records a second: two busy and six quiet open runs."""
    quiet_share = (1 - sum(BUSY_SHARES)) / QUIET_RUN_COUNT
    streams = [build_stream(options, "busy", rate * share) for share in BUSY_SHARES]
    streams += [build_stream(options, "quiet", rate * quiet_share)] * QUIET_RUN_COUNT
    if options.equal_runs:
        streams = [build_stream(options, "busy", rate / len(streams))] * len(streams)
    streams = [
        replace(stream, records_per_second=stream.records_per_second / options.mix_count)
        for stream in streams * options.mix_count
    ]
    if options.single_run:
        streams = [replace(build_stream(options, "busy", rate), max_run_count=1)]
    return Plan(
        protocol=system.protocol,
        urls=system.urls,
        token=system.token,
        secret=system.secret,
        submit_tokens=options.tokens,
        ca_file=system.ca_file,
        run_prefix=options.run_prefix or f"bench-{secrets.token_hex(4)}",
        seed=options.seed,
        duration_seconds=options.warmup_seconds + options.seconds,
        connection_count=options.connections or (64 if options.mode == "batch" else 1024),
        keep_alive=options.mode != "connect",
        connects_on_demand=options.on_demand,
        client=options.client,
        attempt_timeout_seconds=ClientOptions.timeout_seconds if options.client == "python" else 15,
        is_chunked=options.chunked,
        routing=options.routing,
        streams=streams,
    )
