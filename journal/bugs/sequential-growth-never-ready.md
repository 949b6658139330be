# A single node cannot grow to three if each start waits for `/readyz`

**Found by** an independent tester (a model), on real processes. It is a cost of [the new readiness check](ready-without-redundancy.md), and is open.

**How it showed.** A single node restarted with replication factor 3. It, and then the second node, stayed unready until the third had started. Submissions got 200 meanwhile.

**Cause.** With fewer members than the factor, the first node's runs cannot gain their replicas, so its deficit does not end.

**Why it is open.** The proposed fix treats fewer members than the factor as an awaited start. Both members of a two-node cluster would then be ready while only the first has
the records, which is the state in which a wipe lost data. A safe fix has to copy the runs to the second node before the third exists.

**Workaround.** Start all new nodes before waiting. Or add them with the old factor, and then raise it by a rolling restart.

**Test.** `tests/known_issues/test_sequential_growth.py` is a strict expected failure. Its control is the second workaround.
