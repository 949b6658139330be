# The checks before release 0.6.0

All ran on one busy machine of 32 cores.

## Simulator

| Commit | Seeds | Failed |
|---|---|--:|
| 74d8fb92 | 4,000 from 501000000, with `--object-store` | 0 |
| 1857a25a | 16,000 from 500000000 | 1 |
| f2804cab | 2,000 from 502000000, with `--object-store` | 0 |

Seed 500001244 failed the check of readiness. Both disks that had acknowledged a late record were rolled back, which the cluster reported. The record's bytes remained on one disk, in a batch
that had missed the seal and that no reader selects, and the check took them for its only copy. The check now ignores such batches. An independent reviewer (a model) confirmed the cause,
and that the check still finds the planted bugs of readiness.

## Histories

An independent tester (a model) recorded clients' requests on 44ee5557 and b81702f3, while nodes, disks, links and etcd failed, and checked them against the promises. Its checker found all eight planted violations.

| Deployment | Volume |
|---|--:|
| Three and five nodes, through HTTP | 30,000 requests |
| TLS, DNS names and etcd's authentication, with Python clients behind one URL | 37,673 calls |
| Four and six nodes with a bucket, 32 backups and 8 restores | 20,700 requests |
| Transactions on runs that spread over groups | 157,521 records |

No record was lost, and no answer was wrong. Two calls failed: an export at a silent node, and an edit behind a load balancer without health checks. Two false reports of a loss are open, in
`tests/known_issues/test_stale_loss_reports.py`. The histories have no retention, accepted loss or upgrade, and no fault in them dropped unsynced writes.

## Upgrades and the wheel

The programs of each release from 0.1.0 to 0.5.0 wrote data, and backups and buckets where they had them, in 24 scenarios of metadata stores and stops. 44ee5557 opened or restored all of it, with the same sealed bytes.
Of 79 commands and programs from the manual of 0.5.0, only its `simulate` changed its exit code against nodes of fda465a4. The changelog has that step, and the one for backups of 0.2.0 and 0.3.0.
A wheel of f2804cab ran the demo outside the checkout.

## Calibration

The tables of each bound of means, of random designs of means, and of the misses, decisions and named scenarios of scores were computed again at fda465a4. The median width of the random designs
of means rose from 1.88 to 2.04 times the oracle's. Two other cells changed.
