"""The status after a node is removed that had started on a snapshot which etcd no longer uses."""

import pytest

from tests.simulator.checker import PromiseViolationError
from tests.simulator.simulation import run_seed

SEED = 120005359  # any change to the protocol's messages changes its trace


@pytest.mark.xfail(
    strict=True, raises=PromiseViolationError, reason="the status keeps awaiting the removed node"
)
def test_status_passes_after_the_removal_of_a_node_with_abandoned_epochs():
    run_seed(SEED)
