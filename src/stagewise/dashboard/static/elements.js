// DOM construction and number formatting. Strings become text nodes or attribute values and are
// never parsed as markup, so a volunteer's name cannot inject anything.

function fillElement(element, { style = {}, ...attributes }, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  Object.assign(element.style, style);
  element.append(...children);
  return element;
}

export function createElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createSvgElement(tag, attributes = {}, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  return fillElement(element, attributes, children);
}

export const getElement = (id) => document.getElementById(id);

function updateNode(node, source) {
  if (node.nodeType === Node.TEXT_NODE) {
    node.data = source.data;
    return;
  }
  for (const name of new Set([...node.getAttributeNames(), ...source.getAttributeNames()])) {
    if (!source.hasAttribute(name)) node.removeAttribute(name);
    // The Content-Security-Policy forbids setting `style` as an attribute.
    else if (name === "style") node.style.cssText = source.style.cssText;
    else node.setAttribute(name, source.getAttribute(name));
  }
  mergeChildren(node, [...source.childNodes]);
}

// A child corresponds to the previous one with its `data-key`, or else with its index.
function mergeChildren(parent, sources) {
  const getKey = (node, index) => `${node.nodeName} ${node.dataset?.key ?? `#${index}`}`;
  const previous = new Map([...parent.childNodes].map((node, i) => [getKey(node, i), node]));
  const children = sources.map((source, index) => {
    const node = previous.get(getKey(source, index)) ?? source;
    previous.delete(getKey(source, index));
    if (!node.isEqualNode(source)) updateNode(node, source);
    return node;
  });
  for (const node of previous.values()) node.remove();
  let next = parent.firstChild;
  for (const child of children) {
    if (child === next) next = child.nextSibling;
    else parent.insertBefore(child, next);
  }
}

// Changes the existing nodes in place, so that a text selection, a tooltip and the focus survive a
// poll. Moving a node or changing its text still resets a selection in it, which is then restored.
export function updateChildren(id, children) {
  const selection = getSelection();
  const getEnds = () => [
    [selection.anchorNode, selection.anchorOffset],
    [selection.focusNode, selection.focusOffset],
  ];
  const ends = selection.isCollapsed ? null : getEnds();
  mergeChildren(getElement(id), [...createElement("div", {}, ...children).childNodes]);
  if (!ends?.every(([node]) => node.isConnected)) return;
  const restored = ends.flatMap(([node, offset]) => [
    node,
    Math.min(offset, node.length ?? node.childNodes.length),
  ]);
  const current = getEnds().flat();
  if (restored.some((value, i) => value !== current[i])) selection.setBaseAndExtent(...restored);
}

export function createText(className, text) {
  return createElement("div", { class: className }, text);
}

export function createStatistic([label, value, note]) {
  return createElement(
    "div",
    { class: "panel" },
    createText("muted", label),
    createText("summary-value", value),
    createText("muted", note),
  );
}

export function createBar(fraction) {
  const style = { width: `${100 * Math.min(1, fraction)}%` };
  return createElement("div", { class: "bar" }, createElement("div", { style }));
}

export function createLabelledMarker(markerAttributes, text, title = "") {
  const marker = createElement("i", markerAttributes);
  return createElement("span", { class: "labelled", title }, marker, text);
}

// JSON has no NaN or infinity: the server sends null for both.
export function formatNumber(value, significantDigits = 3) {
  if (value === null || value === undefined) return "–";
  const magnitude = Math.abs(value);
  if (magnitude >= 1e9 || (magnitude > 0 && magnitude < 1e-3)) return value.toExponential(1);
  if (magnitude >= 10 ** significantDigits) return formatCount(Math.round(value));
  return value.toLocaleString("en", { maximumSignificantDigits: significantDigits });
}

export function formatCount(count) {
  return count.toLocaleString("en");
}

export function formatDuration(seconds) {
  if (seconds === null) return "–";
  const units = [
    ["d", 86400, 2],
    ["h", 3600, 2],
    ["min", 60, 2],
    ["s", 1, 1],
  ];
  const [unit, unitSeconds] = units.find(([, size, min]) => seconds >= size * min) ?? ["ms", 1e-3];
  return `${formatNumber(seconds / unitSeconds, seconds < 120 ? 3 : 2)} ${unit}`;
}

// UTC, as in the terminals of the operator and the volunteers.
export function formatTime(unixTime) {
  return `${new Date(1000 * unixTime).toISOString().slice(0, 19).replace("T", " ")} UTC`;
}

export function formatBitRate(bitsPerSecond) {
  if (bitsPerSecond === null) return "–";
  if (bitsPerSecond >= 1e10) return "> 10 Gbit/s";
  const [unit, unitBits] = bitsPerSecond >= 1e9 ? ["Gbit/s", 1e9] : ["Mbit/s", 1e6];
  return `${formatNumber(bitsPerSecond / unitBits, 2)} ${unit}`;
}
