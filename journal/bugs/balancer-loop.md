# The balancer could loop forever, and stop its replica

**Found by** the simulator: one seed of 900 never ended.

**Cause.** A plan ends because each change lowers a cost. With overlapping groups, a change can merely exchange equal loads, and rounding then gave
a tiny negative cost in both directions. The plan runs on the replica's event loop.

**Fix.** A change must lower the cost of the nodes that it touches by a billionth.

**Test.** `test_plan_ends_although_rounding_favors_each_of_several_equal_routes` in `tests/service/scaling/test_balancing_plan.py`.
