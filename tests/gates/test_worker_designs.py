"""Overlapping workers lack no attempt by design, and their omitted failures count."""

import dataclasses
import random

import pytest
from msgspec.structs import replace

import forkline
from tests.gates.attempt_layouts import convert_to_mean
from tests.gates.builders import build_gate, compute_interval
from tests.gates.random_designs import ComparedDesign
from tests.gates.worker_designs import (
    build_flat_means,
    draw_replicated_shards,
    draw_sampled_run,
    draw_scores,
    draw_tiered_run,
    omit_failures,
)


def list_missing_parts(*runs, **options):
    return forkline.evaluate_gate(*runs, at_least=0, score_range=(0, 1), **options).missing.parts


@pytest.mark.parametrize("seed_count", [2, 4])
@pytest.mark.parametrize("convert_record", [dict, convert_to_mean])
def test_private_tests_lack_no_shared_seed(seed_count, convert_record):
    records = list(map(convert_record, draw_tiered_run(0.75, seed_count=seed_count)))
    assert not list_missing_parts(records)
    assert not list_missing_parts(records, expected_worker_tests=50)
    assert not list_missing_parts(records, records)


def test_shards_with_copies_lack_the_seeds_of_another_shard():
    records = [
        record | {"trial": f"seed-{index % 8 // 2}"}
        for index, record in enumerate(draw_replicated_shards(0.7, 8))
        if index < 8 or index % 8 < 2
    ]
    assert list_missing_parts(records)


def test_ranking_of_shared_and_private_tests_decides():
    runs = {f"r{n}": draw_tiered_run(rate) for n, rate in enumerate((0.9, 0.5, 0.1))}
    for index, records in enumerate(runs.values()):
        del records[index]["scores"][f"private-{index}-0"]
    assert list(forkline.rank_runs(runs).tied_for_best) == ["r0"]


def test_speculative_copy_adds_no_expected_attempts():
    planned = draw_replicated_shards(0.7)
    roster = [record["worker_id"] for record in planned]
    records = [*planned, planned[0] | {"worker_id": "copy"}]
    assert not list_missing_parts(records, roster=roster, expected_tests=320)
    assert not list_missing_parts(records, draw_replicated_shards(0.5))
    assert list_missing_parts(records[:-2] + records[-1:], draw_replicated_shards(0.5))


@pytest.mark.parametrize(("repeat_count", "has_trials"), [(1, True), (3, False), (3, True)])
def test_observations_of_flat_lists_are_no_attempts(repeat_count, has_trials):
    runs = [build_flat_means(n, n, repeat_count, has_trials) for n in (1, 3)]
    report = forkline.evaluate_gate(*runs, at_least=0, allow_different_tests=True)
    assert not report.missing.parts


def test_reexecutions_of_flat_lists_hide_no_omitted_samples():
    candidate, baseline = (build_flat_means(n, n, 3, False) for n in (1, 3))
    for record in candidate[10:15]:
        record["sample_count"] -= 20
    with pytest.raises(forkline.RunIncompleteError, match="lacks 100 attempts"):
        forkline.evaluate_gate(candidate, baseline, at_least=0, allow_different_tests=True)


def test_few_samples_beyond_the_tests_are_no_repeats():
    runs = [list(map(convert_to_mean, draw_tiered_run(rate))) for rate in (0.7, 0.5)]
    for limit, records in zip((3, 6), runs, strict=True):
        for index, record in enumerate(records):
            record["sample_count"] += 1 + index % limit
    assert not list_missing_parts(*runs)


def build_repeated_means(pass_rate, sample_counts):
    """Return 20 means of 50 tests each, whose sample counts cycle through `sample_counts`."""
    return [
        convert_to_mean(record) | {"sample_count": sample_counts[index % len(sample_counts)]}
        for index, record in enumerate(draw_tiered_run(pass_rate))
    ]


def test_few_samples_beyond_three_repeats_are_no_attempts():
    runs = build_repeated_means(0.7, range(151, 154)), build_repeated_means(0.5, range(151, 157))
    assert not list_missing_parts(*runs)
    assert not list_missing_parts(runs[0])


def test_listed_observations_among_the_samples_are_no_attempts():
    runs = (
        build_repeated_means(0.7, range(151, 190, 4)),
        build_repeated_means(0.5, range(170, 230, 9)),
    )
    for records in runs:
        for index, record in enumerate(records):
            observations = [f"log-{index}-{n}" for n in range(record["sample_count"] - 150)]
            record["evidence"] = record["evidence"] | {"observation": observations}
    assert not list_missing_parts(*runs)


@pytest.mark.parametrize("sample_counts", [(150, 162, 151, 161), (197, 198, 199), (149, 151, 152)])
def test_sample_counts_that_omissions_explain_lack_attempts(sample_counts):
    assert list_missing_parts(
        build_repeated_means(0.7, sample_counts), build_repeated_means(0.5, [200])
    )


def test_lost_worker_of_means_shows_no_effect_of_a_common_setting():
    scored = [x | {"trial": x["worker_id"][-1]} for x in draw_replicated_shards(0.75)]
    roster = [
        {"worker_id": x["worker_id"], "trial": x["trial"], "tests": list(x["scores"])}
        for x in scored
    ]
    records = list(map(convert_to_mean, scored[1:]))
    for record in records:
        record["evidence"]["base_model"] = ["model"]
    report = forkline.evaluate_gate(records, at_least=0.6, roster=roster, score_range=(0, 1))
    assert report.decision == "pass"


@pytest.mark.parametrize("difference", ["lost attempt", "private tests", "speculative copy"])
def test_uneven_baseline_shows_omitted_failures(difference):
    private_count = int(difference == "private tests")
    candidate, baseline = (draw_tiered_run(x, 8, 300, private_count) for x in (0.45, 0.5))
    if difference == "lost attempt":
        del baseline[0]["scores"]["shared-0"]
    if difference == "speculative copy":
        candidate, baseline = (draw_replicated_shards(x, 6) for x in (0.45, 0.5))
        baseline.append(baseline[0] | {"worker_id": "copy"})
    assert not list_missing_parts(candidate, baseline, repeats="planned")
    assert forkline.evaluate_gate(omit_failures(candidate), baseline, at_least=0).decision != "pass"
    assert list_missing_parts(omit_failures(candidate), baseline)


def test_one_omitted_attempt_does_not_expect_the_workers_of_a_larger_baseline():
    candidate, baseline = draw_tiered_run(0.7), draw_tiered_run(0.5, 60)
    for index in range(2):
        del candidate[0]["scores"][f"shared-{index}"]
    parts = list_missing_parts(candidate, baseline, allow_different_tests=True)
    assert sum(part.share for part in parts) < 0.01


def convert_to_flat_mean(record):
    return convert_to_mean(record) | {"evidence": list(record["scores"])}


@pytest.mark.parametrize(
    ("seed_count", "baseline_worker_count", "convert_record"),
    [
        (4, 64, dict),
        (64, 64, dict),
        (0, 32, dict),
        (0, 64, convert_to_flat_mean),
    ],
)
def test_workers_of_the_baseline_show_omitted_failures(
    seed_count, baseline_worker_count, convert_record
):
    candidate = draw_sampled_run(0, 0.5, seed_count=seed_count)
    baseline = draw_sampled_run(0, 0.52, baseline_worker_count, seed_count)
    runs = (list(map(convert_record, x)) for x in (omit_failures(candidate), baseline))
    options = {"at_least": 0, "allow_different_tests": True, "score_range": (0, 1)}
    report = forkline.evaluate_gate(*runs, **options)
    assert report.decision == "inconclusive"
    assert sum(part.share for part in report.missing.parts) > 0.2


@pytest.mark.parametrize(
    ("worker_counts", "seed_counts"),
    [((16, 16), (16, 16)), ((64, 64), (4, 4))],
)
def test_whole_workers_that_draw_their_tests_lack_none(worker_counts, seed_counts):
    runs = map(draw_sampled_run, (0, 1), (0.6, 0.5), worker_counts, seed_counts)
    assert not list_missing_parts(*runs, allow_different_tests=True)


@pytest.mark.parametrize("seed", range(4))
def test_chance_difference_in_size_refuses_no_unbounded_scores(seed):
    runs = [draw_sampled_run(2 * seed + side, 0.5, min_count=15) for side in range(2)]
    for record in (*runs[0], *runs[1]):
        record["scores"] = {test: 7.5 * score - 3 for test, score in record["scores"].items()}
    assert forkline.evaluate_gate(*runs, at_least=-1).decision == "pass"


def test_uneven_private_tests_lack_no_shared_seed():
    assert not list_missing_parts(draw_sampled_run(0, 0.7, seed_count=2, pool_size=0, min_count=15))


def test_shards_of_seeds_that_omit_most_attempts_lack_them():
    records = [x | {"trial": x["worker_id"][-1]} for x in draw_replicated_shards(0.4, 8)]
    for record in records:
        record["scores"] = {test: score for test, score in record["scores"].items() if score}
    assert forkline.evaluate_gate(records, at_least=0.8).decision == "inconclusive"


def test_several_further_workers_of_some_shards_are_no_speculative_copies():
    records = draw_replicated_shards(0.5, 6)
    kept = [x for index, x in enumerate(records) if index < 12 or index % 6 < 2]
    assert list_missing_parts(kept, draw_replicated_shards(0.52))


def test_very_uneven_workers_of_the_baseline_show_omitted_failures():
    def draw_run(seed, pass_rate):
        rng, records = random.Random(seed), draw_sampled_run(seed, pass_rate, 200)
        for record in records:
            record["scores"] = dict(rng.sample([*record["scores"].items()], rng.randint(20, 100)))
        return records

    candidate, baseline = draw_run(0, 0.5), draw_run(1, 0.52)
    assert not list_missing_parts(candidate, baseline)
    assert forkline.evaluate_gate(omit_failures(candidate), baseline, at_least=0).decision != "pass"


@pytest.mark.parametrize("has_trials", [False, True])
@pytest.mark.parametrize("loss", ["short workers", "lost workers", "equal truncation"])
def test_sampled_workers_lack_what_those_of_the_baseline_have(loss, has_trials):
    def draw_run():
        rng = random.Random(0)
        return [
            {"worker_id": f"w{x}", "scores": {f"t{n}": n % 2 for n in rng.sample(range(200), 50)}}
            | ({"trial": f"seed-{x}"} if has_trials else {})
            for x in range(64)
        ]

    candidate = draw_run()[13 if loss == "lost workers" else 0 :]
    count, size = {"short workers": (13, 15), "equal truncation": (64, 35)}.get(loss, (0, 0))
    for record in candidate[:count]:
        record["scores"] = dict([*record["scores"].items()][:size])
    # Without trials, equal workers show a design of their own.
    assert bool(list_missing_parts(candidate, draw_run())) == (has_trials or count == 13)


def test_more_workers_for_the_same_tests_lack_nothing():
    def draw_run(worker_count):
        rng, records = random.Random(0), draw_tiered_run(0.6, worker_count, 80, 0)
        for index in range(640):
            rng.choice(records)["scores"][f"private-{index}"] = index % 2
        return records

    assert not list_missing_parts(draw_run(40), draw_run(32))


def test_slice_of_shared_seeds_shows_omitted_failures():
    runs = omit_failures(draw_sampled_run(0, 0.5, 64, 4)), draw_sampled_run(0, 0.52, 64, 4)
    for record in (*runs[0], *runs[1]):
        record["tags"] = {test: {"suite": "s"} for test in record["scores"]}
    options = {"at_least": 0, "allow_different_tests": True, "where": {"suite": "s"}}
    assert forkline.evaluate_gate(*runs, **options).decision != "pass"


@pytest.mark.parametrize("shared_count", [0, 20])
def test_further_sampled_workers_hide_no_omitted_failures(shared_count):
    def draw_run(seed, pass_rate, worker_count):
        rng, records = random.Random(seed), []
        for worker in range(worker_count):
            tests = [*range(shared_count), *rng.sample(range(20, 320), 80)]
            scores = {f"t{test}": int(rng.random() < pass_rate) for test in tests}
            records.append({"worker_id": f"w{worker}", "scores": scores})
        return records

    runs = omit_failures(draw_run(0, 0.45, 48)), draw_run(1, 0.5, 32)
    assert forkline.evaluate_gate(*runs, at_least=0, score_range=(0, 1)).decision != "pass"


def test_few_shared_tests_show_the_omitted_failures_of_private_ones():
    runs = omit_failures(draw_tiered_run(0.45, 32, 5, 80)), draw_tiered_run(0.5, 32, 5, 80)
    assert forkline.evaluate_gate(*runs, at_least=0, allow_different_tests=True).decision != "pass"


def test_sampled_trials_lack_none_against_a_larger_baseline():
    runs = draw_sampled_run(0, 0.6, 64, 64), draw_sampled_run(1, 0.5, 128, 128)
    assert not list_missing_parts(*runs, allow_different_tests=True)
    for index in range(3):
        del runs[0][0]["scores"][f"shared-{index}"]
    assert sum(x.share for x in list_missing_parts(*runs, allow_different_tests=True)) < 0.002


@pytest.mark.parametrize("kept_slice", [slice(1, None), slice(None, None, 2)])
def test_gap_in_the_numbers_of_sampled_trials_shows_lost_ones(kept_slice):
    runs = draw_sampled_run(0, 0.6, 64, 64)[kept_slice], draw_sampled_run(1, 0.5, 64, 64)
    assert list_missing_parts(*runs, allow_different_tests=True)


def test_expected_workers_show_that_fewer_sampled_trials_are_planned():
    runs = draw_sampled_run(0, 0.6, 64, 64)[::2], draw_sampled_run(1, 0.5, 64, 64)
    evidence, options = build_gate(runs, at_least=0, allow_different_tests=True)
    assert compute_interval(evidence, options).parts
    document = replace(evidence.document, a=replace(evidence.document.a, expected_workers=32))
    assert not compute_interval(dataclasses.replace(evidence, document=document), options).parts


def test_fewer_numbered_trials_that_divide_the_same_tests_show_omitted_failures():
    def draw_run(worker_count, pass_rate):
        rng = random.Random(worker_count)
        return [
            {
                "worker_id": f"w{worker}",
                "trial": f"seed-{worker}",
                "scores": draw_scores(rng, "shared", 20, pass_rate)
                | {
                    f"t{n // 2}": int(rng.random() < pass_rate)
                    for n in range(worker, 2560, worker_count)
                },
            }
            for worker in range(worker_count)
        ]

    parts = list_missing_parts(omit_failures(draw_run(32, 0.5)), draw_run(48, 0.5))
    assert any("attempts" in part.description and part.share > 0.1 for part in parts)


def test_whole_sampled_workers_lack_nothing_of_a_known_suite():
    records = draw_sampled_run(0, 0.6)
    for record in records:
        record["scores"] = {x: y for x, y in record["scores"].items() if "shared" not in x}
    options = {"expected_tests": 100, "roster": [record["worker_id"] for record in records]}
    assert not list_missing_parts(records, **options)
    assert not list_missing_parts(records, expected_worker_tests=20, **options)
    assert list_missing_parts(omit_failures(records), **options)
    assert not list_missing_parts(
        [x | {"trial": x["worker_id"]} for x in records], expected_tests=100
    )


@pytest.mark.parametrize("is_shuffled", [False, True])
@pytest.mark.parametrize("lost_count", [1, 20, 40])
def test_lost_shards_of_a_known_suite_are_no_samples(is_shuffled, lost_count):
    rng, records = random.Random(lost_count), []
    for epoch in range(12):
        tests = rng.sample(range(200), 200) if is_shuffled else range(200)
        for shard in range(10):
            scores = {f"t{test}": int(rng.random() < 0.6) for test in tests[shard::10]}
            records.append({"worker_id": f"w{epoch}-{shard}", "scores": scores})
    kept = rng.sample(records, len(records) - lost_count)
    assert list_missing_parts(kept, expected_worker_tests=20, expected_tests=200)


def test_sampled_workers_that_share_seeds_decide_with_one_further_worker():
    runs = draw_sampled_run(1, 0.6, 33, 4), draw_sampled_run(2, 0.5, 32, 4)
    assert forkline.evaluate_gate(*runs, at_least=0, allow_different_tests=True).decision == "pass"


def test_replicas_within_shared_seeds_show_omitted_failures():
    design = ComparedDesign(0, (31, 32), 80, "divided", 80, 1, 8, True, "shared", "scores", False)
    runs = omit_failures(design.draw_run(0, 0.48)), design.draw_run(1, 0.5)
    assert design.evaluate_gate(*runs).decision != "pass"


@pytest.mark.parametrize("has_trials", [False, True])
def test_further_replicas_hide_no_omitted_failures_beside_an_absent_attempt(has_trials):
    runs = omit_failures(draw_replicated_shards(0.6, 4)), draw_replicated_shards(0.62, 3)
    runs[1][0]["scores"].popitem()
    for record in (*runs[0], *runs[1]) if has_trials else ():
        record["trial"] = record["worker_id"]
    assert forkline.evaluate_gate(*runs, at_least=0, score_range=(0, 1)).decision != "pass"


def test_consecutive_worker_ids_do_not_show_that_no_worker_is_lost():
    runs = [draw_sampled_run(side, 0.5, 64 * (side + 1), 4, 1000) for side in range(2)]
    assert list_missing_parts(*runs, allow_different_tests=True)


@pytest.mark.parametrize("seed", range(4))
def test_small_shuffled_shards_that_crash_on_failures_are_no_samples(seed):
    rng, records = random.Random(seed), []
    rates = [rng.betavariate(2, 1) for _ in range(100)]
    for epoch in range(8):
        tests = rng.sample(range(100), 100)
        for shard in range(50):
            scores = {f"t{n}": int(rng.random() < rates[n]) for n in tests[shard::50]}
            if all(score or rng.random() < 0.2 for score in scores.values()):
                records.append({"worker_id": f"w{epoch}-{shard}", "scores": scores})
    assert list_missing_parts(records, expected_tests=100, expected_worker_tests=2)


def draw_epochs(epoch_count, shard_count, omitted_share, lost_share):
    """Return shards of 200 tests with a trial each, less some failures and some other attempts."""
    rng, records = random.Random(epoch_count), []
    for worker in range(shard_count * epoch_count):
        scores = draw_scores(rng, worker % shard_count, 200 // shard_count, 0.55)
        scores = {
            test: score
            for test, score in scores.items()
            if (score or rng.random() >= omitted_share) and rng.random() >= lost_share
        }
        records.append({"worker_id": f"w{worker}", "trial": f"seed-{worker}", "scores": scores})
    return records


def test_largest_worker_that_omits_failures_does_not_limit_the_lack():
    runs = draw_epochs(3, 2, 0.85, 0), draw_epochs(2, 2, 0, 0)
    runs[1][0]["scores"].popitem()
    assert max(part.share for part in list_missing_parts(*runs)) > 0.25


@pytest.mark.parametrize("options", [{}, {"expected_tests": 200}, {"allow_different_tests": True}])
def test_losses_of_a_smaller_baseline_hide_no_omitted_failures(options):
    runs = draw_epochs(6, 4, 0.5, 0), draw_epochs(3, 4, 0, 0.2)
    report = forkline.evaluate_gate(*runs, at_least=0, score_range=(0, 1), **options)
    assert report.decision != "pass"


def build_shards(sizes, trial):
    """Return workers that pass consecutive ranges of tests."""
    tests = iter(range(sum(sizes)))
    return [
        {"worker_id": f"{trial}-{index}", "trial": trial}
        | {"scores": {f"t{next(tests)}": 1 for _ in range(size)}}
        for index, size in enumerate(sizes)
    ]


def add_streamed_records(records):
    return records + [x | {"scores": dict([item])} for x in records for item in x["scores"].items()]


def test_complete_uneven_shards_lack_none_beside_more_seeds():
    baseline = [x for seed in "abc" for x in build_shards([120], seed)]
    assert not list_missing_parts(build_shards([60, 40, 20], "a"), baseline)


def test_streamed_records_are_no_further_attempts():
    records = [x | {"trial": x["worker_id"]} for x in build_shards([60, 30], "a")]
    assert not list_missing_parts(add_streamed_records(records), records)


def test_streamed_records_hide_no_omitted_tests():
    records = add_streamed_records(build_shards([25] * 4, "a"))
    report = forkline.evaluate_gate(records, at_least=0.8, expected_worker_tests=50)
    assert report.decision != "pass"


@pytest.mark.parametrize("kept_count", [1, 2])
def test_equally_many_best_attempts_of_each_test_do_not_pass(kept_count):
    rng, runs = random.Random(0), []
    for pass_rate, count in (0.45, kept_count), (0.5, 3):
        records = [{"worker_id": f"w{n}", "trial": f"seed-{n}", "scores": {}} for n in range(3)]
        for test in range(200):
            scores = [int(rng.random() < pass_rate) for _ in records]
            for index in sorted(range(3), key=scores.__getitem__, reverse=True)[:count]:
                records[index]["scores"][f"t{test}"] = scores[index]
        runs.append(records)
    assert forkline.evaluate_gate(*runs, at_least=0).decision != "pass"


@pytest.mark.parametrize("worker_count", [12, 24, 36])
def test_omitted_failures_of_replicas_that_share_a_trial_do_not_pass(worker_count):
    rng, runs = random.Random(0), []
    for count, pass_rate, omitted_share in (worker_count, 0.48, 0.4), (24, 0.5, 0):
        runs.append([])
        for index in range(count):
            scores = {f"t{n}": int(rng.random() < pass_rate) for n in range(200)}
            scores = {x: y for x, y in scores.items() if y or rng.random() >= omitted_share}
            runs[-1].append({"worker_id": f"w{index}", "trial": f"s{index % 6}", "scores": scores})
    assert forkline.evaluate_gate(*runs, at_least=0).decision != "pass"


def test_uneven_shards_of_a_table_lack_none_beside_more_seeds():
    """A table's trial is named by its worker and its seed."""
    shards = [x | {"trial": f"{x['worker_id']}/seed=0"} for x in build_shards([60, 40, 20], "a")]
    assert not list_missing_parts(shards, [x for seed in "abc" for x in build_shards([120], seed)])


def test_tests_of_one_worker_each_are_no_shards_beside_replicas_of_their_trial():
    tests = [[*range(90), *range(100 + 10 * n, 110 + 10 * n)] for n in range(3)]
    baseline = [
        {"worker_id": f"w{n}", "trial": "a", "scores": {f"t{x}": 1 for x in own}}
        for n, own in enumerate(tests)
    ]
    kept_tests = [*range(45)], [*range(45, 70)], [*range(70, 90)]
    candidate = [
        record | {"scores": {f"t{x}": 1 for x in [*kept, *own[90:]]}}
        for record, kept, own in zip(baseline, kept_tests, tests, strict=True)
    ]
    assert list_missing_parts(candidate, baseline)


def test_workers_that_share_a_trial_lack_nothing_of_a_single_worker():
    records = [
        {"worker_id": f"w{n}", "trial": "a", "scores": {f"t{x}": 1 for x in [*range(120), *own]}}
        for n, own in enumerate([range(120, 135), range(135, 160), range(160, 200)])
    ]
    assert not list_missing_parts(records, build_shards([200], "a"))
