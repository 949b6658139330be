"""A comparison sees the samples that flat means name, omit, and have on the other side."""

import json
from pathlib import Path

import numpy as np
import pytest

from forkline import Record, compare

SCORES = np.random.default_rng(0).integers(0, 2, (20, 50))


def build_records(omitted_count, other_ids):
    return [
        Record.from_scores(
            np.sort(row)[omitted_count:].tolist(),
            [*(f"t{index}-{offset}" for offset in range(len(row))), *other_ids],
            worker_id=f"w{index}",
        )
        for index, row in enumerate(SCORES)
    ]


@pytest.mark.parametrize("other_ids", [[], ["model"]])
def test_omitted_failures_win_no_comparison(run_command, other_ids):
    sides = {"a.json": build_records(15, other_ids), "b.json": build_records(0, other_ids)}
    for name, records in sides.items():
        Path(name).write_text(json.dumps([item.to_dict() for item in records]))
    assert compare(*sides.values()).verdict == "inconclusive"
    gate = ["compare", *sides, "--at-least", 0]
    assert "their 700 samples" in run_command(*gate, exit_code=4).stderr
    run_command(*gate, "--expected-worker-tests", 50, exit_code=3)
    run_command(*gate, "--allow-different-tests")
    run_command("compare", "b.json", "b.json", "--at-least", -0.2)


def test_shorter_lists_with_equally_many_other_ids_are_compared():
    def build_side(pass_count, last_size):
        sizes = [40, *[45] * 18, last_size]
        return [
            Record.from_scores(
                [offset < pass_count for offset in range(size)],
                [*(f"t{(index * 10 + offset) % 200}" for offset in range(size)), "prompt"],
                worker_id=f"w{index}",
            )
            for index, size in enumerate(sizes)
        ]

    assert compare(build_side(38, 44), build_side(10, 45)).verdict == "a_higher"


def test_omissions_of_large_shards_beside_small_replicates_are_refused():
    def build_side(omits_failures):
        for index in range(100):
            size, suite = (100 + 12 * index, index) if index < 20 else (20, "shared")
            scores = [1, 1, 1] if omits_failures and index < 20 else [1, 1, 1, 0]
            ids = [f"{prefix}-{n}" for prefix in (f"t{suite}", f"log{index}") for n in range(size)]
            yield Record.from_scores(scores * (size // 4), ids, worker_id=f"w{index}")

    comparison = compare(list(build_side(True)), list(build_side(False)))
    assert comparison.verdict == "inconclusive"
