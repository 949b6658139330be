// The difference between two runs, a minus b, as the cluster computes it.

import {
  createReduceFetcher,
  fetchJson,
  fetchVerdictVersion,
  getRunPath,
  rememberNodes,
} from "./api.js";
import {
  createActionButton,
  createCard,
  createColumns,
  createElement,
  createIdentifier,
  createNote,
  createRegion,
  createStatistics,
  createTable,
  createWarning,
  handleActions,
} from "./dom.js";
import {
  formatConfidence,
  formatCount,
  formatEstimate,
  formatInterval,
  formatSigned,
  formatSignificant,
} from "./format.js";
import { GATE_OPTIONS, METHOD_OPTIONS, convertFlags } from "./options.js";
import { renderIntervalPlot } from "./plots.js";
import { formatQuery, getComparisonLink, getRunLink } from "./routes.js";
import { listDeclarations, renderLabels } from "./run_summary.js";
import { createSelection } from "./scores.js";
import { describeFixedTags, listWarnings } from "./warnings.js";

const SUGGESTION_COUNT = 50;
const FIRST_TEST_PAGE = { offset: 0, limit: 20 };
const TEST_PAGE_SIZE = 500;
// No verdict says "better": only the reader knows whether a metric should be high or low.
const VERDICTS = {
  a_higher: "A is higher",
  b_higher: "B is higher",
  inconclusive: "Inconclusive",
};

/** Returns why a difference is inconclusive, or false if it is not. */
const describeReason = ({ verdict, verdict_reason }) =>
  verdict === "inconclusive" && convertFlags(verdict_reason ?? "the interval includes 0");

function renderVerdict(difference) {
  const reason = describeReason(difference);
  return [VERDICTS[difference.verdict], reason && createElement("small", { class: "reason" }, reason)];
}

const formatDifference = ({ difference, interval }) =>
  formatSigned(formatEstimate({ estimate: difference, interval }));

// Only a comparison of two runs with per-test scores has `all_tests`.
const isPaired = ({ all_tests, test_counts }) => Boolean(all_tests) && test_counts.common > 0;
const hasUnsharedTests = ({ test_counts }) => test_counts.only_a > 0 || test_counts.only_b > 0;

/** Returns the reasons not to take the verdict as a decision. */
function listComparisonWarnings(runs, comparison) {
  const describeRun = (name, run, result) =>
    [
      result.state !== "sealed" && "Still open, so this comparison can change.",
      ...listWarnings(run, result),
    ].map((text) => text && `${name} (${run.run_id}): ${text}`);
  const counts = comparison.test_counts;
  const basis = isPaired(comparison)
    ? `The difference is over the ${formatCount(counts.common)} common tests.`
    : "The difference is between means over different tests.";
  return [
    ...describeRun("A", runs[0], comparison.a),
    ...describeRun("B", runs[1], comparison.b),
    counts.common === 0 && "The runs have no test in common, so they may measure different things.",
    counts.common > 0 &&
      hasUnsharedTests(comparison) &&
      `${basis} Tests only in A: ${formatCount(counts.only_a)}. Only in B: ${formatCount(counts.only_b)}.`,
    comparison.incomplete_metrics?.length > 0 &&
      `Scores are missing in these metrics, which may bias their differences: ${comparison.incomplete_metrics.join(", ")}.`,
    comparison.worker_effects_interval &&
      `With an effect of each worker without a lineage, the interval is ${formatInterval(comparison.worker_effects_interval)}. If they are only shards, declare branch_depth=0.`,
  ].filter(Boolean);
}

function describeBasis(comparison) {
  const commonCount = formatCount(comparison.test_counts.common);
  if (isPaired(comparison)) return `Paired on ${commonCount} tests`;
  if (comparison.all_tests) return "From each run's own tests";
  return `From means, with ${commonCount} shared tests`;
}

function renderSummary(runs, comparison, selection) {
  const { a, b, interval } = comparison;
  const reason = describeReason(comparison);
  const describeRun = (name, run, result) => [
    [
      `${name}: `,
      createElement("a", { href: getRunLink(run.run_id, selection.entries) }, run.run_id),
    ],
    formatEstimate(result),
    [
      formatInterval(result.interval),
      createElement("div", {}, renderLabels(run.labels)),
      createElement("div", {}, listDeclarations(run, selection.entries).join(". ")),
    ],
  ];
  return createStatistics(
    [
      `A minus B in ${a.metric ?? selection.getMeansMetric(runs, [a, b])}`,
      formatDifference(comparison),
      `${formatConfidence(interval.confidence)} interval ${formatInterval(interval)}`,
    ],
    [
      "Verdict",
      VERDICTS[comparison.verdict],
      [describeBasis(comparison), reason && createElement("div", {}, reason)],
    ],
    describeRun("A", runs[0], a),
    describeRun("B", runs[1], b),
  );
}

function createRow(label, item, className = "thin") {
  const { difference, interval, verdict, test_count } = item;
  return {
    label,
    estimate: difference,
    interval,
    notes: [renderVerdict(item), formatCount(test_count)],
    className: `${className} ${verdict}`,
  };
}

function renderDifferences(comparison, selection) {
  const { test_counts: counts, all_tests, slices, slice_count } = comparison;
  // A slice with all common tests would repeat the first row, with a simultaneous interval.
  const parts = slices.filter((slice) => slice.test_count < counts.common);
  const rows = isPaired(comparison)
    ? [
        createRow("Common tests", { ...comparison, test_count: counts.common }, "honest"),
        hasUnsharedTests(comparison) && createRow("All tests", all_tests),
        ...parts.map((slice) => createRow(selection.createSliceLink(slice), slice)),
      ]
    : [createRow("Overall", comparison, "honest")];
  const note = [
    "The runs' own intervals can overlap although their difference excludes 0.",
    describeFixedTags(comparison),
    parts.length > 0 && "The intervals of the slices hold simultaneously.",
    slice_count > slices.length &&
      `Of ${formatCount(slice_count)} slices, these ${slices.length} are the largest or changed most.`,
  ];
  return createCard(
    "Difference",
    note.filter(Boolean).join(" "),
    renderIntervalPlot(rows.filter(Boolean), 0, ["A minus B", "Verdict", "Tests"]),
  );
}

function renderMetrics({ metrics = {} }, selection) {
  const rows = Object.entries(metrics).map(([name, difference]) => ({ name, ...difference }));
  if (rows.length < 2) return null;
  const columns = [
    ["Metric", (row) => selection.createMetricLink(row.name)],
    ["A minus B", formatDifference, "number"],
    ["Interval", (row) => formatInterval(row.interval), "number"],
    ["Verdict", renderVerdict, "number"],
    ["Tests", (row) => formatCount(row.test_count), "number"],
  ];
  return createCard(
    "Metrics",
    null,
    createTable(columns, rows, (row) => row.name),
  );
}

function renderChangedTests(title, totalCount, tests, { offset }) {
  const columns = [
    ["Test", (test) => createIdentifier(test.id)],
    ["A", (test) => formatSignificant(test.a, 4), "number"],
    ["B", (test) => formatSignificant(test.b, 4), "number"],
  ];
  const range = `${formatCount(offset + 1)} to ${formatCount(offset + tests.length)}`;
  const note = tests.length > 0 ? `${range}, the largest change first.` : "None on this page.";
  return createCard(
    `${title} (${formatCount(totalCount)})`,
    totalCount > tests.length && note,
    tests.length > 0 && createTable(columns, tests),
  );
}

function renderTestPage(comparison, page) {
  const { a_higher_count, a_higher_tests, b_higher_count, b_higher_tests } = comparison;
  const hasMore = Math.max(a_higher_count, b_higher_count) > page.offset + page.limit;
  const isFirstPage = page.limit < TEST_PAGE_SIZE;
  const buttons = [
    page.offset > 0 && createActionButton("previous", "Previous tests"),
    hasMore && createActionButton("next", isFirstPage ? "Show more tests" : "Next tests"),
  ];
  return [
    createColumns(
      "tests",
      renderChangedTests("Lower in A", b_higher_count, b_higher_tests, page),
      renderChangedTests("Higher in A", a_higher_count, a_higher_tests, page),
    ),
    buttons.some(Boolean) &&
      createElement("div", { class: "toolbar", "data-key": "pager" }, buttons),
  ];
}

/** Returns the page of changed tests that follows `page` after a click on the button `action`. */
function turnTestPage(page, action) {
  const step = page.limit < TEST_PAGE_SIZE ? 0 : TEST_PAGE_SIZE;
  return { offset: page.offset + (action === "next" ? step : -step), limit: TEST_PAGE_SIZE };
}

function renderComparison(runs, comparison, selection, testPage) {
  return [
    listComparisonWarnings(runs, comparison).map((text) => createWarning(text)),
    renderSummary(runs, comparison, selection),
    runs.some((run) => listDeclarations(run, selection.entries).length > 0) &&
      createNote("A run's strata, weights, clusters and score range apply to both runs."),
    renderDifferences(comparison, selection),
    renderMetrics(comparison, selection),
    isPaired(comparison) && renderTestPage(comparison, testPage),
    createNote(`Method ${comparison.a.method}`),
  ];
}

function createRunForm(a, b, selection) {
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
    const runIds = [...new FormData(event.target).values()].map((runId) => runId.trim());
    location.hash = getComparisonLink(...runIds, selection.entries);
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

export function createComparisonView(parameters, restartPolling) {
  const [a, b] = [parameters.get("a"), parameters.get("b")];
  const getPageLink = (entries) => getComparisonLink(a, b, entries);
  const selection = createSelection(parameters, getPageLink, [...METHOD_OPTIONS, ...GATE_OPTIONS]);
  // Only the gate's route takes the gate's options. Its report holds the comparison.
  const isGated = selection.entries.some(([name]) => GATE_OPTIONS.includes(name));
  const region = createRegion(
    (runs, comparison, page) =>
      comparison
        ? renderComparison(runs, comparison, selection, page)
        : createNote("Comparing the runs…"),
    "response",
  );
  const suggestions = createElement("datalist", { id: "run-ids" });
  const fetchComparison = createReduceFetcher();
  let requestedPage = FIRST_TEST_PAGE;
  let shownPage = null;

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
    if (!shownPage) region.update(runs, null);
    const page = requestedPage;
    const query = formatQuery([
      ...selection.entries,
      ["at_least", isGated && "0"],
      ["changed_test_offset", page.offset],
      ["changed_test_limit", page.limit],
    ]);
    const route = isGated ? "gate" : "comparison";
    const path = `${getRunPath(a)}/${route}/${encodeURIComponent(b)}${query}`;
    const versions = await Promise.all(runs.map((run) => fetchVerdictVersion(run, signal)));
    const reply = await fetchComparison(path, JSON.stringify(versions), signal);
    const comparison = isGated ? reply.comparison : reply;
    const freeInterval = /^(true|1)$/i.test(parameters.get("distribution_free")) && reply.gate_interval;
    region.update(runs, { ...comparison, interval: freeInterval || comparison.interval }, page);
    shownPage = page;
  }

  const heading = createElement("h1", {}, "Compare");
  const element = createElement(
    "div",
    { class: "region" },
    heading,
    createRunForm(a, b, selection),
    suggestions,
    selection.element,
    parameters.has("one_of_many") &&
      createNote("A ranking or trend allows for all of its pairs, and so decides less than this comparison of one."),
    region.element,
  );
  const view = { title: a && b ? `${a} against ${b}` : "Compare", element, refresh };
  handleActions(element, (action) => {
    requestedPage = turnTestPage(shownPage, action);
    restartPolling(view);
  });
  return view;
}
