// What a reader must know before relying on a run's result. Every view takes its text from here.

import { formatCount, formatInterval, formatSignificant } from "./format.js";

const GAP_LABEL = "incomplete_import";

const WARNINGS = new Map(
  Object.entries({
    unknown_spread: "All scores are equal, so the width is not measured. Declare a score_range.",
    shared_private_difference:
      "Tests that several workers hold score differently from the rest. The estimate counts each distinct test once.",
    missing_cluster_tag:
      "Some tests lack the tag of cluster_by, and count as independent. Without that option, a tag with many values widens the interval, unless you declare cluster_by=none.",
    outlying_fork:
      "One fork differs from the others by more than the interval assumes, so forks may fail whole. The distribution-free interval allows for that.",
    invalid_weights: "stratify_by, weight_by or missing_score cannot apply to these records.",
    missing_metric: "Records have no score in this metric.",
    ambiguous_metric:
      "The records have several metrics, and no option says which one the estimate is of. Choose a metric.",
    possible_worker_effects:
      "Workers without a lineage may have effects of their own, which widen the interval. If they are only shards of one evaluation, declare branch_depth=0.",
    unequal_repeats:
      "Tests have unequal numbers of repeats or attempts, as when failures are retried, so only the first ones count. If the numbers were decided in advance, declare repeats=planned.",
    undeclared_trials:
      "Records may be retries of each other, so the interval also covers the estimate without them. Give each record its trial, and each further execution a higher retry.",
    informative_branch_size:
      "A branch's size predicts its score, as when good parents are forked more. The estimate may be biased.",
  }),
);

/** Returns the text of a result's warning, or its name if this page has no text for it. */
export const describeWarning = (name) => WARNINGS.get(name) ?? `Warning: ${name}`;

/** Returns the warnings of a result. One whose scores are all null does not lack its metric. */
export const listWarningNames = ({ warnings = [], missing_scores }) =>
  warnings.filter((name) => !(name === "missing_metric" && missing_scores?.count > 0));

export function describeMissingScores({ count, test_count }) {
  const tests = test_count > 0 ? ` Tests without any score: ${formatCount(test_count)}.` : "";
  return `Missing scores: ${formatCount(count)}.${tests} They can bias the estimate.`;
}

/** Returns the tag values that the interval of a result or a comparison is for, or false. */
export function describeFixedTags({ fixed_tags = {}, new_values_interval: interval }) {
  const scopes = Object.entries(fixed_tags).map(([tag, count]) => `these ${count} values of ${tag}`);
  const alternative = interval ? ` For new values it is ${formatInterval(interval)}.` : "";
  return scopes.length > 0 && `The interval is for ${scopes.join(" and ")}.${alternative}`;
}

/** Returns the warnings about `result`, which is of the run with the description `run`. */
export function listWarnings(run, result) {
  const [reported, expected] = [run.reported_worker_count, run.expected_workers].map(formatCount);
  return [
    run.state === "sealed" &&
      result.is_incomplete &&
      run.missing_worker_count > 0 &&
      `Sealed with ${reported} of ${expected} expected workers. Missing workers can bias the estimate.`,
    result.missing_cell_count > 0 &&
      `Planned scores that no record has reported: ${formatCount(result.missing_cell_count)}.`,
    run.labels[GAP_LABEL] && `Marked as partial: ${run.labels[GAP_LABEL]}`,
    result.missing_scores?.count > 0 && describeMissingScores(result.missing_scores),
    result.null_score_count > 0 &&
      `Null scores that count as the value of missing_score: ${formatCount(result.null_score_count)}.`,
    result.unscored_record_count > 0 &&
      result.unscored_record_count < result.record_count &&
      `Records without per-test scores: ${formatCount(result.unscored_record_count)}. All records are therefore pooled as means.`,
    result.lost_disks?.length > 0 &&
      `An operator accepted the loss of the disks of ${result.lost_disks.join(", ")}. Acknowledged records may be missing.`,
    result.tag_conflict_count > 0 &&
      `The records disagree on ${formatCount(result.tag_conflict_count)} tags.`,
    ...listWarningNames(result).map((name) =>
      name === "missing_cluster_tag" && result.undeclared_cluster_tag
        ? `The tag ${result.undeclared_cluster_tag} may mark clusters, and widens the interval. If its values are fixed or describe outcomes, declare cluster_by=none.`
        : describeWarning(name),
    ),
    result.estimate_range &&
      `Without the records that may be retries, the estimate is between ${result.estimate_range.map((bound) => formatSignificant(bound, 4)).join(" and ")}.`,
    result.width_advice,
  ].filter(Boolean);
}
