// Routing, polling and sign-in. A view is {title, element, refresh(signal), markStale?()}.

import {
  ApiError,
  clearToken,
  fetchCluster,
  getToken,
  getTokenRunId,
  isAwaitingReduce,
  nodeUrls,
  setToken,
} from "./api.js";
import { createRankView, createStepTrendView } from "./analysis_views.js";
import { createClusterView } from "./cluster_view.js";
import { createComparisonView } from "./comparison_view.js";
import { createCard, createElement, createRegion } from "./dom.js";
import { getRunLink, parseRoute } from "./routes.js";
import { createRunListView, createTrendView } from "./run_list_view.js";
import { createRunView } from "./run_view.js";

const POLL_DELAY_MS = 2000;
// What the page shows counts as stale once a refresh has taken this long.
const STALE_AFTER_MS = 3000;

const main = document.querySelector("main");
const errorBanner = document.getElementById("error");
const signInForm = document.getElementById("sign-in");
const signOutButton = document.getElementById("sign-out");
const tokenInput = document.getElementById("token");
const errorRegion = createRegion((...content) => createElement("div", {}, content));
errorBanner.append(errorRegion.element);
let polling = new AbortController();

function createView() {
  try {
    const { section, name, parameters } = parseRoute();
    if (section === "runs" && name) return createRunView(name, parameters, startPolling);
    const create = new Map([
      ["", createRunListView],
      ["runs", createRunListView],
      ["rank", createRankView],
      ["trend", parameters.get("order_by") ? createStepTrendView : createTrendView],
      ["compare", createComparisonView],
      ["cluster", createClusterView],
    ]).get(section);
    if (create && !name) return create(parameters, startPolling);
  } catch (error) {
    if (!(error instanceof URIError)) throw error;
  }
  const link = createElement("a", { href: "#/" }, "Show all runs");
  const element = createCard("No such page", `${location.hash} names no page.`, link);
  return { title: "No such page", element, refresh: async () => {} };
}

function showRoute() {
  const links = [...document.querySelectorAll("nav a")];
  const current = links.findLast((link) => location.hash.startsWith(link.hash)) ?? links[0];
  for (const link of links) link.ariaCurrent = link === current ? "page" : null;
  signOutButton.hidden = !getToken();
  signInForm.hidden = true;
  clearError();
  const view = createView();
  document.title = `${view.title} · Forkline`;
  main.replaceChildren(view.element);
  startPolling(view);
  // A token for one run may not list the nodes. That run's description names some.
  if (nodeUrls.size === 0) fetchCluster(polling.signal).catch(() => {});
}

async function startPolling(view) {
  polling.abort();
  polling = new AbortController();
  const { signal } = polling;
  let updatedAt = null;
  while (!signal.aborted) {
    const showStale = (cause) => signal.aborted || showStaleView(view, cause, updatedAt);
    const describeDelay = () =>
      isAwaitingReduce() ? "The result is being computed." : "The node has not answered yet.";
    const timer = setTimeout(() => showStale(describeDelay()), STALE_AFTER_MS);
    try {
      await view.refresh(signal);
      updatedAt = new Date();
      if (!signal.aborted) clearError();
    } catch (error) {
      if (error instanceof ApiError && error.status < 500 && error.status !== 429) {
        if (!signal.aborted) showRefusal(error);
      } else {
        showStale(`The last request failed: ${error.message}.`);
      }
    }
    clearTimeout(timer);
    // A hidden tab gets no animation frame, and so does not poll.
    await new Promise((resolve) => setTimeout(() => requestAnimationFrame(resolve), POLL_DELAY_MS));
  }
}

function clearError() {
  errorBanner.hidden = true;
  main.classList.remove("stale", "refused");
}

function showError(...content) {
  errorRegion.update(content);
  errorBanner.hidden = false;
}

function showStaleView(view, cause, updatedAt) {
  const links = [...nodeUrls]
    .filter((url) => url !== location.origin)
    .map((url) => [" ", createElement("a", { href: `${url}/${location.hash}` }, url)]);
  showError(
    updatedAt && `Stale: this page was last updated at ${updatedAt.toLocaleTimeString()}. `,
    cause,
    links.length > 0 && [" Open it on another node:", links],
  );
  main.classList.add("stale");
  view.markStale?.();
}

function showRefusal({ status, message }) {
  const runId = status === 403 && getTokenRunId();
  showError(message, runId && [" ", createElement("a", { href: getRunLink(runId) }, "Open it")]);
  errorBanner.hidden = status === 401 && !getToken();
  main.className = "refused";
  // A filter that is being typed can leave the token's prefix.
  if (status === 403 && main.querySelector("input:focus")) return;
  // Polling continues otherwise: a run may be opened before it is created, or a filter corrected.
  if ([401, 403, 410].includes(status)) {
    main.replaceChildren();
    polling.abort();
  }
  if (status === 401 || (status === 403 && getToken())) {
    signInForm.hidden = false;
    tokenInput.focus();
  }
}

signInForm.addEventListener("submit", (event) => {
  event.preventDefault();
  setToken(tokenInput.value.trim().replace(/^Bearer /i, ""));
  tokenInput.value = "";
  // A token for one run opens that run, unless the URL asks for something in particular.
  if (getTokenRunId() && ["", "#/"].includes(location.hash))
    history.replaceState(null, "", getRunLink(getTokenRunId()));
  showRoute();
});
signOutButton.addEventListener("click", () => {
  clearToken();
  showRoute();
});
addEventListener("hashchange", showRoute);
showRoute();
