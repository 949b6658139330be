// Divides runs into series, within which one run can be compared with the one before it.

import { UNNAMED_METRIC } from "./run_summary.js";

const SUBJECT_LABEL = /model|agent|bench|suite|task|data_?set|^eval(uation)?(.?name)?$/i;
const BENCHMARK_LABEL = /bench|suite|task|data_?set/i; // another revision has other tests
// The last word of a label that says where, when or from which revision a run was made.
const PROVENANCE_LABEL =
  /(^|[^a-z])(runner|host|hostname|node|machine|region|zone|user|author|trigger|commit|sha|build|date|weekday)(.?(id|hash))?$/i;
const AMENDMENT_LABELS = [
  "amended_from",
  "amended_from_late_records",
  "amended_original",
  "amended_original_late_records",
  "amendment",
  "incomplete_import",
];

export const getMetric = (run) => run.result_metric ?? UNNAMED_METRIC;

const getLabel = (run, name) => (Object.hasOwn(run.labels, name) ? run.labels[name] : null);

/** Returns the run that `run` is an amended copy of, or `run`. Null if it is not in `runsById`. */
function findOriginal(run, runsById) {
  if (!run.labels.amended_from) return run;
  const source = runsById.get(run.labels.amended_from);
  return source?.created_at < run.created_at ? findOriginal(source, runsById) : null;
}

/**
 * Returns the labels that tell what `runs` measure: by their name, or because a value returns after
 * another one. A label that only advances, such as a commit or a date, separates nothing, and
 * neither does the absence of a label without a subject's name.
 */
function listSubjectLabels(runs) {
  const names = new Set(runs.flatMap((run) => Object.keys(run.labels)));
  return [...names].sort().filter((name) => {
    const isProvenance = PROVENANCE_LABEL.test(name) && !BENCHMARK_LABEL.test(name);
    if (AMENDMENT_LABELS.includes(name) || isProvenance) return false;
    const allValues = runs.map((run) => getLabel(run, name));
    if (SUBJECT_LABEL.test(name)) return new Set(allValues).size > 1;
    const values = allValues.filter((value) => value !== null);
    const blockCount = values.filter((value, index) => value !== values[index - 1]).length;
    return blockCount > new Set(values).size;
  });
}

/**
 * Returns a [title, runs] pair for each series, with the newest run first. An amended copy has the
 * `created_at` of its original, and every run has the `originalId`. A run without an estimate may
 * not show its metric, so unless it declares one, it is in every series that has its labels.
 */
export function listSeries(matchingRuns) {
  const runsById = new Map(matchingRuns.map((run) => [run.run_id, run]));
  const runs = matchingRuns
    .map((run) => {
      const original = findOriginal(run, runsById);
      return { ...run, created_at: (original ?? run).created_at, originalId: original?.run_id };
    })
    .sort((a, b) => b.created_at - a.created_at);
  const names = listSubjectLabels(runs.filter((run) => run.originalId));
  const listSubjectParts = (run) => [
    ...names.map((name) => `${name}=${getLabel(run, name) ?? ""}`),
    ...(run.originalId ? [] : [`amended from ${run.labels.amended_from}`]),
  ];
  const subjects = Map.groupBy(runs, (run) => JSON.stringify(listSubjectParts(run))).values();
  return [...subjects].flatMap((members) => {
    const findMetric = (run) => (run.interval ? getMetric(run) : run.metric);
    const metrics = new Set(members.map(findMetric).filter(Boolean));
    return (metrics.size > 0 ? [...metrics] : ["runs without an estimate"]).map((metric) => [
      [metric, ...listSubjectParts(members[0])].join(", "),
      members.filter((run) => (findMetric(run) ?? metric) === metric),
    ]);
  });
}
