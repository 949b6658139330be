"""The search for undeclared clusters decodes every distinct set of tags in each reduce."""

import cProfile

import forkline
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger


@xfail_with_trigger("`TagTable` decodes a tag's value once for each distinct set of tags")
def test_result_does_not_decode_each_value_of_an_undeclared_tag(has_trigger):
    record = {
        "worker_id": "w",
        "scores": {f"t{n}": n % 2 for n in range(20_000)},
        "tags": {f"t{n}": {"source": str(n if has_trigger else n % 57)} for n in range(20_000)},
    }
    forkline.pool([record])  # loads the kernels
    with cProfile.Profile() as profile:
        forkline.pool([record])
    decode_count = sum(
        item.callcount for item in profile.getstats() if "'decode'" in str(item.code)
    )
    assert_correct(decode_count < 5000, decode_count)
