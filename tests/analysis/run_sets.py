"""Random sets of runs, and the ranks and regressions that follow from one estimand and suite."""

import itertools
import random
from dataclasses import dataclass
from typing import Any

import forkline
from forkline.analysis.analysis_schema import RankReport, Trend

SUITE_SIZE = 400
# The tests of a run. The union of any of these is that of two of them.
TEST_RANGES = [range(400), range(380), range(200), range(300), range(100, 400)]
ESTIMANDS = [{}, {"stratify_by": "domain"}, {"weight_by": "weight"}, {"cluster_by": "repo"}]


def format_step(hundreds: int, rng: random.Random) -> str:
    """Return one of the spellings of the number 100 * `hundreds`."""
    number = 100 * hundreds
    spellings = [str(number), f"{number:,}", f"{number:07}", f"{number / 1000:g}k"]
    return rng.choice([*spellings, f"{hundreds}e2", f"{number:.2e}", f"{number / 1000:g}E3"])


def _build_tags(index: int) -> dict[str, str]:
    is_rare = index % 8 == 0
    return {"domain": "xy"[is_rare], "weight": "19"[is_rare], "repo": f"r{index % 25}"}


@dataclass
class RunSet:
    """Checkpoints in order. Each name is also the run's step."""

    records: dict[str, list[dict[str, Any]]]
    estimand: dict[str, str]  # the options of the method, which `declaring_names` declare
    declaring_names: set[str]

    @classmethod
    def draw(cls, rng: random.Random) -> "RunSet":
        estimand, records = rng.choice(ESTIMANDS), {}
        # A gate refuses absent tests of unknown weight.
        is_whole = rng.random() < 0.3 or bool(estimand.keys() - {"cluster_by"})
        ranges = TEST_RANGES[:1] if is_whole else rng.sample(TEST_RANGES, 2)
        for hundreds in sorted(rng.sample(range(1, 300), rng.randint(3, 5))):
            rates, tests = [rng.uniform(0.1, 0.9) for _ in "xy"], rng.choice(ranges)
            scores = {f"t{x}": int(rng.random() < rates[x % 8 == 0]) for x in tests}
            tags = {f"t{x}": _build_tags(x) for x in tests}
            record = {"worker_id": "w", "scores": scores, "tags": tags}
            records[f"step-{format_step(hundreds, rng)}"] = [record]
        return cls(records, estimand, set(rng.sample(list(records), rng.randint(1, 2))))

    def _build_arguments(self) -> dict[str, Any]:
        suite = {name for [record] in self.records.values() for name in record["scores"]}
        return self.estimand | {"expected_tests": len(suite)}

    def check_ranking(self, ranking: RankReport, steps: dict[str, str]) -> None:
        """Assert that `ranking` has the verdicts of gates. `steps` maps its names to these."""
        pairs = list(itertools.permutations(self.records, 2))
        arguments = self._build_arguments() | {"confidence": 1 - 0.1 / len(pairs), "at_least": 0}
        expected = {
            (a, b)
            for a, b in pairs
            if forkline.evaluate_gate(self.records[a], self.records[b], **arguments).decision
            == "pass"
        }
        entries = ranking.entries
        assert {(steps[x.name], steps[y]) for x in entries for y in x.better_than} == expected
        assert {steps[x.name]: x.estimate for x in entries} == {
            name: forkline.pool(records, **self.estimand).estimate
            for name, records in self.records.items()
        }

    def check_trend(self, trend: Trend, steps: dict[str, str]) -> None:
        """Assert that `trend` is the one with explicit options and order."""
        expected = forkline.find_regressions(self.records, **self._build_arguments())
        compared = [x for x in trend.checkpoints if not x.problem]
        assert [(steps[x.name], x.estimate) for x in compared] == [
            (x.name, x.estimate) for x in expected.checkpoints
        ]
        for field in "regressions", "possible_regressions":
            assert [(steps[x.name], x.difference) for x in getattr(trend, field)] == [
                (x.name, x.difference) for x in getattr(expected, field)
            ]
        has_problem = len(compared) < len(trend.checkpoints)
        assert trend.is_conclusive == (expected.is_conclusive and not has_problem)
