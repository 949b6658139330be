"""A copy's own IDs in a flat list do not make it an original."""

import numpy as np
import pytest

import forkline
from forkline.pooling.methods import compute_result
from forkline.pooling.pool import DEFAULT_OPTIONS, LocalReduction, encode_records
from tests.pooling.means.builders import (
    flatten_evidence,
    get_half_width,
    list_ids,
    summarize_private_scores,
)


@pytest.mark.parametrize("test_count", [10, 5], ids=["whole", "part"])
@pytest.mark.parametrize(("original_log_count", "copy_log_count"), [(0, 1), (1, 1), (10, 10)])
def test_copies_with_a_flat_list_do_not_narrow(test_count, original_log_count, copy_log_count):
    def build_attempt(name, index, scores, fork, log_count):
        evidence = {"observation": list_ids(f"log-{name}", log_count), "base_model": ["model"]}
        record = summarize_private_scores(index, scores, ["root", fork], **evidence)
        return flatten_evidence(record) | {"worker_id": name}

    rows = np.random.default_rng(0).normal(np.arange(128)[:, None] % 2, 1, (128, 10))
    records = [
        build_attempt(f"w{i}", i, row, f"f{i % 2}", original_log_count)
        for i, row in enumerate(rows)
    ]
    copies = [
        build_attempt(f"c{i}", i, rows[i, :test_count], f"new-{i}", copy_log_count)
        for i in range(0, 128, 9)
    ]

    result = forkline.pool(records + copies)

    assert get_half_width(result) >= 0.999 * get_half_width(forkline.pool(records))
    reduction = LocalReduction(encode_records(copies + records), partition_count=3)
    assert reduction.run_rounds(compute_result(reduction.columns, DEFAULT_OPTIONS)) == result


def test_common_id_of_one_test_workers_is_not_their_test():
    records = [
        flatten_evidence(summarize_private_scores(index, np.ones(1), [], base_model=["model"]))
        for index in range(1000)
    ]

    # The common half of their IDs leaves two independent samples, and copies would leave one.
    assert forkline.pool(records).interval.lower == pytest.approx(0.025 ** (1 / 2), abs=0.01)
