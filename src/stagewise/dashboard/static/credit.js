// The leaderboard, and the page of one volunteer at `?worker=ID`.

import { sumValues } from "./charts.js";
import {
  createBar,
  createElement,
  createLabelledMarker,
  createStatistic,
  createText,
  formatBitRate,
  formatCount,
  formatNumber,
  getElement,
  updateChildren,
} from "./elements.js";
import {
  countCredit,
  createWorkerLabel,
  describeDevice,
  describeStrikes,
  getStateLabel,
} from "./workers.js";

const LEADERBOARD_SIZE = 10;

// Highest credit first. Equal credits share a rank.
function rankWorkers({ workers }) {
  const entries = workers
    .map((worker) => ({ worker, credit: countCredit(worker) }))
    .filter(({ worker, credit }) => credit > 0 && worker.state !== "evicted")
    .sort((left, right) => right.credit - left.credit);
  entries.forEach((entry, index) => {
    entry.rank = entries[index - 1]?.credit === entry.credit ? entries[index - 1].rank : index + 1;
  });
  return entries;
}

function renderLeaderboard(entries) {
  const items = entries
    .slice(0, LEADERBOARD_SIZE)
    .map(({ worker, credit, rank }) =>
      createElement(
        "li",
        { "data-key": worker.worker_id },
        createText("rank muted", `#${rank}`),
        createWorkerLabel(worker),
        createText("number", formatCount(credit)),
        createBar(credit / entries[0].credit),
      ),
    );
  const message = createElement("li", { class: "muted empty" }, "No worker has credit yet.");
  updateChildren("leaderboard", items.length ? items : [message]);
}

function createProfile(worker, status, entries) {
  const rank = entries.find((entry) => entry.worker === worker)?.rank;
  const credit = countCredit(worker);
  const percent = (100 * credit) / (sumValues(status.workers.map(countCredit)) || 1);
  const statistics = [
    ["Rank", rank ?? "–", `of ${formatCount(entries.length)}`],
    ["Credit", formatCount(credit), `${formatNumber(percent, 2)}% of the run's`],
    ["Accepted", formatCount(worker.accepted_microbatch_count), "own microbatches"],
    ["Audited", formatCount(worker.audited_microbatch_count), "microbatches of peers"],
    ["Steps", formatCount(worker.committed_step_count), "with own microbatches"],
    ["Stage", worker.stage_index, `uplink ${formatBitRate(worker.uplink_bits_per_second)}`],
  ];
  const state = getStateLabel(worker.state, status.state);
  return [
    createElement(
      "div",
      { class: "legend" },
      createLabelledMarker({ class: `marker ${worker.state}` }, state),
      createText("strike-count", describeStrikes(worker.strike_count)),
      createText("", worker.evidence ? `At step ${formatCount(worker.evicted_step)}.` : ""),
      createText("", worker.idle_reason),
      createText("device", describeDevice(worker)),
    ),
    createElement("div", { class: "statistics" }, ...statistics.map(createStatistic)),
  ];
}

function renderProfile(profileId, status, entries) {
  const worker = status.workers.find(({ worker_id }) => String(worker_id) === profileId);
  const title = worker ? ["Worker ", createWorkerLabel(worker)] : ["No worker has this ID."];
  const heading = createElement(
    "div",
    { class: "panel-heading" },
    createElement("h2", {}, ...title),
    createElement("a", { href: ".", "data-view": "run" }, "Whole run"),
  );
  updateChildren("profile", [heading, ...(worker ? createProfile(worker, status, entries) : [])]);
}

export function renderCredit(status) {
  const entries = rankWorkers(status);
  renderLeaderboard(entries);
  const profileId = new URLSearchParams(location.search).get("worker");
  getElement("profile").hidden = profileId === null;
  if (profileId !== null) renderProfile(profileId, status, entries);
}
