"""An option narrows only the run that declares it, and only if the records fit it."""

import functools
import hashlib
import unicodedata

import msgspec
import numpy as np
import pytest

import forkline
from forkline.errors import InvalidRequestError
from forkline.pooling.comparison import compare_stored
from forkline.pooling.methods import compute_result
from forkline.pooling.pool import LocalReduction, encode_records
from forkline.request_validation import (
    build_pooling_options,
    convert_document,
    resolve_pooling_options,
)
from forkline.schema import RunConfig, RunRequest
from tests.pooling.means.builders import RecordDict, build_record, get_half_width, list_ids


def build_forks(rates: list[float], has_scores: bool) -> list[forkline.Record]:
    """Return one fork of five workers for each of the pass `rates`."""
    rng, records = np.random.default_rng(0), []
    for index, rate in enumerate(rates * 5):
        tests, scores = list_ids(f"w{index}", 50), (rng.random(50) < rate).tolist()
        build = functools.partial(
            forkline.Record.from_scores,
            worker_id=f"w{index}",
            lineage=["root", f"fork-{index % len(rates)}"],
        )
        by_test = dict(zip(tests, scores, strict=True))
        records.append(build(by_test) if has_scores else build(scores, tests))
    return records


def test_score_range_keeps_the_variance_of_repeats_on_shared_tests() -> None:
    rng = np.random.default_rng(0)
    records = [
        build_record(f"w{i}", rng.normal(0.7, 0.008), 1600, evidence=ids, sample_count=200 * 16)
        for i in range(100)
        for ids in [list_ids("shared", 180) + list_ids(f"w{i}", 20)]
    ]

    declared = forkline.pool(records, score_range=(0, 1))

    assert get_half_width(declared) >= 1.96 * 0.9**0.5 / 40


@pytest.mark.parametrize(
    "unfit", [build_record("a", 70), {"worker_id": "a", "scores": {"x": -1, "y": 2}}]
)
def test_reduction_of_means_refuses_a_range_that_excludes_a_record(unfit: RecordDict) -> None:
    reduction = LocalReduction(encode_records([unfit, build_record("b", 0.5)]))
    rounds = compute_result(reduction.columns, build_pooling_options(score_range=(0, 1)))

    with pytest.raises(InvalidRequestError, match="score_range must hold"):
        reduction.run_rounds(rounds)


@pytest.mark.parametrize("has_scores", [False, True])
@pytest.mark.parametrize("depths", [(None, 0), (0, None), (1, 0)])
def test_each_compared_run_keeps_its_branch_depth(depths: tuple, has_scores: bool) -> None:
    runs = [build_forks(rates, has_scores) for rates in ([0.55, 0.7, 0.9], [0.4, 0.6, 0.7])]
    options = resolve_pooling_options([RunConfig(branch_depth=depth) for depth in depths], {})

    comparison = compare_stored(*map(encode_records, runs), options)

    for result, run, depth in zip((comparison.a, comparison.b), runs, depths, strict=True):
        assert result.interval == forkline.pool(run, branch_depth=depth).interval
    assert comparison.verdict == "inconclusive"
    assert forkline.compare(*runs, branch_depth=0).verdict == "a_higher"


def test_names_in_options_are_normalized_as_those_in_records() -> None:
    composed = "r\u00e9ussite"
    name = unicodedata.normalize("NFD", composed)
    options = {"metric": name, "score_range": {name: [0, 2]}, "cluster_by": name}
    scores = {"x": {name: 1}, "y": {name: 0}}
    record = {"worker_id": "w", "scores": scores, "tags": {"x": {name: name}}}

    result = forkline.pool([record], where={name: name}, **options)
    request = convert_document(options, RunRequest)

    assert (result.estimate, result.score_range) == (1, (0, 2))
    assert (request.metric, request.cluster_by, *request.score_range) == (composed,) * 3
    with pytest.raises(InvalidRequestError, match="where"):
        build_pooling_options(where={name: "a", composed: "b"})


def test_text_of_a_shared_id_does_not_depend_on_the_order_of_records() -> None:
    key = hashlib.sha256(b"forkline.id\0test-1").hexdigest()
    records = [build_record(text[:3], 0.5, evidence=[text]) for text in ("test-1", key)]

    forward, backward = (forkline.explain(records[::step]) for step in (1, -1))

    assert len(forward.most_shared_evidence) == 1
    assert msgspec.json.encode(forward) == msgspec.json.encode(backward)
