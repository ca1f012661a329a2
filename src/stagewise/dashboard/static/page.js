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
// A leader's status is never older than the displayed one, even if its lease has ended, as at exit.
function isDisplayable(reply) {
  if (!reply?.status) return false;
  return isFromLeader(reply) || !displayedReply || !isFromLeader(displayedReply);
}

function isFromLeader({ status }) {
  return status.is_current || status.leader_unix_time !== null;
}

// The last reply of a coordinator that stops before the run's end.
function markStopped(reply) {
  if (!reply.status || reply.status.state === "finished") return;
  Object.assign(reply.status, { state: "stopped", goodput: null });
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
mainElement.addEventListener("click", ({ target }) => {
  const query = target.closest("[data-filter]")?.dataset.filter;
  if (query === undefined) return;
  getElement("worker-filter").value = query;
  renderPanels();
  getElement("worker-filter").closest(".panel").scrollIntoView({ block: "nearest" });
});
pollStatus("api/status");
