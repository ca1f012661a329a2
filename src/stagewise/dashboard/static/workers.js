// The tables of evictions and volunteers, in the terms that a volunteer's terminal uses.

import {
  createElement,
  createLabelledMarker,
  createText,
  formatBitRate,
  formatCount,
  formatTime,
  getElement,
  updateChildren,
} from "./elements.js";

const MAX_VOLUNTEER_ROW_COUNT = 500;
export const WORKER_STATES = {
  active: { label: "training", description: "Its work is admitted to steps" },
  shadow: { label: "spare", description: "It is healthy, and the current step does not need it" },
  unverified: { label: "unverified", description: "It has no work after a failure or a strike" },
  downloading: { label: "downloading the weights", description: "It has no current weights" },
  offline: { label: "offline", description: "It is enrolled, but does not answer" },
  evicted: { label: "evicted", description: "It is banned for the rest of the run" },
};

// In a run that does not train, a connected worker waits.
export function getStateLabel(state, runState) {
  const { label } = WORKER_STATES[state];
  return runState === "training" ? label : label.replace("training", "waiting");
}

export function describeStrikes(count) {
  return count ? `${count} ${count === 1 ? "strike" : "strikes"}` : "";
}

// A narrow screen has no header row, and shows `label` in the cell.
function createNumberCell(label, ...content) {
  return createElement("td", { class: "number", "data-label": label }, ...content);
}

function createMessageRow(message) {
  return createElement("tr", {}, createElement("td", { class: "empty", colspan: 9 }, message));
}

// <bdi> confines the direction override characters of a name to that name.
export function createWorkerLabel({ worker_id, name }) {
  const link = {
    class: "worker-id",
    href: `?worker=${worker_id}`,
    title: "This volunteer's page",
    "data-view": "worker",
  };
  return createElement(
    "span",
    { class: "labelled" },
    createElement("a", link, worker_id),
    createElement("bdi", { class: "worker-name" }, name),
  );
}

function createWorkerCell(worker) {
  const attributes = { class: "worker", "data-label": "worker" };
  return createElement("td", attributes, createWorkerLabel(worker));
}

export function describeDevice({ device, version }) {
  return [device, version].filter(Boolean).join(", ");
}

export function countCredit(worker) {
  return worker.accepted_microbatch_count + worker.audited_microbatch_count;
}

function createEvictionRow(worker, [explanation, statistics]) {
  const { unix_time } = worker.evidence;
  const marks = worker.is_evicted_step_discarded ? [createText("muted", "rolled-back step")] : [];
  return createElement(
    "tr",
    { "data-key": worker.worker_id },
    createWorkerCell(worker),
    createNumberCell("stage", worker.stage_index),
    createNumberCell("step", formatCount(worker.evicted_step), ...marks),
    createElement(
      "td",
      { class: "evidence" },
      explanation,
      createText("muted", unix_time ? `${formatTime(unix_time)}. ${statistics}` : statistics),
    ),
  );
}

export function renderEvictions({ status, eviction_texts }) {
  const rows = status.workers
    .filter((worker) => worker.evidence !== null)
    .sort((left, right) => right.evicted_step - left.evicted_step)
    // A rollback lowers the step, so the time has precedence where it is recorded.
    .sort((left, right) => right.evidence.unix_time - left.evidence.unix_time)
    .map((worker) => createEvictionRow(worker, eviction_texts[worker.worker_id]));
  getElement("eviction-count").textContent = rows.length ? `${rows.length}, newest first` : "";
  updateChildren(
    "evictions",
    rows.length ? rows : [createMessageRow("No worker has been evicted.")],
  );
}

function createVolunteerRow(worker, runState) {
  const { description } = WORKER_STATES[worker.state];
  const label = getStateLabel(worker.state, runState);
  const state = createLabelledMarker({ class: `marker ${worker.state}` }, label, description);
  return createElement(
    "tr",
    { "data-key": worker.worker_id },
    createWorkerCell(worker),
    createNumberCell("stage", worker.stage_index),
    createElement("td", { class: "state" }, state, createText("muted", worker.idle_reason)),
    createElement("td", { class: "device" }, createText("muted", describeDevice(worker))),
    createNumberCell(
      "strikes",
      createText(worker.strike_count ? "strike-count" : "", worker.strike_count ?? "–"),
    ),
    createNumberCell("uplink", formatBitRate(worker.uplink_bits_per_second)),
    createNumberCell("accepted microbatches", formatCount(worker.accepted_microbatch_count)),
    createNumberCell("audited", formatCount(worker.audited_microbatch_count)),
    createNumberCell("steps", formatCount(worker.committed_step_count)),
  );
}

// An ID is exact, so that `67` does not also select the name `gpu-670`.
function filterWorkers({ workers, state: runState }, query) {
  const idText = query.match(/^(?:worker\s*)?#?(\d+)$/)?.[1];
  const identified = workers.filter((worker) => worker.worker_id === Number(idText));
  if (identified.length) return identified;
  const [stageTerm = "", stageText] = query.match(/(?:^|\s)stage[\s:]*(\d+)(?=\s|$)/) ?? [];
  const words = query.replace(stageTerm, "").split(/\s+/);
  return workers.filter(({ name, state, stage_index, strike_count }) => {
    const strikes = strike_count && state !== "evicted" ? `with ${strike_count} strikes` : "";
    const text = `${name} ${state} ${getStateLabel(state, runState)} ${strikes}`.toLowerCase();
    const isInStage = stageText === undefined || stage_index === Number(stageText);
    return isInStage && words.every((word) => text.includes(word));
  });
}

export function renderVolunteers(status) {
  const query = getElement("worker-filter").value.trim().toLowerCase();
  const workers = filterWorkers(status, query).sort(
    (left, right) => countCredit(right) - countCredit(left),
  );
  const rows = workers
    .slice(0, MAX_VOLUNTEER_ROW_COUNT)
    .map((worker) => createVolunteerRow(worker, status.state));
  if (workers.length > rows.length) {
    rows.push(
      createMessageRow(`${formatCount(workers.length - rows.length)} more. Use the filter.`),
    );
  }
  const emptyMessage = query ? "No worker matches." : "No worker has enrolled.";
  updateChildren("volunteers", rows.length ? rows : [createMessageRow(emptyMessage)]);
}
