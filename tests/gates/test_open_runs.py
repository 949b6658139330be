"""Property: no prefix of any order decides against the sealed run, and sound runs stop early."""

import dataclasses
import random
from statistics import NormalDist

import pytest
from msgspec.structs import replace

import forkline
from forkline.gates.decision import evaluate_gate
from forkline.gates.repeated_looks import add_sequential_interval
from forkline.pooling.comparison import compare_stored
from forkline.pooling.pool import encode_records, pool_stored, validate_roster
from tests.gates.attempt_layouts import SEEDS, convert_to_mean
from tests.gates.builders import build_gate

WORKER_COUNT, SHARD_SIZE = 12, 40
START_TIME_MILLISECONDS = 1_800_000_000_000


def gate_open_run(records, baseline=None, worker_count=WORKER_COUNT, roster=None, **options):
    """Return the report on an open run that expects `worker_count` workers, or has a `roster`."""
    runs = [records, *filter(None, [baseline])]
    missing_count = worker_count - len({record["worker_id"] for record in records})
    evidence, gate = build_gate(runs, (missing_count, 0), "provisional", **options)
    result = replace(evidence.results[0], expected_workers=worker_count)
    document = replace(evidence.document, a=result) if baseline else result
    if roster:
        stored, rosters = [list(encode_records(x)) for x in runs], [validate_roster(roster), None]
        if baseline:
            document = compare_stored(*stored, evidence.options, 1, True, rosters)
            document = replace(document, b=replace(document.b, state="sealed"))
        else:
            document = pool_stored(stored[0], evidence.options, rosters[0])
    return evaluate_gate(dataclasses.replace(evidence, document=document), gate)


def draw_run(rng, pass_rate, trial_name, trial_count, replica_count, shard_size=SHARD_SIZE):
    """Return a record for each worker and trial. `replica_count` workers have each shard."""
    return [
        {
            "worker_id": f"w{worker}",
            "scores": {
                f"t{worker // replica_count}-{n}": int(rng.random() < pass_rate)
                for n in range(shard_size)
            },
        }
        | ({"trial": trial_name.format(worker=worker, trial=trial)} if trial_name else {})
        for worker in range(WORKER_COUNT)
        for trial in range(trial_count)
    ]


def split_by_score(records):
    """Return the records of the failures, and those of the passes."""
    return [
        [
            record | {"scores": scores}
            for record in records
            if (scores := {test: x for test, x in record["scores"].items() if x == score})
        ]
        for score in (0, 1)
    ]


def keep_first_trial_of_each_test(rng, records):
    """Return the records with one trial of each test, chosen at random."""
    seen, kept = set(), []
    for record in rng.sample(records, len(records)):
        scores = {test: x for test, x in record["scores"].items() if test not in seen}
        kept += [record | {"scores": scores}] * bool(scores)
        seen |= scores.keys()
    return kept


@dataclasses.dataclass
class Scenario:
    """A complete run, and a random set of the options that are true of it."""

    records: list
    baseline: list | None
    options: dict

    @classmethod
    def draw(cls, rng, pass_rate, trial_names):
        trial_name = rng.choice(trial_names)
        trial_count = rng.choice([1, 3]) if trial_name else 1
        replica_count = 1 if trial_name == "s{trial}" else rng.choice([1, 3])
        has_new_tests = rng.random() < 0.3
        size = SHARD_SIZE + 2 * has_new_tests
        records = draw_run(rng, pass_rate, trial_name, trial_count, replica_count, size)
        baseline = None
        if rng.random() < 0.6:
            baseline = draw_run(rng, 0.5, trial_name, rng.choice([1, trial_count]), replica_count)
        options = {
            "expected_tests": size * WORKER_COUNT // replica_count,
            "expected_worker_tests": size,
            "roster": [
                {name: x for name, x in item.items() if name != "scores"}
                | {"tests": list(item["scores"])}
                for item in records
            ],
            "repeats": "planned",
            "missing_score": rng.choice([0, "random"]),
            "allow_incomplete": True,
            "assume_same_overlap": True,
        }
        options = {name: value for name, value in options.items() if rng.random() < 0.35}
        if baseline and has_new_tests:
            options["allow_different_tests"] = True
        return cls(records, baseline, options | {"branch_depth": 0, "score_range": (0, 1)})

    def gate_prefix(self, records, **bounds):
        return gate_open_run(records, self.baseline, **self.options, **bounds)

    def compute_sealed_interval(self):
        options = {x: y for x, y in self.options.items() if x != "roster"}
        runs = [self.records, *filter(None, [self.baseline])]
        return forkline.evaluate_gate(*runs, **options, at_least=0.5).gate_interval


def assert_agrees_with_sealed_run(scenario, prefix):
    """At the bounds just outside its interval, the sealed run passes and fails."""
    sealed = scenario.compute_sealed_interval()
    for bound, wrong_decision in (sealed.upper + 1e-6, "pass"), (sealed.lower - 1e-6, "fail"):
        try:
            report = scenario.gate_prefix(prefix, at_least=bound)
        except forkline.ConflictError:
            continue
        assert report.decision != wrong_decision, (scenario.options.keys(), report.gate_interval)
        if report.next_step and report.next_step.action == "declare":
            option = {report.next_step.option[2:].replace("-", "_"): True}
            changed = dataclasses.replace(scenario, options=scenario.options | option)
            assert changed.gate_prefix(prefix, at_least=bound).decision != wrong_decision


@pytest.mark.parametrize("seed", range(4 * len(SEEDS)))
def test_no_prefix_decides_against_the_sealed_run(seed):
    rng = random.Random(seed)
    scenario = Scenario.draw(rng, rng.choice([0.4, 0.6]), [None, "s{trial}", "{worker}-{trial}"])
    first, last = rng.sample(split_by_score(scenario.records), 2)
    prefixes = [first, first + last[: len(last) // 3], first[: 3 * len(first) // 4]]
    if "trial" in first[0] and len(scenario.records) > WORKER_COUNT:
        prefixes.append(keep_first_trial_of_each_test(rng, first))
    for prefix in prefixes:
        assert_agrees_with_sealed_run(scenario, prefix)


@pytest.mark.parametrize("seed", SEEDS)
def test_metric_that_has_yet_to_arrive_is_pending(seed):
    rng = random.Random(seed)
    scenario = Scenario.draw(rng, 0.5, [None, "s{trial}"])
    costs, graded = (
        [
            x | {"scores": {test: {name: y} for test, y in x["scores"].items()}}
            for x in scenario.records
        ]
        for name in ("cost", "score")
    )
    scenario.records, scenario.options["metric"] = costs + graded, "score"
    assert_agrees_with_sealed_run(scenario, costs + split_by_score_of_metric(graded, rng))


def split_by_score_of_metric(records, rng):
    score = {"score": rng.choice([0, 1])}
    return [x | {"scores": {t: y for t, y in x["scores"].items() if y == score}} for x in records]


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("first_retry", [0, 1, START_TIME_MILLISECONDS])
def test_later_execution_that_arrives_first_is_not_final(seed, first_retry):
    rng = random.Random(seed)
    scenario = Scenario.draw(rng, 0.4, [None, "s{trial}"])
    failures, passes = (
        [x | {"retry": first_retry} for x in y] for y in split_by_score(scenario.records)
    )
    retries = [
        x | {"retry": first_retry + 1, "scores": dict.fromkeys(x["scores"], 1)}
        for x in scenario.records
    ]
    scenario.records = failures + passes + retries
    for prefix in retries, passes + retries:
        assert_agrees_with_sealed_run(scenario, prefix)


@pytest.mark.parametrize("seed", range(2 * len(SEEDS)))
def test_sound_run_stops_early(seed):
    rng = random.Random(seed)
    scenario = Scenario.draw(rng, 0.97, [None, "s{trial}"])
    scenario.options.pop("missing_score", None)
    if not scenario.options.keys() & {"roster", "expected_tests"}:
        size = len(scenario.records[0]["scores"])
        scenario.options["expected_worker_tests"] = size
    prefix = [item for item in scenario.records if item["worker_id"] != "w0"]
    assert (
        scenario.gate_prefix(prefix, at_least=0.1 if scenario.baseline else 0.5).decision == "pass"
    )


def test_lost_trials_of_means_are_pending():
    rng = random.Random(0)
    records, baseline = (
        draw_run(rng, rate, "s{trial}", count, 1, 4) for rate, count in ((0.4, 8), (0.5, 1))
    )
    means = list(map(convert_to_mean, records))
    prefix = [item for item in means if item["estimate"] >= 0.5]
    options = {"at_least": 0, "repeats": "planned", "expected_worker_tests": 4}
    report = gate_open_run(prefix, list(map(convert_to_mean, baseline)), **options)
    assert report.gate_interval.lower < -0.1


def draw_repository_run(rng, repository_count):
    """Return the workers in a random order. Each has 20 tests of one repository."""
    records = []
    for repository in range(repository_count):
        pass_rate = NormalDist().cdf(rng.gauss(0, 0.8))
        for worker in range(120 // repository_count):
            scores = {f"t{repository}-{worker}-{n}": rng.random() < pass_rate for n in range(20)}
            tags = {test: {"repo": f"r{repository}"} for test in scores}
            fields = {"trial": "a", "scores": scores, "tags": tags}
            records.append({"worker_id": f"w{repository}-{worker}"} | fields)
    return rng.sample(records, len(records))


@pytest.mark.parametrize("seed", SEEDS)
def test_random_order_covers_the_clusters_of_the_sealed_run(seed):
    rng = random.Random(seed)
    prefix = draw_repository_run(rng, rng.choice([20, 24, 40]))[: rng.choice([10, 20, 40, 80])]
    options = {"worker_count": 120, "assume_random_order": True, "at_least": 0.5}
    report, declared = (gate_open_run(prefix, **options, cluster_by=x) for x in (None, "repo"))
    plain = add_sequential_interval(report.result).sequential_interval
    for interval in report.gate_interval, plain:
        assert interval.lower <= declared.gate_interval.lower + 1e-9
        assert interval.upper >= declared.gate_interval.upper - 1e-9


@pytest.mark.parametrize("repository_count", [2, 3, 4])
def test_random_order_leaves_a_tag_with_few_values_fixed(repository_count):
    prefix = draw_repository_run(random.Random(0), repository_count)[:30]
    options = {"worker_count": 120, "assume_random_order": True, "at_least": 0.5}
    report, declared = (gate_open_run(prefix, **options, cluster_by=x) for x in (None, "none"))
    assert report.gate_interval == declared.gate_interval


@pytest.mark.parametrize("metric", ["cost", "resolved"])
def test_order_is_checked_on_the_gated_metric(metric):
    rng = random.Random(0)
    records = [
        {
            "worker_id": f"w{n}",
            "scores": {f"t{n}": {"cost": rng.random(), "resolved": rng.random()}},
        }
        for n in range(100)
    ]
    records.sort(key=lambda item: next(iter(item["scores"].values()))[metric])
    options = {"worker_count": 400, "assume_random_order": True, "at_least": 0.5}
    assert gate_open_run(records, metric=({"cost", "resolved"} - {metric}).pop(), **options)
    with pytest.raises(forkline.ConflictError, match="order is not random"):
        gate_open_run(records, metric=metric, **options)


def test_late_nulls_with_a_declared_score_are_no_random_order():
    rng = random.Random(0)
    records = [
        {"worker_id": f"w{n}", "scores": {f"t{n}": None if rng.random() < n / 300 else 1}}
        for n in range(200)
    ]
    with pytest.raises(forkline.ConflictError, match="order is not random"):
        gate_open_run(
            records, worker_count=900, assume_random_order=True, at_least=0.5, missing_score=0
        )


def test_early_decision_needs_a_metric_that_no_later_record_replaces():
    records = [{"worker_id": "w", "scores": {f"t{n}": {"compiled": 1} for n in range(200)}}]
    options = {"worker_count": 1, "expected_tests": 200, "at_least": 0.7}
    with pytest.raises(forkline.RunIncompleteError, match="pass --metric"):
        gate_open_run(records, **options)
    assert gate_open_run(records, metric="compiled", **options).decision == "pass"
