// The options with which a run or a comparison is read. They are parameters of the page's URL.

import { createElement } from "./dom.js";

export const METHOD_OPTIONS = [
  "confidence",
  "fixed_kinds",
  "score_range",
  "cluster_by",
  "branch_depth",
  "metric",
  "missing_score",
  "max_missing_share",
  "repeats",
  "stratify_by",
  "stratum_weights",
  "weight_by",
  "precisions",
  "where",
];
export const GATE_OPTIONS = [
  "distribution_free",
  "expected_tests",
  "expected_worker_tests",
  "assume_same_overlap",
  "assume_random_order",
  "allow_incomplete",
  "allow_different_tests",
  "allow_informative_branch_size",
  "allow_tag_conflicts",
  "allow_mixed_models",
  "allow_mixed_scoring",
  "test_id",
];
export const ANALYSIS_OPTIONS = [
  "lower_is_better",
  ...GATE_OPTIONS.filter((name) => /^(allow_|expected_tests|test_id)/.test(name)),
];

/** Returns a message of the node with each flag of the command line as the page's option. */
export function convertFlags(message) {
  return message.replace(/(pass )?--([a-z-]+)/g, (text, verb, flag) => {
    const name = flag.replaceAll("-", "_");
    if (![...METHOD_OPTIONS, ...GATE_OPTIONS, "order_by"].includes(name)) return text;
    return `${verb ? "set " : ""}the option ${name}`;
  });
}

/** Returns a form that sets one of the options `names`, and opens `getOptionLink(name, value)`. */
export function createOptionForm(names, getOptionLink) {
  const nameInput = createElement(
    "select",
    { "aria-label": "Option" },
    names.map((name) => createElement("option", {}, name)),
  );
  nameInput.value = "missing_score";
  const attributes = { placeholder: "Value", "aria-label": "Value", required: "" };
  const valueInput = createElement("input", attributes);
  nameInput.addEventListener("change", () => {
    valueInput.value = /^(allow|assume|distribution|lower)_/.test(nameInput.value) ? "true" : "";
  });
  function submit(event) {
    event.preventDefault();
    const [name, value] = [nameInput.value, valueInput.value.trim()];
    // The command line takes LOW,HIGH, and the API takes JSON.
    const isBareRange = name === "score_range" && !/^[[{]/.test(value);
    location.hash = getOptionLink(name, isBareRange ? `[${value}]` : value);
  }
  const button = createElement("button", {}, "Set");
  return createElement("form", { class: "toolbar", submit }, nameInput, valueInput, button);
}
