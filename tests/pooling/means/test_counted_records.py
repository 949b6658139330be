"""Declared copies and retries change nothing, under any worker ID and in flat lists too."""

import numpy as np
import pytest

import forkline
from tests.pooling.means.builders import RecordDict, build_record, flatten_evidence, list_ids


def build_execution(worker_id: str, estimate: float, tests: list[str], **fields: object) -> dict:
    evidence = {"test_case": tests}
    record = build_record(worker_id, estimate, 50, evidence=evidence, sample_count=len(tests))
    return record | {"trial": "first"} | fields


def assert_equal_figures(records: list[RecordDict], other_records: list[RecordDict]) -> None:
    result, other = forkline.pool(records), forkline.pool(other_records)
    assert result.estimate == pytest.approx(other.estimate)
    assert result.interval.lower == pytest.approx(other.interval.lower)
    assert result.interval.upper == pytest.approx(other.interval.upper)


@pytest.mark.parametrize("seed", range(8))
def test_copy_of_a_declared_cell_changes_nothing(seed: int) -> None:
    rng = np.random.default_rng(seed)
    records = [
        build_execution(
            f"w{fork}-{trial}-{tie}",
            rng.normal(0, 0.2),
            (list_ids("shared", 27) + list_ids(f"f{fork}", 3))[15 * trial :],
            trial=str(trial),
            lineage=["root", f"f{fork}"],
        )
        for fork in range(3)
        for trial in range(2)
        for tie in range(1 + seed % 2)
    ]

    for record in records:
        assert_equal_figures([*records, record | {"worker_id": "copy"}], records)


def test_copy_of_a_partial_retry_is_superseded() -> None:
    shards = [list_ids("shared", 27) + list_ids(f"w{n}", 3) for n in range(6)]
    records = [build_execution(f"w{n}", n / 10, tests, retry=0) for n, tests in enumerate(shards)]
    retry = build_execution("w0", 2.0, shards[0][20:], retry=1)

    assert_equal_figures([*records, retry, retry | {"worker_id": "copy"}], records)


def build_flat_execution(shard: int, retry: int, worker_id: str, setup_count: int = 0) -> dict:
    estimate = np.sin(shard) + retry % 2
    record = build_execution(worker_id, estimate, list_ids(f"s{shard}", 20), retry=retry)
    record["evidence"]["observation"] = list_ids(f"log-{shard}-{retry}", 20)
    record["evidence"]["observation"] += list_ids("setup", setup_count)
    return flatten_evidence(record)


@pytest.mark.parametrize("prefix", ["w", "other-"])
@pytest.mark.parametrize(("first_retry", "setup_count"), [(0, 0), (0, 30), (10**9, 0)])
def test_retry_of_a_flat_list_is_dropped(prefix: str, first_retry: int, setup_count: int) -> None:
    records = [build_flat_execution(n, first_retry, f"w{n}", setup_count) for n in range(40)]
    retries = [
        build_flat_execution(n, first_retry + 1, f"{prefix}{n}", setup_count)
        for n, record in enumerate(records)
        if record["estimate"] < 0
    ]

    assert_equal_figures(records + retries, records)


def test_flat_lists_that_share_only_the_setup_are_no_retries() -> None:
    records = [build_flat_execution(n, 10**9 + 2 * n, f"w{n % 10}", 30) for n in range(40)]

    result = forkline.pool(records)

    assert result.estimate == pytest.approx(np.sin(np.arange(40)).mean())
