"""The interval of a gate: each bound has every missing score at its own end of the range.

The method has already imputed the null scores. The scores that are known only by count then move
each bound in closed form; see `_move_bound`.
"""

import math
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, replace
from statistics import NormalDist
from typing import Literal

import msgspec

from forkline.errors import InvalidRequestError, RunIncompleteError
from forkline.gates.evidence import GateEvidence, name_late_records_in_errors
from forkline.gates.gate_schema import GateOptions, MissingShare
from forkline.gates.missing_parts import (
    MissingPart,
    get_design,
    list_missing_parts,
    merge_common_tests,
)
from forkline.gates.repeated_looks import compute_sequential_interval
from forkline.gates.unseen_clusters import may_become_clusters
from forkline.records.record_layout import DEFAULT_METRIC
from forkline.results import Comparison, DesignSummary, FilledEstimate, Interval, Result

IntervalName = Literal["interval", "distribution_free_interval", "new_values_interval"]
# Further imputed tests, relative to the present ones, move a bound by more than any clusters do.
_MAX_IMPUTED_TEST_RATIO = 0.5


@dataclass(frozen=True)
class GateInterval:
    """The interval on which a gate decides."""

    interval: Interval
    present_interval: Interval  # if the missing scores are like the others
    parts: Sequence[MissingShare]
    missing_shares: Sequence[float]  # of each run, by count; includes what counts as random
    counted_shares: Sequence[float]  # the same, without null scores
    has_counted_parts: bool  # whether some of `parts` are known only by count
    random_sides: Sequence[int]  # the runs whose missing scores count as random
    is_sequential: bool  # whether both intervals allow for repeated looks
    notes: Sequence[str]  # further reasons for the width of `interval`
    missing_test_count: float  # that no record or roster names, whether imputed or waived


def compute_gate_interval(
    evidence: GateEvidence, options: GateOptions, name: IntervalName | None = None
) -> GateInterval:
    """Return the interval of `evidence`, from the intervals `name` of its document.

    Raises:
        RunIncompleteError: The weight or the range of missing scores has no bound.
        InvalidRequestError: The document has no distribution-free interval, which `options` choose.
    """
    name = name or ("distribution_free_interval" if options.distribution_free else "interval")
    gated = _cover_clusters(evidence, options, name)
    gated = _cover_per_test_estimates(gated, evidence, options.allow_incomplete)
    if (amended := evidence.amended) is None or options.allow_incomplete:
        return gated
    sides = zip(evidence.inputs, evidence.results, amended.results, strict=True)
    names = [run.name for run, before, after in sides if after.record_count > before.record_count]
    with name_late_records_in_errors():
        interval = compute_gate_interval(amended, options, name).interval
    notes = [f"{item} has late records" for item in names]
    return _include_bounds(gated, interval.lower, interval.upper, notes)


def _include_bounds(
    gated: GateInterval, lower: float, upper: float, notes: Sequence[str]
) -> GateInterval:
    lower, upper = min(gated.interval.lower, lower), max(gated.interval.upper, upper)
    interval = msgspec.structs.replace(gated.interval, lower=lower, upper=upper)
    return replace(gated, interval=interval, notes=[*gated.notes, *notes])


def _cover_clusters(
    evidence: GateEvidence, options: GateOptions, name: IntervalName
) -> GateInterval:
    """Return the interval with every tag that counts as clusters, or may in the complete run."""
    gated, document = _cover_missing_scores(evidence, options, name), evidence.document
    open_counts = [x.worker_count for n, x in enumerate(evidence.results) if evidence.is_pending(n)]
    sample_size = min(open_counts) if gated.is_sequential else 0

    def may_lack_values(item: Result | Comparison) -> bool:
        return may_become_clusters(item.fixed_tag_sizes, gated.missing_test_count, sample_size)

    note = "a tag may have enough values to count as clusters; --cluster-by says whether it does"
    if not evidence.results[0].metrics:
        if any(map(may_lack_values, evidence.results)):
            return _add_cluster_margins(gated, evidence, "with_fixed", note)
        return _add_cluster_margins(gated, evidence, "drawn", "the clusters of the scored records")
    if name == "new_values_interval" or not may_lack_values(document):
        return gated
    if not document.new_values_interval:
        raise RunIncompleteError(f"with the missing tests, {note}")
    interval = _cover_missing_scores(evidence, options, "new_values_interval").interval
    return _include_bounds(gated, interval.lower, interval.upper, [note])


def _add_cluster_margins(
    gated: GateInterval, evidence: GateEvidence, field: Literal["drawn", "with_fixed"], note: str
) -> GateInterval:
    """Widen an interval of means. A side without tags is taken to vary as much as the other."""
    measured = [get_design(result).cluster_margins for result in evidence.results]
    if not (largest := max((max(getattr(x, field)) for x in measured if x), default=0.0)):
        return gated
    sides = [getattr(item, field) if item else (largest, largest) for item in measured]
    lowest, highest = evidence.value_range or (-math.inf, math.inf)
    present, center, shifts = gated.present_interval, evidence.estimate, []
    margins = center - present.lower, present.upper - center
    for end, margin in enumerate(margins):
        added = math.hypot(*(item[end ^ side] for side, item in enumerate(sides)))
        if gated.is_sequential:  # Repeated looks scale this margin as they do the other one.
            plain = _get_interval(evidence.document, "interval")
            added *= (present.upper - present.lower) / ((plain.upper - plain.lower) or math.inf)
        shifts.append(math.hypot(margin, added) - margin)

    def widen_interval(interval: Interval) -> Interval:
        lower, upper = interval.lower - shifts[0], interval.upper + shifts[1]
        return msgspec.structs.replace(
            interval,
            lower=min(interval.lower, max(lowest, lower)),
            upper=max(interval.upper, min(highest, upper)),
        )

    return replace(
        gated,
        interval=widen_interval(gated.interval),
        present_interval=widen_interval(present),
        notes=[*gated.notes, note],
    )


def _count_missing_tests(
    evidence: GateEvidence, parts: Sequence[MissingPart], imputed: Sequence[MissingPart]
) -> float:
    """Return how many tests `parts` may add, of which the gate imputes the parts `imputed`."""

    def sum_ratios(items: Iterable[MissingPart]) -> float:
        return math.fsum(
            1 / max(1e-9, 1 - item.nominal_share) - 1 for item in items if item.may_add_tests
        )

    ratio = min(_MAX_IMPUTED_TEST_RATIO, sum_ratios(imputed))
    ratio += sum_ratios(part for part in parts if part not in imputed)
    return ratio * max(get_design(result).test_count for result in evidence.results)


def _cover_per_test_estimates(
    gated: GateInterval, evidence: GateEvidence, allow_incomplete: bool
) -> GateInterval:
    """Scores beside or against means are pooled as means, which weighs shared tests the most."""
    lowest, highest = evidence.value_range or (-math.inf, math.inf)
    document = evidence.document
    estimates = document.per_test_estimates if isinstance(document, Comparison) else []
    sides = [get_design(result).per_test_shift or (0.0,) * 3 for result in evidence.results]
    for side, (result, estimate) in enumerate(zip(evidence.results, estimates, strict=False)):
        if estimate is not None and result.estimate is not None:  # It resolves retries by slot.
            sides[side] = tuple(
                x - sides[side][0] + estimate - result.estimate for x in sides[side]
            )
    a, b = (*sides, (0.0,) * 3)[:2]
    interval, shift = gated.interval, a[0] - b[0]
    low, high = (shift, shift) if allow_incomplete else (a[1] - b[2], a[2] - b[1])
    if (distance := max(-low, high, abs(shift))) <= 1e-6 * (interval.upper - interval.lower):
        return gated
    name = evidence.inputs[max(map(abs, b)) > max(map(abs, a))].name
    note = f"{name} is pooled as means, and by test the estimate differs by up to {distance:.2g}"
    present = gated.present_interval
    lower = max(lowest, min(interval.lower + low, present.lower + shift))
    upper = min(highest, max(interval.upper + high, present.upper + shift))
    return _include_bounds(gated, lower, upper, [note])


def measure_null_share(result: Result) -> float:
    if not (missing := result.missing_scores):
        return 0.0
    if missing.share is None and result.metrics:  # A test without a score lacks its weight.
        return 1.0
    if missing.share is None:  # of means
        return missing.count / (missing.count + get_design(result).pair_count)
    return missing.share


def get_metric(evidence: GateEvidence) -> str:
    """Return the metric of the estimate."""
    return evidence.results[0].metric or evidence.options.metric or DEFAULT_METRIC


def _bound_counted_share(evidence: GateEvidence, parts: Sequence[MissingPart], side: int) -> float:
    """Return the largest share of one side's weight that `parts` may have."""
    result, method = evidence.results[side], evidence.options
    design, counted = get_design(result), [part for part in parts if part.side in (side, None)]
    lacks_shard = design.private_test_count and any(
        part.added_weight and part.unit_weight * design.test_count >= 2 for part in counted
    )
    if lacks_shard and method.stratify_by and not method.stratum_weights:
        return 1.0  # Its tests may be any number of whole strata.
    # With weights, the scores that are known only by count may be those of the heaviest tests.
    weight_ratio = max(get_design(item).max_weight_ratio for item in evidence.results)
    return 1 - math.prod(max(0, 1 - weight_ratio * part.nominal_share) for part in counted)


def _bound_null_share(evidence: GateEvidence, options: GateOptions, side: int) -> float:
    """Return the largest share of the gated tests' weight that one side's nulls may have."""
    result, document = evidence.results[side], evidence.document
    share, design = measure_null_share(result), get_design(result)
    if not (
        isinstance(document, Comparison) and document.metrics and options.allow_different_tests
    ):
        return share
    if not (own_tests := (document.omitted_by_b, document.omitted_by_a)[side]):
        return share
    # Only the common tests are gated, and all null scores may be on them.
    share /= max(1e-9, 1 - design.max_weight_ratio * own_tests.count / design.test_count)
    imputed = document.filled_estimates
    return min(1.0, share, bound_null_shares(imputed, evidence) if imputed else 1.0)


def bound_null_shares(imputed: Sequence[FilledEstimate], evidence: GateEvidence) -> float:
    """Return at least either side's share of null scores, from a difference at both ends."""
    if not (imputed and evidence.value_range):
        return 0.0 if evidence.value_range else 1.0
    widths = (
        item.score_range[1] - item.score_range[0] for item in evidence.results if item.score_range
    )
    return (imputed[-1].estimate - imputed[0].estimate) / min(widths)


def _find_random_sides(
    evidence: GateEvidence, missing_shares: Sequence[float], open_sides: Sequence[int]
) -> tuple[set[int | None], list[str]]:
    """Return the sides whose missing scores count as random, and why any other one's do not.

    None, the side of the tests that no run names, is among them if all sides are.
    """
    sides, notes = set[int | None](), []
    for side, (run, share) in enumerate(zip(evidence.inputs, missing_shares, strict=True)):
        options = evidence.options.select_side(side)
        if options.get_missing_score(get_metric(evidence)) != "random":
            continue
        if side in open_sides:  # Failures often take longest, and a retry may replace a null.
            notes.append(f"{run.name} is open, so its missing scores do not count as random")
        elif share > options.get_max_missing_share() + 1e-12:
            notes.append(
                f"{run.name} lacks {share:.1%} of its scores, more than --max-missing-share "
                f"{options.get_max_missing_share():g}, so they do not count as random"
            )
        else:
            sides.add(side)
    return sides | ({None} if len(sides) == len(missing_shares) else set()), notes


def _cover_missing_scores(
    evidence: GateEvidence, options: GateOptions, name: IntervalName
) -> GateInterval:
    results, value_range = evidence.results, evidence.value_range
    is_waived = {
        "--allow-incomplete": options.allow_incomplete,
        "--repeats planned": options.allow_incomplete,
        "--allow-different-tests": False,
        "--assume-random-order": options.assume_random_order,
    }
    all_parts = list_missing_parts(evidence, options)
    if options.allow_different_tests:  # Those tests are then no part of the suite.
        all_parts = [part for part in all_parts if part.option != "--allow-different-tests"]
    parts = [part for part in all_parts if not is_waived[part.option]]
    counted_shares = [_bound_counted_share(evidence, parts, side) for side in range(len(results))]
    missing_shares = [
        1 - (1 - _bound_null_share(evidence, options, side)) * (1 - share)
        for side, share in enumerate(counted_shares)
    ]
    open_sides = [n for n in range(len(results)) if evidence.get_completeness(n).is_open]
    # Every worker of an open run may have sent a record, and still owe further ones.
    pending_sides = [
        side
        for side in open_sides
        if evidence.is_pending(side)
        or evidence.lacks_metric(side)
        or any(part.side in (side, None) for part in parts)
    ]
    random_sides, notes = _find_random_sides(evidence, missing_shares, open_sides)
    parts = [part for part in parts if part.side not in random_sides]
    missing_test_count = _count_missing_tests(evidence, all_parts, parts)
    parts = merge_common_tests(parts)
    shares = [
        _describe_null_scores(evidence, side)
        for side, result in enumerate(results)
        if result.missing_scores and side not in random_sides
        if not options.allow_incomplete or evidence.may_replace_nulls(side)
    ]
    is_sequential = options.assume_random_order and any(map(evidence.is_pending, pending_sides))
    if pending_sides and not (
        is_sequential or evidence.options.get_score_range(get_metric(evidence))
    ):
        # Scores that arrive late, such as those of timeouts, can be outside the early ones' range.
        description = f"{evidence.inputs[pending_sides[0]].name} expects further records"
        raise _build_range_error(description, "--assume-random-order")
    for part in parts:
        _check_bounded(part, evidence)

    def select_interval(center: float, item: Result | Comparison | FilledEstimate) -> Interval:
        interval = _get_interval(item, name)
        if not is_sequential:
            return interval
        if widened := compute_sequential_interval(center, interval, value_range, results):
            return widened
        raise RunIncompleteError(
            "too few of the expected workers or forks have reported to allow for repeated looks; "
            "--branch-depth declares where the run forks"
        )

    present = select_interval(evidence.estimate, evidence.document)
    bounds = []
    for end in 0, 1:
        center, interval = evidence.estimate, present
        if shares:
            imputed = evidence.document.filled_estimates[end]
            center, interval = imputed.estimate, select_interval(imputed.estimate, imputed)
        bound = (interval.lower, interval.upper)[end]
        # Imputed scores can narrow an interval, as when they hide a trend in the sizes of clusters.
        bound = max(bound, present.upper) if end else min(bound, present.lower)
        bounds.append(_move_bound(center, bound, end, parts, evidence) if parts else bound)
    shares += [MissingShare(description=part.description, share=part.share) for part in parts]
    interval = Interval(lower=bounds[0], upper=bounds[1], confidence=present.confidence)
    notes = notes if shares else []
    notes += ["effects of any distribution"] * (name == "distribution_free_interval")
    return GateInterval(
        interval,
        present,
        shares,
        missing_shares,
        counted_shares,
        bool(parts),
        [side for side in (0, 1) if side in random_sides],
        is_sequential,
        notes,
        missing_test_count,
    )


def _get_interval(item: Result | Comparison | FilledEstimate, name: IntervalName) -> Interval:
    interval: Interval | None = getattr(item, name)
    if interval is None and name == "distribution_free_interval":
        raise InvalidRequestError("--distribution-free needs a known range; pass --score-range")
    interval = interval or item.interval
    assert interval is not None
    return interval


def _describe_null_scores(evidence: GateEvidence, side: int) -> MissingShare:
    """Return the null scores of one side, or raise if the method could not impute them."""
    missing = evidence.results[side].missing_scores
    assert missing
    name, count = evidence.inputs[side].name, missing.count
    # Of a metric other than the headline, only the share is known.
    amount = f"{count:,} score{'s' * (count > 1)}" if count else "scores"
    description = f"{name} lacks {amount}"
    is_weighted = evidence.options.weight_by or evidence.options.stratify_by
    lacks_imputation = evidence.value_range and not evidence.document.filled_estimates
    if is_weighted and (missing.share is None or lacks_imputation):
        raise _build_weight_error(description, "--allow-incomplete", evidence)
    if missing.share is None:
        raise RunIncompleteError(
            f"{description}, whose weight in the estimate is unknown; pass --missing-score random "
            "and a --max-missing-share that covers them, or --allow-incomplete, if that is "
            "unrelated to the scores"
        )
    if not evidence.document.filled_estimates:
        raise _build_range_error(description, "--allow-incomplete")
    return MissingShare(description=description, share=missing.share)


def _check_bounded(part: MissingPart, evidence: GateEvidence) -> None:
    options = evidence.options
    if not evidence.value_range:
        raise _build_range_error(part.description, part.option)
    if options.weight_by or options.stratify_by:
        raise _build_weight_error(part.description, part.option, evidence)


def _build_weight_error(
    description: str, option: str, evidence: GateEvidence
) -> RunIncompleteError:
    weighting = "--weight-by" if evidence.options.weight_by else "--stratify-by"
    return RunIncompleteError(
        f"{description}, whose weight under {weighting} is unknown; list their tests and tags in a "
        f"--roster. If that is unrelated to the scores, pass {option}, or --missing-score random "
        "with a --max-missing-share that covers them"
        + " and --stratum-weights that name every stratum"
        * bool(evidence.options.stratify_by)
    )


def _build_range_error(description: str, option: str) -> RunIncompleteError:
    return RunIncompleteError(
        f"{description}, and the scores have no known range; pass --score-range, or {option} if "
        "that is unrelated to the scores"
    )


def _move_bound(
    center: float, bound: float, end: int, parts: Sequence[MissingPart], evidence: GateEvidence
) -> float:
    """Return the lower (`end` 0) or upper `bound` of an estimate, with `parts` at that end.

    A share s at a distance d moves the estimate by s * d. The margin grows too, because s is itself
    a sample: otherwise a run that omits its failures would pass where the whole run does not.
    """
    assert evidence.value_range
    limit, sign, margin = evidence.value_range[end], 2 * end - 1, abs(bound - center)
    results, confidence = evidence.results, evidence.options.confidence
    designs = list(map(get_design, results))
    coarsest = min(designs, key=lambda design: design.group_count or math.inf)
    total_weight = 1.0  # of the present scores and of the parts that have added to them
    for part in parts:
        side, moves = part.side or 0, []
        score_range = results[side].score_range
        assert score_range
        own_end = end ^ side  # The lowest scores of run B give the highest difference.
        if added_weight := part.added_weight / total_weight:
            test_count = min(item.test_count for item in designs) * (
                total_weight + part.added_weight
            )
            added = replace(
                part, added_weight=added_weight, replaced_share=0.0, score_count=test_count
            )
            distance = rms_distance = abs(limit - center)
            if part.other_means and (other_range := results[1 - side].score_range):
                # The other run is not at the opposite end, and its scores vary about their mean.
                mean = part.other_means[1 - own_end]
                distance = max(0.0, distance - abs(other_range[1 - own_end] - mean))
                deviation = math.sqrt((mean - other_range[0]) * (other_range[1] - mean))
                rms_distance = math.hypot(distance, deviation)
            remaining = (1 - added.share) * margin
            grown = _grow_margin(remaining, rms_distance, added, coarsest, confidence)
            moves.append((added.share * distance, grown, part.added_weight))
        if share := part.replaced_share:
            start = score_range[1 - own_end] if part.replaced_mean is None else part.replaced_mean
            distance = abs(score_range[own_end] - start)
            remaining = margin * (1 - share if part.is_spread_evenly and len(results) == 1 else 1)
            replaced = replace(part, added_weight=0.0)
            grown = _grow_margin(remaining, distance, replaced, designs[side], confidence)
            moves.append((share * distance, grown, 0.0))
        if moves:
            shift, margin, weight = max(moves, key=lambda move: move[0] + move[1])
            center += sign * min(shift, abs(limit - center))
            total_weight += weight
    return sign * min(sign * limit, max(sign * bound, sign * center + margin))


def _grow_margin(
    margin: float, distance: float, part: MissingPart, design: DesignSummary, confidence: float
) -> float:
    """Return `margin` after the scores of `part` have moved by `distance`."""
    share, z = part.share, -NormalDist().inv_cdf((1 - confidence) / 2)
    share_margin, aligned_margin = _compute_binomial_margin(share, part.score_count, z), 0.0
    group_count = design.group_count or 0.0
    if part.replaced_share and not (group_count or part.is_spread_evenly):
        group_count = design.test_count
    # Scores that weigh as much as a group are further groups. Others join the reported groups.
    are_groups = part.unit_weight * group_count > 1 - 1e-6
    group_count /= 1 - share * (are_groups and share < 1)
    if group_count > 1:
        # The share varies most between groups if it fills as few of them as possible.
        error = min(share, math.sqrt(share * (1 - share) / (group_count - 1)))
        share_margin = max(share_margin, design.critical_value * error)
        if not are_groups:
            # They may join the most extreme group. The largest of K normal deviations is below
            # sqrt(2 ln K) on average, and the norm of all is about sqrt(K - 1).
            alignment = math.sqrt(2 * math.log(group_count) / (group_count - 1))
            aligned_margin = design.critical_value * min(error, alignment * share)
    cross_term = math.sqrt(2 * margin) * math.sqrt(distance * aligned_margin)
    return math.hypot(margin, distance * share_margin, cross_term)


def _compute_binomial_margin(share: float, score_count: float, z: float) -> float:
    """Return the distance from `share` to Wilson's upper bound for it."""
    score_count = max(score_count, 1 / share)
    ratio = z * z / score_count
    root = math.sqrt(ratio * share * (1 - share) + ratio * ratio / 4)
    # The last term makes up Wilson's deficit against Clopper-Pearson at large shares.
    return (share + ratio / 2 + root) / (1 + ratio) - share + share / score_count
