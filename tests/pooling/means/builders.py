"""Small record sets for the tests of the method."""

import math
from collections.abc import Iterable, Sequence
from typing import Any

import numpy as np
from scipy import stats

import forkline
from forkline.results import Comparison, FilledEstimate, Result

Z_95 = float(stats.norm.ppf(0.975))
RecordDict = dict[str, Any]


def build_record(
    worker_id: str,
    estimate: float,
    precision: float = 100.0,
    *,
    evidence: Any = None,
    lineage: Sequence[str] = ("root",),
    sample_count: int = 1,
) -> RecordDict:
    """Return a record, by default with private evidence and a precision that is not estimated."""
    return {
        "worker_id": worker_id,
        "estimate": float(estimate),
        "precision": float(precision),
        "sample_count": sample_count,
        "evidence": evidence or list_ids(worker_id, 10),
        "lineage": list(lineage),
    }


def list_ids(prefix: str, count: int) -> list[str]:
    return [f"{prefix}/{index}" for index in range(count)]


def summarize_private_scores(
    index: int, scores: np.ndarray, lineage: Sequence[str], **evidence: list[str]
) -> RecordDict:
    """Return the mean of worker `index`, which has tests of its own."""
    evidence["test_case"] = list_ids(f"w{index}", len(scores))
    return forkline.Record.from_scores(
        scores.tolist(), evidence, worker_id=f"w{index}", lineage=lineage
    ).to_dict()


def flatten_evidence(record: RecordDict) -> RecordDict:
    return record | {"evidence": [item for ids in record["evidence"].values() for item in ids]}


def build_tree(
    branch_count: int, branch_size: int, fork_stddev: float = 0.0, root: Iterable[str] = ("root",)
) -> list[RecordDict]:
    """Return independent workers around 0.5, with a standard error of 0.1 each."""
    rng = np.random.default_rng(0)
    effects = rng.normal(0, fork_stddev, branch_count)
    return [
        build_record(f"w{branch}-{index}", rng.normal(0.5 + effect, 0.1), lineage=lineage)
        for branch, effect in enumerate(effects)
        for lineage in [[*root, f"b{branch}"]]
        for index in range(branch_size)
    ]


def get_half_width(result: Result | Comparison) -> float:
    assert result.interval is not None
    return (result.interval.upper - result.interval.lower) / 2


def compute_floor(records: Iterable[RecordDict]) -> float:
    """Return the standard error of the distinct evidence, from its definition."""
    best: dict[str, float] = {}
    for record in records:
        evidence = record["evidence"]
        ids = set().union(*evidence.values()) if isinstance(evidence, dict) else set(evidence)
        for evidence_id in ids:
            best[evidence_id] = max(best.get(evidence_id, 0.0), record["precision"] / len(ids))
    return 1 / math.sqrt(math.fsum(best.values()))


def summarize_shard(shard: int, scores: Iterable[float], **fields: Any) -> RecordDict:
    """Return the mean of consecutive tests from the first of `shard`, which has 50."""
    scores = list(map(float, scores))
    evidence = {"test_case": [f"t{50 * shard + index}" for index in range(len(scores))]}
    fields = {"worker_id": f"w{shard}"} | fields
    return forkline.Record.from_scores(scores, evidence, **fields).to_dict()


def list_figures(item: Result | Comparison | FilledEstimate) -> list[float]:
    """Return the estimate or the difference, and its bounds."""
    estimate = item.difference if isinstance(item, Comparison) else item.estimate
    return [estimate, item.interval.lower, item.interval.upper]
