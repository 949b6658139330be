"""Documents that pooling produces. No field is NaN or infinite."""

from typing import Annotated, Literal, get_args

import msgspec

METHOD_VERSION = "forkline/6"  # the method for runs in which some record has only a mean
SCORE_METHOD_VERSION = "forkline-scores/5"  # the method for runs whose records all have scores
# From so many values, by Kish's formula, a tag counts as clusters.
MIN_EFFECTIVE_VALUE_COUNT = 20
NO_CLUSTERS = "none"  # as `cluster_by`, declares that no tag marks clusters

ScoreModel = Literal["pass_fail", "bounded", "unbounded"]
ResultWarning = Literal[
    "unknown_spread",  # unbounded scores are all equal, so the width is not measured
    "shared_private_difference",  # tests that several workers hold score differently from the rest
    "missing_cluster_tag",  # tests lack the `cluster_by` tag, or an undeclared one adds width
    "missing_metric",  # no record has `metric`, so the result has no statistics
    "ambiguous_metric",  # records have several metrics, and no option says which is the headline
    "possible_worker_effects",  # workers without a lineage widen the interval by a quarter
    "informative_branch_size",  # a branch's size predicts its score
    "outlying_fork",  # a branch differs from the others by more than `interval` assumes
    "invalid_weights",  # the result has no statistics; see `weight_error`
    "unequal_repeats",  # some repeats do not count, because they may be retries of failures
    "undeclared_trials",  # records without `trial` and `retry` widen the interval by a quarter
]
# A client must be able to read the result of a later release, whose warnings it may not know.
_AnyWarning = Annotated[str, msgspec.Meta(examples=[*get_args(ResultWarning)])]
Verdict = Literal["a_higher", "b_higher", "inconclusive"]
LimitingFactor = Literal[
    "sample_size",
    "shared_evidence",
    "undeclared_sharing",
    "worker_disagreement",
    "fork_effects",
    "few_branches",
]
Action = Literal["add_workers", "add_test_cases", "add_branches", "fix_kinds", "declare_evidence"]


class Interval(msgspec.Struct, frozen=True, kw_only=True):
    """A two-sided confidence interval. It need not be symmetric about the estimate."""

    lower: float
    upper: float
    confidence: float


class Disagreement(msgspec.Struct, frozen=True, kw_only=True):
    """Cochran's Q generalized to shared evidence, and its expectation if the workers agree."""

    q: float
    expected_q: float
    i_squared: float


class NaiveEstimate(msgspec.Struct, frozen=True, kw_only=True):
    """Inverse-variance pooling of the distinct records as if they were independent."""

    estimate: float
    standard_error: float


class DistinctEvidence(msgspec.Struct, frozen=True, kw_only=True):
    """Every evidence ID counted once. No interval is narrower than this standard error implies."""

    count: int
    standard_error: float


class Sensitivity(msgspec.Struct, frozen=True, kw_only=True):
    """The result if workers share as much undeclared evidence as their spread cannot rule out."""

    undeclared_fraction: float  # of one worker's variance; a one-sided upper confidence bound
    interval: Interval


class ScoreSummary(msgspec.Struct, frozen=True, kw_only=True):
    """The mean over `test_count` distinct tests."""

    estimate: float
    interval: Interval
    test_count: int


class MetricSummary(ScoreSummary, frozen=True, kw_only=True):
    """The mean of one metric, over the tests that have it."""

    score_model: ScoreModel
    missing_share: float | None = None  # as `MissingScores.share`; None if no score is missing
    has_unreported_tests: bool = False  # some trial has reported a test only in other metrics


class RepeatedPassRate(msgspec.Struct, frozen=True, kw_only=True):
    """The outcome of `k` attempts at a test, over the tests that have at least `k` scores."""

    k: int
    pass_at_k: ScoreSummary  # the probability that any attempt passes
    pass_hat_k: ScoreSummary  # pass^k: the probability that every attempt passes
    short_test_count: int = 0  # the tests with fewer than `k` attempts, even with their nulls


class MissingScores(msgspec.Struct, frozen=True, kw_only=True):
    """The attempts at tests that have no score in a result's metric. The statistics omit them.

    An attempt is missing if its score is null, if its record names the test but gives it no score
    in the metric, or if the test has fewer repeats than another test of the run. With every
    missing score equal to x, the estimate would be (1 - share) * present_mean + share * x.
    """

    count: int  # rounded up: executions that are averaged share one attempt
    # Means have no `test_count`. The last two need known weights, and for means a range.
    test_count: int | None = None  # distinct tests that have no score at all
    share: float | None = None  # of the estimate's weight, if all repeats counted
    present_mean: float | None = None  # of the tests, weighted by their fraction that is present


class FilledEstimate(msgspec.Struct, frozen=True, kw_only=True):
    """The estimate or difference with every missing score at one end of the range."""

    estimate: float
    interval: Interval
    distribution_free_interval: Interval | None = None  # this and the next are as in `Result`
    new_values_interval: Interval | None = None


class FixedTagSizes(msgspec.Struct, frozen=True, kw_only=True):
    """How near the tags with too few values to count as clusters are to having enough."""

    max_effective_count: float  # of one tag's values, on the planned tests
    # The fewest further tests with which a tag could have enough. Unscored tests without the tag
    # are already subtracted, so it may be negative.
    min_further_test_count: float


class ClusterMargins(msgspec.Struct, frozen=True, kw_only=True):
    """What the clusters of scored records add to an interval of means, below and above it."""

    drawn: tuple[float, float]  # of the tags that have enough values
    with_fixed: tuple[float, float]  # of all tags


# A mean with fewer samples for each test may count its other IDs as samples, and have no repeats.
MIN_MEAN_REPEAT_COUNT = 1.25


class AttemptCounts(msgspec.Struct, frozen=True, kw_only=True):
    """The attempts of a run, null or not, in the same terms for scores and for means.

    A worker that declares no `trial` is one trial of its own. A trial has one or more *repeats* of
    each of its tests: the scores of a list, or the samples of a mean.
    """

    trial_counts: list[list[int]]  # rows of a number of trials, and the tests that have so many
    declared_trial_count: int = 0  # the distinct values of `trial`; 0 unless most records have one
    max_worker_trial_count: int = 0  # the most of those that one worker has
    has_private_trials: bool = False  # most of those have one worker
    is_planned: bool = False  # the roster lists every reported attempt
    repeat_count: float = 1.0  # in the average trial of a test
    complete_repeat_count: float = 1.0  # that each would have if none were omitted
    has_uneven_repeats: bool = False  # even `complete_repeat_count` may omit some
    has_flat_lists: bool = False  # some means do not say which of their IDs are tests
    attempt_mean: float | None = None  # of means: with equal weights for all attempts

    def __hash__(self) -> int:
        return hash(tuple(map(tuple, self.trial_counts)))  # A design can be a key.


class DesignSummary(msgspec.Struct, frozen=True, kw_only=True):
    """How a run's attempts, null or not, are spread. A gate weighs absent scores by it."""

    test_count: int  # of means: the distinct IDs
    pair_count: int  # of a worker and a test
    max_worker_count: int | None  # on one test; None for means
    private_test_count: int | None = None  # tests that have one worker; None for means
    max_weight_ratio: float = 1.0  # the weight of the heaviest test, over that of the average one
    # With `where`: the tests that count as scored, and that a crash may have left without its tags.
    untagged_test_count: int = 0
    unsliced_test_count: int | None = None  # with `where`: the `test_count` without it
    # The effective number of the forks, clusters or shared IDs of which the run has fewest. None if
    # its tests are independent.
    group_count: float | None
    critical_value: float  # Student's t for `group_count`, or else for `test_count`
    attempts: AttemptCounts | None = None  # None only in the results of earlier methods
    cluster_margins: ClusterMargins | None = None  # of means, if some records have tagged scores
    # Of means, if some records have scores: their mean over tests, less that over attempts. The
    # second and third element are with unknown nulls at the lowest and the highest score.
    per_test_shift: tuple[float, ...] | None = None


class WorkerLayout(msgspec.Struct, frozen=True, kw_only=True):
    """The workers of a run that lacks some, by which a gate weighs the missing ones."""

    largest_weight: float  # of the largest worker on tests of its own, over that of the whole run
    largest_share: float  # the weight of the heaviest worker in the estimate
    may_be_one_fork: bool = False  # the workers may all be in one of several forks
    may_lack_groups: bool = False  # further workers may have other prompts, models or clusters
    # Of scores with both kinds of test: the share of those that one worker holds, their mean minus
    # the estimate, and its standard error. Further workers raise that share.
    private_share: float = 0.0
    private_shift: float = 0.0
    private_error: float = 0.0


class Result(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """The pooled estimate of a record set. The statistics are None if `record_count` is 0."""

    run_id: str | None
    state: Literal["provisional", "sealed"]
    method: str
    record_count: int
    worker_count: int
    reexecuted_worker_count: int  # workers with more than one distinct record
    expected_workers: int | None
    is_incomplete: bool  # some expected workers, or cells of the roster, have no record
    record_set_digest: str
    estimate: float | None
    interval: Interval | None
    evidence_interval: Interval | None  # without the term for fork effects
    disagreement: Disagreement | None
    naive: NaiveEstimate | None
    distinct_evidence: DistinctEvidence | None
    effective_workers: float | None
    limiting_factor: LimitingFactor | None
    missing_worker_count: int | None = None  # roster IDs without a record; omitted without a roster
    # Those of them whose roster entry lists tests. `missing_scores` includes their tests.
    planned_missing_worker_count: int = 0
    # The tests and repeats of the roster that no record has reported; omitted if it lists none.
    missing_cell_count: int | None = None
    has_planned_tests: bool = False  # every entry of the roster lists its tests
    # Only if cells are missing: the first worker with a record that reports no cell of the roster.
    unplanned_worker_id: str | None = None
    # Only if workers are missing: the largest `sample_count` of a record, over their mean.
    max_sample_ratio: float | None = None
    # Nodes whose disks were declared lost: acknowledged records may be missing. Omitted if none.
    lost_disks: tuple[str, ...] = ()
    record_ids: list[str] | None = None  # sorted; omitted from JSON unless requested
    # JSON omits each later field that has its default. Results of release 0.1.0 have none.
    score_model: ScoreModel | None = None
    score_range: tuple[float, ...] | None = None  # lowest and highest; None if unbounded
    unscored_record_count: int = 0  # if positive, every record is pooled as a mean
    warnings: tuple[_AnyWarning, ...] = ()
    missing_scores: MissingScores | None = None
    null_score_count: int = 0  # the attempts that have a number as their `missing_score`
    # With `missing_scores` of known share and a `score_range`: at its lowest and its highest value.
    filled_estimates: tuple[FilledEstimate, ...] = ()
    worker_layout: WorkerLayout | None = None  # only if workers are missing
    design: DesignSummary | None = None  # with an estimate
    fork_layout: WorkerLayout | None = None  # only in results that release 0.4.0 sealed
    sensitivity: Sensitivity | None = None  # only METHOD_VERSION sets it
    # Only while provisional and incomplete. All such intervals of a run hold simultaneously.
    sequential_interval: Interval | None = None
    # Only with the warning `possible_worker_effects`. It equals `interval`, and is wider in results
    # of forkline-scores/2.
    worker_effects_interval: Interval | None = None
    # Only SCORE_METHOD_VERSION sets the rest, apart from `distribution_free_interval`.
    metric: str | None = None  # of `estimate` and `interval`
    # The lowest and the highest estimate without undeclared retries, if they differ.
    estimate_range: tuple[float, ...] | None = None
    where: dict[str, str] = {}  # the slice that every statistic describes
    metrics: dict[str, MetricSummary] = {}  # at most 64, by name
    repeated_pass_rates: tuple[RepeatedPassRate, ...] = ()  # of a pass/fail `metric`, by k
    floor_interval: Interval | None = None  # the distinct tests as independent observations
    # Assumes nothing about the distribution of the effects of forks and shared IDs.
    distribution_free_interval: Interval | None = None
    # The number of values of each tag that has too few to be covered as clusters. `interval` is for
    # new tests with these values, and `new_values_interval` for tests with new ones.
    fixed_tags: dict[str, int] = {}
    new_values_interval: Interval | None = None
    fixed_tag_sizes: FixedTagSizes | None = None  # also of means, with `design.cluster_margins`
    cluster_count: int | None = None  # with `cluster_by`
    tag_conflict_count: int = 0  # (test, tag) pairs with several values, of the options' tags
    undeclared_cluster_tag: str | None = None  # causes `missing_cluster_tag` without `cluster_by`
    weight_error: str | None = None  # why the tests cannot have their declared weights
    # Of means: what narrows an interval that flat lists or undeclared `precisions` widen by 25%.
    # It is no warning, because the client of 0.3.0 rejects a result with an unknown one.
    width_advice: str | None = None


class VarianceShares(msgspec.Struct, frozen=True, kw_only=True):
    """Fractions of the interval's squared half-width. They sum to 1."""

    sampling: float  # what would remain if the workers were independent
    shared_evidence: float
    undeclared_sharing: float
    fork_effects: float


class SharedEvidence(msgspec.Struct, frozen=True, kw_only=True):
    """An evidence ID and the number of records that hold it."""

    id: str
    kinds: list[str]  # empty if the ID was only given in flat lists
    record_count: int


class Branch(msgspec.Struct, frozen=True, kw_only=True):
    """A top-level branch of the fork tree."""

    path: list[str]
    record_count: int
    estimate: float
    interval: Interval  # from the branch's declared evidence alone
    weight: float


class InfluentialRecord(msgspec.Struct, frozen=True, kw_only=True):
    """A record and its effect on the pooled estimate."""

    record_id: str
    worker_id: str
    estimate: float
    weight: float
    influence: float  # pooled estimate minus the estimate without this record, at fixed weights


class Recommendation(msgspec.Struct, frozen=True, kw_only=True):
    """A change that would narrow the interval."""

    action: Action
    variance_share: float  # the fraction of the squared half-width that the change addresses
    message: str


class Slice(ScoreSummary, frozen=True, kw_only=True):
    """The mean over the tests whose `tag` has `value`."""

    tag: str
    value: str


class ReferenceInterval(msgspec.Struct, frozen=True, kw_only=True):
    """What a method that ignores some of the dependence between records would report."""

    estimate: float
    interval: Interval
    width_ratio: float | None  # the result's width over this one; None if this one is 0


class ReferenceIntervals(msgspec.Struct, frozen=True, kw_only=True):
    """The intervals of a result's `distinct_evidence` and `naive`."""

    distinct_evidence: ReferenceInterval
    naive: ReferenceInterval


class ScoreSpread(msgspec.Struct, frozen=True, kw_only=True):
    """How the tests of a run vary, beyond their standard error. A plan needs it."""

    weight_effect: float  # the number of tests, over Kish's effective number
    skewness: float  # of the tests' means
    cluster_count: float | None  # the effective number, for the tag that has fewest
    # An 80% upper bound on the factor by which clusters raise the variance of the estimate.
    cluster_effect: float
    has_fixed_weights: bool = False  # only strata weight the tests, so no larger weight is unseen


class Explanation(msgspec.Struct, frozen=True, kw_only=True):
    """Why `result` has its width. Every list is ordered from most to least important."""

    result: Result
    variance_shares: VarianceShares | None  # None if the run is empty
    most_shared_evidence: list[SharedEvidence]
    branch_count: int
    branches: list[Branch]  # at most 100, by weight
    influential_records: list[InfluentialRecord]  # at most 10
    recommendations: list[Recommendation]
    shared_evidence_count: int | None = None  # distinct IDs that several records hold
    deviating_branches: list[Branch] = []  # at most 10, by distance in standard errors
    # The stored result, if an earlier release sealed the run and `result` differs from it.
    sealed_result: Result | None = None
    reference_intervals: ReferenceIntervals | None = None  # of `sealed_result`, or else `result`
    # Only SCORE_METHOD_VERSION sets the rest.
    shared_tests: ScoreSummary | None = None  # the tests that several workers hold
    private_tests: ScoreSummary | None = None  # the tests that one worker holds
    # An 80% upper bound on the standard deviation of the branches' effects, given replicates.
    max_branch_stddev: float | None = None
    score_spread: ScoreSpread | None = None
    slice_count: int = 0
    slices: list[Slice] = []  # the 32 with the most tests, by tag and value


class SurveySummary(msgspec.Struct, frozen=True, kw_only=True):
    """What a gate must know of a run's records, and no `Result` holds."""

    marked_gaps: list[str] = []  # what the runs lack from which the records were exported
    worker_marks: list[str] = []  # the distinct values of `WORKERS_EXPORT_FIELD`
    has_imports: bool = False  # some record is from a log or table
    min_worker_test_count: int = 0  # every worker has a record with so many tests
    total_test_count: int = 0  # summed over the records
    total_sample_count: int = 0  # of each worker's largest record, at most one for each test
    largest_sample_total: int = 0  # the same without that limit
    unscored_id_count: int = 0  # how many more tests than samples those records name
    has_unscored_ids: bool = False  # a flat list has more IDs than samples, other than episodes
    has_equal_tests: bool = False  # all records have the same tests
    has_equal_worker_totals: bool = False  # summed over its records, each has as many tests
    has_trials: bool = False  # every record declares one
    # By the tests that a worker's records of one trial name and score, summed over its distinct
    # sets of IDs that add a test. A worker that has only run retries is left out.
    worker_counts_by_size: dict[int, int] = {}
    retry_worker_count: int = 0  # those that are left out
    # If workers have trials of their own and differ in their tests: the first of consecutive
    # numbers that name those trials.
    first_trial_number: int | None = None
    absent_trial_count: int = 0  # the numbers that such trials skip, if they are not consecutive
    # For uneven workers: the distinct trials without the worker, as `seed=7` of `w1/seed=7`.
    repeat_name_count: int = 0
    has_distinct_tests: bool = False  # there are nearly as many distinct sets of tests as workers
    has_reruns: bool = False  # some `retry` proves that an earlier execution started
    may_lack_lower_retries: bool = False  # no record has the retry 0, or some have a start time
    # The rest is only of open runs. In standard errors, how well a worker's time of arrival
    # predicts its `estimate`, its mean in each metric, and its share of nulls in each metric.
    order_z_score: float = 0.0
    order_z_scores: dict[str, float] = {}
    null_order_z_scores: dict[str, float] = {}
    has_unknown_order: bool = False  # many records are not stored in their order of arrival


class ScoreDifference(msgspec.Struct, frozen=True, kw_only=True):
    """The mean of run `a` minus that of run `b`, over `test_count` distinct tests."""

    difference: float
    interval: Interval
    verdict: Verdict
    test_count: int
    # A run has that warning for this metric or slice. Computed only if `interval` excludes 0.
    has_informative_branch_size: bool = False
    verdict_reason: str | None = None  # as in `Comparison`
    filled_estimates: tuple[FilledEstimate, ...] = ()  # as in `Comparison`, if they were computed


class SliceDifference(ScoreDifference, frozen=True, kw_only=True):
    """The difference on one slice. The intervals of a comparison's slices hold simultaneously."""

    tag: str
    value: str
    # The runs disagree on which common tests have `value`. One of them may lack the tag.
    has_tag_conflicts: bool = False


class ChangedTest(msgspec.Struct, frozen=True, kw_only=True):
    """A test and its mean score in each run."""

    id: str
    a: float
    b: float


class ComparedTestCounts(msgspec.Struct, frozen=True, kw_only=True):
    """The distinct tests of two runs that have the compared metric and are in the slice."""

    common: int
    only_a: int
    only_b: int


class OmittedTests(msgspec.Struct, frozen=True, kw_only=True):
    """The tests that one run of a comparison does not name, and the other has a score for."""

    count: int
    share: float  # of the other run's weight; for means an upper bound
    other_mean: float | None = None  # the other run's unweighted mean on them; None for means
    # Trivial bounds. No gate reads them, but the client of release 0.4.0 requires the field.
    worker_layout: WorkerLayout = WorkerLayout(largest_weight=1.0, largest_share=1.0)


class Comparison(msgspec.Struct, frozen=True, kw_only=True):
    """The difference `a` minus `b` between two runs that may share evidence."""

    a: Result
    b: Result
    difference: float
    interval: Interval
    verdict: Verdict  # inconclusive unless a gate at 0 decides
    shared_evidence_count: int  # IDs that both runs hold
    correlation: float  # between the two estimates, as used for `interval`
    test_counts: ComparedTestCounts | None = None
    # Rows of the trials of a test in `a`, those in `b`, and the number of such common tests.
    trial_counts: list[list[int]] = []
    omitted_by_a: OmittedTests | None = None
    omitted_by_b: OmittedTests | None = None
    verdict_reason: str | None = None  # why `verdict` does not follow from `interval` alone
    # As in `Result`, for `difference`: set if the workers of either run may have effects on it.
    worker_effects_interval: Interval | None = None
    # If the runs are compared as means: the estimate by test of each that has only scored records.
    per_test_estimates: list[float | None] = []
    # The rest is set if both runs use SCORE_METHOD_VERSION. `difference` is then over their common
    # tests, or over all tests if they have none in common. Means set only
    # `distribution_free_interval` and `filled_estimates`.
    distribution_free_interval: Interval | None = None  # this and the next three are as in `Result`
    fixed_tags: dict[str, int] = {}
    new_values_interval: Interval | None = None
    fixed_tag_sizes: FixedTagSizes | None = None
    all_tests: ScoreDifference | None = None  # `a.estimate` minus `b.estimate`
    metrics: dict[str, ScoreDifference] = {}  # each metric that has common tests
    # The lowest and the highest difference under the runs' `missing_scores`, as in `Result`.
    filled_estimates: list[FilledEstimate] = []
    incomplete_metrics: list[str] = []  # the other `metrics` in which a run lacks scores
    # The differences of the runs' rates, for each k at which no attempt may be a copy or a retry.
    repeated_pass_rates: list[RepeatedPassRate] = []
    # The (test, tag) pairs on which the runs disagree, of the tags that weight or cluster tests.
    tag_conflict_count: int = 0
    slice_count: int = 0
    slices: list[SliceDifference] = []  # 32: the largest and most changed, by tag and value
    a_higher_count: int = 0  # common tests that score higher in `a`
    b_higher_count: int = 0
    # The largest difference first: `changed_test_limit` tests from `changed_test_offset` on.
    a_higher_tests: list[ChangedTest] = []
    b_higher_tests: list[ChangedTest] = []


def get_verdict(interval: Interval) -> Verdict:
    """Return which run is higher, if the `interval` of their difference excludes 0."""
    if interval.lower > 0:
        return "a_higher"
    return "b_higher" if interval.upper < 0 else "inconclusive"
