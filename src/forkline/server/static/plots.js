// Plots of intervals. Only the marks are SVG, at relative positions, so a plot fits any width.

import { createElement, createSvgElement } from "./dom.js";
import {
  describeConfidence,
  formatAtResolution,
  formatEstimate,
  formatInterval,
  formatTime,
  getResolution,
} from "./format.js";
import { getRunLink } from "./routes.js";

const TARGET_TICK_COUNT = 5;

function createAxis(intervals) {
  const lower = Math.min(...intervals.map((interval) => interval.lower));
  const upper = Math.max(...intervals.map((interval) => interval.upper));
  // An interval can be narrower than the spacing of floats at its estimate.
  const margin = Math.max(0.06 * (upper - lower), 1e-13 * Math.abs(upper)) || 1;
  const [start, span] = [lower - margin, upper - lower + 2 * margin];
  const magnitude = 10 ** Math.floor(Math.log10(span / TARGET_TICK_COUNT));
  const step =
    magnitude *
    [1, 2, 5, 10].find((factor) => span / (factor * magnitude) <= TARGET_TICK_COUNT + 1);
  const firstIndex = Math.ceil(start / step);
  const tickCount = Math.floor((start + span) / step) - firstIndex + 1;
  const ticks = Array.from({ length: tickCount }, (_, index) => (firstIndex + index) * step);
  return {
    ticks,
    formatTick: (tick) => formatAtResolution(tick, step),
    getX: (value) => `${(100 * (value - start)) / span}%`,
    getY: (value) => `${100 - (100 * (value - start)) / span}%`,
  };
}

function renderMarks(row, axis, reference) {
  const createVertical = (value, className) =>
    createSvgElement("line", {
      class: className,
      x1: axis.getX(value),
      x2: axis.getX(value),
      y1: 0,
      y2: "100%",
    });
  const [x1, x2] = [axis.getX(row.interval.lower), axis.getX(row.interval.upper)];
  return createSvgElement(
    "svg",
    { "aria-hidden": "true" },
    axis.ticks.map((tick) => createVertical(tick, "grid")),
    createVertical(reference, "reference"),
    createSvgElement("line", { class: "range", x1, x2, y1: "50%", y2: "50%" }),
    createSvgElement("circle", { cx: axis.getX(row.estimate), cy: "50%", r: row.radius ?? 3.5 }),
  );
}

/**
 * Returns a plot of `rows`, each {label, notes, className, estimate, interval, radius}, with a
 * vertical line at `reference`. `headings` name the estimate and the notes, of which there are at
 * most two. Without `resolution`, each row has that of its own interval.
 */
export function renderIntervalPlot(rows, reference, [heading, ...noteHeadings], resolution) {
  const axis = createAxis([
    ...rows.map((row) => row.interval),
    { lower: reference, upper: reference },
  ]);
  const createRow = (className, label, marks, ...numbers) =>
    createElement(
      "div",
      { class: `plot-row ${className}` },
      createElement("div", { class: "plot-label" }, label),
      marks,
      numbers.map((text) => createElement("div", { class: "number" }, text)),
    );
  const tickLabels = axis.ticks.map((tick) =>
    createSvgElement("text", { x: axis.getX(tick), y: "60%" }, axis.formatTick(tick)),
  );
  const ticks = createSvgElement("svg", {}, tickLabels);
  return createElement(
    "div",
    { class: noteHeadings.length > 1 ? "plot two-notes" : "plot" },
    createRow("axis", "", ticks, heading, "Interval", ...noteHeadings),
    rows.map((row) =>
      createRow(
        row.className ?? "thin",
        row.label,
        renderMarks(row, axis, reference),
        formatAtResolution(row.estimate, resolution ?? getResolution(row.interval)),
        formatInterval(row.interval, resolution),
        ...(row.notes ?? []),
      ),
    ),
  );
}

export const lacksData = (run) => run.is_incomplete || run.missing_scores?.count > 0;

/** Returns the sealed intervals of `runs`, which are newest first, over their creation times. */
export function renderTrendPlot(runs) {
  const points = runs.map((run) => ({
    ...run,
    position: run.created_at,
    is_incomplete: lacksData(run),
  }));
  const times = [runs.at(-1), runs[0]].map((run) => formatTime(run.created_at));
  return renderSeriesPlot(points, times);
}

/** Returns the intervals of the `checkpoints` of a trend, evenly spaced. */
export function renderStepPlot(checkpoints, isRegressed) {
  const points = checkpoints.map((run, position) => ({
    ...run,
    position,
    run_id: run.name,
    is_incomplete: run.missing.length > 0 || run.problem,
    is_regressed: isRegressed(run),
  }));
  const steps = checkpoints.map((run) => run.step).filter((step) => step !== null);
  return renderSeriesPlot(points, [steps[0], steps.at(-1)]);
}

/** Returns the interval of each of `runs` over its `position`, with a label at each end. */
function renderSeriesPlot(runs, endLabels) {
  const scores = createAxis(runs.map((run) => run.interval).filter(Boolean));
  const positions = runs.map((run) => run.position);
  const [first, last] = [Math.min(...positions), Math.max(...positions)];
  const getX = (run) =>
    `${last > first ? 3 + (94 * (run.position - first)) / (last - first) : 50}%`;
  const createTick = (tick) => {
    const y = scores.getY(tick);
    return [
      createSvgElement("line", { class: "grid", x1: 0, x2: "100%", y1: y, y2: y }),
      createSvgElement("text", { class: "tick", x: -6, y }, scores.formatTick(tick)),
    ];
  };
  const createLink = (run, className, title, ...shapes) =>
    createSvgElement(
      "a",
      { class: `mark ${className}`, href: getRunLink(run.run_id), "data-key": run.run_id },
      createSvgElement("title", {}, `${run.run_id}: ${title}`),
      shapes,
    );
  const createMark = (run) => {
    if (!run.interval) {
      const cross = createSvgElement("text", { x: getX(run), y: "96%" }, "×");
      return createLink(run, "absent", "no sealed estimate", cross);
    }
    const [x, y1, y2] = [
      getX(run),
      scores.getY(run.interval.lower),
      scores.getY(run.interval.upper),
    ];
    const classNames = [
      run.is_incomplete && "incomplete",
      run.has_earlier_method && "earlier",
      run.is_regressed && "regressed",
    ];
    const title = [
      `${formatEstimate(run)} ${formatInterval(run.interval)}${describeConfidence(run.interval)}`,
      run.is_incomplete && "(incomplete)",
      run.is_regressed && "(regressed)",
      run.has_earlier_method && `(by ${run.result_method})`,
    ];
    return createLink(
      run,
      classNames.filter(Boolean).join(" "),
      title.filter(Boolean).join(" "),
      createSvgElement("line", { x1: x, x2: x, y1, y2 }),
      createSvgElement("circle", { cx: x, cy: scores.getY(run.estimate), r: 4 }),
    );
  };
  const times = endLabels.map((text) => createElement("span", {}, text));
  const tickWidth = Math.max(...scores.ticks.map((tick) => scores.formatTick(tick).length));
  return createElement(
    "div",
    { class: "trend" },
    createElement("span", { "aria-hidden": "true" }, "0".repeat(tickWidth + 1)),
    createSvgElement("svg", {}, scores.ticks.map(createTick), runs.map(createMark)),
    createElement("div", { class: "times" }, times),
  );
}
