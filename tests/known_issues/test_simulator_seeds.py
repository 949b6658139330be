"""Seeds in which the cluster makes no progress.

Any change to the protocol's messages changes a seed's trace, so a pass does not show a fix, and
these expected failures are not strict.
"""

import pytest

from tests.simulator.checker import PromiseViolationError
from tests.simulator.simulation import run_seed


def xfail_seed(reason):
    return pytest.mark.xfail(strict=False, raises=PromiseViolationError, reason=reason)


@xfail_seed("the status keeps awaiting the removed node")
def test_status_passes_after_the_removal_of_a_node_with_abandoned_epochs():
    run_seed(120005359)


@xfail_seed("the request keeps getting 503; archives may be evicted before all are fetched")
def test_resubmission_to_a_sealed_run_on_several_groups_succeeds_without_a_cache():
    run_seed(120019271, has_object_store=True)
