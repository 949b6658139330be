"""The long fault test. `python -m tests.faults --help`."""

import argparse
import functools
import json
import random
import shutil
import subprocess
import sys
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.faults.campaign import draw_episodes, run_campaign
from tests.faults.isolation import UNSHARE_COMMAND, Network


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description="Inject random faults into clusters under load, and check their histories. "
        "Odd seeds have 3 nodes and even seeds 5. Needs etcd, iproute2 and user namespaces."
    )
    parser.add_argument("--seeds", type=int, default=20, help="number of clusters")
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--nodes", type=int, help="for every seed; 6 or more spread their runs")
    parser.add_argument("--faults", type=int, default=50, help="for each cluster")
    parser.add_argument("--jobs", type=int, default=4, help="clusters at a time; 2 cores each")
    parser.add_argument("--rate", type=float, default=100, help="submissions a second")
    parser.add_argument("--directory", type=Path, help="keeps the files of the failed seeds")
    parser.add_argument("--isolated-seed", type=int, help=argparse.SUPPRESS)
    return parser.parse_args()


def run_isolated_seed(arguments: argparse.Namespace) -> None:
    seed = arguments.isolated_seed
    node_count = arguments.nodes or (3 if seed % 2 else 5)
    report = run_campaign(
        arguments.directory / f"seed-{seed}",
        node_count,
        seed,
        functools.partial(draw_episodes, random.Random(-seed), node_count, arguments.faults),
        network=Network(),
        requests_per_second=arguments.rate,
    )
    for guarantee, message in report.violations:
        print(f"seed {seed}: {guarantee}: {message}", file=sys.stderr)
    print(json.dumps([report.checked_counts, report.fault_counts]))
    sys.exit(bool(report.violations))


def run_seed(directory: Path, seed: int) -> tuple[Counter[str], Counter[str]]:
    """Return the counts of what was checked and of the faults."""
    options = [*sys.argv[1:], f"--directory={directory}", f"--isolated-seed={seed}"]
    command = [*UNSHARE_COMMAND, sys.executable, "-m", "tests.faults", *options]
    process = subprocess.run(command, stdout=subprocess.PIPE, text=True)
    if process.returncode:
        print(f"seed {seed} FAILED; see {directory}/seed-{seed}", flush=True)
        return Counter(failed_seeds=1), Counter()
    shutil.rmtree(directory / f"seed-{seed}")
    print(f"seed {seed} passed: {process.stdout.strip()}", flush=True)
    checked_counts, fault_counts = json.loads(process.stdout)
    return Counter(checked_counts), Counter(fault_counts)


def main() -> None:
    arguments = parse_arguments()
    if arguments.isolated_seed is not None:
        run_isolated_seed(arguments)
    directory = (arguments.directory or Path(tempfile.mkdtemp(prefix="forkline-faults-"))).resolve()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seeds)
    with ThreadPoolExecutor(arguments.jobs) as executor:
        outcomes = list(executor.map(functools.partial(run_seed, directory), seeds))
    checked_counts, fault_counts = (
        sum(counts, Counter()) for counts in zip(*outcomes, strict=True)
    )
    print(f"{fault_counts.total()} faults: {json.dumps(fault_counts, sort_keys=True)}")
    print(f"checked: {json.dumps(checked_counts)}")
    sys.exit(bool(checked_counts["failed_seeds"]))


if __name__ == "__main__":
    main()
