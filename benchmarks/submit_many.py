"""Time one `submit_many` call for several shapes of workers, on a local cluster of three nodes."""

import argparse
import contextlib
import statistics
import tempfile
import time
import uuid
from collections.abc import Iterator
from typing import Any, NamedTuple

import forkline
from forkline.node.local_cluster import LocalCluster


class Shape(NamedTuple):
    worker_count: int
    records_per_worker: int
    tests_per_record: int
    is_interleaved: bool = False


SHAPES = {
    "40,000 workers of one record": Shape(40_000, 1, 20),
    "100 workers of 2 MB": Shape(100, 40, 500),
    "one worker of 100 MB": Shape(1, 2000, 500),
    "one worker of 150,000 records": Shape(1, 150_000, 1),
    "20 interleaved epochs of 100 workers": Shape(100, 20, 500, is_interleaved=True),
}


def generate_records(shape: Shape) -> Iterator[dict[str, Any]]:
    workers, epochs = range(shape.worker_count), range(shape.records_per_worker)
    pairs = [(worker, epoch) for worker in workers for epoch in epochs]
    scores = {f"test-{index:090}": index % 2 for index in range(shape.tests_per_record - 1)}
    for worker, epoch in sorted(pairs, key=lambda pair: pair[shape.is_interleaved]):
        yield {"worker_id": f"w{worker}", "scores": scores | {f"epoch-{epoch}": 1}}


def measure_call(client: forkline.Client, shape: Shape, auto_seal: bool) -> tuple[float, int]:
    """Return the seconds of the call, and how many of its records were late."""
    run_id, late_count = uuid.uuid4().hex, 0
    client.create_run(run_id, expected_workers=shape.worker_count, auto_seal=auto_seal)
    started_at = time.perf_counter()
    try:
        client.submit_many(run_id, generate_records(shape))
    except forkline.RunSealedError as error:
        late_count = len(error.late_record_ids)
    seconds = time.perf_counter() - started_at
    client.delete_run(run_id)
    return seconds, late_count


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--base-port", type=int, default=0)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    with contextlib.ExitStack() as stack:
        directory = stack.enter_context(tempfile.TemporaryDirectory())
        cluster = LocalCluster(directory, base_port=arguments.base_port, processes=1)
        client = stack.enter_context(forkline.Client(stack.enter_context(cluster).urls))
        for name, shape in SHAPES.items():
            for auto_seal in False, True:
                trials = [measure_call(client, shape, auto_seal) for _ in range(arguments.repeats)]
                seconds, late_counts = zip(*trials, strict=True)
                print(
                    f"{name}, {auto_seal=}: {statistics.median(seconds):.2f} s "
                    f"({min(seconds):.2f} to {max(seconds):.2f}), at most {max(late_counts)} late",
                    flush=True,
                )


if __name__ == "__main__":
    main()
