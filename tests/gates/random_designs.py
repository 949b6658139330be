"""Random comparisons of runs whose workers have shared, sampled, private or divided tests."""

import random
from dataclasses import dataclass

import forkline
from tests.gates.attempt_layouts import convert_to_mean

WORKER_COUNTS = [(32, 32), (33, 32), (31, 32), (48, 32), (32, 48), (64, 24), (12, 8), (150, 100)]


@dataclass(frozen=True)
class ComparedDesign:
    """How the workers of a candidate and of a baseline get their tests and report them."""

    seed: int
    worker_counts: tuple[int, int]
    shared_count: int  # the tests that every worker has
    # Of the other tests: each worker samples them from a pool or has private ones, or the workers
    # divide `replica_count` attempts at each among themselves.
    assignment: str
    other_count: int  # for each worker of the baseline, at most
    min_size_share: float  # of `other_count`; below 1, workers are uneven by design
    replica_count: int  # the workers of the baseline on the average other test
    has_equal_draws: bool  # workers with the same index have the same tests on both sides
    trials: str
    method: str
    is_sliced: bool

    def list_worker_tests(self, side):
        rng = random.Random(f"{self.seed}-{0 if self.has_equal_draws else side}")
        worker_count, size = self.worker_counts[side], self.other_count
        pool_size = max(2 * size, size * self.worker_counts[1] // self.replica_count)
        workers = [[] for _ in range(worker_count)]
        if self.assignment == "divided":
            for test in range(pool_size):
                first = test * self.replica_count
                indexes = [(first + n) % worker_count for n in range(self.replica_count)]
                if self.min_size_share < 1:
                    indexes = rng.sample(range(worker_count), self.replica_count)
                for index in indexes:
                    workers[index].append(f"t{test}")
        for index, tests in enumerate(workers * (self.assignment != "divided")):
            count = rng.randint(round(size * self.min_size_share), size)
            if self.assignment == "sampled":
                tests += (f"t{n}" for n in rng.sample(range(pool_size), count))
            else:
                tests += (f"t{index}-{side * (not self.has_equal_draws)}-{n}" for n in range(count))
        return [[*(f"shared-{n}" for n in range(self.shared_count)), *x] for x in workers]

    def draw_run(self, side, pass_rate):
        rng, records = random.Random(f"{self.seed}-scores-{side}"), []
        for index, tests in enumerate(self.list_worker_tests(side)):
            scores = {test: int(rng.random() < pass_rate) for test in tests}
            trial = {"none": None, "own": f"seed-{index}", "shared": f"seed-{index % 4}"}
            record = {"worker_id": f"w{index}", "scores": scores, "trial": trial[self.trials]}
            records.append({name: value for name, value in record.items() if value})
        return records

    def format_record(self, record):
        if self.is_sliced:
            tags = {test: {"parity": str(int(test[-1]) % 2)} for test in record["scores"]}
            return record | {"tags": tags}
        if self.method == "flat means":
            return convert_to_mean(record) | {"evidence": list(record["scores"])}
        return convert_to_mean(record) if self.method == "means" else record

    @property
    def has_different_tests(self):
        a, b = ({x for tests in self.list_worker_tests(n) for x in tests} for n in range(2))
        return a != b

    def evaluate_gate(self, *runs, **options):
        """Return the report of a gate at 0, with only the options that the complete runs need."""
        return forkline.evaluate_gate(
            *([self.format_record(x) for x in run if x["scores"]] for run in runs),
            at_least=0,
            score_range=(0, 1),
            allow_informative_branch_size=True,
            where={"parity": "0"} if self.is_sliced else None,
            **{"allow_different_tests": self.has_different_tests} | options,
        )


def draw_design(seed):
    rng = random.Random(seed)
    assignment = rng.choice(["sampled", "sampled", "private", "divided"])
    method = rng.choice(["scores", "scores", "scores", "means", "flat means"])
    return ComparedDesign(
        seed,
        rng.choice(WORKER_COUNTS),
        rng.choice([5, 20, 80] + [0, 0] * (assignment != "private")),
        assignment,
        rng.choice([20, 40, 80]),
        rng.choice([1, 1, 0.8, 0.2]),
        rng.choice([1, 2, 4, 8]),
        rng.random() < 0.3,
        rng.choice(["none", "none", "own", "shared"]),
        method,
        method == "scores" and rng.random() < 0.3,
    )


def omit_random_failures(records, seed):
    """Return `records` without a share of the failures, of all workers or of half of them."""
    rng = random.Random(f"{seed}-omissions")
    share, step = rng.choice([(0.5, 1), (0.5, 1), (0.25, 1), (0.8, 2)])
    return [
        record
        | {"scores": {t: x for t, x in record["scores"].items() if x or rng.random() >= share}}
        if index % step == 0
        else record
        for index, record in enumerate(records)
    ]
