"""A run serves again after its faults have ended. The seed shows this only with today's timing."""

from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.simulator.simulation import run_seed


@xfail_with_trigger("a run stays unavailable after the faults; the cause is unknown")
def test_run_is_available_after_its_faults(has_trigger):
    try:
        run_seed(48001136 if has_trigger else 48001137)
    except Exception as error:
        assert_correct("ends with unavailable" not in str(error), error)
        raise
