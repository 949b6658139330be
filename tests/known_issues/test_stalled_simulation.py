"""A cluster recovers after its faults have ended. A change of timing can shift these seeds."""

import pytest

from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.simulator.simulation import run_seed


@xfail_with_trigger("a run or a node does not recover after the faults")
@pytest.mark.parametrize(
    ("seed", "fault_name"),
    [(48001136, None), (49015410, "fill_disk"), (49024282, "remove_segment")],
)
def test_cluster_recovers_after_its_faults(seed, fault_name, has_trigger):
    try:
        run_seed(seed if has_trigger else seed + 1, fault_name)
    except Exception as error:
        assert_correct("no progress" not in str(error), error)
        raise
