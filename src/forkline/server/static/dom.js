// Element construction. Strings become text nodes; nothing is ever parsed as markup.

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";
// Within a name, one of these would reorder the rest of the sentence.
const BIDI_CONTROLS = /[\u202a-\u202e\u2066-\u2069]/g;

function escapeBidiControls(child) {
  if (typeof child !== "string") return child;
  return child.replace(BIDI_CONTROLS, (control) => `\\u${control.charCodeAt(0).toString(16)}`);
}

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") element.addEventListener(name, value);
    else if (value !== null) element.setAttribute(name, value);
  }
  const content = children.flat(Infinity).filter((child) => child || child === 0);
  element.append(...content.map(escapeBidiControls));
  return element;
}

/** Returns an HTML element. A function among `attributes` is a listener for that event. */
export function createElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createSvgElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElementNS(SVG_NAMESPACE, tag), attributes, children);
}

export function createCard(title, note, ...children) {
  // The numbers in a title change while the card stays the same.
  const attributes = { class: "card", "data-key": title.replace(/[\d,.]+/g, "") };
  const heading = createElement("h2", {}, title);
  return createElement("section", attributes, heading, note && createNote(note), children);
}

export function createColumns(key, ...cards) {
  return createElement("div", { class: "columns", "data-key": key }, cards);
}

export function createNote(...content) {
  return createElement("p", { class: "note" }, content);
}

export function createWarning(...content) {
  return createElement("p", { class: "warning" }, content);
}

export function createBadge(state, title = null) {
  return createElement("span", { class: `badge ${state}`, title }, state.replaceAll("_", " "));
}

/** Returns a button for a region. `handleActions` receives its `action`. */
export function createActionButton(action, text) {
  return createElement("button", { "data-action": action, "data-key": action }, text);
}

/** Calls `handleAction(action)` for each click on an action button within `element`. */
export function handleActions(element, handleAction) {
  element.addEventListener("click", ({ target }) => {
    if (target.dataset.action) handleAction(target.dataset.action);
  });
}

/** Returns an identifier. It wraps rather than being cut, so that two never look the same. */
export function createIdentifier(text) {
  return createElement("bdi", { class: "identifier" }, text);
}

export function createBar(fraction) {
  return createElement("progress", { max: 1, value: Math.min(1, fraction) });
}

/** Returns a row of figures. Each is [name, value, detail]. */
export function createStatistics(...figures) {
  const createFigure = ([name, value, detail]) =>
    createElement(
      "div",
      { class: "card" },
      createElement("dt", {}, name),
      createElement("dd", {}, value, createElement("small", {}, detail)),
    );
  return createElement("dl", { class: "statistics" }, figures.filter(Boolean).map(createFigure));
}

/**
 * Returns a table. Each column is [heading, function from item to content, optional class].
 * `getKey` identifies an item across updates. On a narrow screen, each row is a list of its cells.
 */
export function createTable(columns, items, getKey = () => null) {
  const headings = columns.map(([heading, , name]) =>
    createElement("th", { class: name ?? null }, heading),
  );
  const createRow = (item) =>
    createElement(
      "tr",
      { "data-key": getKey(item) },
      columns.map(([heading, getContent, name]) =>
        createElement("td", { class: name ?? null, "data-heading": heading }, getContent(item)),
      ),
    );
  const head = createElement("thead", {}, createElement("tr", {}, headings));
  const table = createElement("table", {}, head, createElement("tbody", {}, items.map(createRow)));
  return createElement("div", { class: "scroll", "data-key": "table" }, table);
}

const getKey = (node) => node.dataset?.key;

function patchNode(node, model) {
  if (node.nodeType === Node.TEXT_NODE) {
    if (node.data !== model.data) node.data = model.data;
    return;
  }
  for (const name of node.getAttributeNames()) {
    if (!model.hasAttribute(name)) node.removeAttribute(name);
  }
  for (const { name, value } of model.attributes) {
    if (node.getAttribute(name) !== value) node.setAttribute(name, value);
  }
  patchChildren(node, model);
}

/** Gives `parent` the children of `model`. A node that stays is neither replaced nor moved. */
function patchChildren(parent, model) {
  let next = parent.firstChild;
  const removeUntil = (end) => {
    while (next !== end) {
      const removed = next;
      next = next.nextSibling;
      removed.remove();
    }
  };
  for (const child of [...model.childNodes]) {
    let match = next;
    while (getKey(child) && match && getKey(match) !== getKey(child)) match = match.nextSibling;
    if (match?.nodeName === child.nodeName && getKey(match) === getKey(child)) {
      removeUntil(match);
      patchNode(match, child);
      next = match.nextSibling;
    } else {
      parent.insertBefore(child, next);
    }
  }
  removeUntil(null);
}

/**
 * Returns a container whose `update` changes only what differs from the last render, so that a poll
 * keeps the focus, the scroll positions and any selection. `render` must attach no listener.
 * A region with the class "response" is hidden while the node refuses the view's request.
 */
export function createRegion(render, className = "") {
  const element = createElement("div", { class: `region ${className}` });
  const update = (...data) => patchChildren(element, createElement("div", {}, render(...data)));
  return { element, update };
}
