# Journal

Each file records one design decision: the problem, the options with their measurements, what failed, and why one option
was chosen. An entry describes the code as it was when the entry was written, so its figures and file names may be
outdated. The [manual](../docs/README.md) describes the present.

[bugs/](bugs) has a file for each bug that was found, named after its symptom, with its cause and its fix.

## The method for per-test scores

- [The interval for per-test scores](per-test-method.md)
- [The interval of `forkline-scores/4`](score-interval.md)
- [The checks that the score interval misses, and why](score-interval-checks.md)
- [More decisions from the score interval, and its remaining misses](interval-power.md)
- [Clusters whose size predicts their score](cluster-size-trend.md)
- [Selecting scores by declaration, and bounding what is not declared](declared-trials.md)
- [Copies, retries and undeclared workers in per-test scores](copies-of-scores.md)
- [Missing scores, the headline metric, and work that follows the result](missing-scores.md)
- [An audit of retries, copies and omitted records](method-audit.md)
- [Differences of long-tailed costs](cost-differences.md)
- [Prompts that both runs of a comparison have](shared-prompts.md)
- [Intervals of pass@k and pass^k](pass-rate-intervals.md)

## The method for means

- [Choosing the pooling rule](pooling-rule.md)
- [Resolving the method's weak spots](method-weak-spots.md)
- [Calibrating each bound of pooled means](bounds-of-means.md)
- [Workers that share most tests](shared-tests.md)
- [Trials, retries and rosters for means](declarations-of-means.md)
- [Copies, shards and unseen zeros in the method for means](copies-of-means.md)
- [A smaller method for means](smaller-method.md)

## Gates and comparisons

- [One rule for gates](gate-rule.md)
- [A gate that decides from results](gates-from-sums.md)
- [A gate on several checks](policy-gate.md)
- [The time of a gate](gate-latency.md)
- [Selection that the records hardly show](untraced-selection.md)
- [Comparing two runs in the cluster](cluster-comparison.md)
- [Comparisons from summaries](run-summaries.md)
- [Ranks and trends](ranks-and-trends.md)

## Records, rosters, imports and exports

- [Records with names and scores](named-records.md)
- [Where a record stores its trial and retry](declared-records.md)
- [Parsing a JSON record](record-parsing.md)
- [Parsing records with several metrics](predicted-metric-names.md)
- [Where a roster lives, and how progress is counted](roster.md)
- [Rosters that list tests](planned-rosters.md)
- [Importing eval logs and tables](importers.md)
- [What an imported file proves](imported-trials.md)
- [Comparing two eval logs](paired-logs.md)
- [Reading the results of agent harnesses](agent-harnesses.md)
- [Reporting from a running Inspect AI task](live-reporting.md)
- [Tables by column](columnar-tables.md)
- [An export states its size in every record](export-ids.md)
- [An export behind an HTTP/1.0 proxy](export-framing.md)
- [Bulk operations](bulk-operations.md)

## Computing results

- [The evidence index](reduce-index.md)
- [The index of per-test scores](per-test-index.md)
- [Cells that count their nulls](cells-with-null-counts.md)
- [Kept sums](kept-sums.md)
- [One reducer or evidence partitions, and when to index](reduce-partitions.md)
- [Indexing coded batches, and a faster reduce](reduce-speed.md)
- [CPU priority and memory of the reducers](reduce-scheduling.md)
- [The reduce rounds of missing scores](rounds-of-missing-scores.md)
- [The cost of the method for scores](shared-method-work.md)
- [Cheaper results](cheaper-results.md)
- [Cheaper decisions](cheaper-decisions.md)
- [The path of a seal](seal-latency.md)
- [Sealing 1,000,000 workers right after their ingest](large-seals.md)
- [Seals and gates beside 100 reads a second](serving-reads.md)
- [Runs above the memory budget](runs-above-the-budget.md)
- [Indexes past the memory budget](spilled-indexes.md)
- [Compiling in parallel](parallel-compilation.md)

## Replication and storage

- [Replication: one log a node, fences in etcd](replication.md)
- [Group commit and the cost of ingest](ingest.md)
- [Pacing appends, and sharing the log](append-pacing.md)
- [Stalls in trials of a minute](long-trials.md)
- [A worker's records across several requests](transactions-across-requests.md)
- [Raw against dictionary-coded batches, and the archive](batch-coding.md)
- [Archives of coded batches](archive-coding.md)
- [Archives in object storage](archive-tier.md)
- [Three years of runs](long-history.md)
- [What deletes an object, a segment or a backup's file](deletions.md)

## Metadata and recovery

- [The metadata store](metadata-store.md)
- [The nodes' disks as witnesses of the metadata store](metadata-witnesses.md)
- [A home group for every run ID](home-groups.md)
- [etcd's quota and reply limit](etcd-quota.md)
- [Control work that follows changes](control-plane.md)
- [Facts that only an operator has](cluster-identity.md)
- [Damaged disks and duplicate processes](damaged-disks.md)
- [Old disks together with a lost store](old-disks.md)
- [Rolled-back and cloned majorities that no node can detect](indistinguishable-disks.md)
- [Evidence that outlasts a metadata recovery](recovery-evidence.md)
- [A replica that dies during an etcd outage](replica-resumption.md)
- [Which directories may be upgraded](upgrade-preconditions.md)

## Nodes and scaling

- [Starting a node's processes](node-processes.md)
- [The CPU time of ingress, replica and archiver processes at a moderate rate](node-overhead.md)
- [When a node is ready](readiness.md)
- [Replacing a dead node without an operator](node-replacement.md)
- [Scale-out and placement](scale-out.md)
- [Runs on several groups](runs-on-several-groups.md)
- [Estimating and forecasting load](load-estimates.md)
- [Running in Kubernetes](kubernetes.md)
- [One peer port for all reducers](shared-peer-port.md)

## The HTTP server and the client

- [The HTTP layer](http-layer.md)
- [Admission at the ingress](ingress-admission.md)
- [The ingress's fast path](ingress-fast-path.md)
- [Large request documents](request-documents.md)
- [A burst of TLS connections](tls-overload.md)
- [Tokens and browser access](access-control.md)
- [Several teams on one cluster](teams.md)
- [The client's transport, failover and batching](client-transport.md)
- [Flow control and hedging in the client](client-flow-control.md)
- [The client after a power loss](half-open-connections.md)
- [Latency under gray failures](gray-failures.md)
- [A failure at peak traffic](failure-at-peak.md)

## Tests and measurements

- [The deterministic simulator](simulator.md)
- [Fault tests on real processes](fault-tests.md)
- [Independent check of the promises](promise-check.md)
- [Design review and the cost of the tests](design-review.md)
- [The layout of the source and the tests](code-layout.md)
- [The simulator's sweep before release 0.5.0](release-seeds.md)
- [The checks before release 0.6.0](release-checks.md)
- [Tests that had been weakened or deleted](restored-tests.md)
- [Release audit](release-audit.md)
- [Baseline](baseline.md)
- [Peers and the load generator](peers.md)
- [Measurements of 0.3.0](release-measurements.md)
- [What the fixes of 0.4.0 cost the main job](cost-of-correctness-fixes.md)
- [Trials of the time to a decision](decision-time-trials.md)
- [Where the main job's time goes](time-breakdown.md)
