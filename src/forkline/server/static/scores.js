// Metrics and slices of per-test scores, for one run and for a comparison.

import { createCard, createElement, createIdentifier, createTable } from "./dom.js";
import { formatCount, formatEstimate, formatInterval } from "./format.js";
import { METHOD_OPTIONS, createOptionForm } from "./options.js";
import { renderIntervalPlot } from "./plots.js";
import { formatAssignment } from "./routes.js";
import { UNNAMED_METRIC } from "./run_summary.js";

/**
 * Returns the metric, slice and other options that `parameters` select: their query `entries`, an
 * `element` that shows and edits them, and links to others. `getPageLink` turns entries into a link.
 */
export function createSelection(parameters, getPageLink, names = METHOD_OPTIONS) {
  const entries = [...parameters].filter(([name]) => names.includes(name));
  const createLink = (text, linkEntries) =>
    createElement("a", { href: getPageLink(linkEntries) }, createIdentifier(text));
  const removals = entries.map((entry) => {
    const href = getPageLink(entries.filter((other) => other !== entry));
    return createElement("a", { class: "label", href }, `${entry.join(": ")} ×`);
  });
  const form = createOptionForm(names, (name, value) =>
    getPageLink([...entries.filter(([other]) => other !== name || name === "where"), [name, value]]),
  );
  const chosen = entries.length > 0 && createElement("div", { class: "toolbar" }, "With", removals);
  return {
    entries,
    element: [form, chosen],
    /** Names what `results` of `runs` are of if they are pooled as means, and so name nothing. */
    getMeansMetric(runs, results) {
      // The node ignores a selected metric for records without scores.
      const hasScores = results.some((item) => item.unscored_record_count !== item.record_count);
      const declared = runs.find((run) => run.metric)?.metric;
      const metric = (hasScores && parameters.get("metric")) || declared || UNNAMED_METRIC;
      const removal = removals[entries.findIndex(([name]) => name === "metric")];
      if (removal && metric !== parameters.get("metric")) removal.classList.add("ignored");
      return metric;
    },
    createMetricLink: (metric) =>
      createLink(metric, [...entries.filter(([name]) => name !== "metric"), ["metric", metric]]),
    createSliceLink({ tag, value }) {
      const where = formatAssignment(tag, value);
      const others = entries.filter(([name, text]) => name !== "where" || text !== where);
      return createLink(`${tag}=${value}`, [...others, ["where", where]]);
    },
  };
}

const SUMMARY_COLUMNS = [
  ["Estimate", formatEstimate, "number"],
  ["Interval", (summary) => formatInterval(summary.interval), "number"],
  ["Tests", (summary) => formatCount(summary.test_count), "number"],
];

export function renderMetrics({ metrics = {} }, selection, minCount = 2) {
  const rows = Object.entries(metrics).map(([name, summary]) => ({ name, ...summary }));
  if (rows.length < minCount) return null;
  const columns = [["Metric", (row) => selection.createMetricLink(row.name)], ...SUMMARY_COLUMNS];
  return createCard(
    "Metrics",
    null,
    createTable(columns, rows, (row) => row.name),
  );
}

export function renderPassRates({ repeated_pass_rates = [] }) {
  if (repeated_pass_rates.length < 2) return null;
  const formatSummary = (summary) =>
    `${formatEstimate(summary)} ${formatInterval(summary.interval)}`;
  const columns = [
    ["Attempts", (rate) => `k = ${rate.k}`],
    ["Any passes (pass@k)", (rate) => formatSummary(rate.pass_at_k), "number"],
    ["All pass (pass^k)", (rate) => formatSummary(rate.pass_hat_k), "number"],
    ["Tests", (rate) => formatCount(rate.pass_at_k.test_count), "number"],
  ];
  return createCard("Repeated attempts", null, createTable(columns, repeated_pass_rates));
}

export function renderSlices(
  { result, shared_tests, private_tests, slices = [], slice_count },
  selection,
) {
  const createRow = (label, summary) => ({
    label,
    ...summary,
    notes: [formatCount(summary.test_count)],
  });
  const rows = slices.map((slice) => createRow(selection.createSliceLink(slice), slice));
  if (shared_tests && private_tests)
    rows.unshift(
      createRow("Shared tests", shared_tests),
      createRow("Private tests", private_tests),
    );
  if (rows.length === 0) return null;
  const note =
    slice_count > slices.length &&
    `The ${slices.length} largest of ${formatCount(slice_count)} slices.`;
  return createCard(
    "Slices",
    note,
    renderIntervalPlot(rows, result.estimate, ["Estimate", "Tests"]),
  );
}
