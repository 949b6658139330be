"""Compares sealed results with offline pooling of regenerated records, bit for bit."""

import argparse
import json
import multiprocessing
import os
from collections.abc import Collection, Iterable, Iterator, Mapping
from concurrent.futures import ProcessPoolExecutor
from itertools import chain, islice
from typing import Any

import msgspec

from benchmarks.generator import RunSpec, Sealed, generate_record_lines
from forkline.pooling.pool import encode_records, pool_stored
from forkline.records.ingest import parse_body

DECODED_RECORD_COUNT = 500
# These describe the run; `forkline.pool` sees only records.
RUN_FIELDS = {"run_id", "state", "expected_workers", "is_incomplete"}


def check_fields(
    description: str, actual: Mapping[str, Any], expected: Mapping[str, Any], names: Iterable[str]
) -> None:
    """Raise `AssertionError` unless two JSON objects have the same bits in the fields `names`."""
    differences = {
        name: (actual.get(name), expected.get(name))
        for name in names
        if repr(actual.get(name)) != repr(expected.get(name))
    }
    if differences:
        raise AssertionError(f"{description}: fields differ as (actual, expected): {differences}")


def generate_stored_records(spec: RunSpec) -> Iterator[bytes]:
    """Yield the stored form of each distinct record that the load sent to the run."""
    lines = generate_record_lines(spec)
    # `json` decodes the first records, so that a fault in the nodes' compiled parser shows too.
    yield from encode_records(map(json.loads, islice(lines, DECODED_RECORD_COUNT)))
    yield from chain.from_iterable(map(parse_body, lines))


def verify_result(sealed: Sealed) -> None:
    """Raise `AssertionError` unless every statistic and the record set digest are identical."""
    result = pool_stored(generate_stored_records(sealed.spec))
    expected = {**msgspec.json.decode(msgspec.json.encode(result)), "state": "sealed"}
    check_fields(
        str(sealed.spec), sealed.result, expected, expected.keys() - RUN_FIELDS | {"state"}
    )


def create_verifier_pool(cpus: Collection[int]) -> ProcessPoolExecutor:
    """Return low-priority processes on `cpus`, to which `verify_result` can be submitted."""
    context = multiprocessing.get_context("spawn")
    return ProcessPoolExecutor(len(cpus), context, _prepare_verifier, (cpus,))


def _prepare_verifier(cpus: Collection[int]) -> None:
    os.sched_setaffinity(0, cpus)
    os.nice(19)


def verify_sealed_runs(options: argparse.Namespace, sealed_runs: list[Sealed]) -> dict[str, int]:
    """Verify `sealed_runs` in parallel, on the CPUs of the nodes and the generator."""
    selected_runs = [] if options.skip_verification else sealed_runs
    with create_verifier_pool({*options.node_cpus, *options.generator_cpus}) as pool:
        return {"verified_run_count": len(list(pool.map(verify_result, selected_runs)))}
