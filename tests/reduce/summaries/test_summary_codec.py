"""A stored summary gives the bits of the indexes, and a damaged one is refused."""

import random

import msgspec
import pytest

from forkline.errors import CorruptDataError
from forkline.pooling import methods
from forkline.pooling.answers.matrix_pair import MatrixPair
from forkline.pooling.comparison import compare_stored, survey_reduction
from forkline.pooling.paired import run_summary
from forkline.pooling.paired.run_summary import IndexRequiredError
from forkline.pooling.pool import LocalReduction, encode_records, run_rounds
from forkline.pooling.queries.paired_queries import MatricesQuery
from forkline.reduce.summaries.summary_codec import (
    StoredSummary,
    compute_key,
    decode_summary,
    encode_summary,
)
from forkline.replication.reducers import Selection
from forkline.schema import PoolingOptions, RunConfig
from tests.pooling.scores.score_builders import build_record
from tests.reduce.harness import STREAM

KEY = bytes(32)
OPTIONS = [
    PoolingOptions(),
    PoolingOptions(cluster_by="repo", confidence=0.9, metric="cost"),
    PoolingOptions(where={"half": "0"}, missing_score=0.0),
    PoolingOptions(stratify_by="half", headline_only=True, confidence=0.999),
]


def draw_records(rng, rate):
    """Uneven forks with prompts, nulls and re-executions, on some of 60 tests and private ones."""
    records = []
    for worker in [*range(40), 3, 17]:
        tests = [*rng.sample(range(rng.choice((55, 60))), 20), 100 + worker]
        scores = {
            f"t{test}": {"score": rng.random() < rate, "cost": rng.random()}
            if rng.random() > 0.05
            else None
            for test in tests
        }
        tags = {f"t{test}": {"repo": str(test % 5), "half": str(test % 2)} for test in tests}
        lineage = "s", f"f{worker * worker // 300}", f"g{worker * worker // 70}"
        evidence = {"prompt": [str(worker % 3)]}
        records.append(build_record(worker, scores, *lineage, tags=tags, evidence=evidence))
    return list(encode_records(records))


def encode_run(stored, options):
    reduction = LocalReduction(stored, options)
    summary = reduction.run_rounds(methods.compute_summary(reduction.columns, options))
    matrices = reduction.snapshots[0].answer_query(MatricesQuery(summary.list_matrices(), 2**30))
    item = StoredSummary(summary.omit_sources(), matrices, survey_reduction(reduction))
    return encode_summary(item, "run#0", KEY)


def compare_contents(contents, options):
    a, b = (decode_summary(content, KEY) for content in contents)
    rounds = methods.compare_summaries(a.summary, b.summary, options)
    return run_rounds(rounds, [MatrixPair([a.matrices, b.matrices])])


@pytest.mark.parametrize("seed", range(12))
def test_stored_summaries_give_the_bits_of_the_indexes(seed):
    rng, options = random.Random(seed), OPTIONS[seed % len(OPTIONS)]
    runs = draw_records(rng, 0.8), draw_records(rng, 0.4)
    contents = [encode_run(x[::-1], options.select_summary(n)) for n, x in enumerate(runs)]

    actual = msgspec.json.encode(compare_contents(contents, options))

    assert actual == msgspec.json.encode(compare_stored(*runs, options, 1 + seed % 3))


@pytest.mark.parametrize("seed", [0, 2, 3])
def test_large_runs_need_the_indexes_only_for_unequal_tests(monkeypatch, seed):
    monkeypatch.setattr(run_summary, "MAX_UNMERGED_SCORE_COUNT", 0)
    options = OPTIONS[seed]
    runs = [draw_records(random.Random(seed), rate) for rate in (0.8, 0.4)]
    contents = [encode_run(x[::-1], options.select_summary(n)) for n, x in enumerate(runs)]
    subset = encode_run(runs[1][:30], options.select_summary(1))

    actual = msgspec.json.encode(compare_contents(contents, options))

    assert actual == msgspec.json.encode(compare_stored(*runs, options, 1 + seed % 3))
    with pytest.raises(IndexRequiredError):
        compare_contents([contents[0], subset], options)


def test_tests_within_one_branch_need_the_indexes():
    def encode_forks(forks):
        records = [
            build_record(f"{fork}-{n}", {f"t{fork}-{n}": n % 2, f"t{fork}": n % 3}, "s", str(fork))
            for fork in forks
            for n in range(6)
        ]
        return encode_run(list(encode_records(records)), PoolingOptions(repeats="planned"))

    with pytest.raises(IndexRequiredError):
        compare_contents([encode_forks(range(4)), encode_forks([0])], PoolingOptions())


def test_truncated_or_changed_content_or_another_key_is_refused():
    rng = random.Random(0)
    content = encode_run(draw_records(rng, 0.5), PoolingOptions())
    for offset in [*range(64), *rng.sample(range(len(content)), 200)]:
        changed = content[:offset] + bytes([content[offset] ^ 1]) + content[offset + 1 :]
        for damaged in changed, content[:offset]:
            with pytest.raises(CorruptDataError):
                decode_summary(damaged, KEY)
    with pytest.raises(CorruptDataError):
        decode_summary(content, b"x" * 32)


def test_key_depends_on_the_records_and_on_the_values_of_the_options():
    selection = Selection("run", RunConfig(), STREAM, {}, ())
    key = compute_key(selection, ["a"], PoolingOptions())

    assert compute_key(selection, ["a"], PoolingOptions(confidence=float("0.95"))) == key
    assert compute_key(selection, ["a"], PoolingOptions(confidence=0.9)) != key
    assert compute_key(selection, ["b"], PoolingOptions()) != key
