"""What a result document must hold, given the records that it is labelled with."""

import hashlib
import json
import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from fractions import Fraction
from statistics import NormalDist
from typing import Any, NamedTuple

import msgspec

import forkline

RUN_FIELDS = (
    "run_id",
    "state",
    "expected_workers",
    "is_incomplete",
    "record_ids",
    "sequential_interval",
    "max_sample_ratio",
    "worker_layout",
)
ROUNDING_TOLERANCE = 1e-9


class SentRecord(NamedTuple):
    record: forkline.Record
    fields: dict[str, Any]


def normalize_record(fields: dict[str, Any]) -> dict[str, Any]:
    """Return `fields` with the evidence as sets, so that an export compares with a request."""
    return fields | {"evidence": {k: set(ids) for k, ids in fields["evidence"].items() if ids}}


def compute_digest(record_ids: Iterable[str]) -> str:
    return hashlib.sha256(bytes.fromhex("".join(sorted(record_ids)))).hexdigest()


def encode_statistics(result: dict[str, Any]) -> str:
    """Return the fields that depend on the record set alone. JSON preserves every bit."""
    return json.dumps({name: value for name, value in result.items() if name not in RUN_FIELDS})


def compute_statistics(records: list[SentRecord], config: dict[str, Any]) -> str:
    result = forkline.pool(
        [sent.record for sent in records],
        confidence=config.get("confidence", 0.95),
        fixed_kinds=config.get("fixed_kinds", ()),
        cluster_by=config.get("cluster_by"),
    )
    return encode_statistics(json.loads(msgspec.json.encode(result)))


def find_field_errors(result: dict[str, Any], records: list[SentRecord]) -> Iterator[str]:
    """Compare the fields that docs/api.md defines by a formula, without the package."""
    record_counts = Counter(sent.fields["worker_id"] for sent in records)
    comparisons = {
        "record_count": (result["record_count"], len(records)),
        "worker_count": (result["worker_count"], len(record_counts)),
        "reexecuted_worker_count": (
            result["reexecuted_worker_count"],
            sum(count > 1 for count in record_counts.values()),
        ),
    }
    if records and "scores" in records[0].fields:
        missing_count = result.get("missing_scores", {"count": 0})["count"]
        comparisons["missing_scores.count"] = (missing_count, count_nulls(records))
    elif records:
        precision = math.fsum(sent.fields["precision"] for sent in records)
        total = math.fsum(sent.fields["precision"] * sent.fields["estimate"] for sent in records)
        q, expected_q = result["disagreement"]["q"], result["disagreement"].get("expected_q", 0)
        comparisons |= {
            "naive.estimate": (result["naive"]["estimate"], total / precision),
            "naive.standard_error": (result["naive"]["standard_error"], precision**-0.5),
            "i_squared": (
                result["disagreement"].get("i_squared", 0),
                max(0, 1 - expected_q / q) if q else 0,
            ),
        }
    for name, (value, expected) in comparisons.items():
        if not math.isclose(value, expected, rel_tol=ROUNDING_TOLERANCE, abs_tol=1e-12):
            yield f"{name} is {value}, expected {expected}"


def find_evidence_errors(
    result: dict[str, Any], records: list[SentRecord], config: dict[str, Any]
) -> Iterator[str]:
    """Compare `result` with the floor of its method, computed without the package."""
    if records and "scores" in records[0].fields:
        yield from _find_scored_evidence_errors(result, records)
        return
    precision_by_id: dict[str, float] = {}
    for _, fields in records:
        evidence_ids = {
            evidence_id
            for kind, ids in fields["evidence"].items()
            if kind not in config.get("fixed_kinds", ())
            for evidence_id in ids
        }
        share = fields["precision"] / len(evidence_ids)
        for evidence_id in evidence_ids:
            if share > precision_by_id.get(evidence_id, 0):
                precision_by_id[evidence_id] = share
    if not precision_by_id:
        return
    if (count := result["distinct_evidence"]["count"]) != len(precision_by_id):
        yield f"distinct_evidence.count is {count}, expected {len(precision_by_id)}"
    critical_value = NormalDist().inv_cdf((1 + config.get("confidence", 0.95)) / 2)
    floor = 2 * critical_value / math.sqrt(math.fsum(precision_by_id.values()))
    for name in ("interval", "evidence_interval"):
        width = result[name]["upper"] - result[name]["lower"]
        if width < floor * (1 - ROUNDING_TOLERANCE):
            yield f"{name} has width {width}, below the distinct evidence's {floor}"


def _list_attempts(records: list[SentRecord]) -> Iterator[tuple[str, list[float | None]]]:
    for _, fields in records:
        for test_case, value in fields["scores"].items():
            yield test_case, value if isinstance(value, list) else [value]


def count_nulls(records: list[SentRecord]) -> int:
    """Records of one worker and lineage are averaged, so their nulls count as a fraction.

    A worker whose lists for a test are all shorter than the run's longest lacks the last scores. If
    over half of the tests have the most slots, no test lacks more than its difference from those.
    """
    max_length = max(len(attempts) for _, attempts in _list_attempts(records))
    lists_by_cell = defaultdict(list)
    for sent in records:
        worker = sent.fields["worker_id"], *sent.fields["lineage"]
        for test_case, attempts in _list_attempts([sent]):
            lists_by_cell[worker, test_case].append(attempts)
    null_count, slot_counts, absent_counts = Fraction(), Counter(), Counter()
    for (_, test_case), lists in lists_by_cell.items():
        length = max(map(len, lists))
        for index in range(length):
            flags = [item[index] is None for item in lists if index < len(item)]
            null_count += Fraction(sum(flags), len(flags))
        slot_counts[test_case] += length
        absent_counts[test_case] += max_length - length
    max_count = max(slot_counts.values())
    if 2 * list(slot_counts.values()).count(max_count) > len(slot_counts):
        absent_counts &= Counter({name: max_count - count for name, count in slot_counts.items()})
    return math.ceil(null_count + absent_counts.total())


def _find_scored_evidence_errors(
    result: dict[str, Any], records: list[SentRecord]
) -> Iterator[str]:
    """Each test with a score counts once, and the interval contains that of those tests alone."""
    test_cases = {name for name, attempts in _list_attempts(records) if attempts[0] is not None}
    if (count := result["distinct_evidence"]["count"]) != len(test_cases):
        yield f"distinct_evidence.count is {count}, expected {len(test_cases)}"
    floor, interval = result["floor_interval"], result["interval"]
    if interval["lower"] > floor["lower"] or interval["upper"] < floor["upper"]:
        yield f"interval {interval} does not contain floor_interval {floor}"
