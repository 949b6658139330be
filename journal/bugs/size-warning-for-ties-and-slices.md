# Tied forks and slices of even forks were refused for their sizes

**Found by** independent testers (models).

| Run | Cause | Fix |
|---|---|---|
| Three forks, of which two tie in size and score | Two distinct points lie on a line, so the t test had no residual and any slope was significant | An exact correlation gets the noise of the tests as its residual |
| A slice of forks with equal attempts, of which some have private tests | A slice was judged by its weights, and a shared test's weight is divided among its workers | If the whole run's forks are even, the attempts of each record in the slice are counted. Even ones give no warning |

**Rejected.** The noise as a floor of every residual. It would also drop warnings for uneven forks that do not tie.

**Cost.** One further query, only for a slice that would have the warning and whose run has even forks. No interval changes.

**Tests.** The last three of `tests/pooling/scores/test_branch_effects.py`.
