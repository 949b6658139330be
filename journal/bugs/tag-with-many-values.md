# A tag with very many values slowed every result

**Found by** an independent tester (a model), before the release of the change that caused it.

**Symptom.** Without `cluster_by`, a million tests with 500,000 values of one tag took 5 to 6 s in every result and in the seal, instead of 0.05 s.

**Cause.** Such a tag [may mark clusters](undeclared-cluster-tags.md), so each reduce read it. `TagTable` decoded, sorted and hashed every value in Python,
and each page of the fit looked the hashes up in random order.

**Fix.** A kernel hashes the values, which are numbered in the order of their hashes. Only those that a query lists are decoded, at most 1,025.
The rounds of that run went from 6.7 s to 1.0 s on a loaded machine. What remains is one sort of the hashes, and the fit of 500,000 clusters that
the coverage needs. `cluster_by="none"` skips both.

**Cost.** `where` and slices now identify a value by 63 bits of a hash, as clusters already did.

**Test.** `tests/pooling/scores/test_slices.py`.
