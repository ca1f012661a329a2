// The charts of the losses, the goodput and the step latency.

import { drawLineChart, drawStackedChart, sumValues } from "./charts.js";
import { createLabelledMarker, formatCount, getElement, updateChildren } from "./elements.js";

// Both as in the status's goodput, which is thus the chart's last point.
const GOODPUT_STEP_COUNT = 20;
const OVERDUE_RATIO = 2;
const SERIES_COLOR_COUNT = 7;
const RECENT_VALIDATION_COUNT = 10;
const CHANGE_FORMAT = new Intl.NumberFormat("en", {
  signDisplay: "always",
  maximumFractionDigits: 4,
});

// The time between commits. It exceeds the sum of a step's phases after refusals and stalls.
function computeStepIntervals(steps) {
  return steps
    .slice(1)
    .map((step, index) => ({ ...step, seconds: step.unix_time - steps[index].unix_time }))
    .filter((step) => step.seconds > 0 && !step.is_resumed);
}

// It has its own axis, because it changes by far less than the training loss fluctuates.
export function renderHeldOutChart({ validations }) {
  const start = getElement("held-out-range").value === "all" ? 0 : -RECENT_VALIDATION_COUNT;
  const points = validations.map(({ step_count, loss, sample_count }, index) => {
    const previous = validations[index - 1];
    const isComparable = previous?.sample_count === sample_count && previous.loss !== null;
    const change = isComparable ? ` (${CHANGE_FORMAT.format(loss - previous.loss)})` : "";
    return { step: step_count, values: [loss], note: `on ${sample_count} samples${change}` };
  });
  const options = { label: "Held-out loss", color: "var(--warning)" };
  drawLineChart("held-out-chart", points.slice(start), options);
}

export function renderLossChart({ status, loss_curve }) {
  const recentPoints = status.recent_steps.map(({ step, loss }) => ({ step, values: [loss] }));
  const curvePoints = loss_curve.points.map(([step, count, loss]) => ({
    step,
    values: [loss],
    heading: count > 1 ? `Mean of ${formatCount(count)} steps up to step` : undefined,
  }));
  // A rollback deletes the whole range that contains its step.
  const lastStep = curvePoints.at(-1)?.step;
  curvePoints.push(...recentPoints.filter(({ step }) => step > lastStep));
  const isCurveLonger = curvePoints[0]?.step < (recentPoints[0]?.step ?? Infinity);
  const points =
    getElement("loss-range").value === "all" && isCurveLonger ? curvePoints : recentPoints;
  drawLineChart("loss-chart", points, { label: "Training loss", color: "var(--accent)" });
}

// While a step is overdue, the last point is the status's falling goodput.
function renderGoodputChart({ status, unix_time }, intervals) {
  const resumedSteps = status.recent_steps.filter((step) => step.is_resumed);
  const points = intervals.map(({ step }, index) => {
    const resumedStep = resumedSteps.findLast((resumed) => resumed.step < step)?.step ?? -1;
    const recent = intervals
      .slice(Math.max(0, index + 1 - GOODPUT_STEP_COUNT), index + 1)
      .filter((interval) => interval.step > resumedStep);
    const sumField = (name) => sumValues(recent.map((interval) => interval[name]));
    return { step, values: [sumField("admitted_count") / sumField("seconds")] };
  });
  const isOverdue = unix_time - intervals.at(-1)?.unix_time > OVERDUE_RATIO * status.step_seconds;
  if (isOverdue && status.goodput !== null && !["finished", "paused"].includes(status.state)) {
    points.push({ step: status.committed_step_count, values: [status.goodput] });
  }
  const options = { label: "Goodput", color: "var(--active)", minValue: 0 };
  drawLineChart("goodput-chart", points, options);
}

export function renderTimeCharts(reply) {
  const steps = reply.status.recent_steps;
  const intervals = computeStepIntervals(steps);
  renderGoodputChart(reply, intervals);
  const phases = [...new Set(steps.flatMap((step) => Object.keys(step.phase_seconds)))];
  const series = [
    ...phases.map((name, index) => ({
      name,
      color: `var(--series-${index % SERIES_COLOR_COUNT})`,
    })),
    { name: "between attempts", color: "var(--offline)" },
  ];
  const intervalSeconds = new Map(intervals.map(({ step, seconds }) => [step, seconds]));
  const points = steps.map(({ step, phase_seconds }) => {
    const values = phases.map((name) => phase_seconds[name] ?? 0);
    const otherSeconds = Math.max(0, (intervalSeconds.get(step) ?? 0) - sumValues(values));
    return { step, values: [...values, otherSeconds] };
  });
  drawStackedChart("phase-chart", points, { label: "Step latency", series });
  const totals = series.map((_, index) => sumValues(points.map((point) => point.values[index])));
  const legend = series.map(({ name, color }, index) => {
    const percentage = Math.round((100 * totals[index]) / (sumValues(totals) || 1));
    return createLabelledMarker(
      { class: "marker", style: { background: color } },
      `${name} ${percentage}%`,
    );
  });
  updateChildren("phase-legend", steps.length ? legend : []);
}
