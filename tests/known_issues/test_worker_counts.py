"""Without a roster, a further record can lower the number of workers that have reported."""

from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.pooling.surveys.test_record_survey import build_record, count_reported_workers


@xfail_with_trigger("the smaller workers look like retries of the larger one's failures")
def test_larger_worker_does_not_lower_the_count_that_a_seal_has_checked(has_trigger):
    records = [build_record(tests, tests) for tests in ("ab", "cd", "ef")]
    checked_count = count_reported_workers(records)
    records.append(build_record("delayed", "abcd" if has_trigger else "ab"))
    sealed_count = count_reported_workers(records)
    assert_correct(sealed_count >= checked_count, (checked_count, sealed_count))


@xfail_with_trigger("the retries may have resumed the first execution, so they no longer count")
def test_first_execution_of_another_shard_does_not_lower_the_count(has_trigger):
    records = [build_record(tests, tests, retry=1) for tests in ("ab", "cd")]
    records.append(build_record("delayed", "ef" if has_trigger else "ab"))
    assert_correct(count_reported_workers(records) >= 2, count_reported_workers(records))


@xfail_with_trigger("a start time does not show that a worker resumes another")
def test_resumed_tests_with_a_start_time_do_not_stand_in_for_a_lost_worker(has_trigger):
    first_retry = 1_700_000_000 if has_trigger else 0
    records = [build_record(tests, tests, retry=first_retry) for tests in ("abc", "def")]
    records.append(build_record("resumed", "z", retry=first_retry + 1))
    assert_correct(count_reported_workers(records) == 2, count_reported_workers(records))


@xfail_with_trigger("the parts look like shards whose first executions are delayed")
def test_shard_that_runs_again_in_parts_counts_once(has_trigger):
    records = [build_record("interrupted", "a")]
    parts = ("ab", "cd") if has_trigger else ("abcd",)
    records += [build_record(tests, tests, retry=1) for tests in parts]
    assert_correct(count_reported_workers(records) == 1, count_reported_workers(records))
