// The parts of a run's description that the list, the run's own page and a comparison share.

import { createBadge, createBar, createElement } from "./dom.js";
import { formatCount } from "./format.js";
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
