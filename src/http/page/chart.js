// A line chart of the last minutes.

const SERIES_COLORS = ["#3b74f0", "#12a594", "#e8890c", "#a05ee6", "#e5489a", "#7c9a1e", "#1aa3d9", "#8b95a5"];
const MIN_SPAN_S = 60;
const MAX_SPAN_S = 600;
const PLOT = {left: 54, right: 14, top: 8, bottom: 22, height: 170};

// An axis has `ticks`, and maps a value to a fraction of its height.
function makeLinearAxis(values) {
  const maximum = Math.max(...values, 1);
  const magnitude = 10 ** Math.floor(Math.log10(maximum / 4));
  const step = magnitude * [1, 2, 2.5, 5, 10].find(factor => 4 * factor * magnitude >= maximum);
  const stepCount = Math.ceil(maximum / step);
  return {
    ticks: Array.from({length: stepCount + 1}, (_, index) => index * step),
    getFraction: value => value / (step * stepCount),
  };
}

function makeLogarithmicAxis(values) {
  const low = Math.floor(Math.log10(Math.min(...values, 1e-3)));
  const high = Math.ceil(Math.log10(Math.max(...values, 1e-1)));
  return {
    ticks: Array.from({length: high - low + 1}, (_, index) => Number(`1e${low + index}`)),
    getFraction: value => (Math.log10(value) - low) / (high - low),
  };
}

class Chart {
  #svg = createSvg("svg", {height: PLOT.height, role: "img"});
  #legend = createHtml("ul", {class: "legend"});
  #points = [];

  constructor(id, formatValue, makeAxis, colors = SERIES_COLORS) {
    Object.assign(this, {formatValue, makeAxis, colors});
    document.getElementById(id).append(this.#svg, this.#legend);
  }

  // `values` maps each series' label to its value. A value that is not finite leaves a gap.
  addPoint(timeS, values) {
    this.#points = [...this.#points.filter(point => timeS - point.timeS <= MAX_SPAN_S), {timeS, values}];
    const spanS = Math.max(Math.ceil((timeS - this.#points[0].timeS) / MIN_SPAN_S), 1) * MIN_SPAN_S;
    const axis = this.makeAxis(this.#points.flatMap(point => Object.values(point.values)).filter(Number.isFinite));
    const right = this.#svg.clientWidth - PLOT.right;
    const getX = ageS => right - ((right - PLOT.left) * ageS) / spanS;
    const getY = value => PLOT.top + (PLOT.height - PLOT.top - PLOT.bottom) * (1 - axis.getFraction(value));
    const labels = Object.keys(values);

    this.#svg.replaceChildren(
      ...axis.ticks.flatMap(tick => [
        createSvg("line", {class: "grid-line", x1: PLOT.left, x2: right, y1: getY(tick), y2: getY(tick)}),
        createSvg("text", {class: "value-label", x: PLOT.left - 8, y: getY(tick)}, this.formatValue(tick)),
      ]),
      ...[0, 0.25, 0.5, 0.75, 1].map(fraction => fraction * spanS).map(ageS =>
        createSvg("text", {x: getX(ageS), y: PLOT.height - 7}, ageS === 0 ? "now" : `−${ageS} s`)),
      ...labels.map((label, index) => createSvg("path", {
        class: "series",
        stroke: this.colors[index],
        d: this.#formatPath(label, point => `${getX(timeS - point.timeS)},${getY(point.values[label])}`),
      })));
    this.#legend.replaceChildren(...labels.map((label, index) =>
      createHtml("li", {}, createHtml("i", {class: "key", style: `background: ${this.colors[index]}`}), label,
                 createHtml("b", {}, this.formatValue(values[label])))));
  }

  // Keeps the next point from being joined to the last one.
  addGap() {
    if (this.#points.length > 0) this.#points.push({timeS: this.#points.at(-1).timeS, values: {}});
  }

  #formatPath(label, formatPosition) {
    const hasValue = point => Number.isFinite(point?.values[label]);
    return this.#points.map((point, index) => {
      if (!hasValue(point)) return "";
      return hasValue(this.#points[index - 1]) ? `L${formatPosition(point)}` : `M${formatPosition(point)}h0`;
    }).join("");
  }
}
