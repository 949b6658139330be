"""Runs `benchmarks.main_job --shape`, and prints where the time of its phases and nodes goes.

    python -m experiments.time_breakdown --shape realistic --reads-per-second 100 --gates \
        --node-down --metadata etcd --seconds 60 --decision-timeout 30
"""

import contextlib
import os
import threading
import time
from collections import Counter
from pathlib import Path

import numpy as np
import psutil

from benchmarks import evaluation_job, main_job
from benchmarks.generator import Acknowledged, Started
from benchmarks.measurement import measure_load

PHASES = {
    "acknowledgement": None,
    "read": None,
    "seal": "large",
    "gate": "large",
    "decision": "large",
}
CPU_STATES = "user", "nice", "system", "softirq", "iowait", "idle", "steal"


def read_threads(node, roles):
    """Return the seconds for which each thread has run, and has waited for a core."""
    seconds = {}
    for process in node.list_processes():
        with contextlib.suppress(psutil.Error, OSError):
            words = [process.name().split("-")[0], *" ".join(process.cmdline()).split()]
            role = next((role for role in roles if role in words), "other")
            for path in Path(f"/proc/{process.pid}/task").glob("*/schedstat"):
                seconds[role, path] = np.array(path.read_text().split()[:2], float) / 1e9
    return seconds


def read_cpu_seconds(node):
    times = psutil.cpu_times(percpu=True)
    return np.sum([[getattr(times[cpu], x) for x in CPU_STATES] for cpu in node.cpus], axis=0)


def sample_nodes(system, samples, stop):
    while not stop.wait(0.25):
        nodes = [(read_cpu_seconds(x), read_threads(x, system.roles)) for x in system.nodes]
        samples.append((time.monotonic(), nodes, psutil.disk_io_counters()))


def print_nodes(samples):
    (start, first, first_disk), (end, last, last_disk) = samples[0], samples[-1]
    for index in range(len(first)):
        steps = np.diff([nodes[index][0] for _, nodes, _ in samples], axis=0)
        shares = dict(zip(CPU_STATES, (steps.sum(0) / steps.sum()).round(3).tolist(), strict=True))
        busy_shares = steps[:, :4].sum(1) / steps.sum(1)
        print(f"node {index}: {shares}; over 95% busy in {np.mean(busy_shares > 0.95):.0%}")
        running, waiting = Counter(), Counter()
        for key, seconds in last[index][1].items():
            run_seconds, wait_seconds = (seconds - first[index][1].get(key, 0)) / (end - start)
            running[key[0]] += run_seconds
            waiting[key[0]] += wait_seconds
        for role in sorted(running):
            print(f"  {role}: {running[role]:.2f} cores, {waiting[role]:.2f} threads wait for one")
    write_count = last_disk.write_count - first_disk.write_count
    print(
        f"disk: {(last_disk.write_bytes - first_disk.write_bytes) / (end - start) / 1e6:.0f} MB/s, "
        f"{(last_disk.write_time - first_disk.write_time) / write_count:.1f} ms a write"
    )


def print_limits(directory):
    """Print the median time of a small synced write, and the rate at which one core reads."""
    path, seconds = Path(directory) / "sync-probe", []
    with path.open("wb", buffering=0) as file:
        for _ in range(200):
            start = time.perf_counter()
            file.write(bytes(4096))
            os.fdatasync(file.fileno())
            seconds.append(time.perf_counter() - start)
    path.unlink()
    values, start = np.ones(2**27, np.int64), time.perf_counter()
    values.sum()
    rate = values.nbytes / (time.perf_counter() - start) / 1e9
    print(f"synced write: {1000 * np.median(seconds):.2f} ms; one core reads {rate:.1f} GB/s")


def measure_breakdown(system, plan, handle_event):
    samples, stop = [], threading.Event()
    sampler = threading.Thread(target=sample_nodes, args=(system, samples, stop), daemon=True)

    def handle_load_event(event):
        handle_event(event)
        if isinstance(event, Started):
            sampler.start()
        elif isinstance(event, Acknowledged):
            stop.set()

    measurement = measure_load(system, plan, handle_load_event)
    sampler.join()
    for metric, label in PHASES.items():
        latencies = measurement.select_latencies(metric, None, label)
        quantiles = {q: latencies.get_quantile_ms(q) for q in (0.5, 0.9, 0.99, 1)}
        print(f"{metric}, ms: {quantiles} of {latencies.get_count()}")
    print_nodes(samples)
    print_limits(system.nodes[0].data_directory.parent)
    return measurement


if __name__ == "__main__":
    evaluation_job.measure_load = measure_breakdown
    main_job.main()
