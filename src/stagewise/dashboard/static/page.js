// Polls api/status and renders the page from each reply.

import { drawLineChart, drawStackedChart, sumValues } from "./charts.js";
import {
  createElement,
  formatBitRate,
  formatCount,
  formatDuration,
  formatNumber,
} from "./elements.js";

const POLL_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 10000;
const MAX_VOLUNTEER_ROW_COUNT = 200;
const SERIES_COLOR_COUNT = 7;
const WORKER_STATES = {
  active: "Its work is admitted to steps",
  shadow: "Runs checked tasks that no step waits for",
  downloading: "Receives the stage's weights",
  offline: "Enrolled but not connected",
  evicted: "Banned for the rest of the run",
};

const getElement = (id) => document.getElementById(id);
const mainElement = document.querySelector("main");
let latestReply = null;

// Leaves unchanged content in the document, so that a text selection or a tooltip survives a poll.
function updateChildren(id, children) {
  const previous = getElement(id).childNodes;
  const isUnchanged =
    previous.length === children.length &&
    children.every((child, index) => child.isEqualNode(previous[index]));
  if (!isUnchanged) getElement(id).replaceChildren(...children);
}

function createText(className, text) {
  return createElement("div", { class: className }, text);
}

function createBar(fraction) {
  const style = { width: `${100 * Math.min(1, fraction)}%` };
  return createElement("div", { class: "bar" }, createElement("div", { style }));
}

function createLabelledMarker(markerAttributes, text, title = "") {
  const marker = createElement("i", markerAttributes);
  return createElement("span", { class: "labelled", title }, marker, text);
}

function createRow(...cells) {
  return createElement("tr", {}, ...cells);
}

function createNumberCell(content) {
  return createElement("td", { class: "number" }, content);
}

function createMessageRow(message) {
  return createRow(createElement("td", { class: "empty", colspan: 5 }, message));
}

// <bdi> confines the direction override characters of a name to that name.
function createWorkerCell({ worker_id, name }) {
  const label = createElement(
    "span",
    { class: "labelled" },
    createElement("span", { class: "muted" }, `#${worker_id}`),
    createElement("bdi", { class: "worker-name", title: name }, name),
  );
  return createElement("td", {}, label);
}

// The time between commits. It exceeds the sum of a step's phases after refusals and stalls.
function computeStepIntervals(steps) {
  return steps
    .slice(1)
    .map((step, index) => ({ ...step, seconds: step.unix_time - steps[index].unix_time }))
    .filter((step) => step.seconds > 0);
}

function computeMedian(values) {
  return values.toSorted((left, right) => left - right)[values.length >> 1] ?? null;
}

function countWorkers(status, ...states) {
  return status.workers.filter((worker) => states.includes(worker.state)).length;
}

function renderRunState(state, heading = null, lines = []) {
  getElement("run-state").textContent = state;
  getElement("run-state").className = `badge ${state}`;
  document.title = `${state} · stagewise`;
  const notice = createElement(
    "div",
    { class: `notice ${state}` },
    createElement("strong", {}, heading),
  );
  notice.append(...lines.map((line) => createText("", line)));
  updateChildren("notices", heading ? [notice] : []);
}

function renderHeader({ status, unix_time }) {
  const lines = status.stalls.map(({ stage_index, cause }) =>
    stage_index === null ? cause : `Stage ${stage_index}: ${cause}`,
  );
  const step = formatCount(status.committed_step_count);
  const heading = status.state === "starting" ? "Waiting to start" : `Step ${step} cannot commit`;
  renderRunState(status.state, lines.length ? heading : null, lines);
  const details = [
    `run ${status.run_id}`,
    `${status.leader ?? "no leader"}, epoch ${status.epoch}`,
  ];
  const lastStep = status.recent_steps.at(-1);
  if (lastStep) {
    const age = Math.max(1, Math.round(unix_time - lastStep.unix_time));
    details.push(`last commit ${formatDuration(age)} ago`);
  }
  getElement("run-details").textContent = details.join(" · ");
}

function renderSummary(status) {
  const { committed_step_count: committedCount, target_step_count: targetCount } = status;
  const intervals = computeStepIntervals(status.recent_steps);
  const stepSeconds = computeMedian(intervals.map((step) => step.seconds));
  const remaining =
    status.state === "training" && stepSeconds !== null
      ? `about ${formatDuration(stepSeconds * (targetCount - committedCount))} remaining`
      : "between recent commits";
  const liveCount = countWorkers(status, "active", "shadow", "downloading");
  const refusedCount = formatCount(status.refused_attempt_count);
  const items = [
    [
      `Steps, of ${formatCount(targetCount)}`,
      formatCount(committedCount),
      createBar(committedCount / targetCount),
    ],
    ["Training loss", status.recent_steps.at(-1)?.loss?.toFixed(3) ?? "–", "nats per token"],
    ["Goodput", formatNumber(status.goodput), "microbatches per second"],
    ["Median step time", formatDuration(stepSeconds), remaining],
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

function createStage(stage, workers, stallCause) {
  const markers = workers.map(({ worker_id, name, state }) =>
    createElement("i", {
      class: `marker ${state}`,
      title: `#${worker_id}, ${state}: ${name}`,
      "data-worker-id": worker_id,
    }),
  );
  const title = [
    `Stage ${stage.stage_index}: ${stage.active_worker_count} active of ${stage.live_worker_count} live workers`,
    `Verifier: ${stage.owner ?? "none"}, backup: ${stage.backup ?? "none"}`,
    `Second opinions: ${stage.second_opinion_count ?? "unknown"}`,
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
    createText("stage-owner muted", stage.owner ?? "no verifier"),
  );
}

function renderStages(status) {
  const stages = status.stages.map((stage) => {
    const isInStage = (item) => item.stage_index === stage.stage_index;
    const stallCause = stage.stall_cause ?? status.stalls.find(isInStage)?.cause;
    return createStage(stage, status.workers.filter(isInStage), stallCause);
  });
  updateChildren("stages", stages);
  const opinionCount = sumValues(status.stages.map((stage) => stage.second_opinion_count ?? 0));
  getElement("second-opinion-count").textContent = `${formatCount(opinionCount)} second opinions`;
  const legend = Object.entries(WORKER_STATES).map(([state, description]) =>
    createLabelledMarker(
      { class: `marker ${state}` },
      `${countWorkers(status, state)} ${state}`,
      description,
    ),
  );
  updateChildren("worker-legend", legend);
}

function renderLossChart({ status, loss_curve }) {
  const recentPoints = status.recent_steps.map(({ step, loss }) => ({ step, values: [loss] }));
  const curvePoints = loss_curve.points.map(([step, , loss]) => ({ step, values: [loss] }));
  const isCurveLonger = curvePoints[0]?.step < recentPoints[0]?.step;
  const points =
    getElement("loss-range").value === "all" && isCurveLonger ? curvePoints : recentPoints;
  drawLineChart(getElement("loss-chart"), points, {
    label: "Training loss",
    color: "var(--accent)",
  });
}

function renderTimeCharts({ recent_steps: steps }) {
  const intervals = computeStepIntervals(steps);
  drawLineChart(
    getElement("goodput-chart"),
    intervals.map(({ step, admitted_count, seconds }) => ({
      step,
      values: [admitted_count / seconds],
    })),
    { label: "Goodput", color: "var(--active)", minValue: 0 },
  );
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
  drawStackedChart(getElement("phase-chart"), points, { label: "Step time", series });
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

function createEvictionRow(worker) {
  const { check, first_step, last_step, score, threshold, detail } = worker.evidence;
  const steps = first_step === last_step ? `step ${last_step}` : `steps ${first_step}–${last_step}`;
  return createRow(
    createWorkerCell(worker),
    createNumberCell(worker.stage_index),
    createNumberCell(formatCount(worker.evicted_step)),
    createElement("td", { class: "evidence" }, `${check}, ${steps}`, createText("muted", detail)),
    createNumberCell(score === 0 ? "–" : `${formatNumber(score)} / ${formatNumber(threshold)}`),
  );
}

function renderEvictions(status) {
  const rows = status.workers
    .filter((worker) => worker.evidence !== null)
    .sort((left, right) => right.evicted_step - left.evicted_step)
    .map(createEvictionRow);
  getElement("eviction-count").textContent = rows.length ? `${rows.length}, newest first` : "";
  updateChildren(
    "evictions",
    rows.length ? rows : [createMessageRow("No worker has been evicted.")],
  );
}

function createVolunteerRow(worker, committedStepCount) {
  const bar = createBar(worker.committed_step_count / (committedStepCount || 1));
  const count = formatCount(worker.committed_step_count);
  return createRow(
    createWorkerCell(worker),
    createNumberCell(worker.stage_index),
    createElement(
      "td",
      {},
      createLabelledMarker({ class: `marker ${worker.state}` }, worker.state),
    ),
    createNumberCell(formatBitRate(worker.uplink_bits_per_second)),
    createNumberCell(createElement("span", { class: "labelled" }, count, bar)),
  );
}

function renderVolunteers(status) {
  const query = getElement("worker-filter").value.trim().toLowerCase();
  const workers = status.workers
    .filter(
      ({ worker_id, name, state }) =>
        query === `#${worker_id}` || query === state || name.toLowerCase().includes(query),
    )
    .sort((left, right) => right.committed_step_count - left.committed_step_count);
  const rows = workers
    .slice(0, MAX_VOLUNTEER_ROW_COUNT)
    .map((worker) => createVolunteerRow(worker, status.committed_step_count));
  if (workers.length > rows.length) {
    rows.push(
      createMessageRow(`${formatCount(workers.length - rows.length)} more. Use the filter.`),
    );
  }
  const emptyMessage = query ? "No worker matches." : "No worker has enrolled.";
  updateChildren("volunteers", rows.length ? rows : [createMessageRow(emptyMessage)]);
}

function renderPanels() {
  const status = latestReply?.status;
  mainElement.hidden = !status;
  if (!status) return;
  renderSummary(status);
  renderStages(status);
  renderLossChart(latestReply);
  renderTimeCharts(status);
  renderEvictions(status);
  renderVolunteers(status);
}

async function fetchReply() {
  try {
    const response = await fetch("api/status", { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    return response.ok ? await response.json() : null;
  } catch {
    return null;
  }
}

async function pollStatus() {
  const reply = await fetchReply();
  setTimeout(pollStatus, POLL_INTERVAL_MS);
  mainElement.classList.toggle("stale", reply === null);
  if (reply === null) {
    renderRunState("disconnected", "The coordinator does not respond", [
      "The last known status is shown.",
    ]);
    return;
  }
  latestReply = reply;
  if (reply.status) renderHeader(reply);
  else
    renderRunState("standby", "This coordinator is not the leader", [
      "Open the leader's dashboard.",
    ]);
  renderPanels();
}

window.addEventListener("resize", renderPanels);
getElement("loss-range").addEventListener("change", renderPanels);
getElement("worker-filter").addEventListener("input", renderPanels);
getElement("stages").addEventListener("click", ({ target }) => {
  if (target.dataset.workerId === undefined) return;
  getElement("worker-filter").value = `#${target.dataset.workerId}`;
  getElement("worker-filter").scrollIntoView({ block: "nearest" });
  renderPanels();
});
pollStatus();
