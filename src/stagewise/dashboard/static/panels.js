// The summary, the stages and the charts.

import { drawLineChart, drawStackedChart, sumValues } from "./charts.js";
import {
  createBar,
  createElement,
  createLabelledMarker,
  createText,
  formatCount,
  formatDuration,
  formatNumber,
  getElement,
  updateChildren,
} from "./elements.js";
import { WORKER_STATES, getStateLabel } from "./workers.js";

const OVERDUE_RATIO = 2;
const SERIES_COLOR_COUNT = 7;
const COMPACT_FORMAT = new Intl.NumberFormat("en", { notation: "compact" });

// The time between commits. It exceeds the sum of a step's phases after refusals and stalls.
function computeStepIntervals(steps) {
  return steps
    .slice(1)
    .map((step, index) => ({ ...step, seconds: step.unix_time - steps[index].unix_time }))
    .filter((step) => step.seconds > 0);
}

function countWorkers(status, ...states) {
  return status.workers.filter((worker) => states.includes(worker.state)).length;
}

export function renderSummary(status) {
  const { committed_step_count: committedCount, target_step_count: targetCount } = status;
  const stepTime = status.step_seconds ? `at ${formatDuration(status.step_seconds)} a step` : "";
  const validation = status.validations.at(-1);
  const peakRate = status.settings["optimizer.learning_rate"]?.toExponential(2) ?? "–";
  const liveCount = countWorkers(status, "active", "shadow", "downloading");
  const refusedCount = formatCount(status.refused_attempt_count);
  const items = [
    [
      `Steps, of ${formatCount(targetCount)}`,
      `${status.is_current ? "" : "≥ "}${formatCount(committedCount)}`,
      createBar(committedCount / targetCount),
    ],
    ["Training loss", status.recent_steps.at(-1)?.loss?.toFixed(3) ?? "–", "nats per token"],
    [
      "Held-out loss",
      validation?.loss?.toFixed(3) ?? "–",
      validation ? `step ${formatCount(validation.step_count)}, n = ${validation.sample_count}` : "",
    ],
    ["Learning rate", status.learning_rate.toExponential(2), `peak ${peakRate}`],
    ["Goodput", formatNumber(status.goodput), "microbatches/s"],
    ["Time remaining", formatDuration(status.remaining_seconds || null), stepTime],
    ["Workers online", formatCount(liveCount), `of ${formatCount(status.workers.length)} enrolled`],
    [
      "Evicted workers",
      formatCount(countWorkers(status, "evicted")),
      `refused attempts: ${refusedCount}`,
    ],
  ];
  const panels = items.map(([label, value, note]) => {
    const lines = [
      createText("muted", label),
      createText("summary-value", value),
      createText("muted", note),
    ];
    return createElement("div", { class: "panel" }, ...lines);
  });
  updateChildren("summary", panels);
}

function createStage(stage, workers, stallCause, runState) {
  const markers = workers.map(({ worker_id, name, state }) =>
    createElement("i", {
      class: `marker ${state}`,
      title: `Worker ${worker_id}, ${getStateLabel(state, runState)}: ${name}`,
      "data-worker-id": worker_id,
    }),
  );
  const title = [
    `Stage ${stage.stage_index}: ${stage.active_worker_count} active of ${stage.live_worker_count} live workers`,
    `Verifier: ${stage.owner ?? "none"}, backup: ${stage.backup ?? "none"}`,
    `Audits: ${formatCount(stage.audit_count)}`,
    `Weights: ${stage.weights_hash ?? "not committed"}`,
    stallCause ?? "",
  ].join("\n");
  return createElement(
    "div",
    { class: stallCause ? "stage stalled" : "stage", title },
    createElement(
      "div",
      { class: "stage-heading" },
      createElement("strong", {}, stage.stage_index),
      createText("muted", `${stage.active_worker_count}/${stage.live_worker_count}`),
    ),
    createElement("div", { class: "stage-workers" }, ...markers),
    createElement(
      "div",
      { class: "stage-footer" },
      createText("muted", `${COMPACT_FORMAT.format(stage.audit_count)} audits`),
      createText("muted", stage.owner ?? "no verifier"),
    ),
  );
}

export function renderStages(status) {
  const stages = status.stages.map((stage) => {
    const isInStage = (item) => item.stage_index === stage.stage_index;
    const stallCause = stage.stall_cause ?? status.stalls.find(isInStage)?.cause;
    return createStage(stage, status.workers.filter(isInStage), stallCause, status.state);
  });
  updateChildren("stages", stages);
  const auditCount = sumValues(status.stages.map((stage) => stage.audit_count));
  getElement("audit-count").textContent = `${formatCount(auditCount)} audits`;
  const legend = Object.entries(WORKER_STATES).map(([state, { description }]) =>
    createLabelledMarker(
      { class: `marker ${state}` },
      `${countWorkers(status, state)} ${getStateLabel(state, status.state)}`,
      description,
    ),
  );
  updateChildren("worker-legend", legend);
}

export function renderLossChart({ status, loss_curve }) {
  const recentPoints = status.recent_steps.map(({ step, loss }) => ({ step, values: [loss] }));
  const curvePoints = loss_curve.points.map(([step, , loss]) => ({ step, values: [loss] }));
  const isCurveLonger = curvePoints[0]?.step < (recentPoints[0]?.step ?? Infinity);
  const points =
    getElement("loss-range").value === "all" && isCurveLonger ? curvePoints : recentPoints;
  const markers = status.validations
    .filter(({ step_count }) => step_count >= points[0]?.step)
    .map(({ step_count, loss }) => ({ step: step_count, values: [loss] }));
  drawLineChart(getElement("loss-chart"), points, {
    markers,
    markerLabel: "Held-out loss",
    label: "Training loss",
    color: "var(--accent)",
  });
}

// While a step is overdue, the last point is the status's falling goodput.
function renderGoodputChart({ status, unix_time }, intervals) {
  // Overlapped steps commit in bursts, so each point averages as many as can be in flight.
  const windowSize = status.settings["training.max_steps_in_flight"] ?? 1;
  const points = intervals.map(({ step }, index) => {
    const recent = intervals.slice(Math.max(0, index + 1 - windowSize), index + 1);
    const sumField = (name) => sumValues(recent.map((interval) => interval[name]));
    return { step, values: [sumField("admitted_count") / sumField("seconds")] };
  });
  const isOverdue = unix_time - intervals.at(-1)?.unix_time > OVERDUE_RATIO * status.step_seconds;
  if (isOverdue && status.state !== "finished") {
    points.push({ step: status.committed_step_count, values: [status.goodput] });
  }
  const options = { label: "Goodput", color: "var(--active)", minValue: 0 };
  drawLineChart(getElement("goodput-chart"), points, options);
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
  drawStackedChart(getElement("phase-chart"), points, { label: "Step latency", series });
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
