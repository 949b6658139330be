"""A few private failures beside replicated shards leave the interval without information."""

import random

import forkline
from tests.cli.test_expected_worker_tests import generate_records
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger


@xfail_with_trigger("their number of attempts seems to predict their score")
def test_four_private_failures_do_not_double_the_width(has_trigger):
    records = generate_records("replicated_shards", 0.7, random.Random(0))
    expected = forkline.pool(records).interval
    for index, item in enumerate(records[:4]):
        item["scores"][f"private-{index}"] = 0 if has_trigger else int(index > 0)
    interval = forkline.pool(records).interval
    assert_correct(
        interval.upper - interval.lower < 2 * (expected.upper - expected.lower), interval
    )
