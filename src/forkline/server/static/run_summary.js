// The parts of a run's description that the list and the run's own page share.

import { createBadge, createBar, createElement } from "./dom.js";
import { formatCount } from "./format.js";
import { getLink } from "./routes.js";

/** Shows the distinct workers that have reported. With a roster, only those on it count. */
export function renderProgress(run) {
  if (run.expected_workers === null) return formatCount(run.worker_count);
  const missingCount = run.missing_worker_count;
  const reportedCount = missingCount === null ? null : run.expected_workers - missingCount;
  const text = `${formatCount(reportedCount)} / ${formatCount(run.expected_workers)}`;
  return [run.state !== "sealed" && createBar(reportedCount / run.expected_workers), text];
}

export function renderStates(run) {
  const states = [
    run.state,
    run.state === "sealed" && run.missing_worker_count > 0 && "incomplete",
    run.has_late_records && "late_records",
    run.lost_disks.length > 0 && "lost_disks",
    run.is_pinned && "pinned",
  ];
  return states.filter(Boolean).map(createBadge);
}

/** Shows each label as a link to the runs that have it. */
export function renderLabels(labels, section = "") {
  return Object.entries(labels).map(([name, value]) => {
    const href = getLink(section, [["label", `${name}=${value}`]]);
    return createElement(
      "a",
      { class: "label", href },
      createElement("bdi", {}, `${name}=${value}`),
    );
  });
}
