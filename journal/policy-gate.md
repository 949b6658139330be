# A gate on several checks

## Problem

A release has more than one condition: the headline score, a slice that must not regress, a cost, and the reliability
over repeated attempts. `check` and `compare` each decide one bound, so a CI job needed one command for each condition,
and its own logic to combine their exit codes and reports. No gate could decide on pass@k or pass^k at all.

This entry was written afterwards, from the commits 66e425af and 239c8e8b and from the code. **Only the chosen options
were built. The others are compared by argument, and nothing below was timed.**

## Combining the decisions

| Option | Outcome |
|---|---|
| Divide the error rate among the checks, as Bonferroni's correction does | Rejected. A policy passes only if every check passes. So a model that violates one check passes no more often than under that check alone, and a correction would only cost decisions |
| Every check at its own confidence; pass if all pass, fail if any fails | Chosen. This is an intersection-union test |

The cost is on the other side: any one check can fail the policy, so false fails add up over the checks whose true values
are near their bounds. `docs/gates.md` says so.

A check that cannot run is an error that names it, and not an inconclusive check. Otherwise a misspelled metric would
look like a lack of evidence. An unknown key and a check without a bound are errors for the same reason.

## Where a policy is evaluated

| Option | Outcome |
|---|---|
| A route that takes the policy | Not built. It could evaluate all checks on one set of records, but it is one more public format, and files would still need the loop |
| A loop over the ordinary gate, in the caller | Chosen. `gates/policy.py` only parses and combines, so each check has the decision and the refusals of `check` or `compare` with the same options |

The loop has two costs. The checks run one after another. On files, each check imports them again, because its `metric`
and `where` affect the import. Sealed runs do not change between checks, so the order does not matter for them.

## pass@k and pass^k

A result already had both rates with their intervals, so a gate on one run only selects one. For a difference:

| Option | Outcome |
|---|---|
| Pair the rates by test, as for the mean | Not built at these commits. It needs each test's counts of attempts and passes in a run's summary |
| Add the two runs' margins in quadrature | Chosen. Two models' results on the same tests are almost always positively correlated, so this is too wide, and not too narrow. If the means are negatively correlated, that correlation is included |

The rate's interval allows for `null` scores, but not for workers or tests that are known only by count. The gate refuses
such a run. `test_gate_on_pass_hat_k_rarely_passes_at_its_bound` is the only measurement: it simulates 200 comparisons of
50 tests whose true difference is the bound, and allows 10 passes.
The loss of power from not pairing was not measured.

## What went wrong

The first version had two false passes, which 239c8e8b closed:

- **A check's `where` replaced the default's.** For example, with a default that selects one split, a check for one domain
  used all splits. Its tags now add to the default's.
- **Nulls hid tests with too few attempts.** The gate refuses a test with fewer than k attempts, unless nulls account for
  the rest. It computed their number as the tests, less those in the rate, less all nulls of the run. So the nulls of
  other tests could cancel it. The result now counts such tests directly, in `short_test_count`.
