// The leaderboard and the trend by step. The node computes both for the runs that match the filters.

import { createReduceFetcher, fetchVerdictVersion } from "./api.js";
import {
  createBadge,
  createCard,
  createColumns,
  createElement,
  createIdentifier,
  createNote,
  createRegion,
  createTable,
  createWarning,
} from "./dom.js";
import {
  MISSING,
  formatConfidence,
  formatCount,
  formatEstimate,
  formatInterval,
  formatPercent,
  formatSigned,
  formatSignificant,
  getResolution,
} from "./format.js";
import { ANALYSIS_OPTIONS, METHOD_OPTIONS, convertFlags } from "./options.js";
import { renderIntervalPlot, renderStepPlot } from "./plots.js";
import { formatQuery, getComparisonLink, getLink, getRunLink } from "./routes.js";
import { createFilters, fetchRuns, listFilterEntries } from "./run_list_view.js";
import { UNNAMED_METRIC, renderWarningBadges } from "./run_summary.js";
import { createSelection } from "./scores.js";

const OPTIONS = [...METHOD_OPTIONS, ...ANALYSIS_OPTIONS];
const LIST_PAGE_SIZE = 1000;
const MAX_LISTED_RUN_COUNT = 5000; // far more than an analysis takes, even with amendments

function renderRunLink(name, selection) {
  const entries = selection.entries.filter(([option]) => METHOD_OPTIONS.includes(option));
  return createElement("a", { href: getRunLink(name, entries) }, name);
}

const describeMetric = ({ metric, lower_is_better }) =>
  `${metric ?? UNNAMED_METRIC}${lower_is_better ? ", lower is better" : ""}`;
const renderNotes = (notes) => notes.map((note) => createWarning(convertFlags(`Note: ${note}.`)));
const formatChange = ({ difference, interval }) =>
  formatSigned(formatEstimate({ estimate: difference, interval }));

function renderProblems(runs, selection) {
  const renderProblem = ({ name, problem }) =>
    problem &&
    createWarning(renderRunLink(name, selection), ` is not compared: ${convertFlags(problem)}.`);
  return runs.map(renderProblem);
}

function renderRunBadges(run) {
  const share = run.missing.reduce((sum, part) => sum + part.share, 0);
  const title = run.missing.map((part) => part.description).join("; ");
  const text = share > 0 ? `lacks ${formatPercent(Math.min(1, share))}` : "incomplete";
  return [
    run.problem && createBadge("not_compared", run.problem),
    title && createElement("span", { class: "badge incomplete", title }, text),
    renderWarningBadges(run),
  ];
}

/** Returns a link that compares two runs with those of the selected options that a gate has. */
function renderComparisonLink(text, a, b, selection) {
  const entries = selection.entries.filter(([name]) => name !== "lower_is_better");
  return createElement("a", { href: getComparisonLink(a, b, [...entries, ["one_of_many", "1"]]) }, text);
}

function renderRanking(ranking, selection) {
  const [best] = ranking.entries;
  const rows = ranking.entries.map((entry) => ({
    ...entry,
    label: [renderRunLink(entry.name, selection), " ", renderRunBadges(entry)],
    className: entry.rank.lower === 1 ? "thin best" : "thin",
    notes: [
      [...new Set([entry.rank.lower, entry.rank.upper])].join(" to "),
      entry !== best && renderComparisonLink("Compare", entry.name, best.name, selection),
    ],
  }));
  const tiedCount = ranking.tied_for_best.length;
  const note = [
    tiedCount === 1 ? "The highlighted run is best." : `${tiedCount} runs are tied for best.`,
    ` All ranks hold together with ${formatConfidence(ranking.confidence)} confidence.`,
    " Runs are paired by test, so two can differ although their own intervals overlap.",
  ];
  const resolution = Math.min(...rows.map((row) => getResolution(row.interval)));
  return [
    renderProblems(ranking.excluded, selection),
    renderNotes(ranking.notes),
    createCard(
      `Ranks by ${describeMetric(ranking)}`,
      note,
      renderIntervalPlot(rows, best.estimate, ["Estimate", "Rank", ""], resolution),
    ),
  ];
}

function renderRegression(regression, heading, trend, selection) {
  const { baseline, compared, interval, recovered_at } = regression;
  const renderLink = (name) => renderRunLink(name, selection);
  const renderBlock = (names) =>
    names.length > 1
      ? ["the mean of ", renderLink(names[0]), " to ", renderLink(names.at(-1))]
      : renderLink(names[0]);
  const note = [
    ["Before: ", renderBlock(baseline), ". After: ", renderBlock(compared), ". Change: "],
    createElement("strong", {}, formatChange(regression)),
    ` ${formatInterval(interval)}. `,
    recovered_at ? ["Recovered at ", renderLink(recovered_at), ". "] : "Not recovered. ",
    renderComparisonLink("Compare two of them", compared.at(-1), baseline[0], selection),
  ];
  const sliceColumns = [
    ["Slice", selection.createSliceLink],
    ["Change", formatChange, "number"],
    ["Interval", (slice) => formatInterval(slice.interval), "number"],
    ["Tests", (slice) => formatCount(slice.test_count), "number"],
  ];
  const testColumns = [
    ["Test", (test) => createIdentifier(test.id)],
    ["Change", (test) => formatSigned(formatSignificant(test.difference)), "number"],
  ];
  const tables = [
    [sliceColumns, regression.slices],
    [testColumns, regression.tests.slice(0, 10)],
  ].filter(([, rows]) => rows.length > 0);
  return createCard(
    `${heading} at ${trend.order_by}=${regression.step}`,
    note,
    createColumns("changes", tables.map((table) => createTable(...table))),
  );
}

function renderTrend(trend, selection) {
  const { checkpoints, regressions, possible_regressions } = trend;
  const findIndex = (name) => checkpoints.findIndex((run) => run.name === name);
  const isRegressed = (run) =>
    regressions.some(
      ({ name, recovered_at }) =>
        findIndex(name) <= findIndex(run.name) &&
        (!recovered_at || findIndex(run.name) < findIndex(recovered_at)),
    );
  const describeStep = ({ step }) => `${trend.order_by}=${step}`;
  const renderBadges = (run) => [
    isRegressed(run) && createBadge("regressed"),
    possible_regressions.some(({ name }) => name === run.name) && createBadge("possible_regression"),
    renderRunBadges(run),
  ];
  const note = [
    regressions.length > 0 && "Red points are at a worse level. ",
    possible_regressions.length > 0 &&
      `Possible regression at ${possible_regressions.map(describeStep).join(" and ")}.`,
    regressions.length + possible_regressions.length === 0 && "No regression was found.",
    !trend.is_conclusive && " Some checkpoints lack data, which may hide a regression.",
    ` The chance of any false alarm is at most ${formatConfidence(1 - trend.confidence)}.`,
  ];
  const columns = [
    [trend.order_by, (run) => createIdentifier(run.step ?? MISSING)],
    ["Run", (run) => renderRunLink(run.name, selection), "name"],
    ["Estimate", (run) => (run.interval ? formatEstimate(run) : MISSING), "number"],
    ["Interval", (run) => run.interval && formatInterval(run.interval), "number"],
    ["", renderBadges],
  ];
  return [
    renderProblems(checkpoints, selection),
    renderNotes(trend.notes),
    createCard(`Trend of ${describeMetric(trend)}`, note, renderStepPlot(checkpoints, isRegressed)),
    regressions.map((item) => renderRegression(item, "Regression", trend, selection)),
    possible_regressions.map((item) =>
      renderRegression(item, "Possible regression", trend, selection),
    ),
    createCard("Checkpoints", null, createTable(columns, checkpoints, (run) => run.name)),
  ];
}

async function fetchAllRuns(parameters, signal) {
  const runs = [];
  let cursor = null;
  do {
    const page = await fetchRuns(parameters, { limit: LIST_PAGE_SIZE, cursor }, signal);
    runs.push(...page.runs);
    cursor = page.next_cursor;
  } while (cursor && runs.length < MAX_LISTED_RUN_COUNT);
  return runs;
}

function createAnalysisView(title, section, parameters, render) {
  const others = [...parameters].filter(([name]) => !OPTIONS.includes(name));
  const getPageLink = (entries) => getLink(section, [...others, ...entries]);
  const selection = createSelection(parameters, getPageLink, OPTIONS);
  const region = createRegion((content) => content, "response");
  const fetchReport = createReduceFetcher();
  let hasReport = false;

  async function refresh(signal) {
    if (!parameters.has("label") && !parameters.get("prefix"))
      return region.update(createNote("Choose the runs of one benchmark by a label or a prefix."));
    const runs = await fetchAllRuns(parameters, signal);
    if (runs.length === 0) return region.update(createNote("No run matches."));
    if (!hasReport) region.update(createNote("Comparing the runs…"));
    // An open run is only listed, so its further records change nothing.
    const fetchVersion = async (run) => [
      run.run_id,
      run.state === "sealed" ? await fetchVerdictVersion(run, signal) : [run.state, run.labels],
    ];
    const versions = await Promise.all(runs.map(fetchVersion));
    const query = formatQuery([
      ...listFilterEntries(parameters),
      ["order_by", section === "trend" && parameters.get("order_by")],
      ...selection.entries,
    ]);
    const report = await fetchReport(`v1/${section}${query}`, JSON.stringify(versions), signal);
    region.update(render(report, selection));
    hasReport = true;
  }

  const heading = createElement("h1", {}, title);
  const parts = [heading, createFilters(section, parameters), selection.element, region.element];
  return { title, element: createElement("div", { class: "region" }, parts), refresh };
}

export const createRankView = (parameters) =>
  createAnalysisView("Leaderboard", "rank", parameters, renderRanking);
export const createStepTrendView = (parameters) =>
  createAnalysisView("Trend", "trend", parameters, renderTrend);
