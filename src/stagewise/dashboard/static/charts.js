// SVG charts of values against the step. A point is {step, values}, with one value for each series.

import {
  createElement,
  createSvgElement,
  formatCount,
  formatNumber,
  getElement,
  updateChildren,
} from "./elements.js";

const MARGIN = { top: 8, right: 12, bottom: 22, left: 48 };
const MAX_DOT_COUNT = 40;
// By chart ID, the step that the viewer last tapped or pointed at.
const selectedSteps = new Map();

export function sumValues(values) {
  return values.reduce((total, value) => total + value, 0);
}

// Returns multiples of 1, 2 or 5 times a power of ten that enclose [min, max].
function computeTicks(min, max, minInterval = 0) {
  const roughInterval = Math.max((max - min || Math.abs(max) || 1) / 5, minInterval);
  const power = 10 ** Math.floor(Math.log10(roughInterval));
  const interval = [1, 2, 5, 10].find((factor) => factor * power >= roughInterval) * power;
  const firstIndex = Math.floor(min / interval);
  const tickCount = Math.max(2, Math.ceil(max / interval) - firstIndex + 1);
  return Array.from({ length: tickCount }, (_, index) => (firstIndex + index) * interval);
}

function createScale(min, max, start, end) {
  return (value) => start + ((value - min) / (max - min)) * (end - start);
}

function findNearestPoint(points, step) {
  const getDistance = (point) => Math.abs(point.step - step);
  return points.reduce((best, point) => (getDistance(point) <= getDistance(best) ? point : best));
}

// Draws the axes, and calls drawMarks(getX, getY) for the data. The element `ID-readout` describes
// the selected point, or else the last one.
function drawChart(id, points, options, drawMarks) {
  const { label, minValue, maxValue, describePoint } = options;
  const container = getElement(id);
  if (points.length === 0) {
    updateChildren(id, [createElement("p", { class: "muted" }, "No data yet.")]);
    updateChildren(`${id}-readout`, []);
    container.onpointerdown = container.onpointermove = container.onpointerleave = null;
    return;
  }
  const right = container.clientWidth - MARGIN.right;
  const bottom = container.clientHeight - MARGIN.bottom;
  const totals = points.map((point) => sumValues(point.values));
  const valueTicks = computeTicks(minValue ?? Math.min(...totals), maxValue ?? Math.max(...totals));
  const [firstStep, lastStep] = [points[0].step, points.at(-1).step];
  const getX = createScale(firstStep - 0.5, lastStep + 0.5, MARGIN.left, right);
  const getY = createScale(valueTicks[0], valueTicks.at(-1), bottom, MARGIN.top);
  const valueAxis = valueTicks.flatMap((value) => [
    createSvgElement("path", { class: "grid", d: `M${MARGIN.left},${getY(value)}H${right}` }),
    createSvgElement(
      "text",
      { x: MARGIN.left - 7, y: getY(value) + 4, "text-anchor": "end" },
      formatNumber(value, 6),
    ),
  ]);
  const stepAxis = computeTicks(firstStep, lastStep, 1)
    .filter((step) => step >= firstStep && step <= lastStep)
    .map((step) => {
      const attributes = { x: getX(step), y: bottom + 17, "text-anchor": "middle" };
      return createSvgElement("text", attributes, formatCount(step));
    });
  const selected = findNearestPoint(points, selectedSteps.get(id) ?? lastStep);
  const children = [...valueAxis, ...stepAxis, ...drawMarks(getX, getY)];
  if (selectedSteps.has(id)) {
    const d = `M${getX(selected.step)},0V${bottom}`;
    children.push(createSvgElement("path", { class: "cursor", d }));
  }
  updateChildren(id, [createSvgElement("svg", { role: "img", "aria-label": label }, ...children)]);
  const { heading = "Step", step } = selected;
  const readout = `${heading} ${formatCount(step)}: ${describePoint(selected)}`;
  updateChildren(`${id}-readout`, [readout]);
  const getStep = createScale(MARGIN.left, right, firstStep - 0.5, lastStep + 0.5);
  container.onpointerdown = container.onpointermove = ({ clientX }) => {
    selectedSteps.set(id, getStep(clientX - container.getBoundingClientRect().left));
    drawChart(id, points, options, drawMarks);
  };
  container.onpointerleave = ({ pointerType }) => {
    if (pointerType === "mouse") selectedSteps.delete(id);
    drawChart(id, points, options, drawMarks);
  };
}

// A point may have a `note` for its description. JSON has null for a value that is not finite.
export function drawLineChart(id, allPoints, { label, color, minValue }) {
  const points = allPoints.filter(({ values }) => values[0] !== null);
  const describePoint = ({ values, note = "" }) =>
    `${label.toLowerCase()} ${formatNumber(values[0], 5)} ${note}`;
  drawChart(id, points, { label, minValue, describePoint }, (getX, getY) => {
    const coordinates = points.map((point) => [getX(point.step), getY(point.values[0])]);
    const d = `M${coordinates.join("L")}`;
    return [
      createSvgElement("path", { class: "line", d, style: { stroke: color } }),
      ...coordinates
        .slice(points.length > MAX_DOT_COUNT ? -1 : 0)
        .map(([cx, cy]) => createSvgElement("circle", { cx, cy, r: 3, style: { fill: color } })),
    ];
  });
}

// Each series is {name, color}. The tallest bars are clipped, or a pause would flatten all others.
export function drawStackedChart(id, points, { label, series }) {
  const describePoint = (point) =>
    series.map(({ name }, index) => `${name} ${formatNumber(point.values[index])}`).join(", ");
  const totals = points.map((point) => sumValues(point.values)).sort((left, right) => left - right);
  const maxValue = Math.min(totals.at(-1), 2 * totals[Math.floor(0.9 * (totals.length - 1))]);
  drawChart(id, points, { label, minValue: 0, maxValue, describePoint }, (getX, getY) =>
    series.map(({ color }, index) => {
      const rectangles = points.map(({ step, values }) => {
        const [lower, upper] = [index, index + 1].map((end) =>
          Math.max(0, getY(sumValues(values.slice(0, end)))),
        );
        return `M${getX(step - 0.5)},${lower}V${upper}H${getX(step + 0.5)}V${lower}Z`;
      });
      return createSvgElement("path", { d: rectangles.join(""), style: { fill: color } });
    }),
  );
}
