# A column of outcomes became the clusters

**Found by** an independent tester (a model).

**Symptom.** 2,000 independent tests with a column `failed_tests` gave 0.028 to 1.000, where 0.3.0 gave 0.677 to 0.718. The warning
did not name the column.

**Cause.** The importer makes a tag of any column whose values repeat, and the interval covers each tag that may mark clusters.

**The scores cannot tell.** One repository that passes whole, beside twelve smaller ones that fail whole, has the same records
but for the tag's name.

**Fix.** A tag is no candidate if its name has a word for an outcome, and all values but the largest have only the lowest score, or only the
highest. Any other tag that widens the interval is in `undeclared_cluster_tag`, and the warning names it.

Coverage in 300 trials of true clusters that each pass or fail whole, under the misleading name `status`:

| The tag is ignored if | 20 equal clusters, 70% pass | The same, 85% pass | One of 800 tests and ten of 20, 70% pass |
|---|--:|--:|--:|
| Never, as under the name `repo` | 98.7% | 98.7% | 100% |
| All values but one each have only one extreme score | 20% | 30% | 0% |
| All values but one have the same extreme score | 98.7% | 77% | 86.7% |
| And that one is the largest | 98.7% | 93.3% | 97.7% |
| **And the run's scores are not all equal** | 98.7% | 98.7% | 100% |

**Cost.** True clusters under such a name are missed if only the largest differs from the others.

**Two later bugs**, both found by an independent tester (a model). One `null` test with an exit code of its own made the tag clusters again
in the filled runs, so a gate decided on 0.02 to 1.00. Only the present scores now decide what is an outcome. And one failure in the largest of true clusters named
`error_type` removed those clusters, so that run passed a gate that the perfect run did not. The largest value must now differ on 10 tests and 5% of its tests.

**Rejected.** Making no tag of the column: `--where` on a run needs it, and a small file does not show the pattern.

**Open.** Outcomes under another name, of graded scores, or whose passes are not the largest value still count as clusters.

The threshold only moves the jump. With 30 true clusters named `error_type`, 9 failures in the largest give the lower bound 0.915, and 10 give 0.970.
Those records are also those of an outcome tag. Any rule that drops the tag for some scores and keeps it for a perfect run has a score at which
it switches. Never dropping it gives the symptom above, and always dropping it ignores all true clusters under such a name.

**Test.** `tests/pooling/scores/test_outcome_tags.py`; `tests/known_issues/test_ambiguous_slices_and_tags.py`.

**Review.** An independent reviewer (a model) ran the expected failures with their controls and checked the reasoning, but did not rebuild the
rejected rules. The tests show an interval of 0.03 to 1.00, and the jump from 0.915 to 0.970. The argument from equal records holds for both. The jump
alone can be removed by never dropping a tag, which brings the width back under known names.
