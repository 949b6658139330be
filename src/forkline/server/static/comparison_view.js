// The difference between two runs, a minus b, as the cluster computes it.

import { REDUCE_TIMEOUT_MS, fetchJson, getRunPath, rememberNodes } from "./api.js";
import {
  createCard,
  createColumns,
  createElement,
  createIdentifier,
  createNote,
  createRegion,
  createStatistics,
  createTable,
  createWarning,
} from "./dom.js";
import {
  formatConfidence,
  formatCount,
  formatEstimate,
  formatInterval,
  formatSigned,
  formatSignificant,
} from "./format.js";
import { renderIntervalPlot } from "./plots.js";
import { formatQuery, getLink, getRunLink } from "./routes.js";
import { createSelection } from "./scores.js";

const SUGGESTION_COUNT = 50;
const VERDICTS = { a_higher: "A is higher", b_higher: "B is higher", inconclusive: "Inconclusive" };
const VERDICT_CLASSES = { a_higher: "higher", b_higher: "lower", inconclusive: "" };

const formatDifference = ({ difference, interval }) =>
  formatSigned(formatEstimate({ estimate: difference, interval }));

/** Returns the reasons not to take the verdict as a decision. */
function listWarnings({ a, b, test_counts: counts }) {
  const describeRun = (result) => [
    result.lost_disks?.length > 0 && `${result.run_id} may lack records that lost disks held.`,
    result.state !== "sealed" && `${result.run_id} is still open, so this comparison can change.`,
    result.state === "sealed" &&
      result.is_incomplete &&
      `${result.run_id} was sealed without all of its expected workers.`,
  ];
  const isPaired = counts?.common > 0;
  return [
    ...describeRun(a),
    ...describeRun(b),
    counts && !isPaired && "The runs have no test in common, so they may measure different things.",
    isPaired &&
      counts.only_a + counts.only_b > 0 &&
      `The difference is over the ${formatCount(counts.common)} common tests. ${formatCount(counts.only_a)} tests are only in A, and ${formatCount(counts.only_b)} only in B.`,
  ].filter(Boolean);
}

function renderSummary(comparison) {
  const { interval, test_counts: counts } = comparison;
  const describeRun = (name, result) => [
    [`${name}: `, createElement("a", { href: getRunLink(result.run_id) }, result.run_id)],
    formatEstimate(result),
    formatInterval(result.interval),
  ];
  const basis = counts
    ? `Paired on ${formatCount(counts.common)} tests`
    : `From means, with ${formatCount(comparison.shared_evidence_count)} shared evidence IDs`;
  return createStatistics(
    [
      "A minus B",
      formatDifference(comparison),
      `${formatConfidence(interval.confidence)} interval ${formatInterval(interval)}`,
    ],
    ["Verdict", VERDICTS[comparison.verdict], basis],
    describeRun("A", comparison.a),
    describeRun("B", comparison.b),
  );
}

function createRow(label, { difference, interval, verdict, test_count }, className = "thin") {
  const note = test_count === undefined ? "" : formatCount(test_count);
  return {
    label,
    estimate: difference,
    interval,
    note,
    className: `${className} ${VERDICT_CLASSES[verdict]}`,
  };
}

function renderDifferences(comparison, selection) {
  const { test_counts: counts, all_tests, slices = [], slice_count } = comparison;
  const overall = { ...comparison, test_count: counts?.common };
  const rows = [createRow(counts?.common ? "Common tests" : "Overall", overall, "honest")];
  if (counts?.common && counts.only_a + counts.only_b > 0)
    rows.push(createRow("All tests", all_tests));
  rows.push(...slices.map((slice) => createRow(selection.createSliceLink(slice), slice)));
  const note = [
    "The runs' own intervals can overlap although their difference excludes 0.",
    slices.length > 0 && "The intervals of the slices hold simultaneously.",
    slice_count > slices.length &&
      `These are the ${slices.length} largest of ${formatCount(slice_count)}.`,
  ];
  return createCard(
    "Difference",
    note.filter(Boolean).join(" "),
    renderIntervalPlot(rows, 0, ["A minus B", counts ? "Tests" : ""]),
  );
}

function renderMetrics({ metrics = {} }, selection) {
  const rows = Object.entries(metrics).map(([name, difference]) => ({ name, ...difference }));
  if (rows.length < 2) return null;
  const columns = [
    ["Metric", (row) => selection.createMetricLink(row.name)],
    ["A minus B", formatDifference, "number"],
    ["Interval", (row) => formatInterval(row.interval), "number"],
    ["Verdict", (row) => VERDICTS[row.verdict], "number"],
    ["Tests", (row) => formatCount(row.test_count), "number"],
  ];
  return createCard(
    "Metrics",
    null,
    createTable(columns, rows, (row) => row.name),
  );
}

function renderChangedTests(title, totalCount = 0, tests = []) {
  const columns = [
    ["Test", (test) => createIdentifier(test.id)],
    ["A", (test) => formatSignificant(test.a), "number"],
    ["B", (test) => formatSignificant(test.b), "number"],
  ];
  const note = totalCount > tests.length && `The ${tests.length} largest changes.`;
  return createCard(
    `${title} (${formatCount(totalCount)})`,
    note,
    tests.length > 0 && createTable(columns, tests),
  );
}

function renderComparison(comparison, selection) {
  return [
    listWarnings(comparison).map((text) => createWarning(text)),
    renderSummary(comparison),
    renderDifferences(comparison, selection),
    renderMetrics(comparison, selection),
    comparison.test_counts?.common > 0 &&
      createColumns(
        "tests",
        renderChangedTests(
          "Regressed: lower in A",
          comparison.b_higher_count,
          comparison.b_higher_tests,
        ),
        renderChangedTests(
          "Improved: higher in A",
          comparison.a_higher_count,
          comparison.a_higher_tests,
        ),
      ),
    createNote(`Method ${comparison.a.method}`),
  ];
}

function createRunForm(a, b) {
  const createInput = (name, label, value) =>
    createElement("input", {
      name,
      value,
      list: "run-ids",
      placeholder: label,
      "aria-label": label,
      required: "",
    });
  function submit(event) {
    event.preventDefault();
    location.hash = getLink(
      "compare",
      [...new FormData(event.target)].map(([name, value]) => [name, value.trim()]),
    );
  }
  const inputs = [
    createInput("a", "Candidate run (A)", a),
    createInput("b", "Baseline run (B)", b),
  ];
  return createElement(
    "form",
    { class: "toolbar", submit },
    inputs,
    createElement("button", {}, "Compare"),
  );
}

export function createComparisonView(parameters) {
  const [a, b] = [parameters.get("a"), parameters.get("b")];
  const selection = createSelection(parameters, (entries) =>
    getLink("compare", [["a", a], ["b", b], ...entries]),
  );
  const region = createRegion((comparison) =>
    comparison ? renderComparison(comparison, selection) : createNote("Comparing the runs…"),
  );
  const suggestions = createElement("datalist", { id: "run-ids" });
  let comparedVersion = null;

  async function refresh(signal) {
    if (!(a && b)) {
      if (suggestions.children.length > 0) return;
      const { runs } = await fetchJson(
        `v1/runs?state=sealed&order=newest&limit=${SUGGESTION_COUNT}`,
        signal,
      );
      suggestions.append(...runs.map((run) => createElement("option", { value: run.run_id })));
      return;
    }
    const runs = await Promise.all([a, b].map((runId) => fetchJson(getRunPath(runId), signal)));
    rememberNodes(runs.flatMap((run) => run.urls));
    const version = runs.map((run) => `${run.state} ${run.received_count}`).join();
    if (version === comparedVersion) return;
    if (comparedVersion === null) region.update(null);
    const path = `${getRunPath(a)}/comparison/${encodeURIComponent(b)}${formatQuery(selection.entries)}`;
    region.update(await fetchJson(path, signal, REDUCE_TIMEOUT_MS));
    comparedVersion = version;
  }

  const heading = createElement("h1", {}, "Compare");
  const element = createElement(
    "div",
    { class: "region" },
    heading,
    createRunForm(a, b),
    suggestions,
    selection.element,
    region.element,
  );
  return { title: a && b ? `${a} against ${b}` : "Compare", element, refresh };
}
