# The simulator's sweep before release 0.5.0

Sweeps of 2,000 seeds had passed after every change. The release ran seeds 120000000 to 120019999, the last 4,000 with `--object-store`.
A first sweep was stopped after its first three failures, and the whole range ran again on the fix.

| Seed | Failure | Cause | State |
|---|---|---|---|
| 120017295 | A record was acknowledged after the seal | [A restore of etcd during a replica's start lost a fence](bugs/restore-during-a-start-loses-a-fence.md) | Fixed |
| 120017125 | A recovery failed | The simulated operator recovered while no machine was online | Fixed in the simulator |
| 120006513 | An intact disk counted as incomplete | A restart during a sweep | [Fixed in 0.6.0](bugs/intact-disk-counted-as-incomplete.md) |
| 120005359 | The status kept failing | A node's cached entry probably has a higher epoch than the store that was put back | [Fixed later](bugs/abandoned-epoch-hides-a-removal.md) |
| 120019271 | A resubmission kept getting 503 | Probably the simulator's cache evicts an archive after 0.3 s, before the others are fetched. Production keeps one for 10 s. Not confirmed | Open |
| 120014337 | Late records seemed lost | The checker cannot tell which of two late streams with one ID held the record. The export has it | The checker is unchanged |

The last three are the failures of the second sweep. Seed 120006513 has another trace since the fix, so a script shows its bug. Each open bug has an expected failure in `tests/known_issues`.
