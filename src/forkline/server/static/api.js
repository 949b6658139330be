// Requests to the node that served the page. The page only reads.

import { convertFlags } from "./options.js";

const TOKEN_KEY = "forkline.token";
const REQUEST_TIMEOUT_MS = 15000;
export const REDUCE_TIMEOUT_MS = 130000;

// Of every node that a reply has named. The page links to them when its own node stops answering.
export const nodeUrls = new Set();

let pendingReduceCount = 0;
/** Returns whether a request waits for a reduce, which may take long on a healthy node. */
export const isAwaitingReduce = () => pendingReduceCount > 0;

export class ApiError extends Error {
  constructor(status, detail) {
    super(detail);
    this.status = status;
  }
}

export const getToken = () => sessionStorage.getItem(TOKEN_KEY);
export const setToken = (token) => sessionStorage.setItem(TOKEN_KEY, token);
export const clearToken = () => sessionStorage.removeItem(TOKEN_KEY);
export const getRunPath = (runId) => `v1/runs/${encodeURIComponent(runId)}`;

/** Returns the only run that the token is valid for, or null. Only the node verifies claims. */
export function getTokenRunId() {
  try {
    const claims = getToken().split(".")[1].replaceAll("-", "+").replaceAll("_", "/");
    return JSON.parse(atob(claims))[1];
  } catch {
    return null;
  }
}

async function fetchResponse(path, signal, timeoutMs) {
  // Encoding leaves a valid token as it is, and keeps a mistyped one a valid header value.
  const headers = getToken() ? { Authorization: `Bearer ${encodeURIComponent(getToken())}` } : {};
  signal = AbortSignal.any([signal, AbortSignal.timeout(timeoutMs)]);
  const response = await fetch(path, { headers, signal });
  if (response.ok) return response;
  const problem = await response.json().catch(() => ({ detail: `HTTP ${response.status}` }));
  throw new ApiError(response.status, convertFlags(problem.detail ?? ""));
}

export async function fetchJson(path, signal, timeoutMs = REQUEST_TIMEOUT_MS) {
  return (await fetchResponse(path, signal, timeoutMs)).json();
}

/**
 * Returns a `fetchJson` for a reply that costs a reduce. It repeats the last reply or refusal until
 * `path` or the `version` of the records changes.
 */
export function createReduceFetcher() {
  let last = {};
  return async (path, version, signal) => {
    if (last.path !== path || last.version !== version) {
      pendingReduceCount += 1;
      const reply = await fetchJson(path, signal, REDUCE_TIMEOUT_MS)
        .catch((error) => {
          if (error.status === 409 || error.status === 422) return error;
          throw error;
        })
        .finally(() => (pendingReduceCount -= 1));
      last = { path, version, reply };
    }
    if (last.reply instanceof ApiError) throw last.reply;
    return last.reply;
  };
}

/** Returns a text that changes whenever the result of `run` can. */
export const getRunVersion = (run) => `${run.state} ${run.received_count} ${run.lost_disks}`;

export async function fetchLateRecordCount(runId, signal) {
  const path = `${getRunPath(runId)}/late_records/count`;
  return (await fetchJson(path, signal, REDUCE_TIMEOUT_MS)).record_count;
}

/** Returns values that change whenever a verdict on `run` can. */
export async function fetchVerdictVersion(run, signal) {
  // If the count fails, the reply of the comparison or analysis says why it has no verdict.
  const lateRecordCount =
    run.has_late_records && (await fetchLateRecordCount(run.run_id, signal).catch(() => null));
  return [getRunVersion(run), run.labels, lateRecordCount];
}

export function rememberNodes(urls) {
  for (const url of urls) if (/^https?:\/\//.test(url)) nodeUrls.add(url);
}

export async function fetchCluster(signal) {
  const cluster = await fetchJson("v1/cluster", signal);
  nodeUrls.clear();
  rememberNodes(cluster.nodes.map((node) => node.url));
  return cluster;
}

/** Returns the first `maxCount` documents of an NDJSON export, without reading the rest. */
export async function fetchFirstLines(path, maxCount, signal) {
  const response = await fetchResponse(path, signal, REDUCE_TIMEOUT_MS);
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  const lines = [];
  let partialLine = "";
  while (lines.length < maxCount) {
    const { done, value } = await reader.read();
    if (done) break;
    const parts = (partialLine + value).split("\n");
    partialLine = parts.pop();
    lines.push(...parts.slice(0, maxCount - lines.length));
  }
  await reader.cancel();
  return lines.map((line) => JSON.parse(line));
}
