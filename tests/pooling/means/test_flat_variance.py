"""Other IDs do not dilute the tests that flat lists share, however many workers hold them."""

from collections.abc import Callable

import numpy as np
import pytest

import forkline
from forkline.pooling.methods import compute_result
from forkline.pooling.pool import DEFAULT_OPTIONS, LocalReduction, encode_records
from tests.pooling.means.builders import (
    RecordDict,
    build_record,
    flatten_evidence,
    get_half_width,
    list_ids,
)

# The observations of a worker, and its repeats of each test.
LAYOUTS: dict[str, tuple[Callable[[int], list[str]], int]] = {
    "setup": (lambda n: list_ids("setup", 80) + list_ids(f"log-{n}", 1000), 1),
    "siblings": (lambda n: list_ids(f"log-{n // 2}", 300), 1),
    "inherited": (lambda n: list_ids(f"fork-{n % 32}", 200) + list_ids(f"log-{n}", 50), 1),
    "one_for_each_repeat": (lambda n: list_ids(f"log-{n}", 250), 5),
    "fewer_than_repeats": (lambda n: list_ids(f"log-{n}", 130), 8),
}


def build_run(layout: str, shared_count: int = 45, kind: str = "test_case") -> list[RecordDict]:
    """Worker effects hide the shared tests from the test for undeclared sharing."""
    (list_observations, repeat_count), rng = LAYOUTS[layout], np.random.default_rng(0)
    return [
        build_record(
            f"w{n}",
            rng.normal(0, 0.15),
            50,
            evidence={
                kind: list_ids("shared", shared_count) + list_ids(f"w{n}", 50 - shared_count),
                "observation": list_observations(n),
            },
            lineage=["root", f"fork-{n % 32}"],
            sample_count=50 * repeat_count,
        )
        for n in range(128)
    ]


@pytest.mark.parametrize("layout", LAYOUTS)
def test_flat_lists_are_as_wide_as_the_same_ids_by_kind(layout: str) -> None:
    records = build_run(layout)

    result = forkline.pool(map(flatten_evidence, records))

    assert 1 <= get_half_width(result) / get_half_width(forkline.pool(records)) < 1.15


def test_observations_do_not_dilute_repeated_prompts() -> None:
    result = forkline.pool(build_run("one_for_each_repeat", kind="prompt"))

    expected = get_half_width(forkline.pool(build_run("one_for_each_repeat")))
    assert get_half_width(result) == pytest.approx(expected, rel=0.01)


def test_result_advises_kinds_if_the_bound_sets_the_width() -> None:
    result = forkline.pool(map(flatten_evidence, build_run("one_for_each_repeat", 25)))

    assert "list the evidence by kind" in result.width_advice


def test_repeated_tests_without_other_ids_keep_their_width() -> None:
    records = build_run("one_for_each_repeat", 25)
    for record in records:
        del record["evidence"]["observation"]

    result = forkline.pool(map(flatten_evidence, records))

    assert get_half_width(result) == pytest.approx(get_half_width(forkline.pool(records)))


@pytest.mark.parametrize("layout", LAYOUTS)
def test_bound_does_not_depend_on_partitions_or_arrival_order(layout: str) -> None:
    records = list(map(flatten_evidence, build_run(layout)))

    reduction = LocalReduction(encode_records(records[::-1]), partition_count=3)

    result = reduction.run_rounds(compute_result(reduction.columns, DEFAULT_OPTIONS))
    assert result == forkline.pool(records)
