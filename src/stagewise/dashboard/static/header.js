// The state badge, and the notices above the panels.

import {
  createElement,
  createText,
  formatCount,
  formatDuration,
  formatTime,
  getElement,
  updateChildren,
} from "./elements.js";

const DISMISSED_KEY = "stagewise.dismissedTakeover";
const DIVERGENCE_REMEDY =
  "Correct the settings with `stagewise configure`. `stagewise rollback` restores earlier weights.";

function createNotice(kind, heading, lines) {
  return createElement(
    "div",
    { class: `notice ${kind}` },
    createElement("strong", {}, heading),
    ...lines.map((line) => createText("", line)),
  );
}

function describeStatus({ state, stalls, warnings, committed_step_count, reload_cause }) {
  const notices = [];
  if (stalls.length) {
    const lines = stalls.map(({ stage_index, cause }) =>
      stage_index === null ? cause : `Stage ${stage_index}: ${cause}`,
    );
    if (state === "diverged") lines.push(DIVERGENCE_REMEDY);
    const heading =
      { starting: "Waiting to start", reloading: `Applying ${reload_cause}` }[state] ??
      `Step ${formatCount(committed_step_count)} cannot commit`;
    notices.push(createNotice(state, heading, lines));
  }
  if (warnings.length) notices.push(createNotice("degraded", "The run is degraded", warnings));
  return { state: state === "training" && warnings.length ? "degraded" : state, notices };
}

// `reply` is null if the last request failed. `displayed` is the reply that the panels show.
function describeState(reply, displayed, hasExited) {
  if (displayed?.status.state === "finished" && (hasExited || reply === null)) {
    return { state: "finished", notices: [] };
  }
  if (reply && reply === displayed && !hasExited) return describeStatus(reply.status);
  const age = displayed ? [`The panels show the run at ${formatTime(displayed.unix_time)}.`] : [];
  const describeOutage = (state, heading, ...lines) => ({
    state,
    notices: [createNotice(state, heading, [...lines, ...age])],
  });
  if (hasExited) {
    return describeOutage("stopped", "This coordinator was stopped");
  }
  if (reply === null) {
    return describeOutage("disconnected", "The coordinator does not respond", "Reconnecting.");
  }
  if (reply.status) {
    const causes = reply.status.stalls.map((stall) => stall.cause);
    const action = reply.status.leader_unix_time === null ? "take the lead" : "confirm its lead";
    return describeOutage("stalled", `This coordinator cannot ${action}`, ...causes);
  }
  if (reply.other_leader) {
    return describeOutage(
      "standby",
      `This coordinator is a standby of ${reply.other_leader}`,
      `The dashboard of ${reply.other_leader} shows the run. This page continues after a failover.`,
    );
  }
  const hasRestarted = displayed && displayed.start_unix_time !== reply.start_unix_time;
  return describeOutage(
    "unknown",
    hasRestarted ? "The coordinator has restarted" : "This coordinator knows of no leader",
    "It takes the lead unless another coordinator has it. No step commits without a leader.",
  );
}

function formatDetails({ status, unix_time }, isLive) {
  const details = [
    `run ${status.run_id}`,
    `${status.leader ?? "no leader"}, epoch ${status.epoch}`,
  ];
  if (status.discarded_step_count) {
    details.push(`${formatCount(status.discarded_step_count)} steps rolled back`);
  }
  const { step, unix_time: commitTime } = status.recent_steps.at(-1) ?? {};
  if (commitTime !== undefined) {
    const age = formatDuration(Math.max(1, Math.round(unix_time - commitTime)));
    const time = isLive ? `${age} ago` : `at ${formatTime(commitTime)}`;
    details.push(`step ${formatCount(step)} committed ${time}`);
  }
  return details.join(" · ");
}

// The notice stays until the viewer dismisses it, also across reloads.
function renderTakeover({ run_id, epoch, leader, leader_unix_time }) {
  const [notice, identity] = [getElement("takeover"), `${run_id}/${epoch}`];
  notice.hidden =
    epoch <= 1 || leader_unix_time === null || localStorage.getItem(DISMISSED_KEY) === identity;
  updateChildren("takeover-text", [
    `${leader} took the lead at ${formatTime(leader_unix_time)}, in epoch ${epoch}.`,
  ]);
  notice.querySelector("button").onclick = () => {
    localStorage.setItem(DISMISSED_KEY, identity);
    notice.hidden = true;
  };
}

export function renderHeader(reply, displayed, hasExited) {
  const { state, notices } = describeState(reply, displayed, hasExited);
  updateChildren("run-state", [state]);
  getElement("run-state").className = `badge ${state}`;
  document.title = `${state} · stagewise`;
  updateChildren("notices", notices);
  if (displayed === null) return;
  updateChildren("run-details", [formatDetails(displayed, reply === displayed && !hasExited)]);
  renderTakeover(displayed.status);
}
