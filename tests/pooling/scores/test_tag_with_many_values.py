"""A reduce decodes only the values of a tag that it lists."""

import cProfile

import pytest

import forkline


def build_tagged_record(test_count):
    return {
        "worker_id": "w",
        "scores": {f"t{n}": n % 2 for n in range(test_count)},
        "tags": {f"t{n}": {"source": str(n)} for n in range(test_count)},
    }


@pytest.mark.parametrize("compute", [forkline.pool, lambda run: forkline.compare(run, run)])
def test_result_does_not_decode_each_value_of_an_undeclared_tag(compute):
    records = [build_tagged_record(20_000)]
    compute(records)  # loads the kernels
    with cProfile.Profile() as profile:
        compute(records)

    assert sum(item.callcount for item in profile.getstats() if "'decode'" in str(item.code)) < 5000
