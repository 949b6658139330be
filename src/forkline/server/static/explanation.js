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
import { computeCriticalValue, renderIntervalPlot } from "./plots.js";
import { renderMetrics, renderPassRates, renderSlices } from "./scores.js";

const MAX_PLOTTED_BRANCHES = 30;
const MAX_TABLE_ROWS = 8;

const VARIANCE_SOURCES = {
  sampling: "Sampling, if workers were independent",
  shared_evidence: "Shared evidence",
  undeclared_sharing: "Undeclared sharing",
  fork_effects: "Fork effects",
};

const WARNINGS = {
  unknown_spread: "All scores are equal, so the width is not measured. Declare a score_range.",
  shared_private_difference:
    "Tests that several workers hold score differently from the rest. The estimate counts each distinct test once.",
  missing_cluster_tag: "Some tests lack the tag of cluster_by, and count as independent.",
  missing_metric: "No record has this metric.",
};

function listWarnings(result) {
  const missingCount = result.missing_worker_count ?? result.expected_workers - result.worker_count;
  const [reported, expected] = [
    result.expected_workers - missingCount,
    result.expected_workers,
  ].map(formatCount);
  return [
    result.state === "sealed" &&
      result.is_incomplete &&
      `Sealed with ${reported} of ${expected} expected workers. Missing workers can bias the estimate.`,
    result.unscored_record_count > 0 &&
      result.unscored_record_count < result.record_count &&
      `${formatCount(result.unscored_record_count)} records have no per-test scores, so all are pooled as means.`,
    result.lost_disks?.length > 0 &&
      `An operator accepted the loss of the disks of ${result.lost_disks.join(", ")}. Acknowledged records may be missing.`,
    result.tag_conflict_count > 0 &&
      `The records disagree on ${formatCount(result.tag_conflict_count)} tags.`,
    ...(result.warnings ?? []).map((name) => WARNINGS[name] ?? name),
  ].filter(Boolean);
}

function renderSummary(result) {
  const { interval, disagreement } = result;
  const factor = result.limiting_factor.replaceAll("_", " ");
  const metric = Object.keys(result.metrics ?? {}).length > 1 ? ` of ${result.metric}` : "";
  return createStatistics(
    [
      `${result.state === "sealed" ? "Estimate" : "Provisional estimate"}${metric}`,
      formatEstimate(result),
      `${formatConfidence(interval.confidence)} interval ${formatInterval(interval)}`,
    ],
    [
      "Effective workers",
      formatSignificant(result.effective_workers),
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
      `Q ${formatSignificant(disagreement.q)}, expected ${formatSignificant(disagreement.expected_q)}`,
    ],
  );
}

function renderIntervals(result) {
  const z = computeCriticalValue(result.interval.confidence);
  const honestWidth = result.interval.upper - result.interval.lower;
  const createLabel = (name, description) => [name, createElement("small", {}, description)];
  const createNormalRow = (className, label, estimate, standardError) => ({
    className,
    label,
    estimate,
    interval: { lower: estimate - z * standardError, upper: estimate + z * standardError },
    note: `${formatSignificant(Math.max(1, honestWidth / (2 * z * standardError)), 2)}×`,
    radius: 1,
  });
  const { estimate, interval, naive } = result;
  const createWiderRow = (name, description, wider) => ({
    label: createLabel(name, description),
    estimate,
    interval: wider,
    note: "",
  });
  const rows = [
    {
      className: "honest",
      label: createLabel("Honest", "Use this one"),
      estimate,
      interval,
      note: "",
      radius: 4,
    },
    result.sequential_interval &&
      createWiderRow("Repeated looks", "Valid for stopping early", result.sequential_interval),
    result.sensitivity &&
      createWiderRow(
        "Sensitivity",
        "With undeclared sharing that the data allow",
        result.sensitivity.interval,
      ),
    createNormalRow(
      "distinct",
      createLabel("Distinct evidence", "Each ID counted once"),
      estimate,
      result.distinct_evidence.standard_error,
    ),
    createNormalRow(
      "naive",
      createLabel("Naive", "Sharing ignored"),
      naive.estimate,
      naive.standard_error,
    ),
  ];
  return createCard(
    `${formatConfidence(interval.confidence)} intervals`,
    null,
    renderIntervalPlot(rows.filter(Boolean), estimate, ["Estimate", "Too narrow by"]),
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
    note: formatPercent(branch.weight),
    radius: 2 + 3 * Math.sqrt(branch.weight / maxWeight),
  }));
  rows.push({
    className: "honest",
    label: "Pooled",
    estimate: result.estimate,
    interval: result.interval,
    note: formatPercent(1),
    radius: 4,
  });
  const selection =
    plotted.length < branch_count
      ? `These ${plotted.length} deviate most or have the most weight. `
      : "";
  return createCard(
    `Branches (${formatCount(branch_count)})`,
    `${selection}A branch's interval reflects its own declared evidence.`,
    renderIntervalPlot(rows, result.estimate, ["Estimate", "Weight"]),
  );
}

function renderSharedEvidence({ most_shared_evidence, shared_evidence_count, result }) {
  const columns = [
    ["ID", (evidence) => createIdentifier(evidence.id)],
    ["Kind", (evidence) => evidence.kinds.join(", ") || MISSING],
    ["Records", (evidence) => formatCount(evidence.record_count), "number"],
    ["Share", (evidence) => formatPercent(evidence.record_count / result.record_count), "number"],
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
    ["Moves the result by", (record) => formatSignificant(record.influence, 2), "number"],
  ];
  return createCard(
    "Most influential records",
    null,
    createTable(columns, influential_records.slice(0, MAX_TABLE_ROWS)),
  );
}

export function renderExplanation(explanation, selection) {
  const { result } = explanation;
  const warnings = listWarnings(result).map((text) => createWarning(text));
  if (result.record_count === 0)
    return createCard("No records yet", "The result appears with the first record.");
  if (!result.interval)
    return [warnings, createCard("No scores", "No test has this metric and these tags.")];
  const facts = [
    `${formatCount(result.record_count)} distinct records`,
    `method ${result.method}`,
    result.score_model && `${result.score_model.replace("_", "/")} scores`,
    `record set ${result.record_set_digest}`,
  ];
  return [
    warnings,
    renderSummary(result),
    renderIntervals(result),
    renderMetrics(result, selection),
    renderPassRates(result),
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
    createNote(facts.filter(Boolean).join(" · ")),
  ];
}
