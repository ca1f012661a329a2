// The summary and the stages.

import { sumValues } from "./charts.js";
import {
  createBar,
  createElement,
  createLabelledMarker,
  createStatistic,
  createText,
  formatCount,
  formatDuration,
  formatNumber,
  updateChildren,
} from "./elements.js";
import { WORKER_STATES, describeStrikes, getStateLabel } from "./workers.js";

const COMPACT_FORMAT = new Intl.NumberFormat("en", { notation: "compact" });

const isStalled = (status) => ["stalled", "diverged"].includes(status.state);

function countWorkers(status, ...states) {
  return status.workers.filter((worker) => states.includes(worker.state)).length;
}

export function renderSummary(status) {
  const { committed_step_count: committedCount, target_step_count: targetCount } = status;
  const stepTime = status.step_seconds ? `at ${formatDuration(status.step_seconds)} a step` : "";
  const validation = status.validations.at(-1);
  const peakRate = status.settings["optimizer.learning_rate"]?.toExponential(2) ?? "–";
  const liveCount = status.workers.length - countWorkers(status, "offline", "evicted");
  const refusedCount = formatCount(status.refused_attempt_count);
  const items = [
    [
      `Steps, of ${formatCount(targetCount)}`,
      `${status.is_current || status.state === "finished" ? "" : "≥ "}${formatCount(committedCount)}`,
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
    isStalled(status)
      ? ["Time remaining", "unknown", "no step commits"]
      : ["Time remaining", formatDuration(status.remaining_seconds || null), stepTime],
    ["Workers online", formatCount(liveCount), `of ${formatCount(status.workers.length)} enrolled`],
    [
      "Evicted workers",
      formatCount(countWorkers(status, "evicted")),
      `refused attempts: ${refusedCount}`,
    ],
  ];
  updateChildren("summary", items.map(createStatistic));
}

function createStage(stage, workers, stallCause, status) {
  const markers = workers.map(({ worker_id, name, state, strike_count, idle_reason }) =>
    createElement("i", {
      class: `marker ${state}${strike_count && state !== "evicted" ? " struck" : ""}`,
      title: [
        `Worker ${worker_id}, ${getStateLabel(state, status.state)}: ${name}`,
        describeStrikes(strike_count),
        idle_reason,
      ]
        .filter(Boolean)
        .join("\n"),
      "data-worker-id": worker_id,
      "data-filter": `worker ${worker_id}`,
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
    { class: stallCause && isStalled(status) ? "stage stalled" : "stage", title },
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

function describeBottleneck({ description, audit_traffic_fraction, audit_computation_fraction }) {
  const formatPercent = (fraction) => `${Math.round(100 * fraction)}%`;
  return (
    `Bottleneck: ${description}. Audits take ${formatPercent(audit_traffic_fraction)} of the ` +
    `workers' traffic, and ${formatPercent(audit_computation_fraction)} of their computation.`
  );
}

export function renderStages(status) {
  const stages = status.stages.map((stage) => {
    const isInStage = (item) => item.stage_index === stage.stage_index;
    const stallCause = stage.stall_cause ?? status.stalls.find(isInStage)?.cause;
    return createStage(stage, status.workers.filter(isInStage), stallCause, status);
  });
  updateChildren("stages", stages);
  updateChildren("bottleneck", status.bottleneck ? [describeBottleneck(status.bottleneck)] : []);
  const auditCount = sumValues(status.stages.map((stage) => stage.audit_count));
  updateChildren("audit-count", [`${formatCount(auditCount)} audits`]);
  const createFilterButton = (query, className, text, title) => {
    const label = createLabelledMarker({ class: `marker ${className}` }, text, title);
    return createElement("button", { type: "button", "data-filter": query }, label);
  };
  const legend = Object.entries(WORKER_STATES).map(([state, { description }]) => {
    const text = `${countWorkers(status, state)} ${getStateLabel(state, status.state)}`;
    return createFilterButton(state, state, text, description);
  });
  const struck = status.workers.filter((item) => item.strike_count && item.state !== "evicted");
  const title = "A strike is a result that was shown to be wrong";
  legend.push(createFilterButton("strikes", "struck", `${struck.length} with strikes`, title));
  updateChildren("worker-legend", legend);
}
