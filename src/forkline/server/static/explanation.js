// The cards of a run's result and explanation.

import {
  createBar,
  createCard,
  createColumns,
  createElement,
  createIdentifier,
  createNote,
  createStatistics,
  createTable,
  createWarning,
} from "./dom.js";
import {
  MISSING,
  formatAtResolution,
  formatConfidence,
  formatCount,
  formatEstimate,
  formatInterval,
  formatPercent,
  formatSignificant,
  getResolution,
} from "./format.js";
import { renderIntervalPlot } from "./plots.js";
import { renderMetrics, renderPassRates, renderSlices } from "./scores.js";
import { describeFixedTags, listWarnings } from "./warnings.js";

const MAX_PLOTTED_BRANCHES = 30;
const MAX_TABLE_ROWS = 8;

const VARIANCE_SOURCES = {
  sampling: "Sampling, if workers were independent",
  shared_evidence: "Shared evidence",
  undeclared_sharing: "Undeclared sharing",
  fork_effects: "Fork effects",
};

function renderSummary(result, metric) {
  const { interval, disagreement } = result;
  const factor = result.limiting_factor.replaceAll("_", " ");
  return createStatistics(
    [
      `${result.state === "sealed" ? "Estimate" : "Provisional estimate"} of ${metric}`,
      formatEstimate(result),
      `${formatConfidence(interval.confidence)} interval ${formatInterval(interval)}`,
    ],
    [
      "Effective workers",
      formatAtResolution(result.effective_workers, 0.1),
      `of ${formatCount(result.worker_count)} workers, ${formatCount(result.reexecuted_worker_count)} re-executed`,
    ],
    [
      "Width limited by",
      factor[0].toUpperCase() + factor.slice(1),
      `${formatCount(result.distinct_evidence.count)} distinct ${result.metric ? "tests" : "evidence IDs"}`,
    ],
    disagreement && [
      "Disagreement I²",
      formatPercent(disagreement.i_squared),
      `Q ${formatSignificant(disagreement.q, 4)}, expected ${formatSignificant(disagreement.expected_q, 4)}`,
    ],
  );
}

function renderIntervals(result, references, isSuperseded) {
  const { estimate, interval } = result;
  const createLabel = (name, description) => [name, createElement("small", {}, description)];
  const createWiderRow = (name, description, wider) =>
    wider && { label: createLabel(name, description), estimate, interval: wider };
  const createReferenceRow = (className, name, description, reference) => ({
    ...reference,
    className,
    label: createLabel(name, description),
    notes: [reference.width_ratio ? `${formatSignificant(reference.width_ratio, 2)}×` : MISSING],
    radius: 1,
  });
  const mainLabel = isSuperseded ? ["Sealed", `By ${result.method}`] : ["Honest", "Use this one"];
  const rows = [
    { ...createWiderRow(...mainLabel, interval), className: "honest", radius: 4 },
    createWiderRow(
      "Repeated looks",
      "Only if workers report in random order",
      result.sequential_interval,
    ),
    createWiderRow("With worker effects", "Gates use this one", result.worker_effects_interval),
    createWiderRow(
      "Distribution-free",
      "If a fork may rarely fail whole",
      result.distribution_free_interval,
    ),
    createWiderRow(
      "Sensitivity",
      "With undeclared sharing that the data allow",
      result.sensitivity?.interval,
    ),
    createReferenceRow(
      "distinct",
      "Distinct evidence",
      "Each ID counted once",
      references.distinct_evidence,
    ),
    createReferenceRow("naive", "Naive", "Sharing ignored", references.naive),
  ].filter(Boolean);
  const resolution = Math.min(...rows.map((row) => getResolution(row.interval)));
  return createCard(
    `${formatConfidence(interval.confidence)} intervals`,
    describeFixedTags(result),
    renderIntervalPlot(rows, estimate, ["Estimate", "Too narrow by"], resolution),
  );
}

function renderVarianceSources(shares) {
  const columns = [
    ["Source", (source) => VARIANCE_SOURCES[source]],
    [
      "Share",
      (source) => [
        createBar(shares[source]),
        createElement("span", { class: "share" }, formatPercent(shares[source])),
      ],
      "number",
    ],
  ];
  return createCard(
    "Sources of variance",
    null,
    createTable(columns, Object.keys(VARIANCE_SOURCES)),
  );
}

function renderAdvice(recommendations) {
  const items = recommendations.map(({ message, variance_share }) =>
    createElement(
      "li",
      {},
      message,
      createElement("small", {}, `Addresses ${formatPercent(variance_share)} of the variance`),
    ),
  );
  return createCard("What would narrow the interval", null, createElement("ol", {}, items));
}

function renderBranches({ branches, deviating_branches = [], branch_count, result }) {
  const byPath = new Map(
    [...deviating_branches, ...branches].map((branch) => [JSON.stringify(branch.path), branch]),
  );
  const plotted = [...byPath.values()]
    .slice(0, MAX_PLOTTED_BRANCHES)
    .sort((a, b) => b.estimate - a.estimate);
  if (plotted.length === 0) return null;
  const hasDistinctNames =
    new Set(plotted.map((branch) => branch.path.at(-1))).size === plotted.length;
  const maxWeight = Math.max(...plotted.map((branch) => branch.weight));
  const rows = plotted.map((branch) => ({
    className: "branch",
    label: createElement(
      "bdi",
      {
        class: "identifier",
        title: `${branch.path.join(" / ")} (${formatCount(branch.record_count)} records)`,
      },
      (hasDistinctNames ? branch.path.at(-1) : branch.path.join(" / ")) || MISSING,
    ),
    estimate: branch.estimate,
    interval: branch.interval,
    notes: [formatPercent(branch.weight)],
    radius: 2 + 3 * Math.sqrt(branch.weight / maxWeight),
  }));
  rows.push({
    className: "honest",
    label: "Pooled",
    estimate: result.estimate,
    interval: result.interval,
    radius: 4,
  });
  const selection =
    plotted.length < branch_count
      ? `These ${plotted.length} deviate most or have the most weight. `
      : "";
  return createCard(
    `Branches (${formatCount(branch_count)})`,
    `${selection}A branch's interval reflects its own declared evidence.`,
    renderIntervalPlot(
      rows,
      result.estimate,
      ["Estimate", "Weight"],
      getResolution(result.interval),
    ),
  );
}

function renderSharedEvidence({ most_shared_evidence, shared_evidence_count }) {
  const columns = [
    ["ID", (evidence) => createIdentifier(evidence.id)],
    ["Kind", (evidence) => evidence.kinds.join(", ") || MISSING],
    ["Records", (evidence) => formatCount(evidence.record_count), "number"],
  ];
  const shared = most_shared_evidence
    .filter((evidence) => evidence.record_count > 1)
    .slice(0, MAX_TABLE_ROWS);
  const content =
    shared.length > 0 ? createTable(columns, shared) : createNote("No two records share evidence.");
  const note =
    shared.length > 0 && `IDs in more than one record: ${formatCount(shared_evidence_count)}`;
  return createCard("Most shared evidence", note, content);
}

function renderInfluentialRecords({ influential_records, result }) {
  if (influential_records.length === 0) return null;
  const resolution = getResolution(result.interval);
  const columns = [
    ["Worker", (record) => createIdentifier(record.worker_id)],
    ["Estimate", (record) => formatAtResolution(record.estimate, resolution), "number"],
    ["Weight", (record) => formatPercent(record.weight), "number"],
    ["Moves the result by", (record) => formatSignificant(record.influence), "number"],
  ];
  return createCard(
    "Most influential records",
    null,
    createTable(columns, influential_records.slice(0, MAX_TABLE_ROWS)),
  );
}

function renderCauses(explanation, selection) {
  const { result, sealed_result } = explanation;
  return [
    sealed_result &&
      createNote(
        `An earlier release sealed the result above. The rest is computed from the records by the current method, ${result.method}.`,
      ),
    renderSlices(explanation, selection),
    createColumns(
      "variance",
      renderVarianceSources(explanation.variance_shares),
      renderAdvice(explanation.recommendations),
    ),
    renderBranches(explanation),
    createColumns(
      "evidence",
      renderSharedEvidence(explanation),
      renderInfluentialRecords(explanation),
    ),
  ];
}

/** Returns the warnings of the sealed result, and of the current method if its result differs. */
function listExplanationWarnings(run, { result, sealed_result }) {
  if (!sealed_result) return listWarnings(run, result);
  const summary = result.interval
    ? `${formatEstimate(result)} ${formatInterval(result.interval)}`
    : "no estimate";
  return [
    `The sealed result, by ${sealed_result.method}, may be wrong. Pooled again by ${result.method}, the records give ${summary}.`,
    ...new Set([...listWarnings(run, sealed_result), ...listWarnings(run, result)]),
  ];
}

function describeAbsentEstimate({ metric, missing_scores, unscored_record_count, weight_error }) {
  if (weight_error) return weight_error;
  if (unscored_record_count > 0)
    return "Some records have only a mean, so each of the others needs a score in one chosen metric.";
  if (missing_scores?.count > 0) return `Every score of the metric ${metric} is null.`;
  return `No test has the metric ${metric}.`;
}

export function renderExplanation(run, explanation, selection) {
  const result = explanation.sealed_result ?? explanation.result;
  const warnings = listExplanationWarnings(run, explanation).map((text) => createWarning(text));
  if (result.record_count === 0)
    return [warnings, createCard("No records yet", "The result appears with the first record.")];
  if (!result.interval)
    return [
      warnings,
      createCard("No estimate", describeAbsentEstimate(result)),
      renderMetrics(result, selection, 1),
    ];
  const facts = [
    `${formatCount(result.record_count)} distinct records`,
    `method ${result.method}`,
    result.score_model && `${result.score_model.replace("_", "/")} scores`,
    `record set ${result.record_set_digest}`,
  ];
  return [
    warnings,
    renderSummary(result, result.metric ?? selection.getMeansMetric([run], [result])),
    renderIntervals(result, explanation.reference_intervals, result !== explanation.result),
    renderMetrics(result, selection),
    renderPassRates(result),
    explanation.result.interval && renderCauses(explanation, selection),
    createNote(facts.filter(Boolean).join(" · ")),
  ];
}
