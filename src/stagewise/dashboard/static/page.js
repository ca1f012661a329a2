// Polls api/status and renders the page from each reply.

import { renderCredit } from "./credit.js";
import { getElement } from "./elements.js";
import { renderHeader } from "./header.js";
import { renderStages, renderSummary } from "./panels.js";
import { renderHeldOutChart, renderLossChart, renderTimeCharts } from "./plots.js";
import { renderEvictions, renderVolunteers } from "./workers.js";

const RETRY_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 10000;

const mainElement = document.querySelector("main");
// The reply that the panels show. It is retained while the coordinator is down or does not lead.
let displayedReply = null;
// Whether the last reply announced the coordinator's exit. Failed requests are then expected.
let hasExited = false;

function renderPanels() {
  mainElement.hidden = displayedReply === null;
  if (displayedReply === null) return;
  const { status } = displayedReply;
  renderCredit(status);
  renderSummary(status);
  renderStages(status);
  renderLossChart(displayedReply);
  renderHeldOutChart(status);
  renderTimeCharts(displayedReply);
  renderEvictions(displayedReply);
  renderVolunteers(status);
}

// A restarted coordinator reports its own copy of the ledger, which may be old, until it leads.
// A leader without a lease may have been replaced, and has no reports of workers.
function isDisplayable(reply) {
  if (!reply?.status) return false;
  return isFromLeader(reply) || !displayedReply || !isFromLeader(displayedReply);
}

// The verifiers may exit first, which ends the lease before the leader's last reply.
function isFromLeader({ status, is_closing }) {
  const isFinal = is_closing || status.state === "finished";
  return status.is_current || (isFinal && status.leader_unix_time !== null);
}

// The last reply of a coordinator. After a run's end, its workers leave too.
function markStopped({ status }) {
  if (!status) return;
  if (status.state !== "finished") {
    Object.assign(status, { state: "stopped", goodput: null });
    return;
  }
  for (const worker of status.workers.filter(({ state }) => state !== "evicted")) {
    Object.assign(worker, { state: "offline", idle_reason: "The run is finished." });
  }
  for (const stage of status.stages) {
    Object.assign(stage, { live_worker_count: 0, active_worker_count: 0 });
  }
}

async function fetchReply(url) {
  try {
    const response = await fetch(url, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    return response.ok ? await response.json() : null;
  } catch {
    return null;
  }
}

// With `wait`, the server delays its reply, so a request is open when the coordinator exits.
async function pollStatus(url) {
  const reply = await fetchReply(url);
  if (reply && !reply.is_closing) pollStatus("api/status?wait");
  else setTimeout(pollStatus, RETRY_INTERVAL_MS, "api/status");
  hasExited = reply?.is_closing ?? hasExited;
  if (reply?.is_closing) markStopped(reply);
  if (isDisplayable(reply)) {
    displayedReply = reply;
    renderPanels();
  }
  const isFinished = displayedReply?.status.state === "finished";
  mainElement.classList.toggle("stale", reply !== displayedReply && !isFinished);
  renderHeader(reply, displayedReply, hasExited);
}

window.addEventListener("resize", renderPanels);
getElement("loss-range").addEventListener("change", renderPanels);
getElement("held-out-range").addEventListener("change", renderPanels);
getElement("worker-filter").addEventListener("input", renderPanels);
window.addEventListener("popstate", renderPanels);
// These links load nothing, so they also work after the coordinator's exit.
mainElement.addEventListener("click", (event) => {
  const link = event.target.closest("a[data-view]");
  if (!link || event.ctrlKey || event.metaKey || event.shiftKey) return;
  event.preventDefault();
  history.pushState(null, "", link.href);
  renderPanels();
  scrollTo(0, 0);
});
mainElement.addEventListener("click", ({ target }) => {
  const query = target.closest("[data-filter]")?.dataset.filter;
  if (query === undefined) return;
  getElement("worker-filter").value = query;
  renderPanels();
  getElement("worker-filter").closest(".panel").scrollIntoView({ block: "nearest" });
});
pollStatus("api/status");
