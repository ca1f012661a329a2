"""Polls the verifiers, and decides which of them are healthy."""

import asyncio
import math
import statistics
from collections import deque
from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass, field
from typing import TypeVar

from stagewise.coordinator.forwarding import LinkForwarder
from stagewise.coordinator.interruptions import PROBATION_STEP_COUNT, InterruptionCounter
from stagewise.coordinator.lost_time import MOVE_SECONDS_RATIO, LostTimeMeter
from stagewise.coordinator.placement import ClusterView, choose_excluded_verifiers
from stagewise.coordinator.slowness import Slowness, SlownessMonitor
from stagewise.coordinator.throughput import estimate_step_seconds
from stagewise.coordinator.verifier_backoff import VerifierBackoff, decode_backoff
from stagewise.coordinator.worker_access import WorkerAccessMonitor
from stagewise.protocol.base import RequestError
from stagewise.protocol.records import Placement
from stagewise.protocol.trusted import Capacity, Poll, VerifierReport
from stagewise.storage.ledger_state import LedgerState
from stagewise.transport.peers import Peers

Result = TypeVar("Result")

POLL_SECONDS = 0.2
MIN_FAILOVER_SECONDS = 5 * POLL_SECONDS
"""A healthy verifier can be silent for two poll intervals, which must be under half of this."""
LATENCY_SAMPLE_COUNT = 50
# On an overloaded cluster every verifier answers slowly, and the timeout grows with the median.
LATENCY_RATIO = 4
# Machines fail independently, so several that fall silent within this many timeouts are probably
# overloaded. Their stages would overload the others too. See journal/overloaded-verifiers.md.
OVERLOAD_TIMEOUT_COUNT = 15
MAX_SILENCE_RATIO = 8
# A verifier may get its stages back after it has been healthy for this many timeouts.
STABLE_TIMEOUT_COUNT = 3
WORKER_ACCESS_TIMEOUT_COUNT = 5
LAG_TIMEOUT_COUNT = 10
DEPARTURE_SECONDS = 90.0
"""Within this time, each live worker of a failed verifier asks another one for its owner."""


@dataclass
class _VerifierHealth:
    report: VerifierReport | None = None
    silent_seconds: float = 0.0
    is_disconnected: bool = True
    """Whether it has never replied, or has closed the connection, as when its process exits."""
    seconds_since_delay: float = math.inf
    """Since the start of its last silence of half of `failover_seconds` on an open connection."""
    is_timed_out: bool = False
    responsive_seconds: float = 0.0
    """The time since the verifier was last silent for half of the timeout."""
    catch_up_seconds: float = 0.0
    """The time for which the verifier has reported a ledger that is not current."""
    lag_seconds: float = 0.0
    """The time for which its ledger has been behind the leader's without growing."""
    idle_seconds: float = 0.0
    """Since the oldest attempt last waited for a stage that the verifier holds."""
    healthy_seconds: float = 0.0
    unhealthy_seconds: float = 0.0
    backoff: VerifierBackoff = field(default_factory=VerifierBackoff)
    seconds_since_slowness: float = math.inf
    latencies: deque[float] = field(default_factory=lambda: deque(maxlen=LATENCY_SAMPLE_COUNT))


class HealthMonitor:
    """Silence is counted in timer ticks, so a pause of the coordinator fails no verifier."""

    def __init__(
        self,
        peers: Peers,
        verifiers: list[str],
        failover_seconds: float,
        machines: Mapping[str, str] | None = None,
    ) -> None:
        failover_seconds = max(failover_seconds, MIN_FAILOVER_SECONDS)
        self._machines = machines
        self._peers = peers
        self._failover_seconds = failover_seconds
        self._timeout_seconds = failover_seconds
        self._verifiers = {name: _VerifierHealth() for name in verifiers}
        self._unreachable_peers: dict[str, str] = {}
        """By verifier that is excluded for a failed link, the other end of that link."""
        self.forwarded_links: list[tuple[str, str]] = []
        """The failed links of which the run needs both ends."""
        self.can_exclude: Callable[[Collection[str]], bool] = lambda names: True
        """Whether all stages can leave these verifiers."""
        self.describe_postponement: Callable[[str], str | None] = lambda name: None
        """Returns why the ledger ignores this verifier on purpose, if it does."""
        self._placements: Sequence[Placement] = ()
        self.plan_placements: Callable[[], Sequence[Placement]] = lambda: self._placements
        """Returns the placements that follow from `get_view`."""
        self._step_seconds: float | None = None
        """The usual step time."""
        self._slowness, self._recent_slowness = SlownessMonitor(), SlownessMonitor()
        """Of the last step, and of the last second."""
        self._lost_time = LostTimeMeter()
        self._interruptions = InterruptionCounter(verifiers)
        self._step_count = 0
        self._slow_holders: dict[str, Slowness] = {}
        """The slow verifiers that count as failed, until their stages have moved."""
        self._worker_access = WorkerAccessMonitor(WORKER_ACCESS_TIMEOUT_COUNT * failover_seconds)
        self._changed = asyncio.Event()
        self.last_capacities: dict[str, Capacity] = {}
        """Includes the unhealthy verifiers, which keep their stages if no other can take over."""
        self.ledger_length = 0
        self.activity = ""
        """Sent with each poll, for the volunteers."""

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            for name in self._verifiers:
                group.create_task(self._poll_verifier(name))
            forwarder = LinkForwarder(self._peers, group)
            while True:
                await asyncio.sleep(POLL_SECONDS)
                self._advance_timers()
                forwarder.set_links(self.forwarded_links)
                self.notify()

    def notify(self) -> None:
        """Make `wait_until` evaluate its condition again."""
        self._changed.set()

    async def wait_until(self, condition: Callable[[], Result | None]) -> Result:
        """Return the first true value of `condition`."""
        while not (result := condition()):
            self._changed.clear()
            await self._changed.wait()
        return result

    def record_progress(self, state: LedgerState, awaited_stages: Collection[int]) -> None:
        """Call it every `POLL_SECONDS`, with the stages for which the oldest attempt waits."""
        self._placements, self._step_count = state.placements, state.committed_step_count
        self._step_seconds = estimate_step_seconds(state.recent_steps)
        awaited_names = {name for key in awaited_stages for name in state.placements[key].holders}
        for name, health in self._verifiers.items():
            health.idle_seconds = (
                0.0 if name in awaited_names else health.idle_seconds + POLL_SECONDS
            )
        stages = (item for report in self.get_reports() for item in report.stages.items())
        self._lost_time.advance_time(
            POLL_SECONDS,
            state.placements,
            state.committed_step_count,
            self._step_seconds,
            awaited_stages,
            {index: stage.usage for index, stage in stages if stage.usage},
        )

    def get_report(self, name: str) -> VerifierReport | None:
        return self._verifiers[name].report

    def get_reports(self) -> list[VerifierReport]:
        return [health.report for health in self._verifiers.values() if health.report is not None]

    def find_fault(self, name: str) -> str | None:
        """Return why the verifier must not hold a stage, or None if it may."""
        fault = self._find_machine_fault(name)
        if fault is None and name in self._unreachable_peers:
            return f"the link between {name} and {self._unreachable_peers[name]} has failed"
        if fault is None and name in self._slow_holders:
            return self._slow_holders[name].describe()
        return fault

    def find_warning(self, name: str) -> str | None:
        """Like `find_fault`, but also for a recent failure, and for slowness without a remedy."""
        if (fault := self.find_fault(name)) is not None:
            return fault
        failure, slowness = self._verifiers[name].backoff.failure, self._slowness.get_slowness(name)
        if slowness and self._lost_time.has_lost_move_cost(name):
            return f"{slowness.describe()}, and no faster verifier can take over"
        return failure or (slowness and slowness.describe())

    def find_access_fault(self, name: str) -> str | None:
        if indices := self._worker_access.list_unreachable_stages(name):
            return f"the workers of stage {indices[0]} cannot reach {name}"
        return None

    def describe_silence(self, name: str) -> str | None:
        """Like `find_fault`, but already after the silence that an operator would notice."""
        health = self._verifiers.get(name)
        if health is not None and health.silent_seconds > 5 * POLL_SECONDS:
            return f"its verifier, {name}, has not answered for {health.silent_seconds:.0f} s"
        return self.find_fault(name)

    def count_waiting_workers(self, stage_index: int, owner: str) -> int | None:
        """Return the live workers of a stage whose `owner` has failed, once that is known."""
        health = self._verifiers.get(owner)
        if health is None or health.unhealthy_seconds < DEPARTURE_SECONDS:
            return None
        statements = (item for report in self.get_reports() for item in report.lost_owners)
        worker_ids = {item.worker_id for item in statements if item.stage_index == stage_index}
        if health.report and (stage := health.report.stages.get(stage_index)):
            worker_ids.update(worker.worker_id for worker in stage.workers)
        return len(worker_ids)

    def get_healthy(self) -> list[str]:
        return [name for name in self._verifiers if self.find_fault(name) is None]

    def get_view(self, machines: Mapping[str, str]) -> ClusterView:
        """Return the input of `place_stages`. `machines` has the host of each verifier."""
        reports = {name: self.get_report(name) for name in self.get_healthy()}
        failed = [name for name in reports if self._verifiers[name].backoff.failure]
        failed.sort(key=lambda name: -self._verifiers[name].backoff.seconds_since_failure)
        slow_names = filter(self._slowness.get_slowness, reports)
        failed += [name for name in slow_names if not (name in failed or self._is_holder(name))]
        owners = {placement.owner for placement in self._placements}
        for slowness in self._slow_holders.values():
            standbys = [name for name in reports if name not in failed and name not in owners]
            failed += [name for name in standbys if not self._slowness.is_faster(name, slowness)]
        return ClusterView(
            machines,
            capacities={
                name: report.capacity if report and report.is_current else None
                for name, report in reports.items()
            },
            stable=[name for name in reports if self._is_stable(name) and name not in failed],
            declined_stages={
                name: [*item.declined_stages, *self._worker_access.list_unreachable_stages(name)]
                for name, item in reports.items()
                if item
            },
            recently_failed=failed,
            unwritable={
                name: item.capacity
                for name in self._verifiers
                if (item := self.get_report(name)) and item.capacity and item.disk_error
                if item.is_current and item.ledger_error is None
            },
        )

    def _is_stable(self, name: str) -> bool:
        """A return is optional, so any recent sign of slowness postpones it."""
        health, step_seconds = self._verifiers[name], self._step_seconds or 0.0
        seconds = self._interruptions.compute_return_delay(name, step_seconds)
        is_slow = health.seconds_since_slowness < PROBATION_STEP_COUNT * step_seconds
        if (is_slow or self._recent_slowness.was_slow(name)) and not self._is_holder(name):
            return False
        return health.healthy_seconds > max(seconds, STABLE_TIMEOUT_COUNT * self._failover_seconds)

    def _find_machine_fault(self, name: str) -> str | None:
        health = self._verifiers.get(name)
        if health is None:
            return f"{name} is no longer in cluster.verifiers"
        if health.is_timed_out:
            return f"{name} has not answered for {health.silent_seconds:.0f} s"
        if health.report is not None and health.report.disk_error is not None:
            return f"{name} cannot write to its disk: {health.report.disk_error}"
        if health.report is not None and health.report.ledger_error is not None:
            return f"{name} cannot write its ledger: {health.report.ledger_error}"
        if health.report is not None and health.report.failure is not None:
            return f"{name} has failed repeatedly: {health.report.failure}"
        if health.catch_up_seconds > self._timeout_seconds:
            return self.describe_postponement(name) or (
                f"{name} has not caught up with the ledger in {health.catch_up_seconds:.0f} s"
            )
        if health.lag_seconds > LAG_TIMEOUT_COUNT * self._timeout_seconds:
            return f"{name} has stored no new ledger record in {health.lag_seconds:.0f} s"
        return None

    def _exclude_for_failed_links(self) -> None:
        """A link has failed if it was silent for the timeout while both its ends answered polls."""
        reports = {
            name: health.report
            for name, health in self._verifiers.items()
            if health.report is not None and health.responsive_seconds > self._timeout_seconds
        }
        failed_links = [
            (name, peer)
            for name, report in reports.items()
            for peer, seconds in report.peer_silent_seconds.items()
            if peer in reports and seconds > max(map(self._compute_reply_timeout, (name, peer)))
        ]

        def get_exclusion_cost(name: str) -> tuple[int, float]:
            """An excluded verifier has the lowest cost, so the choice does not alternate."""
            stage_count = len(reports[name].stages) if name in reports else 0
            return stage_count, self._verifiers[name].healthy_seconds

        candidates = [name for name in self._verifiers if self._find_machine_fault(name) is None]
        candidates.sort(key=get_exclusion_cost)
        sources: dict[int, list[str]] = {}
        for name in candidates:
            if (report := self.get_report(name)) and report.capacity and report.is_current:
                for stage_index in report.capacity.loadable_stages:
                    sources.setdefault(stage_index, []).append(name)
        self._unreachable_peers = {}  # `can_exclude` reads the view without exclusions.
        excluded = choose_excluded_verifiers(
            failed_links, candidates, self._machines, sources.values(), self.can_exclude
        )
        # One late poll must not end the forwarding, because that refuses the open attempts.
        failed_links += filter(self._is_link_silent, self.forwarded_links)
        self.forwarded_links = [
            link
            for link in sorted({(min(link), max(link)) for link in failed_links})
            if all(name in candidates and name not in excluded for name in link)
            if not any(self.can_exclude([*excluded, name]) for name in link)
        ]
        self._unreachable_peers = excluded

    def _compute_reply_timeout(self, name: str) -> float:
        """A process that runs for a fraction of the time replies that much later."""
        monitors = self._slowness, self._recent_slowness
        fraction = min(monitor.get_running_fraction(name) for monitor in monitors)
        seconds = self._failover_seconds / max(fraction, 1 / MAX_SILENCE_RATIO)
        return max(self._timeout_seconds, seconds)

    def _compute_silence_timeout(self, name: str) -> float:
        """The wait for a slow verifier's reply ends once it has cost as much as a move."""
        move_seconds = MOVE_SECONDS_RATIO * (self._step_seconds or 0.0)
        return max(self._timeout_seconds, min(self._compute_reply_timeout(name), move_seconds))

    def _is_holder(self, name: str) -> bool:
        return any(name in placement.holders for placement in self._placements)

    def _exclude_slow_holders(self) -> None:
        """An exclusion refuses the open attempts. That ends the load, and so must not end it."""
        performances = {
            name: health.report.performance
            for name, health in self._verifiers.items()
            if health.report and health.report.performance and not self._find_machine_fault(name)
        }
        period_seconds = max(self._failover_seconds, self._step_seconds or math.inf)
        items = self._verifiers.items()
        idle_names = [name for name, health in items if health.idle_seconds > period_seconds]
        self._slowness.update(performances, self._placements, idle_names)
        recent = {
            name: report.recent_performance
            for name, health in self._verifiers.items()
            if (report := health.report) and report.recent_performance
            if not self._find_machine_fault(name)
        }
        self._recent_slowness.update(recent, self._placements)
        slow_names = [name for name, health in self._verifiers.items() if health.backoff.slowness]
        previous, self._slow_holders = self._slow_holders, {}
        for name in filter(self._is_holder, self._verifiers):
            if self._slowness.was_slow(name):
                self._lost_time.record_slowness(name)
            finding = self._recent_slowness.get_last_finding(name)
            self._lost_time.record_speed(name, finding.relative_speed if finding else 1.0)
            is_silent = self._verifiers[name].is_timed_out
            is_costly = is_silent or self._lost_time.has_lost_move_cost(name)
            slowness = self._slowness.get_slowness(name) if is_costly else None
            if slowness := previous.get(name) or slowness:
                self._slow_holders[name] = slowness
                planned = self.plan_placements()
                if not self._slowness.is_improvement(
                    slowness, self._placements, planned, slow_names
                ):
                    del self._slow_holders[name]

    def _is_link_silent(self, link: tuple[str, str]) -> bool:
        return any(
            report.peer_silent_seconds.get(peer, 0.0) > self._failover_seconds
            for name, peer in (link, link[::-1])
            if (report := self.get_report(name))
        )

    def _adopt_reported_silence(self) -> None:
        """A verifier that failed together with the previous leader needs no second timeout."""
        for report in self.get_reports():
            for name, seconds in report.peer_silent_seconds.items():
                health = self._verifiers.get(name)
                if health and not health.latencies and health.silent_seconds > POLL_SECONDS:
                    health.silent_seconds = max(health.silent_seconds, seconds)

    def _apply_timeouts(self) -> None:
        """A verifier that may only be busy gets `failover_seconds` for each delayed machine."""
        delayed_machines = set()
        for name, health in self._verifiers.items():
            health.seconds_since_delay += POLL_SECONDS
            if not health.is_disconnected and health.silent_seconds > self._failover_seconds / 2:
                health.seconds_since_delay = health.silent_seconds
            if health.seconds_since_delay < OVERLOAD_TIMEOUT_COUNT * self._failover_seconds:
                delayed_machines.add(self._machines[name] if self._machines else name)
        busy_seconds = min(len(delayed_machines), MAX_SILENCE_RATIO) * self._failover_seconds
        for name, health in self._verifiers.items():
            seconds = max(self._compute_silence_timeout(name), busy_seconds)
            if health.is_disconnected:
                seconds = self._timeout_seconds * self._interruptions.is_restart_awaited(name)
            health.is_timed_out |= health.silent_seconds > seconds
        items = self._verifiers.items()
        lost_names = [name for name, item in items if item.is_disconnected or item.is_timed_out]
        holders = list(filter(self._is_holder, self._verifiers))
        self._interruptions.update(lost_names, holders, self._step_count)

    def _find_congestion(self, name: str) -> Slowness | None:
        """A link on which polls time out seems repaired as soon as its stages have left."""
        health, finding = self._verifiers[name], self._recent_slowness.get_last_finding(name)
        is_silent = health.is_timed_out and not health.is_disconnected
        return finding if is_silent and finding and finding.resource == "link" else None

    def _advance_backoffs(self) -> None:
        reports = {name: item.report for name, item in self._verifiers.items() if item.report}
        self._worker_access.advance_time(reports, POLL_SECONDS)
        for name, health in self._verifiers.items():
            has_failed = health.report is not None and health.report.failure is not None
            failure = self.find_fault(name) if has_failed else self.find_access_fault(name)
            backoff = health.backoff
            if slowness := self._slow_holders.get(name) or self._find_congestion(name):
                failure = f"{name} has lost its stages, because {slowness.describe_cause()}"
            elif backoff.slowness and health.report and health.report.disk_error:
                backoff.clear_failure()  # The probe will show the repair.
            if failure:
                backoff.record_failure(failure, slowness, self._step_seconds or 0.0)
            backoff.seconds_since_failure += POLL_SECONDS
            health.seconds_since_slowness += POLL_SECONDS
            if not self._find_machine_fault(name) and self._slowness.get_slowness(name):
                health.seconds_since_slowness = 0.0
            is_slow = backoff.slowness and not self._slowness.is_faster(name, backoff.slowness)
            if backoff.seconds_since_failure > backoff.duration_seconds and not is_slow:
                backoff.clear_failure()

    def _advance_timers(self) -> None:
        peaks = [max(health.latencies, default=0.0) for health in self._verifiers.values()]
        self._timeout_seconds = self._failover_seconds + LATENCY_RATIO * statistics.median_low(
            peaks
        )
        for health in self._verifiers.values():
            if health.silent_seconds < self._timeout_seconds / 2:
                health.responsive_seconds += POLL_SECONDS
            else:
                health.responsive_seconds = 0.0
            health.silent_seconds += POLL_SECONDS
            if health.report is not None:
                catch_up_seconds = health.catch_up_seconds + POLL_SECONDS
                health.catch_up_seconds = 0.0 if health.report.is_current else catch_up_seconds
                is_behind = health.report.ledger_length < self.ledger_length
                health.lag_seconds = health.lag_seconds + POLL_SECONDS if is_behind else 0.0
        self._adopt_reported_silence()
        self._apply_timeouts()
        self._exclude_for_failed_links()
        self._exclude_slow_holders()
        self._advance_backoffs()
        for name, health in self._verifiers.items():
            if self.find_fault(name) is None:
                health.healthy_seconds += POLL_SECONDS
                health.unhealthy_seconds = 0.0
            else:
                health.healthy_seconds = 0.0
                health.unhealthy_seconds += POLL_SECONDS

    async def _poll_verifier(self, name: str) -> None:
        health, loop = self._verifiers[name], asyncio.get_running_loop()
        while True:
            start_time = loop.time()
            names = [key for key, item in self._verifiers.items() if not item.is_timed_out]
            poll = Poll(
                self.activity,
                self._step_seconds or 0.0,
                self._slowness.delays_workers(name),
                self._slowness.get_utilization(name),
                max(map(self._compute_reply_timeout, names), default=0.0),
                health.backoff.encode_state() if health.latencies else None,
            )
            try:
                async with asyncio.timeout(2 * self._compute_silence_timeout(name)):
                    report = await self._peers.call(name, poll, VerifierReport, channel="health")
            except TimeoutError:
                health.report = None
                self._peers.disconnect(name)
            except (ConnectionError, RequestError):
                # After a reboot, a call on another channel would wait for the next keepalive.
                if health.report is not None:
                    health.is_disconnected = True
                    self._peers.disconnect(name)
                health.report = None
            else:
                if health.report is None or report.ledger_length != health.report.ledger_length:
                    health.lag_seconds = 0.0
                if not health.latencies:
                    health.backoff = decode_backoff(report.backoff)
                health.report, health.silent_seconds = report, 0.0
                health.is_disconnected = health.is_timed_out = False
                if report.capacity is not None and report.is_current:
                    self.last_capacities[name] = report.capacity
                health.latencies.append(min(loop.time() - start_time, self._failover_seconds))
                self.notify()
            await asyncio.sleep(POLL_SECONDS)
