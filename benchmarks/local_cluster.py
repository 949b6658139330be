"""Starts a Forkline cluster on this machine through `forkline cluster up`."""

import argparse
import contextlib
import json
import secrets
import shlex
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

import trustme
from msgspec.structs import replace

from benchmarks.generator import Stream, generate_load
from benchmarks.options import build_plan, build_shape
from benchmarks.system import Node, System, find_free_ports, get_node_cpus, wait_until
from forkline.tokens import create_token

ROLES = ("ingress", "replica", "reducer", "archiver")


def _write_certificates(directory: Path) -> list[str]:
    """Write an ECDSA P-256 certificate for loopback and return the options that name it."""
    authority = trustme.CA()
    certificate = authority.issue_cert("127.0.0.1", "localhost")
    files = {
        "certificate": certificate.cert_chain_pems[0],
        "key": certificate.private_key_pem,
        "ca": authority.cert_pem,
    }
    for name, blob in files.items():
        blob.write_to_path(directory / f"{name}.pem")
    return [f"--tls-{name}-file={directory / name}.pem" for name in files]


def _warm_up(options: argparse.Namespace, system: System) -> None:
    """Send, read and seal small runs, so that the timed part includes no compilation."""
    stream = Stream(
        label="warmup",
        records_per_second=200,
        worker_count=200,
        evidence=("shared", "distinct"),
        shape=build_shape(options),
        read_interval_seconds=0.5,
    )
    plan = build_plan(options, system, 1)
    plan = replace(plan, streams=[stream] * 6, duration_seconds=1.5, max_backlog_seconds=120)
    plan = replace(plan, connection_count=min(plan.connection_count, 1024))
    for _ in generate_load(replace(plan, run_prefix=f"{plan.run_prefix}-warmup")):
        pass


@contextlib.contextmanager
def start_cluster(options: argparse.Namespace) -> Iterator[System]:
    """Yield a warm cluster whose nodes are pinned to --node-cpus. Its data is deleted at exit."""
    with tempfile.TemporaryDirectory(prefix="forkline-", dir=options.scratch_directory) as name:
        directory = Path(name)
        description_path = directory / "data" / "cluster.json"
        secret = "" if options.tokens == "none" else secrets.token_hex(32)
        (directory / "secret").write_text(secret)
        command = [
            *("taskset", "--cpu-list", ",".join(map(str, options.node_cpus))),
            *(sys.executable, "-m", "forkline", "cluster", "up"),
            f"--nodes={options.nodes}",
            f"--data-dir={description_path.parent}",
            f"--base-port={options.base_port or find_free_ports(options.nodes)}",
            f"--processes={len(get_node_cpus(options, 0))}",
            f"--metadata={options.metadata}",
            *([f"--secret-file={directory / 'secret'}"] if secret else ()),
            *(_write_certificates(directory) if options.tls else ()),
            *shlex.split(options.cluster_options),
        ]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as launcher:
            try:
                wait_until(
                    lambda: description_path.exists() or launcher.poll() is not None,
                    str(description_path),
                    timeout_seconds=900,
                )
                system = _describe_cluster(options, description_path)
                system.ca_file = str(directory / "ca.pem") if options.tls else ""
                if secret:
                    system.secret, system.token = secret, create_token(secret, "admin")
                _warm_up(options, system)
                for node in system.nodes:
                    node.pin_threads()
                yield system
            finally:
                launcher.terminate()


def _describe_cluster(options: argparse.Namespace, description_path: Path) -> System:
    nodes = [
        Node(
            url=node["url"],
            pid=node["pid"],
            data_directory=Path(node["data_dir"]),
            cpus=get_node_cpus(options, index),
            command=node["command"],
        )
        for index, node in enumerate(json.loads(description_path.read_text())["nodes"])
    ]
    return System("forkline", [node.url for node in nodes], nodes, ROLES)
