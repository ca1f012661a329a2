// Polls api/status and renders the page from each reply.

import { getElement } from "./elements.js";
import { renderHeader } from "./header.js";
import { renderLossChart, renderStages, renderSummary, renderTimeCharts } from "./panels.js";
import { renderEvictions, renderVolunteers } from "./workers.js";

const RETRY_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 10000;

const mainElement = document.querySelector("main");
// The reply that the panels show. It is retained while the coordinator is down or does not lead.
let displayedReply = null;

function renderPanels() {
  mainElement.hidden = displayedReply === null;
  if (displayedReply === null) return;
  const { status } = displayedReply;
  renderSummary(status);
  renderStages(status);
  renderLossChart(displayedReply);
  renderTimeCharts(displayedReply);
  renderEvictions(displayedReply);
  renderVolunteers(status);
}

// A restarted coordinator reports its own copy of the ledger until it has reached a quorum.
function isDisplayable(reply) {
  if (!reply?.status) return false;
  return reply.status.is_current || displayedReply?.status.is_current !== true;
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
  if (isDisplayable(reply)) {
    displayedReply = reply;
    renderPanels();
  }
  const isFinished = displayedReply?.status.state === "finished";
  mainElement.classList.toggle("stale", reply !== displayedReply && !isFinished);
  renderHeader(reply, displayedReply);
}

window.addEventListener("resize", renderPanels);
getElement("loss-range").addEventListener("change", renderPanels);
getElement("worker-filter").addEventListener("input", renderPanels);
getElement("stages").addEventListener("click", ({ target }) => {
  if (target.dataset.workerId === undefined) return;
  getElement("worker-filter").value = `worker ${target.dataset.workerId}`;
  getElement("worker-filter").scrollIntoView({ block: "nearest" });
  renderPanels();
});
pollStatus("api/status");
