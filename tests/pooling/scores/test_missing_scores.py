"""Null scores, the count of missing ones, and the choice of the headline metric."""

import random
import tracemalloc
from collections import defaultdict
from statistics import fmean

import msgspec
import pytest

from forkline import InvalidRecordError, InvalidRequestError, Partial, Record, compare, pool
from forkline.pooling.methods import compute_result
from forkline.pooling.pool import LocalReduction, encode_records
from forkline.records.export import render_ndjson
from forkline.results import MissingScores
from forkline.schema import PoolingOptions

MEAN_ONLY = {"worker_id": "m", "estimate": 0.5, "precision": 40, "sample_count": 9}
MEAN_ONLY["evidence"] = ["e"]


def build_records(*score_sets):
    return [{"worker_id": f"w{n}", "scores": scores} for n, scores in enumerate(score_sets)]


def build_shards(build_value, worker_count=10):
    return build_records(
        *({f"t{w}-{n}": build_value(n) for n in range(10)} for w in range(worker_count))
    )


def reduce_records(records, partition_count=1, **options):
    options = PoolingOptions(**options)
    reduction = LocalReduction(encode_records(records), options, partition_count)
    return reduction.run_rounds(compute_result(reduction.columns, options))


@pytest.mark.parametrize(
    "scores",
    [
        {"a": None},
        {"a": None, "b": 1},
        {"a": [None, 0.5, None]},
        {"a": {"x": None, "y": [1, None]}},
    ],
)
def test_null_scores_survive_an_export(scores):
    record = Record("w", scores=scores)
    exported = msgspec.json.decode(render_ndjson(record.to_stored()))

    assert exported["scores"] == record.scores == scores
    assert Record.from_dict(exported) == record
    assert list(Partial.from_bytes(Partial.from_records([record]).to_bytes())) == [record]


def test_null_is_within_any_range_and_hides_no_score_outside_it():
    assert pool(build_records({"a": [None, 3]}), score_range=(2, 4)).estimate == 3
    with pytest.raises(InvalidRecordError, match="within score_range"):
        pool(build_records({"a": [None, 5, 3]}), score_range=(2, 4))


def test_null_scores_are_counted_and_change_no_statistic():
    complete = build_shards(lambda n: n % 2)
    errored = [item | {"scores": item["scores"] | {item["worker_id"]: None}} for item in complete]
    errored.append({"worker_id": "crashed", "scores": {"x": None, "y": [None, None]}})
    expected, result = pool(complete), pool(errored)

    assert expected.missing_scores is None
    assert (result.estimate, result.score_model) == (0.5, "pass_fail")
    assert result.interval == expected.interval
    assert result.missing_scores == MissingScores(
        count=14, test_count=12, share=12 / 112, present_mean=0.5
    )


@pytest.mark.parametrize("seed", range(20))
def test_missing_scores_give_the_mean_under_any_imputation(seed):
    rng, records = random.Random(seed), []
    for worker in range(rng.randint(1, 6)):
        scores = {f"own-{worker}": {"ok": 1}}
        for test in rng.sample(range(12), rng.randint(1, 8)):
            repeats = rng.choices([0.25, 0.75, None], k=rng.randint(1, 3))
            scores[f"t{worker}-{test}"] = rng.choice([{"ok": repeats}] * 3 + [{"cost": 2}])
        tags = {test: {"half": str(len(test) % 2)} for test in scores}
        records.append({"worker_id": f"w{worker}", "scores": scores, "tags": tags})
    for where in ({}, {"half": "1"}):
        attempts, all_values = defaultdict(list), []
        for item in records:
            values = {test: value.get("ok", []) for test, value in item["scores"].items()}
            all_values.append({test: [1] if x == 1 else x for test, x in values.items()})
        length = max(len(repeats) for values in all_values for repeats in values.values())
        for item, values in zip(records, all_values, strict=True):
            for test, repeats in values.items():
                if where.items() <= item["tags"][test].items():
                    attempts[test] += repeats + [None] * (length - len(repeats))
        result = reduce_records(records, metric="ok", where=where)
        missing = result.missing_scores
        missing = missing or MissingScores(count=0, test_count=0, share=0, present_mean=0)

        assert missing.count == sum(values.count(None) for values in attempts.values())
        assert missing.test_count == sum(set(values) == {None} for values in attempts.values())
        for x in (0, 1) if missing.count else ():
            means = (fmean(x if v is None else v for v in values) for values in attempts.values())
            imputed = (1 - missing.share) * missing.present_mean + missing.share * x
            assert imputed == pytest.approx(fmean(means), abs=1e-8)
        assert reduce_records(records[::-1], 3, metric="ok", where=where) == result


def test_gaps_in_private_tests_are_not_diluted_by_shared_ones():
    shared = {f"shared-{n}": 1 for n in range(50)}
    records = build_records(*(shared | {f"own-{w}": 1 if w % 2 else None} for w in range(50)))
    assert pool(records).missing_scores.share == 0.25


def test_test_that_is_evidence_without_a_score_is_missing():
    record = {"worker_id": "w", "scores": {"a": 1}, "evidence": {"test_case": ["a", "b"]}}
    assert pool([record]).missing_scores.share == 0.5


def test_run_of_only_null_scores_seals_without_an_estimate():
    records = build_records({"a": None}, {"b": None})
    result = reduce_records(records)
    assert (result.record_count, result.estimate, result.warnings) == (2, None, ("missing_metric",))
    with pytest.raises(InvalidRequestError, match="every score is null"):
        pool(records)


def test_metric_whose_scores_are_all_null_is_not_replaced():
    result = reduce_records(build_shards(lambda n: {"accuracy": None, "cost": n}))
    assert (result.metric, result.estimate, list(result.metrics)) == ("accuracy", None, ["cost"])


def test_means_count_missing_scores_without_a_share():
    result = pool([*build_records({"a": 1, "b": 0, "c": None}), MEAN_ONLY])
    assert (result.estimate, result.missing_scores) == (0.5, MissingScores(count=1))
    result = pool([*build_records({"c": None}), MEAN_ONLY])
    assert (result.estimate, result.missing_scores) == (0.5, MissingScores(count=1))


@pytest.mark.parametrize("stray_metric", ["error", "score"])
def test_one_record_with_a_new_metric_does_not_take_the_headline(stray_metric):
    records = build_shards(lambda n: {"resolved": int(n < 6)})
    assert pool(records).warnings == ()
    result = pool([*records, {"worker_id": "stray", "scores": {"x": {stray_metric: 1}}}])

    assert (result.metric, result.estimate) == ("resolved", 0.6)
    assert (result.warnings, result.missing_scores.count) == (("ambiguous_metric",), 1)


def test_named_or_default_metric_is_not_ambiguous():
    assert pool(build_shards(lambda n: {"a": n % 2, "b": n}), metric="a").warnings == ()
    assert pool(build_shards(lambda n: {"score": n % 2, "cost": n})).warnings == ()


def test_different_metrics_are_never_averaged_or_subtracted():
    records = build_shards(lambda n: {"resolved": n % 2, "cost": 2 + n})
    single_metrics = build_records({"a": {"resolved": 1}}, {"b": {"cost": 3}})
    for call in (
        lambda: pool([*records, MEAN_ONLY]),
        lambda: pool([*single_metrics, MEAN_ONLY]),
        lambda: compare(records, [MEAN_ONLY]),
        lambda: compare([single_metrics[0], MEAN_ONLY], single_metrics[1:]),
    ):
        with pytest.raises(InvalidRequestError, match="metric is required"):
            call()
    sealed = reduce_records([*records, MEAN_ONLY])
    assert (sealed.estimate, sealed.warnings) == (None, ("ambiguous_metric",))
    assert pool([*records, MEAN_ONLY], metric="resolved").estimate == pytest.approx(0.5)


def test_metrics_named_by_worker_do_not_displace_the_common_ones():
    records = build_records(*({"t": {"resolved": n % 2, f"a-{n:03}": n}} for n in range(200)))
    result = pool(records)

    assert list(result.metrics) == [*(f"a-{n:03}" for n in range(63)), "resolved"]
    assert (result.metric, result.estimate) == ("resolved", 0.5)
    assert pool(records[::-1]) == result
    assert pool(records, metric="a-150").estimate == 150


def test_memory_does_not_grow_with_tests_times_repeats():
    scores = {f"t{index}": index % 2 for index in range(2000)} | {"t0": [0, 1] * 2000}
    records = [{"worker_id": "w", "scores": scores}]
    pool(records)  # compiles the kernels
    tracemalloc.start()
    try:
        result = pool(records)
        peak_bytes = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert result.missing_scores.count == 1999 * 3999
    assert result.filled_estimates[0].estimate == pytest.approx(3000 / (2000 * 4000))
    assert peak_bytes < result.missing_scores.count


@pytest.mark.parametrize(("last_score", "expected_count"), [(None, 60), (1, 0)])
def test_repeat_that_another_execution_has_is_not_also_omitted(last_score, expected_count):
    records = [
        {"worker_id": "w", "scores": {f"t{index}": value for index in range(60)}}
        for value in (1, [0, last_score])
    ]
    # A test with more slots, so that the largest number does not limit the omitted ones.
    records += [{"worker_id": name, "scores": {"t60": [1, 1]}} for name in "abc"]
    missing = pool(records).missing_scores
    assert (missing.count if missing else 0) == expected_count


@pytest.mark.parametrize("extra_records", [[], [MEAN_ONLY]])
def test_nulls_that_a_number_replaces_are_counted(extra_records):
    records = build_records({"a": [1, None], "b": [None, None], "c": [0, None]}, {"d": [1, 0]})
    assert pool([*records, *extra_records]).null_score_count == 0
    if extra_records:  # Means need the weight of each null.
        records = build_records({"a": 1, "b": None, "c": None, "d": None}, {"e": None})
    assert pool([*records, *extra_records], missing_score=0).null_score_count == 4


def test_null_count_omits_other_metrics_and_superseded_retries():
    first = {"worker_id": "w", "trial": "0", "scores": {"a": {"score": 1}, "b": {"score": None}}}
    costs = first | {"scores": {"a": {"cost": 2}}}
    retry = first | {"retry": 1, "scores": {"a": None}}
    assert pool([first, costs, retry], missing_score=0).null_score_count == 1
