// The parts of a run's description that the list, the run's own page and a comparison share.

import { createBadge, createBar, createElement } from "./dom.js";
import { formatCount, formatPercent } from "./format.js";
import { formatAssignment, getLink } from "./routes.js";
import { describeMissingScores, describeWarning, listWarningNames } from "./warnings.js";

// Stands for the metric of records that are pooled as means, unless their run declares one.
export const UNNAMED_METRIC = "reported means";

/** Shows the distinct workers that have reported. With a roster, only those on it count. */
export function renderProgress(run) {
  const reported = formatCount(run.reported_worker_count);
  if (run.expected_workers === null) return reported;
  return [
    run.state !== "sealed" && createBar(run.reported_worker_count / run.expected_workers),
    `${reported} / ${formatCount(run.expected_workers)}`,
  ];
}

/** Formats the value of an option, which may be a range, or an object of values by name. */
function formatDeclaration(value) {
  if (Array.isArray(value)) return value.join(" to ");
  if (typeof value !== "object") return String(value);
  return Object.entries(value).map(([name, item]) => `${name}=${formatDeclaration(item)}`).join(", ");
}

const DECLARATION_FORMATS = {
  fixed_kinds: (kinds) => kinds.length > 0 && `Fixed kinds: ${kinds.join(", ")}`,
  cluster_by: (tag) => `Clustered by ${tag}`,
  stratify_by: (tag) => `Stratified by ${tag}`,
  stratum_weights: (weights) => `Stratum weights: ${formatDeclaration(weights)}`,
  weight_by: (tag) => `Weighted by ${tag}`,
  score_range: (range) => `Score range: ${formatDeclaration(range)}`,
  branch_depth: (depth) => `Branch depth: ${depth}`,
  missing_score: (score) => `Missing scores: ${typeof score === "number" ? "each counts as " : ""}${formatDeclaration(score)}`,
  max_missing_share: (share) => `At most ${formatPercent(share)} at random`,
  repeats: (repeats) => `Repeats: ${repeats}`,
  precisions: (precisions) => `Precisions: ${precisions}`,
};

/** Describes the options that `run` declares, except those that the query `entries` override. */
export function listDeclarations(run, entries = []) {
  return Object.entries(DECLARATION_FORMATS)
    .filter(([name]) => run[name] !== null && !entries.some(([other]) => other === name))
    .map(([name, format]) => format(run[name]))
    .filter(Boolean);
}

export function renderStates(run) {
  const states = [
    run.state,
    run.is_incomplete && "incomplete",
    run.has_late_records && "late_records",
    run.lost_disks.length > 0 && "lost_disks",
    run.has_earlier_method && "earlier_method",
    run.is_restoring && "restoring",
    run.is_pinned && "pinned",
  ];
  return states.filter(Boolean).map((state) => createBadge(state));
}

/** Shows the warnings of a run's sealed result by name. */
export function renderWarningBadges({ warnings, missing_scores }) {
  return [
    missing_scores?.count > 0 &&
      createBadge("missing_scores", describeMissingScores(missing_scores)),
    listWarningNames({ warnings, missing_scores }).map((name) => createBadge(name, describeWarning(name))),
  ];
}

/** Shows each label as a link. `getLabelLink` takes the value of the parameter `label`. */
export function renderLabels(labels, getLabelLink = (label) => getLink("", [["label", label]])) {
  return Object.entries(labels).map(([name, value]) =>
    createElement(
      "a",
      { class: "label", href: getLabelLink(formatAssignment(name, value)) },
      createElement("bdi", {}, `${name}=${value}`),
    ),
  );
}
