"""The inputs on which a gate does not decide. Each refusal names the option that settles it."""

import math
import unicodedata
from typing import get_args

from forkline.errors import ConflictError, InvalidRequestError, RunIncompleteError
from forkline.gates.bounds import get_metric
from forkline.gates.evidence import GateEvidence, GateInput, name_late_records_in_errors
from forkline.gates.export_options import (
    ONE_SIDED_OPTION_NAMES,
    find_omitted_options,
    format_method_options,
    omit_defaults,
    parse_option_marks,
)
from forkline.gates.gate_schema import GateOptions
from forkline.gates.open_runs import check_open_run, check_reported_tests
from forkline.records.record_layout import DEFAULT_METRIC
from forkline.results import NO_CLUSTERS, Comparison, Interval, Result, ResultWarning


def check_evidence(evidence: GateEvidence, options: GateOptions) -> None:
    """Refuse an estimate that may not be the one that the options ask for, or may be biased.

    Each refusal applies to the runs as they were sealed, and to the runs with their late records.
    """
    _check_records(evidence, options)
    if evidence.amended:
        with name_late_records_in_errors():
            _check_records(evidence.amended, options)


def check_export_options(evidence: GateEvidence) -> None:
    """Raise `InvalidRequestError` if an export is pooled without the options of its run."""
    for side, (run, result) in enumerate(zip(evidence.inputs, evidence.results, strict=True)):
        used = omit_defaults(evidence.options.select_side(side))
        used["metric"] = result.metric or evidence.options.metric
        if not (omitted := find_omitted_options(run.option_marks, run.chosen_names, used)):
            continue
        subject, remedy = f"{run.name} is", "pass"
        if run_id := run.completeness.run_id:
            subject = f"run {run_id!r} holds"
            if evidence.inputs[1:] and not ONE_SIDED_OPTION_NAMES.isdisjoint(omitted):
                remedy = "a flag would apply to both sides, so submit that to a run with"
        flags = " ".join(format_method_options(omitted))
        raise InvalidRequestError(f"{subject} the export of a run with options; {remedy} {flags}")


def _get_declared_metric(run: GateInput) -> str | None:
    """Return the metric of the records of `run` that have only a mean, if anything names it."""
    marked = (mark.get("metric") for mark in parse_option_marks(run.option_marks))
    return run.declared_metric or next(filter(None, marked), None)


def _check_records(evidence: GateEvidence, options: GateOptions) -> None:
    if not evidence.conflict:  # It names the log whose clusters a mark declares too.
        check_export_options(evidence)
    for side in range(len(evidence.inputs)):
        evidence.get_completeness(side).check_bounded(options.allow_incomplete)
        _check_result(evidence, options, side)
        if evidence.get_completeness(side).is_open:
            check_open_run(evidence, options, side)
    if evidence.conflict:
        raise ConflictError(evidence.conflict)
    metric = evidence.options.metric
    has_names = any(item.unscored_record_count < item.record_count for item in evidence.results)
    known_metrics = None, DEFAULT_METRIC, *map(_get_declared_metric, evidence.inputs)
    if metric not in known_metrics and not has_names:
        raise InvalidRequestError(
            f"no record has scores, so none names the metric {metric!r}; omit --metric"
        )
    if isinstance(evidence.document, Comparison):
        _check_comparison(evidence.document, evidence, options)


def check_metric(result: Result, message_prefix: str = "") -> None:
    """Raise `InvalidRequestError` if `result` has records but no metric to estimate."""
    if not result.record_count or result.estimate is not None:
        return
    if result.weight_error:
        field = result.weight_error.partition(" ")[0]
        raise InvalidRequestError(message_prefix + result.weight_error, field=field)
    if "ambiguous_metric" in result.warnings:
        message = (
            f"metric is required, because {result.unscored_record_count} records have only a mean "
            f"and the others have several metrics"
        )
    elif result.unscored_record_count:
        message = (
            f"metric must have a score in every record that has scores, because some records have "
            f"only a mean, got {result.metric!r}"
        )
    elif result.metrics:
        message = f"metric must be one of {list(result.metrics)}, got {result.metric!r}"
    else:
        message = f"metric {result.metric!r} has no estimate, because every score is null"
    raise InvalidRequestError(message_prefix + message, field="metric")


def check_metric_of_means(result: Result, declared_metric: str | None, metric: str | None) -> None:
    """Raise `InvalidRequestError` if `result` takes means of `declared_metric` for `metric`."""
    declared_metric = declared_metric and unicodedata.normalize("NFC", declared_metric)
    if result.unscored_record_count and declared_metric and metric and metric != declared_metric:
        raise InvalidRequestError(
            f"metric must be the run's own, {declared_metric!r}, because "
            f"{result.unscored_record_count:,} records have only a mean of it, got {metric!r}",
            field="metric",
        )


def _check_result(evidence: GateEvidence, options: GateOptions, side: int) -> None:
    run, result = evidence.inputs[side], evidence.results[side]
    name, cluster_by = run.name, evidence.options.cluster_by
    check_metric_of_means(result, _get_declared_metric(run), evidence.options.metric)
    if unknown := sorted({*result.warnings} - {*get_args(ResultWarning)}):
        raise ConflictError(
            f"{name} has the warnings {unknown} of a later release; upgrade Forkline here"
        )
    if "ambiguous_metric" in result.warnings:
        metrics = f"the metrics {', '.join(result.metrics)}" if result.metrics else "several"
        raise InvalidRequestError(f"{name} has {metrics}; choose a metric with --metric")
    if not result.record_count:
        raise ConflictError(f"{name} has no records")
    if not evidence.get_completeness(side).is_open:  # Later records may give it an estimate.
        check_metric(result, f"{name}: ")
    if result.interval is None:
        cause = result.weight_error or "no score for this --metric and --where"
        raise ConflictError(f"{name} has {'no estimate: ' * bool(result.weight_error)}{cause}")
    summary = result.metrics.get(result.metric or "")
    has_no_cluster = not summary or (
        "missing_cluster_tag" in result.warnings and result.cluster_count == summary.test_count
    )
    if cluster_by not in (None, NO_CLUSTERS) and has_no_cluster:
        raise ConflictError(
            f"{name} cannot be clustered by {cluster_by!r}: "
            + ("no two tests share that tag" if summary else "a record has no scores")
        )
    if result.tag_conflict_count and not options.allow_tag_conflicts:
        raise ConflictError(
            f"in {name}, records give one test ID several values of a tag that the options use, "
            f"in {result.tag_conflict_count:,} cases; give different tests different IDs, or pass "
            "--allow-tag-conflicts to use the value that sorts first"
        )
    score = evidence.options.select_side(side).get_missing_score(get_metric(evidence))
    if result.unplanned_worker_id is not None and not isinstance(score, str):
        raise ConflictError(
            f"{name} lacks {result.missing_cell_count:,} scores of its roster, which count as "
            f"missing_score={score:g}, and worker {result.unplanned_worker_id!r} has a record that "
            "the roster does not plan; make their worker, trial and test names agree, or pass "
            "--missing-score unknown"
        )
    is_informative = "informative_branch_size" in result.warnings
    if is_informative and not options.allow_informative_branch_size:
        raise ConflictError(
            f"in {name}, a branch's size predicts its score, as when good parents are forked "
            "more often; pass --allow-informative-branch-size to decide anyway"
        )
    if options.expected_tests and not summary:
        raise InvalidRequestError(f"--expected-tests needs scores in every record of {name}")


def _check_comparison(comparison: Comparison, evidence: GateEvidence, options: GateOptions) -> None:
    for side in 0, 1:
        run, other = evidence.inputs[side], evidence.inputs[1 - side]
        mean, other_range = evidence.results[side].estimate, evidence.results[1 - side].score_range
        assert mean is not None
        if other_range and not other_range[0] <= mean <= other_range[1]:
            raise InvalidRequestError(
                f"{run.name} has the mean {mean:g}, outside the range of {other.name}, so their "
                "units may differ; if they do not, pass --score-range"
            )
        is_waived = options.allow_different_tests or options.allow_incomplete
        if not (is_waived or options.expected_worker_tests):
            _check_sample_counts(evidence, side)
    if comparison.tag_conflict_count and not options.allow_tag_conflicts:
        raise ConflictError(
            f"{' and '.join(run.name for run in evidence.inputs)} give one test ID different "
            f"values of a tag that the options use, in {comparison.tag_conflict_count:,} cases; "
            "give both the same tags, or pass --allow-tag-conflicts to use the value that sorts "
            "first"
        )
    assert comparison.test_counts is not None
    if not (comparison.test_counts.common or options.allow_different_tests):
        raise ConflictError(
            f"{' and '.join(run.name for run in evidence.inputs)} share no test, so their "
            "difference is not paired; pass --allow-different-tests to decide anyway"
        )
    if options.assume_random_order:
        check_reported_tests(comparison, evidence)


def _check_sample_counts(evidence: GateEvidence, side: int) -> None:
    """Refuse means that have fewer samples than the other side, in an otherwise equal design.

    A flat list's IDs beyond its `sample_count` may be observations, but here some are tests.
    """
    run, other = evidence.inputs[side], evidence.inputs[1 - side]
    own, expected = run.survey, other.survey
    missing = evidence.results[side].missing_scores  # includes the unscored IDs that are test cases
    if (
        own.has_unscored_ids
        and len({result.worker_count for result in evidence.results}) == 1
        and own.min_worker_test_count == expected.min_worker_test_count
        and own.total_sample_count < expected.total_sample_count
        and own.unscored_id_count > max(expected.unscored_id_count, missing.count if missing else 0)
    ):
        raise RunIncompleteError(
            f"the means of {run.name} name more IDs than their {own.total_sample_count:,} samples, "
            f"and as many workers of {other.name} have {expected.total_sample_count:,} samples; "
            "pass --expected-worker-tests, or --allow-different-tests if that is by design"
        )


def check_bounds(evidence: GateEvidence, options: GateOptions, interval: Interval) -> None:
    """Refuse a bound that is outside the range, or that may be meant as a percentage."""
    lowest, highest = evidence.value_range or (-math.inf, math.inf)
    may_be_fraction = not evidence.value_range and all(
        0 <= (result.estimate or 0) <= 1 for result in evidence.results
    )
    magnitude = max(abs(interval.lower), abs(interval.upper))
    for option, bound, limit in (
        ("--at-least", options.at_least, interval.lower),
        ("--at-most", options.at_most, interval.upper),
    ):
        if bound is None:
            continue
        if not lowest <= bound <= highest:
            raise InvalidRequestError(
                f"{option} must be a possible value, from {lowest:g} to {highest:g}, got "
                f"{bound:g}; give it in the unit of the scores, or pass --score-range"
            )
        fits_as_percentage = magnitude / 10 < abs(bound) / 100 < magnitude * 10
        does_unit_matter = min(bound, bound / 100) < limit < max(bound, bound / 100)
        if may_be_fraction and 1 < abs(bound) <= 100 and (fits_as_percentage or does_unit_matter):
            raise InvalidRequestError(
                f"{option} {bound:g} may be a percentage, because the scores average between 0 "
                f"and 1 and have no known range; pass {option} {bound / 100:g} if it is, and "
                "otherwise --score-range or a bound between -1 and 1"
            )
