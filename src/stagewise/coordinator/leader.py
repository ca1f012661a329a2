"""One term of a leading coordinator: enrol workers, place stages, and run attempts."""

import asyncio
import contextlib
import dataclasses
import logging
from collections import Counter
from collections.abc import Collection

from stagewise.config import RunConfig
from stagewise.coordinator.attempt import Attempt
from stagewise.coordinator.capacity import (
    find_pin_shortage,
    find_settings_shortage,
    has_larger_footprint,
)
from stagewise.coordinator.copies import list_missing_copies
from stagewise.coordinator.copy_check import CopyCheck
from stagewise.coordinator.deferred_records import DeferredRecords
from stagewise.coordinator.disk_reserve import DiskReserves
from stagewise.coordinator.health import POLL_SECONDS, HealthMonitor
from stagewise.coordinator.initialization import create_initialization, find_checkpoint_conflicts
from stagewise.coordinator.placement import (
    PlacementPlan,
    can_keep_two_copies,
    can_place_without,
    find_machine_shortage,
    place_stages,
)
from stagewise.coordinator.public_text import hide_private_text
from stagewise.coordinator.rebalancing import compute_typical_uplink
from stagewise.coordinator.registry import WorkerRegistry
from stagewise.coordinator.snapshots import create_release, find_due_adoption
from stagewise.coordinator.status import estimate_max_attempt_seconds, estimate_min_attempt_seconds
from stagewise.coordinator.strikes import StrikeRecorder
from stagewise.coordinator.window import AttemptWindow
from stagewise.data.sampler import Sampler
from stagewise.protocol.records import (
    Assignment,
    Initialization,
    Placement,
    Settings,
    SnapshotAdoption,
    SnapshotRelease,
)
from stagewise.protocol.settings import SettingValues, apply_stored_settings, get_shared_settings
from stagewise.protocol.status import DIVERGENCE_PREFIX, REFUSED_SETTINGS_PREFIX, RunState, Stall
from stagewise.protocol.trusted import StageReport
from stagewise.storage.errors import RecordError, RunEndedError
from stagewise.storage.footprint import estimate_current_footprints, estimate_footprint
from stagewise.storage.ledger import Ledger
from stagewise.storage.quorum import Quorum
from stagewise.storage.settings import select_latest_config, validate_settings
from stagewise.training.schedule import compute_depth
from stagewise.transport.host import Host
from stagewise.transport.peers import Peers

logger = logging.getLogger(__name__)

# Refusals are how attackers get evicted, so the first ones are not delayed.
FREE_REFUSAL_COUNT = 20
MAX_REFUSAL_DELAY_SECONDS = 2.0
# Of the even spacing of attempts. Below 1, so that the spacing itself never sets the pace.
MIN_SPACING_FRACTION = 0.8
FAILOVER_CAUSE = "a failed verifier is back or replaced, and no step has committed since"
# An attempt that is overdue by this much is a stall, even if no rule knows the cause.
UNEXPLAINED_STALL_SECONDS = 10.0
MAX_FIRST_STEP_SECONDS = 120.0
CAPACITY_TIMEOUT_SECONDS = 30.0


class Leader:
    """Runs until the ledger raises `LeadershipLostError`."""

    def __init__(
        self, host: Host, config: RunConfig, ledger: Ledger, peers: Peers, sampler: Sampler
    ) -> None:
        self._host = host
        self.start_unix_time = host.get_unix_time()
        self._config = select_latest_config(ledger.state.settings, config)
        self._pending_config: RunConfig | None = None
        """The run file's, while the stages' holders are not known to have room for it."""
        current = ledger.state.resolve_config(self._config)
        if ledger.state.settings and has_larger_footprint(current, self._config, ledger.state):
            self._config, self._pending_config = current, self._config
        self.deferred_records = DeferredRecords(
            ledger, lambda: self._health.wait_until(self._find_failover_placements)
        )
        self._ledger = ledger
        self._peers = peers
        self.strikes = StrikeRecorder(host, ledger)
        self._sampler = sampler
        self._machines = Quorum(config.cluster, ledger.state.topology.locations).machines
        self._health = HealthMonitor(
            peers, list(self._machines), config.cluster.failover_seconds, self._machines
        )
        self._health.can_exclude = self._can_exclude
        self._health.describe_postponement = ledger.describe_postponement
        self._health.plan_placements = lambda: self._plan_placements().placements
        self.drained_names: Counter[str] = Counter()
        """The verifiers whose stages move away, each with the number of requests for that."""
        self._refusal: Stall | None = None
        self._registry = WorkerRegistry(
            ledger, host.random, self._list_stage_reports, host.get_unix_time
        )
        self._refusal_count = 0
        self._failover_attempt_count = 0
        """The attempts that were opened before the last failover or restart of a verifier."""
        self._retry_time = 0.0
        self._attempt_end_time = asyncio.get_running_loop().time()
        self._window = AttemptWindow(self._record_attempt_end)
        ledger.has_open_attempts = lambda: self._window.can_commit
        # Reports from before the last refusal or assignment say nothing about the next attempt.
        self._required_ledger_length = ledger.state.length

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(self._ledger.run_replication())
            group.create_task(self._health.run())
            group.create_task(self._enrol_workers())
            for name in self._machines:
                group.create_task(self.strikes.record_strikes(self._peers, name))
            await self._run_attempts(group)

    def get_run_state(self) -> RunState:
        state = self._ledger.state
        config = self._config if self.find_file_shortage() else self._pending_config or self._config
        if state.succession or state.committed_step_count >= config.training.step_count:
            return "finished"
        if state.is_paused and not self._window:
            return "paused"
        if not (stalls := self.find_stalls()):
            return "training"
        if stalls[0].cause.startswith(DIVERGENCE_PREFIX):
            return "diverged"
        return "starting" if state.attempt_count == 0 else "stalled"

    def find_stalls(self) -> list[Stall]:
        """Return why no step commits. A refusal counts until a commit or an overdue attempt."""
        if (cause := self._ledger.stall_cause) is not None:
            # It comes first, because no stage can move or be served without the ledger.
            return [Stall(None, cause), *self._add_shortages(self._find_unready_stages())]
        now, oldest = asyncio.get_running_loop().time(), self._window.oldest
        allowed_seconds = estimate_max_attempt_seconds(self._ledger.state.recent_steps)
        # Within a healthy step of minutes, a worker or a verifier can be silent for seconds.
        if oldest and not self._refusal and now < oldest.start_time + allowed_seconds:
            return []
        stalls = self._add_shortages(self._find_unready_stages())
        stall = oldest.find_stall(self._list_stage_reports()) if oldest else None
        max_seconds = (allowed_seconds or MAX_FIRST_STEP_SECONDS) + UNEXPLAINED_STALL_SECONDS
        # After a slowdown, overlapped attempts exceed `max_seconds` although steps commit.
        if oldest and now > max(oldest.start_time, self._attempt_end_time) + max_seconds:
            # The last refusal explains no wait, but a divergence determines the run's state.
            has_diverged = self._refusal and self._refusal.cause.startswith(DIVERGENCE_PREFIX)
            if not has_diverged and None in (self._refusal, oldest.refusal):
                stall = stall or oldest.describe_wait()
        stall = stall or self._refusal
        if not oldest and now > self._attempt_end_time + UNEXPLAINED_STALL_SECONDS:
            stall = stall or self._find_lagging_owner(self._required_ledger_length)
        return stalls or ([stall] if stall else [])

    def list_faults(self) -> list[str]:
        """Return the faults of the verifiers, also after their stages moved, and missing copies."""
        faults = filter(None, map(self._health.find_warning, self._machines))
        reports = {name: self._health.get_report(name) for name in self._machines}
        forwarded = [
            f"the link between {first} and {second} has failed, and the coordinator forwards it"
            for first, second in self._health.forwarded_links
        ]
        missing_copies = list_missing_copies(self._ledger.state, reports.get)
        shortage = self.find_file_shortage()
        settings = [REFUSED_SETTINGS_PREFIX + shortage] if shortage else []
        return [*settings, *faults, *forwarded, *missing_copies]

    def find_file_shortage(self) -> str | None:
        """Return why the run keeps the ledger's settings, although the run file's are newer."""
        config = self._pending_config
        return None if config is None else self._find_settings_shortage(config)

    def has_pending_settings(self) -> bool:
        if self._pending_config is not None:
            return self.find_file_shortage() is None
        state = self._ledger.state
        return not state.settings or state.resolve_config(self._config) != self._config

    async def check_settings(self, values: SettingValues) -> None:
        """Raise `RecordError` if `values` are invalid, or exceed a verifier's memory or disk."""
        state = self._ledger.state
        validate_settings(state.model, state.settings, values)
        requested = apply_stored_settings(self._config, values)
        if has_larger_footprint(self._config, requested, state):
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(CAPACITY_TIMEOUT_SECONDS):
                    await self._health.wait_until(lambda: not self._list_unmeasured_holders())
            if names := ", ".join(self._list_unmeasured_holders()):
                raise RecordError(f"these settings need more capacity, and {names} reported none")
        if shortage := self._find_settings_shortage(requested):
            raise RecordError(shortage)

    def find_pin_shortage(self) -> str | None:
        """Return what a verifier lacks for one more pinned step."""
        return find_pin_shortage(self._config, self._ledger.state, self._health.last_capacities)

    async def check_removal(self, names: Collection[str]) -> None:
        """Raise `RecordError` unless the run could continue if `names` failed now."""

        def list_measured_names() -> list[str]:
            capacities = self._health.get_view(self._machines).exclude_verifiers(names).capacities
            return [] if None in capacities.values() else list(capacities)

        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(CAPACITY_TIMEOUT_SECONDS):
                await self._health.wait_until(list_measured_names)
        healthy, state = list_measured_names(), self._ledger.state
        quorum = Quorum(self._config.cluster, state.topology.locations)
        if len(healthy) < 2 or not quorum.can_confirm(healthy):
            raise RecordError(
                f"without {', '.join(names)}, only {len(healthy)} verifiers are healthy, and the "
                f"change needs {max(quorum.majority, 2)} on two machines. Start or add verifiers "
                "first, or remove fewer at a time."
            )
        if not self._can_exclude(names):
            raise RecordError(
                f"the other verifiers lack the memory or the disk space for the stages of "
                f"{', '.join(names)}. Add a verifier first."
            )

    def is_drained(self, names: Collection[str], copy_check: CopyCheck) -> bool:
        """Return whether other verifiers hold every stage, each with two complete copies."""
        state = self._ledger.state
        if any(name in names for item in state.placements for name in item.holders):
            return False
        reports = {name: self._health.get_report(name) for name in self._machines}
        # The listings show a disk that was lost after the check.
        return copy_check.poll_completion() and not list_missing_copies(state, reports.get)

    def get_stage_report(self, stage_index: int) -> StageReport | None:
        placements = self._ledger.state.placements
        if not placements or placements[stage_index].owner not in self._machines:
            return None
        report = self._health.get_report(placements[stage_index].owner)
        return report.stages.get(stage_index) if report else None

    def _find_settings_shortage(self, requested: RunConfig) -> str | None:
        state, cluster = self._ledger.state, self._health.get_view(self._machines)
        cluster = dataclasses.replace(cluster, capacities=self._health.last_capacities)
        return find_settings_shortage(state.resolve_config(self._config), requested, state, cluster)

    def _list_unmeasured_holders(self) -> list[str]:
        """A failed holder's stages move, so its unknown capacity blocks nothing for long."""
        return sorted(self._list_holders() - self._health.last_capacities.keys())

    def _can_apply_pending_config(self) -> bool:
        return self._pending_config is not None and not (
            self._list_unmeasured_holders() or self.find_file_shortage()
        )

    async def _record_settings(self) -> None:
        if (values := get_shared_settings(self._config)) != self._ledger.state.settings:
            await self._ledger.append(Settings(values, applies_retention=True))
            self._required_ledger_length = self._ledger.state.length

    async def _run_attempts(self, group: asyncio.TaskGroup) -> None:
        if self._pending_config is None:
            await self._record_settings()
        while True:
            await self._wait_until_ready()
            state, training = self._ledger.state, self._config.training
            self._sampler.follow_periods(state.data_periods)
            uplink = compute_typical_uplink(self._list_stage_reports())
            plan = self._window.plan_attempt(state, self._config, uplink)
            held_out_count = min(plan.held_out_count, self._sampler.held_out_sample_count)
            plan = plan._replace(held_out_count=held_out_count)
            context = (self._host, self._config, self._ledger, self._peers, self._health)
            self._window.open_attempt(Attempt(*context, self.strikes, self._sampler, plan), group)
            if (depth := compute_depth(training, plan.id.step)) > 1:
                # Attempts that start together would compete for the same links at every stage.
                seconds = estimate_min_attempt_seconds(state.recent_steps)
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(MIN_SPACING_FRACTION * seconds / depth):
                        await self._health.wait_until(lambda: not self._window.can_commit)

    def _record_attempt_end(self, refusal: Stall | None) -> None:
        if refusal and self._ledger.state.attempt_count <= self._failover_attempt_count:
            refusal = Stall(refusal.stage_index, FAILOVER_CAUSE)
        self._refusal, self._refusal_count = refusal, self._refusal_count + 1 if refusal else 0
        now = self._attempt_end_time = asyncio.get_running_loop().time()
        if refusal is not None:
            self._required_ledger_length = self._ledger.state.length
            delay_seconds = max(0, self._refusal_count - FREE_REFUSAL_COUNT) * POLL_SECONDS
            self._retry_time = now + min(delay_seconds, MAX_REFUSAL_DELAY_SECONDS)
        self._health.notify()

    async def _wait_until_ready(self) -> None:
        """Move stages off failed verifiers until every stage can run an attempt."""
        while True:
            await self._health.wait_until(self._can_proceed)
            if self.deferred_records:
                await self.deferred_records.append_records()
                if (config := self._ledger.state.resolve_config(self._config)) != self._config:
                    self._config, self._pending_config = config, None
                self._required_ledger_length = self._ledger.state.length
                if self.deferred_records and (placements := self._find_failover_placements()):
                    await self._assign_stages(placements)
                continue
            if self._pending_config and not self._window and self._can_apply_pending_config():
                self._config, self._pending_config = self._pending_config, None
                await self._record_settings()
                continue
            if record := self._create_initialization() or self._create_snapshot_record():
                await self._ledger.append(record)
                continue
            if (placements := self._find_new_placements()) is None:
                if not self._registry.has_due_moves:
                    return
                async with self.strikes.strike_lock:
                    if await self._registry.move_workers(self._config):
                        self._required_ledger_length = self._ledger.state.length
                continue
            await self._assign_stages(placements)

    async def _assign_stages(self, placements: tuple[Placement, ...]) -> None:
        logger.info("assigning stages to %s", [placement.owner for placement in placements])
        is_failover = self._find_failover_placements() is not None
        await self._ledger.append(Assignment(placements))
        if is_failover:
            self._record_failover()
        self._required_ledger_length = self._ledger.state.length

    def _record_failover(self) -> None:
        """While the fault lasts, the unready stages name it. A refusal's cause would outlast it."""
        self._window.end_recovery()
        self._failover_attempt_count = self._ledger.state.attempt_count + len(self._window)
        self._refusal = self._refusal and Stall(self._refusal.stage_index, FAILOVER_CAUSE)

    def _can_proceed(self) -> bool:
        """A record that changes what attempts depend on waits until none is open.

        A failover is earlier, so that the stage's load overlaps the audits of the refused attempts.
        """
        if self.deferred_records or self._can_apply_pending_config():
            return not self._window
        if self._find_new_placements():
            return not (self._window.can_commit if self._has_faulty_holder() else self._window)
        if self._create_initialization() or self._create_snapshot_record():
            return True
        if self._registry.has_due_moves:
            # The reports must include the strikes of the last attempt.
            return not self._window and self._has_current_reports(self._ledger.state.length)
        return self._is_ready()

    def _plan_placements(self) -> PlacementPlan:
        state = self._ledger.state
        footprints = estimate_current_footprints(self._config, state)
        for index, placement in enumerate(state.placements):
            # The contributors of the last commit may have left during the stall.
            if (count := self._health.count_waiting_workers(index, placement.owner)) is not None:
                count = max(count, self._config.scheduling.min_worker_count)
                footprint = estimate_footprint(self._config, index, count, len(state.cursors))
                footprints[index] = min(footprints[index], footprint)
        cluster = self._health.get_view(self._machines)
        # If another verifier fails meanwhile, the run may need the drained ones.
        if (drained_names := +self.drained_names) and self._can_exclude(drained_names):
            cluster = cluster.exclude_verifiers(drained_names)
        excess_stages = DiskReserves(self._config, state, cluster).excess_stages
        cluster = dataclasses.replace(cluster, excess_stages=excess_stages)
        return place_stages(state.placements, footprints, cluster)

    def _can_exclude(self, names: Collection[str]) -> bool:
        state, cluster = self._ledger.state, self._health.get_view(self._machines)
        footprints = estimate_current_footprints(self._config, state)
        return can_place_without(names, state.placements, footprints, cluster)

    def _find_new_placements(self) -> tuple[Placement, ...] | None:
        placements = self._plan_placements().placements
        return None if placements == self._ledger.state.placements else placements

    def _find_failover_placements(self) -> tuple[Placement, ...] | None:
        """Like `_find_new_placements`, but only while a holder of a stage has a fault."""
        return self._find_new_placements() if self._has_faulty_holder() else None

    def _list_holders(self) -> set[str]:
        return {name for item in self._ledger.state.placements for name in item.holders}

    def _has_faulty_holder(self) -> bool:
        return any(map(self._health.find_fault, self._list_holders()))

    def _has_disconnected_holder(self) -> bool:
        return None in map(self._health.get_report, self._list_holders() & self._machines.keys())

    def _is_ready(self) -> bool:
        state = self._ledger.state
        training, step = self._config.training, state.committed_step_count + len(self._window)
        if (
            state.is_paused
            or step >= training.step_count
            or len(self._window) >= compute_depth(training, step)
            or self._window.is_recovering
            or asyncio.get_running_loop().time() < self._retry_time
        ):
            return False
        return not self._find_unready_stages() and self._has_current_reports(
            self._required_ledger_length
        )

    def _create_initialization(self) -> Initialization | None:
        reports = self._list_stage_reports()
        return create_initialization(self._ledger.state, reports, self._config.model.checkpoint)

    def _create_snapshot_record(self) -> SnapshotAdoption | SnapshotRelease | None:
        if self._window:
            return None
        state, stages = self._ledger.state, self._list_stage_reports()
        adoption = find_due_adoption(state, stages, lambda: self.get_run_state() == "stalled")
        return adoption or create_release(state, stages, self._health.get_reports())

    def _find_start_stalls(self) -> list[Stall]:
        """Later, capacity gates only moves, so that other programs cannot stop a working run."""
        state, reports = self._ledger.state, self._list_stage_reports()
        if state.attempt_count == 0:
            owners = [placement.owner for placement in state.placements]
            footprints = estimate_current_footprints(self._config, state)
            cluster = self._health.get_view(self._machines)
            for index, owner in enumerate(owners):
                if shortage := find_machine_shortage(owner, owners, footprints, cluster):
                    return [Stall(index, f"its verifier, {owner}, {shortage}")]
        return find_checkpoint_conflicts(state, reports, self._config.model.checkpoint)

    def _find_unready_stages(self) -> list[Stall]:
        placements = self._ledger.state.placements
        if not placements:
            return [Stall(None, "waiting for the verifiers")]
        if stalls := self._find_start_stalls():
            return stalls
        causes = [self._find_stall_cause(index, item) for index, item in enumerate(placements)]
        stalls = [Stall(index, cause) for index, cause in enumerate(causes) if cause is not None]
        stalls = stalls or [
            Stall(index, f"no second copy: {fault}")
            for index, placement in enumerate(placements)
            if (fault := self._find_backup_fault(placement))
        ]
        cluster = self._health.get_view(self._machines)
        reserves = DiskReserves(self._config, self._ledger.state, cluster)
        return stalls or reserves.find_stalls(self._list_stage_reports())

    def _find_backup_fault(self, placement: Placement) -> str | None:
        if placement.backup is None:
            return "no backup verifier is assigned" if len(self._machines) > 1 else None
        if not can_keep_two_copies((placement.owner, placement.backup), self._machines):
            return f"{placement.owner} and {placement.backup} share one machine"
        return self._health.find_fault(placement.backup)

    def _add_shortages(self, stalls: list[Stall]) -> list[Stall]:
        shortages = self._plan_placements().shortages if stalls else {}
        return [
            Stall(index, f"{stall.cause}; no verifier can take over: {shortages[index]}")
            if (index := stall.stage_index) is not None and index in shortages
            else stall
            for stall in stalls
        ]

    def _find_stall_cause(self, stage_index: int, placement: Placement) -> str | None:
        if (silence := self._health.describe_silence(placement.owner)) is not None:
            return silence
        if (report := self.get_stage_report(stage_index)) is None:
            owner_report = self._health.get_report(placement.owner)
            shortage = owner_report and owner_report.declined_stages.get(stage_index)
            return f"its verifier, {placement.owner}, {shortage or 'is not serving it yet'}"
        return report.stall_cause and (
            self._health.find_access_fault(placement.owner) or report.stall_cause
        )

    def _has_current_reports(self, ledger_length: int) -> bool:
        return self._find_lagging_owner(ledger_length) is None

    def _find_lagging_owner(self, ledger_length: int) -> Stall | None:
        for index, placement in enumerate(self._ledger.state.placements):
            report = self._health.get_report(placement.owner)
            if report is None or report.ledger_length < ledger_length:
                return Stall(index, f"its verifier, {placement.owner}, lacks recent ledger records")
        return None

    def _list_stage_reports(self) -> list[StageReport | None]:
        return list(map(self.get_stage_report, range(self._config.model.stage_count)))

    async def _enrol_workers(self) -> None:
        while True:
            await asyncio.sleep(POLL_SECONDS)
            self._health.ledger_length = self._ledger.state.length
            oldest = self._window.oldest
            awaited_stages = oldest.list_awaited_stages() if oldest else []
            self._health.record_progress(self._ledger.state, awaited_stages)
            self._health.activity = self._describe_activity()
            self._registry.update_census(self._config)
            if self._has_disconnected_holder():  # It may restart, and keep its stages.
                self._record_failover()
            with contextlib.suppress(RunEndedError):  # The next phase does both.
                if not self._window:  # An open attempt records evictions where they refuse no step.
                    await self.strikes.record_due_evictions()
                reports = self._health.get_reports()
                if applications := [item for report in reports for item in report.applications]:
                    await self._registry.enrol_workers(applications)

    def _describe_activity(self) -> str:
        run_state = self.get_run_state()
        if run_state in ("finished", "paused"):
            return f"the run is {run_state}"
        if run_state == "training":
            return ""
        stall = self.find_stalls()[0]
        location = "the run" if stall.stage_index is None else f"stage {stall.stage_index}"
        return f"waiting for {location}: {hide_private_text(stall.cause, self._peers.cluster)}"
