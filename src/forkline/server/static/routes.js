// The page's state is the URL's fragment: #/SECTION/NAME?PARAMETERS.

/** Returns {section, name, parameters}. Throws `URIError` for a malformed escape in the name. */
export function parseRoute() {
  const [, path, query] = location.hash.match(/^#?\/?([^?]*)\??(.*)$/s);
  const [section, ...rest] = path.replace(/\/$/, "").split("/");
  const name = decodeURIComponent(rest.join("/"));
  return { section, name, parameters: new URLSearchParams(query) };
}

/** Returns `entries`, which are [name, value] pairs, as a query string without the empty values. */
export function formatQuery(entries) {
  const query = String(new URLSearchParams([...entries].filter(([, value]) => value)));
  return query && `?${query}`;
}

/** Returns a value of `label` or `where`. NAME=VALUE cannot express every name; JSON can. */
export function formatAssignment(name, value) {
  return /^\{|=/.test(name) ? JSON.stringify({ [name]: value }) : `${name}=${value}`;
}

export const getLink = (path, entries = []) => `#/${path}${formatQuery(entries)}`;
export const getRunLink = (runId, entries) => getLink(`runs/${encodeURIComponent(runId)}`, entries);
export const getComparisonLink = (a, b, entries = []) =>
  getLink("compare", [["a", a], ["b", b], ...entries]);
