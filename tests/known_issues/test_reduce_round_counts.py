"""Missing scores multiply the reduce rounds of a comparison."""

from importlib import import_module
from unittest import mock

import forkline
from tests.cli.test_gate_rule import BETTER, build_records
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger


def count_rounds(scores):
    module, records = import_module("forkline.pooling.pool"), build_records(scores)
    with mock.patch.object(module, "answer_queries", wraps=module.answer_queries) as spy:
        forkline.compare(records, records)
    return spy.call_count


@xfail_with_trigger("each fill value is pooled in rounds of its own")
def test_missing_scores_at_most_double_the_rounds(has_trigger):
    round_count = count_rounds(BETTER | {"t0": None if has_trigger else 0})
    assert_correct(round_count <= 2 * count_rounds(BETTER), round_count)
