// The list of runs and the trend. Both show the runs that match the filters in the URL.

import { fetchJson } from "./api.js";
import {
  createCard,
  createElement,
  createIdentifier,
  createNote,
  createRegion,
  createTable,
  createWarning,
} from "./dom.js";
import { MISSING, describeConfidence, formatEstimate, formatInterval, formatTime } from "./format.js";
import { METHOD_OPTIONS } from "./options.js";
import { lacksData, renderTrendPlot } from "./plots.js";
import { formatQuery, getComparisonLink, getLink, getRunLink } from "./routes.js";
import { renderLabels, renderProgress, renderStates, renderWarningBadges } from "./run_summary.js";
import { getMetric, listSeries } from "./trend_series.js";

const PAGE_SIZE = 25;
const TREND_SIZE = 200;
const DAY_MS = 86400000;

function renderEstimate(run) {
  if (!run.interval) return run.state === "sealed" ? "No estimate" : MISSING;
  const interval = ` ${formatInterval(run.interval)}${describeConfidence(run.interval)}`;
  return [createElement("strong", {}, formatEstimate(run)), interval];
}

/** Returns the link to the first page of `section` with `labels` and the other `parameters`. */
function getFilterLink(section, parameters, labels) {
  const others = [...parameters].filter(([name]) => !["label", "cursor"].includes(name));
  return getLink(section, [...[...new Set(labels)].map((label) => ["label", label]), ...others]);
}

function renderRuns(runs, section, parameters, renderComparisonLink) {
  const getLabelLink = (label) =>
    getFilterLink(section, parameters, [...parameters.getAll("label"), label]);
  const columns = [
    ["Run", (run) => createElement("a", { href: getRunLink(run.run_id) }, run.run_id), "name"],
    ["Metric", (run) => (run.interval ? createIdentifier(getMetric(run)) : MISSING), "metric"],
    ["Sealed estimate", renderEstimate, "number"],
    ["State", (run) => [renderStates(run), renderWarningBadges(run)]],
    ["Workers", renderProgress, "number"],
    ["Labels", (run) => renderLabels(run.labels, getLabelLink), "labels"],
    ["Created", (run) => formatTime(run.created_at), "number"],
    ["", renderComparisonLink, "number"],
  ];
  return createTable(columns, runs, (run) => run.run_id);
}

/** Returns the end of the UTC day `date`, or a malformed `date` itself, which the node refuses. */
function getDayEnd(date) {
  return new Date(Date.parse(`${date}T00:00Z`) + DAY_MS).toJSON() ?? date;
}

/** Returns the filters among the page's `parameters` as those of the API. */
export const listFilterEntries = (parameters) => [
  ...[...parameters].filter(([name]) => ["label", "prefix"].includes(name)),
  ["created_after", parameters.get("from")],
  ["created_before", parameters.get("to") && getDayEnd(parameters.get("to"))],
];

export function fetchRuns(parameters, options, signal) {
  const query = formatQuery([
    ...listFilterEntries(parameters),
    ["order", "newest"],
    ...Object.entries({ cursor: parameters.getAll("cursor").at(-1), ...options }),
  ]);
  return fetchJson(`v1/runs${query}`, signal);
}

/**
 * Returns the controls that edit `parameters`. They call `applyFilters` after each keystroke.
 * Without that function, and for `order_by`, a finished edit opens the page again.
 */
export function createFilters(section, parameters, applyFilters) {
  function createControl(tag, name, attributes, ...children) {
    const control = createElement(tag, attributes, children);
    control.value = parameters.get(name) ?? "";
    const isLive = applyFilters && name !== "order_by";
    // A date fires "change" with each digit of its year.
    const finishEvent = attributes.type === "date" ? "blur" : "change";
    control.addEventListener(isLive ? "input" : finishEvent, () => {
      parameters.set(name, control.value.trim());
      parameters.delete("cursor");
      if (!isLive) return void (location.hash = getLink(section, parameters));
      history.replaceState(null, "", getLink(section, parameters));
      applyFilters();
    });
    return control;
  }
  const createDate = (name, text) =>
    createElement("label", {}, text, createControl("input", name, { type: "date" }));
  const getLabelLink = (labels) => getFilterLink(section, parameters, labels);
  const labels = parameters.getAll("label");
  const createRemoval = (label) => {
    const link = createElement("a", { class: "label", href: "#/" }, `${label} ×`);
    link.addEventListener("click", () => {
      link.href = getLabelLink(labels.filter((other) => other !== label));
    });
    return link;
  };
  const labelInput = createElement("input", {
    type: "search",
    placeholder: "Label: name=value",
    "aria-label": "Label",
    pattern: ".*=.*|\\{.*",
    title: "name=value, or a JSON object",
    change: () => {
      if (labelInput.value && labelInput.reportValidity())
        location.hash = getLabelLink([...labels, labelInput.value.trim()]);
    },
  });
  const prefix = {
    type: "search",
    placeholder: "Run ID starts with…",
    "aria-label": "Run ID prefix",
  };
  const orderBy = { placeholder: "Order by label, such as step", "aria-label": "Order by label" };
  const states = ["", "open", "sealing", "sealed"].map((value) =>
    createElement("option", { value }, value || "All states"),
  );
  return createElement(
    "div",
    { class: "toolbar" },
    labelInput,
    labels.map(createRemoval),
    createControl("input", "prefix", { ...prefix, maxlength: 200 }),
    !section && createControl("select", "state", { "aria-label": "State" }, states),
    section === "trend" && createControl("input", "order_by", orderBy),
    createDate("from", "From (UTC)"),
    createDate("to", "To (UTC)"),
  );
}

function renderPageLinks(section, parameters, { runs, next_cursor: nextCursor }) {
  const entries = [...parameters];
  const lastIndex = entries.findLastIndex(([name]) => name === "cursor");
  const createLink = (text, linkEntries, linkSection = section) =>
    createElement("a", { href: getLink(linkSection, linkEntries), "data-key": text }, text);
  const filters = entries.filter(([name]) => !["cursor", "state"].includes(name));
  return createElement(
    "div",
    { class: "toolbar links", "data-key": "links" },
    lastIndex >= 0 && createLink("Newer", entries.toSpliced(lastIndex, 1)),
    nextCursor && createLink("Older", [...entries, ["cursor", nextCursor]]),
    parameters.has("label") && [
      section !== "trend" && createLink("Plot the trend", filters, "trend"),
      runs.some((run) => Object.hasOwn(run.labels, "step")) &&
        createLink("Find regressions by step", [...filters, ["order_by", "step"]], "trend"),
      createLink("Rank these runs", filters, "rank"),
    ],
  );
}

function createFilteredView(title, section, parameters, restartPolling, fetchPage, render) {
  const region = createRegion(
    (page) => [render(page.runs), renderPageLinks(section, parameters, page)],
    "response",
  );
  const filters = createFilters(section, parameters, () => restartPolling(view));
  const heading = createElement("h1", {}, title);
  const element = createElement("div", { class: "region" }, heading, filters, region.element);
  const view = {
    title,
    element,
    refresh: async (signal) => region.update(await fetchPage(signal)),
  };
  return view;
}

export function createRunListView(parameters, restartPolling) {
  const fetchPage = (signal) =>
    fetchRuns(parameters, { limit: PAGE_SIZE, state: parameters.get("state") }, signal);
  const renderComparisonLink = (run) =>
    createElement("a", { href: getComparisonLink(run.run_id) }, "Compare");
  function render(runs) {
    const hint = formatQuery(parameters)
      ? "No run matches."
      : "No runs yet. Create one with: forkline runs create RUN_ID";
    const content =
      runs.length > 0 ? renderRuns(runs, "", parameters, renderComparisonLink) : createNote(hint);
    return createElement("section", { class: "card" }, content);
  }
  return createFilteredView("Runs", "", parameters, restartPolling, fetchPage, render);
}

export function createTrendView(parameters, restartPolling) {
  const fetchPage = (signal) => fetchRuns(parameters, { limit: TREND_SIZE }, signal);
  function renderTrend(title, runs) {
    // Without a filter, neighbours in time need have nothing in common.
    const isFiltered = parameters.has("label") || parameters.get("prefix");
    function renderComparisonLink(run) {
      if (!run.interval) return null;
      const isAnotherEvaluation = (other) => other.interval && other.originalId !== run.originalId;
      const previous = isFiltered && runs.slice(runs.indexOf(run)).find(isAnotherEvaluation)?.run_id;
      const href = getComparisonLink(run.run_id, previous);
      return createElement("a", { href }, previous ? "Compare with previous" : "Compare");
    }
    const note = [
      isFiltered
        ? "Runs that share tests can differ although their intervals overlap. Compare them to decide."
        : "These are all runs. Choose labels to follow one model on one benchmark.",
      runs.some(lacksData) && " A run that lacks workers or scores has a dashed line.",
      runs.some((run) => run.has_earlier_method) &&
        " A hollow point was sealed by an earlier method, whose interval can differ for equal records.",
      runs.some((run) => !run.interval) && " A cross marks a run without a sealed estimate.",
    ];
    const [newest] = runs;
    const cause = newest.state === "sealed" ? "was sealed without an estimate" : "is not sealed";
    return createCard(
      `Trend of ${title}`,
      note,
      !newest.interval && createWarning(`The newest run, ${newest.run_id}, ${cause}.`),
      runs.some((run) => run.interval) && renderTrendPlot(runs),
      renderRuns(runs, "trend", parameters, renderComparisonLink),
    );
  }
  function render(runs) {
    if (runs.length === 0) return createNote("No run matches.");
    const ignored = [...parameters].filter(([name]) => METHOD_OPTIONS.includes(name));
    return [
      ignored.length > 0 &&
        createWarning(
          `These are the sealed results, without ${ignored.map((entry) => entry.join(": ")).join(", ")}. Order the runs by a label to apply options.`,
        ),
      listSeries(runs).map((entry) => renderTrend(...entry)),
    ];
  }
  return createFilteredView("Trend", "trend", parameters, restartPolling, fetchPage, render);
}
