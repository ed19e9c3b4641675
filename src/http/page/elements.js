// Builds elements, and formats numbers. Text from the cluster only ever becomes a text node.

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

const createHtml = (tag, attributes, ...children) => fillElement(document.createElement(tag), attributes, children);
const createSvg = (tag, attributes, ...children) =>
  fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

function setText(id, text, className = "") {
  Object.assign(document.getElementById(id), {textContent: text, className});
}

const makeFormatter = format => value => (Number.isFinite(value) ? format(value) : "–");
const formatCount = makeFormatter(count => Math.round(count).toLocaleString("en-US"));
const formatRounded = value => value.toLocaleString("en-US", {maximumSignificantDigits: 3});
const formatRate = makeFormatter(rate => (rate < 100 ? formatRounded(rate) : formatCount(rate)));
const formatBytes = makeFormatter(byteCount => `${formatRounded(byteCount / 2 ** 30)} GiB`);
const formatSeconds = makeFormatter(seconds => {
  if (seconds >= 1 || seconds === 0) return `${formatRounded(seconds)} s`;
  return seconds >= 1e-3 ? `${formatRounded(seconds * 1e3)} ms` : `${formatRounded(seconds * 1e6)} µs`;
});
const formatMilliseconds = makeFormatter(milliseconds => `${milliseconds.toFixed(1)} ms`);
