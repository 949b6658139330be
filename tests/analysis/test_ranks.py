"""Rank intervals of records in memory."""

import itertools

import pyarrow as pa
import pytest

import forkline
from tests.analysis.score_series import build_record, build_runs, draw_scores
from tests.cli.gate_inputs import convert_to_mean


def get_ranks(ranking):
    return {entry.name: (entry.rank.lower, entry.rank.upper) for entry in ranking.entries}


def test_ties_share_their_ranks_and_clear_differences_do_not():
    runs = build_runs([0.2, 0.8, 0.5, 0.8])
    ranking = forkline.rank_runs(runs)
    assert get_ranks(ranking) == {"1": (1, 2), "3": (1, 2), "2": (3, 3), "0": (4, 4)}
    assert sorted(ranking.tied_for_best) == ["1", "3"]
    results = [forkline.pool(runs[entry.name]) for entry in ranking.entries]
    assert [(x.estimate, x.interval) for x in ranking.entries] == [
        (x.estimate, x.interval) for x in sorted(results, key=lambda x: -x.estimate)
    ]
    assert forkline.rank_runs(dict(reversed(runs.items()))) == ranking
    assert forkline.rank_runs(runs, lower_is_better=True).tied_for_best == ["0"]


def test_verdicts_are_those_of_gates_at_the_corrected_confidence():
    runs = build_runs([0.4, 0.46, 0.52, 0.58, 0.64, 0.7])
    pairs = list(itertools.permutations(runs, 2))

    def list_passes(confidence):
        gates = (
            forkline.evaluate_gate(runs[a], runs[b], at_least=0, confidence=confidence)
            for a, b in pairs
        )
        return {pair for pair, gate in zip(pairs, gates, strict=True) if gate.decision == "pass"}

    ranking = forkline.rank_runs(runs)
    verdicts = {(entry.name, other) for entry in ranking.entries for other in entry.better_than}
    assert verdicts == list_passes(1 - 0.05 / 15) < list_passes(0.95)


def test_run_that_omits_its_failures_is_not_ranked_higher():
    scores = draw_scores(0.5, 1)
    runs = {
        "whole": [build_record(scores)],
        "crashing": [build_record([x or None for x in scores])],
    }
    ranking = forkline.rank_runs(runs)
    assert get_ranks(ranking) == {"crashing": (1, 2), "whole": (1, 2)}
    assert ranking.entries[0].missing[0].share == pytest.approx(scores.count(0) / len(scores))


def test_note_names_the_option_for_pairs_that_missing_scores_leave_undecided():
    runs = {"a": [build_record([None] * 160 + draw_scores(0.7, 1, 240))], **build_runs([0.4])}
    assert "--missing-score" in forkline.rank_runs(runs).notes[0]
    ranking = forkline.rank_runs(runs, missing_score="random", max_missing_share=0.5)
    assert (ranking.tied_for_best, ranking.notes) == (["a"], [])
    assert ranking.entries[0].missing[0].share == pytest.approx(0.4)


def test_order_follows_the_common_tests_if_one_run_has_only_the_easy_ones():
    runs = {
        "easy only": [build_record([1, 1, 1, 0] * 50)],
        "all": [build_record([1] * 200 + [0] * 200)],
    }
    ranking = forkline.rank_runs(runs, allow_different_tests=True)
    assert list(get_ranks(ranking).items()) == [("all", (1, 1)), ("easy only", (2, 2))]
    assert ranking.entries[0].estimate < ranking.entries[1].estimate
    assert ranking.entries[1].missing[0].description == "has 200 of 400 tests"


def test_runs_without_a_common_test_are_compared_at_the_corrected_confidence():
    runs = {
        str(index): [build_record([1] * count + [0] * (400 - count), 400 * index)]
        for index, count in enumerate([230, 200, 200, 200])
    }
    gate = forkline.evaluate_gate(runs["0"], runs["1"], at_least=0, allow_different_tests=True)
    assert gate.decision == "pass"
    assert len(forkline.rank_runs(runs, allow_different_tests=True).tied_for_best) == 4


def test_means_are_ranked():
    def build_means(level):
        fields = {"precision": 1e4, "sample_count": 1}
        return [
            {"worker_id": f"w{x}", "estimate": level + x % 3 / 100, "evidence": [f"e{x}"], **fields}
            for x in range(30)
        ]

    ranking = forkline.rank_runs({"low": build_means(0.3), "high": build_means(0.6)})
    assert get_ranks(ranking) == {"high": (1, 1), "low": (2, 2)}


@pytest.mark.parametrize(
    ("other", "options", "message"),
    [
        ([build_record([1, 0], 1000)], {}, "0 against b|b against 0.*share no test"),
        ([build_record([None] * 400)], {}, "^b: .*every score is null"),
        ([build_record([{"cost": 2.5}] * 400)], {}, "'score' in 0 and 'cost' in b"),
        ([{"scores": {}}], {}, "run 'b': "),
        ([], {}, "^b: "),
        ([build_record([1])], {"confidence": 2}, "confidence=2"),
        ([build_record([1])], {"at_least": 0}, "unknown field 'at_least'"),
    ],
)
def test_errors_name_their_cause(other, options, message):
    with pytest.raises(forkline.ForklineError, match=message):
        forkline.rank_runs(build_runs([0.5]) | {"b": other}, **options)


def test_means_that_lack_the_same_tests_are_not_ordered_by_the_rest():
    def build_means(rate, test_count):
        scores = draw_scores(rate, 1, test_count)
        return [convert_to_mean(build_record(scores))]

    runs = {"a": build_means(0.9, 500), "b": build_means(0.5, 500), "c": build_means(0.3, 1000)}
    assert "b" in forkline.rank_runs(runs, score_range=(0, 1)).tied_for_best
    ranking = forkline.rank_runs(runs, score_range=(0, 1), allow_different_tests=True)
    assert ranking.tied_for_best == ["a"]


def test_data_frames_are_read_with_the_metric():
    ids = [f"t{index}" for index in range(200)]
    runs = {
        name: pa.table({"id": ids, "score": [1] * 200, "solved": draw_scores(rate, 0, 200)})
        for name, rate in {"a": 0.2, "b": 0.8}.items()
    }
    assert forkline.rank_runs(runs, metric="solved").tied_for_best == ["b"]
