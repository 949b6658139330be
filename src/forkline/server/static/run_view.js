// One run: its description, its explanation, and the workers that are missing or late.

import {
  createReduceFetcher,
  fetchFirstLines,
  fetchJson,
  fetchLateRecordCount,
  getRunPath,
  getRunVersion,
  rememberNodes,
} from "./api.js";
import {
  createActionButton,
  createCard,
  createElement,
  createIdentifier,
  createNote,
  createRegion,
  createTable,
  handleActions,
} from "./dom.js";
import { renderExplanation } from "./explanation.js";
import { MISSING, formatCount, formatSignificant, formatTime } from "./format.js";
import { formatQuery, getComparisonLink, getRunLink } from "./routes.js";
import {
  UNNAMED_METRIC,
  listDeclarations,
  renderLabels,
  renderProgress,
  renderStates,
} from "./run_summary.js";
import { createSelection } from "./scores.js";

const INITIAL_LIST_LENGTH = 20;
const LIST_GROWTH_FACTOR = 10;
const MAX_LIST_LENGTH = 1e9;
// A provisional explanation costs a reduce, so a tab waits this many times as long as the last took.
const EXPLANATION_DELAY_FACTOR = 4;
const MAX_EXPLANATION_DELAY_MS = 10000;
const LATE_RECORDS_POLL_MS = 15000;

const DEFAULT_METRIC = "score";

const hasMetrics = (value) => value && typeof value === "object" && !Array.isArray(value);
const computeMean = (values) => values.reduce((sum, value) => sum + value, 0) / values.length;

/**
 * Returns the mean of a record in `metric`, or null, and the number of samples that it is over.
 * Only tests with all of the [tag, value] pairs in `where` count. If the record leaves those tags
 * to other records, all of its tests count, and it `ignoresSlice`. A null scores `nullScore`.
 */
function summarizeRecord({ scores, estimate, sample_count, tags = {} }, { metric, where, nullScore }) {
  const hasTag = ([tag]) => Object.values(tags).some((byName) => Object.hasOwn(byName, tag));
  const ignoresSlice = !where.every(hasTag);
  if (!scores) return { mean: estimate, count: sample_count, ignoresSlice };
  const testMeans = Object.entries(scores)
    .filter(([testId]) => ignoresSlice || where.every(([tag, value]) => tags[testId]?.[tag] === value))
    .map(([, value]) => (hasMetrics(value) ? value : { [DEFAULT_METRIC]: value }))
    .map((byMetric) => (Object.hasOwn(byMetric, metric) ? [byMetric[metric]].flat() : [null]))
    .map((repeats) => repeats.map((score) => score ?? nullScore).filter((score) => score !== null))
    .filter((repeats) => repeats.length > 0)
    .map(computeMean);
  const mean = testMeans.length > 0 ? computeMean(testMeans) : null;
  return { mean, count: testMeans.length, ignoresSlice };
}

/** Returns the number that a null in `metric` scores, or null. `text` overrides the run's option. */
function findNullScore(run, text, metric) {
  const option = text ? (text.startsWith("{") ? JSON.parse(text) : Number(text)) : run.missing_score;
  const score = hasMetrics(option) ? option[metric] : option;
  return Number.isFinite(score) ? score : null;
}

function renderHeading(run, selection) {
  const facts = [
    [renderProgress(run), " workers"],
    `Created ${formatTime(run.created_at)}`,
    run.sealed_at !== null && `Sealed ${formatTime(run.sealed_at)}`,
    ...listDeclarations(run, selection.entries),
    run.planned_cell_count > 0 && `Roster of ${formatCount(run.planned_cell_count)} scores`,
    Object.keys(run.labels).length > 0 && renderLabels(run.labels),
  ];
  const comparisonLink = createElement(
    "a",
    { href: getComparisonLink(run.run_id, null, selection.entries), "data-key": "compare" },
    "Compare",
  );
  return createElement(
    "div",
    {},
    createElement("h1", {}, run.run_id, renderStates(run)),
    createElement(
      "div",
      { class: "facts" },
      facts.filter(Boolean).map((fact) => createElement("span", {}, fact)),
      comparisonLink,
    ),
  );
}

function renderMoreButton(action, shownCount, totalCount) {
  if (shownCount >= totalCount) return null;
  const note = createNote(`The first ${formatCount(shownCount)}.`);
  return createElement(
    "div",
    { class: "toolbar pager" },
    note,
    createActionButton(action, "Show more"),
  );
}

function renderWorkers(title, note, totalCount, workerIds) {
  if (totalCount === 0) return null;
  return createCard(
    `${title} (${formatCount(totalCount)})`,
    note,
    // One text node, because a roster can have a million IDs.
    createElement("div", { class: "identifier id-list" }, workerIds.join("\n")),
    renderMoreButton("workers", workerIds.length, totalCount),
  );
}

function renderMissingCells(roster) {
  const listRows = (kind, counts = {}) => Object.entries(counts).map((entry) => [kind, ...entry]);
  const columns = [
    ["Roster entry", ([kind, name]) => [`${kind} `, createIdentifier(name)]],
    ["Missing scores", ([, , count]) => formatCount(count), "number"],
  ];
  const rows = [
    ...listRows("worker", roster.missing_cells_by_worker_id),
    ...listRows("trial", roster.missing_cells_by_trial),
  ];
  const shownCount = rows.reduce((sum, [, , count]) => sum + count, 0);
  return createCard(
    `Unreported scores (${formatCount(roster.missing_cell_count)})`,
    null,
    createTable(columns, rows),
    renderMoreButton("workers", shownCount, roster.missing_cell_count),
  );
}

function renderRoster(roster) {
  return [
    renderWorkers(
      "Missing workers",
      "On the roster, without a record.",
      roster.missing_worker_count,
      roster.missing_worker_ids,
    ),
    renderWorkers(
      "Unexpected workers",
      "Pooled, but not on the roster.",
      roster.unexpected_worker_count,
      roster.unexpected_worker_ids,
    ),
    roster.missing_cell_count > 0 && renderMissingCells(roster),
  ];
}

function renderLateRecords(totalCount, records, method, meansMetric) {
  const rows = records.map((record) => ({ ...record, ...summarizeRecord(record, method) }));
  const renderMetric = (row) => [
    createIdentifier(row.scores ? method.metric : meansMetric),
    row.ignoresSlice && ", on all of its tests",
  ];
  const declarationColumns = [
    ["Trial", (row) => createIdentifier(row.trial ?? MISSING)],
    ["Retry", (row) => String(row.retry ?? 0), "number"],
  ];
  const columns = [
    ["Worker", (row) => createIdentifier(row.worker_id)],
    ["Lineage", (row) => createIdentifier((row.lineage ?? []).join(" / "))],
    ...(rows.some((row) => row.trial || row.retry) ? declarationColumns : []),
    ["Metric", renderMetric],
    ["Estimate", (row) => (row.mean === null ? MISSING : formatSignificant(row.mean, 4)), "number"],
    ["Samples", (row) => formatCount(row.count), "number"],
  ];
  return createCard(
    `Late records (${formatCount(totalCount)})`,
    "They arrived after the seal, and are stored outside the result. The command “forkline runs amend” makes a new run that includes them.",
    createTable(columns, rows),
    renderMoreButton("lateRecords", records.length, totalCount),
  );
}

export function createRunView(runId, parameters, restartPolling) {
  const path = getRunPath(runId);
  const selection = createSelection(parameters, (entries) => getRunLink(runId, entries));
  const heading = createRegion(renderHeading);
  const explanation = createRegion(
    (run, data) =>
      data ? renderExplanation(run, data, selection) : createNote("Pooling the records…"),
    "response",
  );
  const roster = createRegion(renderRoster);
  const lateRecords = createRegion(renderLateRecords);
  const [fetchExplanation, fetchRoster] = [createReduceFetcher(), createReduceFetcher()];
  const limits = { workers: INITIAL_LIST_LENGTH, lateRecords: INITIAL_LIST_LENGTH };
  let isExplained = false;
  let metric = DEFAULT_METRIC;
  let where = [];
  let nextExplanationTime = 0;
  let nextLateRecordsTime = 0;

  async function refreshExplanation(run, signal) {
    if (run.state !== "sealed" && performance.now() < nextExplanationTime) return;
    if (!isExplained) explanation.update(run, null);
    const [startTime, version] = [performance.now(), getRunVersion(run)];
    const query = formatQuery(selection.entries);
    const data = await fetchExplanation(`${path}/explanation${query}`, version, signal);
    metric = data.result.metric ?? parameters.get("metric") ?? run.metric ?? DEFAULT_METRIC;
    where = Object.entries(data.result.where ?? {});
    explanation.update(run, data);
    isExplained = true;
    const delay = EXPLANATION_DELAY_FACTOR * (performance.now() - startTime);
    nextExplanationTime = performance.now() + Math.min(delay, MAX_EXPLANATION_DELAY_MS);
    if (!run.roster_digest) return;
    const rosterPath = `${path}/missing_workers?limit=${limits.workers}`;
    roster.update(await fetchRoster(rosterPath, version, signal));
  }

  async function refresh(signal) {
    const run = await fetchJson(path, signal);
    rememberNodes(run.urls);
    heading.update(run, selection);
    await refreshExplanation(run, signal);
    if (run.has_late_records && performance.now() >= nextLateRecordsTime) {
      const records = await fetchFirstLines(`${path}/late_records`, limits.lateRecords, signal);
      const recordCount = await fetchLateRecordCount(runId, signal);
      const nullScore = findNullScore(run, parameters.get("missing_score"), metric);
      const method = { metric, where, nullScore };
      lateRecords.update(recordCount, records, method, run.metric ?? UNNAMED_METRIC);
      nextLateRecordsTime = performance.now() + LATE_RECORDS_POLL_MS;
    }
  }

  const regions = [heading, explanation, roster, lateRecords].map((region) => region.element);
  const element = createElement(
    "div",
    { class: "region" },
    regions[0],
    selection.element,
    regions.slice(1),
  );
  const view = { title: runId, element, refresh };
  handleActions(element, (list) => {
    limits[list] = Math.min(limits[list] * LIST_GROWTH_FACTOR, MAX_LIST_LENGTH);
    nextExplanationTime = nextLateRecordsTime = 0;
    restartPolling(view);
  });
  return view;
}
