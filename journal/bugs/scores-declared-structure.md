# Scores: small forks, workers without a lineage and deep selection were ignored

**Found** as recorded limits; an independent tester (a model) measured them.

| Design, 400 trials | Coverage before | Now | Cause and fix |
|---|--:|--:|---|
| Forks of 60 and 2 workers | 13% | 97.2% | The small side was taken for strays. A declared fork now has its full term |
| 2, 4 and 40 workers without a lineage | 53% to 86% | 97.2%, 97.2%, 93.8% | They were shards unless a test said otherwise. The test is deleted, and they are branches |
| Two seeds | in that range | 97.5% | The same |
| The best of 6 subforks gets 6 workers | 11% | 97.5% | Only top-level sizes were tested, and only to warn. The interval now covers equal weights for siblings, at any depth |

**Cost.** Runs with two or three workers, or with a harmless small fork, are much wider by default. `two_strays` went from
1.07 to 13.6 times the oracle's width, so the three scenarios with strays now declare `branch_depth=2`. `branch_depth=0` restores
the width of shards. Plans from a run without a lineage are larger: their power is 93% to 96%, for a target of 80%.
Uneven trees take two more rounds. The median widths of 32 other scenarios changed by at most 0.01 of
the oracle's, and those of a tree of 512 workers that share 90% of their tests from 0.0723 and 0.0275 to 0.0723 and 0.0276.

**Kept.** The forks inside a dominant subtree are still branches. With the first fork alone, two means that agree by
chance would hide all of them.

**Test.** `tests/pooling/scores/test_declared_structure.py`.
