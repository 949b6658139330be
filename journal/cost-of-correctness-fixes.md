# What the fixes of 0.4.0 cost the main job

`python -m benchmarks.main_job --seconds 12 --rate 45000 --seed 1`, without scores and with `--scores pass-fail`, on an otherwise idle
32-core AMD EPYC virtual machine. ddcbca5 (0.3.0) and 14a5b01 ran alternately: one warm-up, in brackets, and three trials. Each run
served the offered rate and sealed 10 runs.

| Figure | Means, 0.3.0 | Means, 14a5b01 | Scores, 0.3.0 | Scores, 14a5b01 |
|---|---|---|---|---|
| Ack p99, ms | (34.5) 28.5, 28.3, 28.8 | (28.5) 29.1, 28.3, 28.0 | (32.2) 30.9, 30.9, 30.6 | (30.3) 31.2, 30.6, 31.8 |
| Median seal, ms | (84) 83, 79, 77 | (124) 132, 127, 112 | (87) 95, 84, 80 | (178) 207, 197, 199 |
| Slowest seal, ms | (178) 128, 101, 103 | (137) 175, 163, 224 | (144) 120, 97, 102 | (215) 268, 279, 281 |
| Read p99, ms | (118) 73, 98, 92 | (77) 149, 86, 121 | (96) 78, 117, 80 | (183) 207, 149, 195 |
| CPU a record, us | (115) 94, 90, 90 | (92) 99, 91, 86 | (125) 124, 118, 117 | (117) 131, 124, 135 |

Acknowledgements are unchanged. The median seal takes 1.6 times as long for means, and 2.4 times for scores. The fixes were timed
together, not alone. Those on a seal's path are the [check against the stored records](bugs/spilled-index-counts-twice.md), the
witness's rollback journal, and the further readings of both methods. Higher rates were not measured.

## With the fixes for old disks, restored stores and memory budgets

The same method, with c33b77c as the candidate. The second candidate trial waited longest for the host's CPUs.

| Figure | Means, 0.3.0 | Means, c33b77c | Scores, 0.3.0 | Scores, c33b77c |
|---|---|---|---|---|
| Ack p99, ms | (122.0) 29.1, 32.8, 29.4 | (28.8) 30.3, 31.5, 28.8 | (42.5) 30.0, 30.6, 30.6 | (48.8) 30.3, 31.2, 31.5 |
| Median seal, ms | (92) 79, 93, 70 | (147) 152, 160, 142 | (112) 87, 86, 85 | (213) 211, 217, 205 |
| Slowest seal, ms | (133) 110, 116, 104 | (175) 176, 183, 164 | (553) 115, 117, 131 | (357) 391, 305, 250 |
| Read p99, ms | (90) 68, 82, 70 | (105) 166, 171, 153 | (454) 106, 96, 133 | (247) 211, 314, 201 |
| CPU a record, us | (123) 89, 101, 90 | (97) 100, 105, 90 | (139) 117, 121, 117 | (141) 126, 129, 128 |

The median seal now takes 1.9 times as long as in 0.3.0 for means, and 2.4 times for scores. New on its path are a second fsync
for each write of a witness, and further readings of both methods.

## With commit markers, the witness's digest and ties ranked by overlaps

The same method, with 1254d51 as the candidate.

| Figure | Means, 0.3.0 | Means, 1254d51 | Scores, 0.3.0 | Scores, 1254d51 |
|---|---|---|---|---|
| Ack p99, ms | (45.6) 28.8, 28.3, 29.7 | (31.8) 30.3, 31.2, 30.9 | (38.1) 29.4, 30.9, 29.7 | (33.1) 31.8, 31.5, 31.2 |
| Median seal, ms | (97) 76, 68, 74 | (143) 137, 147, 143 | (113) 89, 94, 80 | (247) 215, 211, 203 |
| Slowest seal, ms | (211) 155, 82, 91 | (176) 189, 240, 169 | (147) 112, 140, 97 | (427) 379, 242, 395 |
| Read p99, ms | (226) 68, 94, 57 | (112) 185, 175, 185 | (86) 122, 123, 97 | (299) 240, 182, 156 |
| CPU a record, us | (132) 89, 86, 89 | (104) 93, 101, 97 | (137) 114, 119, 115 | (135) 128, 128, 127 |

Ack p99 is now about 2 ms above that of 0.3.0. New on its path are a rename and a directory fsync for each commit of the log.

## With merged reads, range digests and compensated sums

The same method, with df8dd16 as the candidate.

| Figure | Means, 0.3.0 | Means, df8dd16 | Scores, 0.3.0 | Scores, df8dd16 |
|---|---|---|---|---|
| Ack p99, ms | (40.0) 28.5, 29.4, 28.3 | (30.6) 30.9, 31.2, 30.0 | (32.8) 30.9, 30.9, 30.3 | (34.5) 32.5, 33.5, 32.2 |
| Median seal, ms | (98) 83, 71, 69 | (155) 150, 150, 153 | (93) 87, 108, 91 | (235) 242, 224, 209 |
| Slowest seal, ms | (140) 120, 90, 97 | (211) 175, 197, 180 | (136) 109, 113, 103 | (419) 411, 287, 233 |
| Read p99, ms | (197) 104, 83, 81 | (144) 211, 222, 77 | (112) 105, 122, 72 | (383) 317, 195, 268 |
| CPU a record, us | (128) 91, 94, 88 | (101) 100, 105, 100 | (129) 121, 126, 119 | (137) 137, 133, 124 |

The median seal takes 2.1 times as long as in 0.3.0 for means, and 2.5 times for scores.
