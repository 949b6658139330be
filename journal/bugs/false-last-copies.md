# Three holders of an archive each took it for the last copy

**How it showed.** After the replication factor had risen from 3 to 5, removing two nodes made the other holders fail `/readyz`.

**Cause.** A node compared the removed replicas with the number that the stream had at its opening.

**Fix.** The metadata cannot decide it: five replicas of which two are removed are either three holders, or one holder and two successors without a copy.
So that comparison only selects streams, and the node asks its peers about those, 500 at a time. It also uses the present factor if that is lower.

**A wrong guess.** A check that counted 141 copies of 40 archives, and allowed 140, was taken for a related regression. With one node down, 141 is the
settled state, in 0.4.0 too: an old copy stays until every new replica has verified its own. The check had passed while the copies were still being made,
and a new node is now ready only later.

**Test.** `test_holders_stay_ready_if_removals_leave_three_of_five_copies` in `tests/reconciliation/test_catch_up.py`.
