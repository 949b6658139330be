"""CPU time and size of parsing, batches, archives and export, on one core.

Usage: python -m benchmarks.record_codecs [--record-count N] [--directory DIRECTORY] [--unscored]
Each time is the least of several repeats, in microseconds of process CPU time for one record.
"""

import argparse
import base64
import functools
import hashlib
import json
import random
import tempfile
import time
import uuid
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any

import numpy as np

from forkline.records.encoding import deduplicate_records, encode_record
from forkline.records.export import render_ndjson
from forkline.records.formats import archive, batch
from forkline.records.formats.archive_writer import write_archive
from forkline.records.formats.partial_format import encode_partial
from forkline.records.ingest import encode_records, parse_body
from forkline.records.record_warmup import load_kernels

SHAPES = ("shared", "tree", "zipf", "distinct")
ID_COUNT = 200
SUBTREE_SIZES = (5000, 500, 100, 20, 5)
ZIPF_POPULATION = 200_000
REPOSITORIES = [
    *("django__django", "sympy__sympy", "sphinx-doc__sphinx", "matplotlib__matplotlib"),
    *("scikit-learn__scikit-learn", "astropy__astropy", "pydata__xarray", "pytest-dev__pytest"),
]


def generate_fields(shape: str, record_count: int, is_shuffled: bool) -> Iterator[dict[str, Any]]:
    """Yield records. `shared`: groups of 500 share 180 IDs. `tree`: each ancestor adds 36."""
    rng, zipf_rng = random.Random(1), np.random.default_rng(1)
    cumulative_weights = np.cumsum(1 / np.arange(1, ZIPF_POPULATION + 1))

    def draw_ids(count: int) -> list[str]:
        return rng.randbytes(32 * count).hex(" ", 32).split()

    @functools.cache
    def get_ids(owner: object, count: int) -> list[str]:
        return draw_ids(count)

    indexes = list(range(record_count))
    if is_shuffled:
        rng.shuffle(indexes)
    for index in indexes:
        forks = [f"fork-{depth}-{index // size}" for depth, size in enumerate(SUBTREE_SIZES)]
        if shape == "shared":
            ids = get_ids(forks[1], 180)
        elif shape == "tree":
            ids = [item for fork in forks for item in get_ids(fork, 36)]
        elif shape == "zipf":
            draws = zipf_rng.random(2 * ID_COUNT) * cumulative_weights[-1]
            ranks = list(dict.fromkeys(np.searchsorted(cumulative_weights, draws).tolist()))
            ids = [get_ids(rank, 1)[0] for rank in ranks[:ID_COUNT]]
        else:
            ids = []
        yield {
            "worker_id": f"worker-{index}",
            "estimate": rng.random(),
            "precision": 1000 * rng.random(),
            "sample_count": ID_COUNT,
            "evidence": {"test_case": ids + draw_ids(ID_COUNT - len(ids))},
            "lineage": ["snapshot", *forks],
        }


def measure_cpu_time(
    function: Callable[[Any], object], inputs: Sequence[Any], count: int, repeat_count: int = 30
) -> float:
    """Return the microseconds for one of the `count` records in `inputs`."""
    durations = []
    for _ in range(repeat_count):
        start = time.process_time()
        for item in inputs:
            function(item)
        durations.append(time.process_time() - start)
    return min(durations) / count * 1e6


def encode_compact_json(value: object) -> bytes:
    return json.dumps(value, separators=(",", ":")).encode()


def convert_to_name(digest: str) -> str:
    repository = REPOSITORIES[int(digest[:2], 16) % len(REPOSITORIES)]
    return f"{repository}-{int(digest[2:10], 16)}"


ID_FORMS: dict[str, Callable[[str], str]] = {
    "SHA-256": str,
    "sha256: prefix": "sha256:".__add__,
    "SHA-1": lambda digest: digest[:40],
    "UUID": lambda digest: str(uuid.UUID(digest[:32])),
    "base64": lambda digest: base64.b64encode(bytes.fromhex(digest)).decode(),
    "names": convert_to_name,
}
SCORED_FORMS = ("pass/fail", "pass/fail, a tag", "graded")
SINGLE_TASK_FORMS = ("one task", "one task, declared", "one task, errored")
FORMS = (*ID_FORMS, "2 KB of metadata", *SCORED_FORMS)


def build_single_task_record(
    worker_id: str, test: str, form: str, rng: random.Random
) -> dict[str, Any]:
    """Return a record of one test with five metrics and three tags."""
    scores: dict[str, Any] = {"resolved": rng.randrange(2), "cost": round(rng.random(), 4)}
    scores |= {name: rng.randrange(10_000) for name in ("seconds", "steps", "tokens")}
    record = {
        "worker_id": worker_id,
        "lineage": [f"snapshot-{test}"],
        "scores": {test: dict.fromkeys(scores) if "errored" in form else scores},
        "tags": {test: {"repo": test.partition("__")[0], "language": "python", "level": "hard"}},
    }
    return record | ({"trial": "seed-3", "retry": rng.randrange(3)} if "declared" in form else {})


def convert_form(fields: dict[str, Any], form: str, rng: random.Random) -> dict[str, Any]:
    """Return a record of `generate_fields` with other IDs, with metadata or with scores."""
    digests = fields["evidence"]["test_case"]
    if form in ID_FORMS:
        return fields | {"evidence": {"test_case": list(map(ID_FORMS[form], digests))}}
    if form in SINGLE_TASK_FORMS:
        return build_single_task_record(fields["worker_id"], convert_to_name(digests[0]), form, rng)
    if form not in SCORED_FORMS:
        settings = {f"setting_{index}": rng.random() for index in range(12)}
        return fields | {"metadata": {"log": "step done\n" * 150, "settings": settings}}
    names = list(map(convert_to_name, digests))
    scores = {name: rng.random() if form == "graded" else rng.randrange(2) for name in names}
    record = {"worker_id": fields["worker_id"], "lineage": fields["lineage"], "scores": scores}
    if "tag" in form:
        record["tags"] = {name: {"repo": name.partition("__")[0]} for name in names}
    return record


def generate_form(shape: str, form: str, record_count: int) -> Iterator[dict[str, Any]]:
    rng = random.Random(2)
    return (convert_form(item, form, rng) for item in generate_fields(shape, record_count, True))


def report_parsing(forms: Sequence[str]) -> None:
    columns = ("one JSON", "array", "Partial", "pool dict", "from_dict", "export", "ID hash")
    print(f"{'':18}", *(f"{column:>9}" for column in columns))
    for form in forms:
        fields = list(generate_form("shared", form, 320))
        records = deduplicate_records(encode_records(fields))
        cases: list[tuple[Callable[[Any], object], Sequence[Any]]] = [
            (parse_body, list(map(encode_compact_json, fields))),
            (parse_body, [encode_compact_json(fields)]),
            (parse_body, [encode_partial(records)]),
            (encode_records, [fields]),
            (encode_record, fields),
            (render_ndjson, [b"".join(records)]),
            (hashlib.sha256, records),
        ]
        times = [measure_cpu_time(function, inputs, len(fields), 15) for function, inputs in cases]
        print(f"{form:18}", *(f"{duration:9.1f}" for duration in times), flush=True)


def report_batches(label: str, records: list[bytes]) -> None:
    for size in (1, 2, 16, 125, 1000):
        groups = [records[start : start + size] for start in range(0, len(records), size)]
        cells = []
        for pack in (batch.pack_raw_batch, batch.pack_coded_batch, batch.pack_batch):
            content = b"".join(map(pack, groups))
            pack_time = measure_cpu_time(pack, groups, len(records), 10)
            unpack_time = measure_cpu_time(batch.unpack_batches, [content], len(records), 10)
            cells.append(f"{len(content) // len(records):5} B {pack_time:4.1f} {unpack_time:3.1f}")
        print(f"{label:24} {size:4} a batch; raw | coded | chosen:", " | ".join(cells))


def report_archive(label: str, records: list[bytes], path: Path) -> None:
    buffers = [
        batch.pack_batch(records[start : start + 125]) for start in range(0, len(records), 125)
    ]
    steps: dict[str, Callable[[Path], object]] = {
        "write": lambda path: write_archive(path, buffers),
        "read": lambda path: sum(map(len, archive.iterate_archive(path))),
        "checksums": archive.verify_checksums,
        "full check": archive.verify_archive,
    }
    times = {name: measure_cpu_time(step, [path], len(records), 3) for name, step in steps.items()}
    cells = ", ".join(f"{name} {duration:.1f} us" for name, duration in times.items())
    print(f"{label:24} archive {path.stat().st_size / 1e6:.1f} MB, {cells}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--record-count", type=int, default=40_000)
    parser.add_argument("--directory", help="for the temporary archive")
    parser.add_argument("--unscored", action="store_true", help="omit records with scores")
    options = parser.parse_args()
    load_kernels()
    forms = [form for form in FORMS if not (options.unscored and form in SCORED_FORMS)]
    report_parsing(forms if options.unscored else [*forms, *SINGLE_TASK_FORMS])
    report_batches("shared, in order", encode_records(generate_fields("shared", 2000, False)))
    with tempfile.TemporaryDirectory(dir=options.directory) as directory:
        named_cases = [("shared", form) for form in forms if form in ("names", *SCORED_FORMS)]
        for shape, form in [*((shape, "SHA-256") for shape in SHAPES), *named_cases]:
            records = encode_records(generate_form(shape, form, options.record_count))
            report_batches(f"{shape}, {form}", records[:2000])
            report_archive(f"{shape}, {form}", records, Path(directory) / "run.archive")


if __name__ == "__main__":
    main()
