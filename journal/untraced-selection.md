# Selection that the records hardly show

**Problem.** Four known issues let a gate decide on a selected sample: missing workers that would make the forks' sizes informative, forks that were pruned by score,
first executions that died while `retry` is a start time, and compared runs that drop opposite outcomes. Each has an expected failure in `tests/known_issues/`.

**Result.** No rule was kept. Each one either leaves the wrong passes, or stops passing ordinary sound runs. Each issue also has two designs with equal records and different answers.

`python -m experiments.untraced_selection` applies the rules around the gate, and checks those pairs of designs. Every figure is the share of passes in 200 runs. A biased run's true score is at
the bound, so each of its passes is wrong. A sound run's is well above it. The rules were not built into the package.

## Missing workers and informative sizes

[Earlier attempts](bugs/filled-run-with-informative-branch-size.md) measured a gate that built imputed runs. These use the gate that decides from sums. Ten forks have about ten workers of 20 tests.
A rule adds the missing workers as failures, and refuses if that run has the warning `informative_branch_size`.

| The missing workers are added to | Sound equal forks, 2 missing | 8 missing | Sound uneven forks, 2 missing | 8 missing |
|---|--:|--:|--:|--:|
| Nothing, as now | 100% | 100% | 97.5% | 98.5% |
| The largest fork | 100% | 1% | 94.5% | 35% |
| The same, unless they could make all forks equal | 100% | 100% | 94.5% | 35% |
| The smallest forks, one by one | 100% | 100% | 94% | 96.5% |

The second and third rules have the completion of the expected failure, and refuse two thirds of sound uneven runs that lack 8 of 105 workers. The last one does not have it.

**The present gate made no wrong pass** in nine biased designs of 200 runs. The best or worst three forks had 2, 12 or 30 further workers. Either those were lost, or the best forks had them and the lowest-scoring workers were lost.
With 30, the complete run had the warning in 31% to 85% of runs. So the gate omits a refusal, but the imputed failures already cover the bias that the refusal is for.

**Equal records.** Ten forks report ten workers each, of 108. If eight forks each lack an ordinary worker, the complete run has no warning, and the lower bound 0.761.
If one fork lacks eight failures, it has the warning, and 0.619. The gate has 0.577 for both.

## Pruned forks

32 forks have normal effects with the standard deviation 0.3, and 50 scores each. A sound run has 16.

| Refuse | Lower half pruned | The same, renumbered | Pruned by a normal curve, renumbered | Sound | Sound, arbitrary numbers |
|---|--:|--:|--:|--:|--:|
| Nothing, as now | 99% | 98% | 51% | 97% | 95.5% |
| A skewness of the forks' means over 0.5 | 60% | 63.5% | 44% | 85% | 80.5% |
| Any positive skewness | 22% | 27.5% | 24.5% | 52% | 47.5% |
| Forks whose numbers have gaps | 0% | 98% | 51% | 97% | 0% |

**Equal records.** Keep a fork of effect x with the probability exp(−(x − 0.6)² / 0.5). The kept effects are exactly normal, with the mean 0.159 and the standard deviation 0.257, although the true mean is 0.
A sound run of such forks meets every assumption of the method, and has the true mean 0.159. A roster or `expected_workers` shows the pruned forks.

## Start times

40 forks run for about ten minutes. An execution that dies would have scored 0, and its retry reports. A rule numbers the retries from the start times, and the gate then imputes the first executions.

| A record is a retry if it starts | A fifth die at the end | A fifth die at the start | Sound, all at once | Sound, a fifth wait for a sandbox | Sound, eight at a time |
|---|--:|--:|--:|--:|--:|
| Never, as now | 100% | 100% | 100% | 100% | 100% |
| After the first second | 0% | 0% | 0% | 0% | 0% |
| 20 median absolute deviations after the median | 2% | 100% | 99.5% | 0.5% | 100% |
| A minute after the first | 2% | 100% | 100% | 0.5% | 0% |

**Equal records.** Ten of 20 shards start ten minutes late, and all score 0.9. If they waited for a sandbox, the true score is 0.9. If their first executions died, it is 0.45. Numbered retries tell the two apart.

## Opposite outcomes

Two models attempt 400 tests four times. In a biased comparison, A drops its lowest score and B its highest. In a sound one, A is better by 0.1, and the further repeats were planned.

| The gate expects | Drops in all tests but one | Drops in all tests | Sound, one test has a fourth repeat | Sound, half of the tests have one | Sound, equal lists |
|---|--:|--:|--:|--:|--:|
| No repeat that both sides lack, as now | 100% | 100% | 100% | 100% | 99.5% |
| The longest list of either side | 0% | 100% | 0% | 0% | 99.5% |

The rule would turn the expected failure into a pass, only because one of its tests keeps all four repeats. Without that test the wrong passes remain.

**Equal records.** If A shuffles its three remaining scores, their distribution is exactly that of three independent attempts at tests with varying pass rates, whose mean is 0.646. B's is its mirror image.
So two sound runs with the true difference 0.292 have the records of two equal models. Reporting the dropped attempts as `null` tells the two apart.
