// One run: its description, its explanation, and the workers that are missing or late.

import { REDUCE_TIMEOUT_MS, fetchFirstLines, fetchJson, getRunPath, rememberNodes } from "./api.js";
import {
  createCard,
  createElement,
  createIdentifier,
  createNote,
  createRegion,
  createTable,
} from "./dom.js";
import { renderExplanation } from "./explanation.js";
import { formatCount, formatSignificant, formatTime } from "./format.js";
import { formatQuery, getComparisonLink, getRunLink } from "./routes.js";
import { renderLabels, renderProgress, renderStates } from "./run_summary.js";
import { createSelection } from "./scores.js";

const MAX_LISTED_WORKERS = 20;
// A provisional explanation costs a reduce, so a tab waits this many times as long as the last took.
const EXPLANATION_DELAY_FACTOR = 4;
const MAX_EXPLANATION_DELAY_MS = 10000;
const LATE_RECORDS_POLL_MS = 15000;

const LATE_RECORD_COLUMNS = [
  ["Worker", (record) => createIdentifier(record.worker_id)],
  ["Lineage", (record) => createIdentifier((record.lineage ?? []).join(" / "))],
  ["Estimate", (record) => formatSignificant(record.estimate, 4), "number"],
  ["Standard error", (record) => formatSignificant(record.precision ** -0.5, 2), "number"],
  ["Samples", (record) => formatCount(record.sample_count), "number"],
];

function renderHeading(run) {
  const facts = [
    [renderProgress(run), " workers"],
    `Created ${formatTime(run.created_at)}`,
    run.sealed_at !== null && `Sealed ${formatTime(run.sealed_at)}`,
    run.fixed_kinds.length > 0 && `Fixed kinds: ${run.fixed_kinds.join(", ")}`,
    run.cluster_by && `Clustered by ${run.cluster_by}`,
    Object.keys(run.labels).length > 0 && renderLabels(run.labels),
  ];
  const comparisonLink = createElement(
    "a",
    { href: getComparisonLink(run.run_id), "data-key": "compare" },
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

function renderWorkers(title, note, totalCount, workerIds) {
  if (totalCount === 0) return null;
  const identifiers = workerIds.map((workerId) => [createIdentifier(workerId), ", "]).flat();
  identifiers[identifiers.length - 1] = totalCount > workerIds.length ? ", …" : "";
  return createCard(`${title} (${formatCount(totalCount)})`, note, identifiers);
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
  ];
}

function renderLateRecords(totalCount, records) {
  const selection = totalCount > records.length ? ` These are ${records.length} of them.` : "";
  return createCard(
    `Late records (${formatCount(totalCount)})`,
    `They arrived after the seal, and are stored outside the result.${selection} The command “forkline runs amend” makes a new run that includes them.`,
    createTable(LATE_RECORD_COLUMNS, records),
  );
}

export function createRunView(runId, parameters) {
  const path = getRunPath(runId);
  const selection = createSelection(parameters, (entries) => getRunLink(runId, entries));
  const heading = createRegion(renderHeading);
  const explanation = createRegion((data) =>
    data ? renderExplanation(data, selection) : createNote("Pooling the records…"),
  );
  const roster = createRegion(renderRoster);
  const lateRecords = createRegion(renderLateRecords);
  let explainedVersion = null;
  let nextExplanationTime = 0;
  let nextLateRecordsTime = 0;

  async function refreshExplanation(run, signal) {
    const version = `${run.state} ${run.received_count}`;
    const isDue = run.state === "sealed" || performance.now() >= nextExplanationTime;
    if (version === explainedVersion || !isDue) return;
    if (explainedVersion === null) explanation.update(null);
    const startTime = performance.now();
    const query = formatQuery(selection.entries);
    explanation.update(await fetchJson(`${path}/explanation${query}`, signal, REDUCE_TIMEOUT_MS));
    const delay = EXPLANATION_DELAY_FACTOR * (performance.now() - startTime);
    nextExplanationTime = performance.now() + Math.min(delay, MAX_EXPLANATION_DELAY_MS);
    if (run.roster_digest)
      roster.update(await fetchJson(`${path}/missing_workers?limit=${MAX_LISTED_WORKERS}`, signal));
    explainedVersion = version;
  }

  async function refresh(signal) {
    const run = await fetchJson(path, signal);
    rememberNodes(run.urls);
    heading.update(run);
    await refreshExplanation(run, signal);
    if (run.has_late_records && performance.now() >= nextLateRecordsTime) {
      const records = await fetchFirstLines(`${path}/late_records`, MAX_LISTED_WORKERS, signal);
      const { record_count } = await fetchJson(
        `${path}/late_records/count`,
        signal,
        REDUCE_TIMEOUT_MS,
      );
      lateRecords.update(record_count, records);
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
  return { title: runId, element, refresh };
}
