// SVG charts of values against the step. A point is {step, values}, with one value for each series.

import { createElement, createSvgElement, formatCount, formatNumber } from "./elements.js";

const MARGIN = { top: 8, right: 12, bottom: 22, left: 42 };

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

// Draws the axes and the hover targets, and calls drawMarks(getX, getY) for the data.
function drawChart(container, points, { label, minValue, maxValue, describePoint }, drawMarks) {
  if (points.length === 0) {
    container.replaceChildren(createElement("p", { class: "muted" }, "No data yet."));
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
      formatNumber(value, 4),
    ),
  ]);
  const stepAxis = computeTicks(firstStep, lastStep, 1)
    .filter((step) => step >= firstStep && step <= lastStep)
    .map((step) => {
      const attributes = { x: getX(step), y: bottom + 17, "text-anchor": "middle" };
      return createSvgElement("text", attributes, formatCount(step));
    });
  const width = (right - MARGIN.left) / points.length;
  const hoverTargets = points.map((point) =>
    createSvgElement(
      "rect",
      { class: "hover-target", x: getX(point.step) - width / 2, y: 0, width, height: bottom },
      createSvgElement("title", {}, `Step ${formatCount(point.step)}: ${describePoint(point)}`),
    ),
  );
  const marks = drawMarks(getX, getY);
  // Appending an element again moves it, so marks with a title end up above the hover targets.
  const titledMarks = marks.filter((mark) => mark.querySelector("title"));
  const children = [...valueAxis, ...stepAxis, ...marks, ...hoverTargets, ...titledMarks];
  container.replaceChildren(
    createSvgElement("svg", { role: "img", "aria-label": label }, ...children),
  );
}

// `markers` are the points of a second, sparse series.
export function drawLineChart(container, points, settings) {
  const { label, color, minValue, markers = [], markerLabel } = settings;
  const describeValue = (name, value) => `${name.toLowerCase()} ${formatNumber(value, 4)}`;
  const values = [...points, ...markers].map((point) => point.values[0]);
  const options = {
    label,
    minValue: minValue ?? Math.min(...values),
    maxValue: Math.max(...values),
    describePoint: (point) => describeValue(label, point.values[0]),
  };
  drawChart(container, points, options, (getX, getY) => {
    const coordinates = points.map((point) => [getX(point.step), getY(point.values[0])]);
    const [cx, cy] = coordinates.at(-1);
    const d = `M${coordinates.join("L")}`;
    return [
      createSvgElement("path", { class: "line", d, style: { stroke: color } }),
      createSvgElement("circle", { cx, cy, r: 3, style: { fill: color } }),
      ...markers.map(({ step, values: [value] }) =>
        createSvgElement(
          "circle",
          { class: "point", cx: getX(step), cy: getY(value), r: 3 },
          createSvgElement("title", {}, `Step ${formatCount(step)}: ${describeValue(markerLabel, value)}`),
        ),
      ),
    ];
  });
}

// Each series is {name, color}. The tallest bars are clipped, or a pause would flatten all others.
export function drawStackedChart(container, points, { label, series }) {
  const describePoint = (point) =>
    series.map(({ name }, index) => `${name} ${formatNumber(point.values[index])}`).join(", ");
  const totals = points.map((point) => sumValues(point.values)).sort((left, right) => left - right);
  const maxValue = Math.min(totals.at(-1), 2 * totals[Math.floor(0.9 * (totals.length - 1))]);
  drawChart(container, points, { label, minValue: 0, maxValue, describePoint }, (getX, getY) =>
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
