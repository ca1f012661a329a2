"""The flow of one attempt through one stage: dispatch, gate, hand on, seal.

Each direction is one pass. A finite result moves on at once, and is inspected afterwards. The
neighbour's `Seal` follows its last hand-off and names the microbatches that are still untainted.
This stage then evaluates exactly those, as one cohort, and seals in turn. Verdicts are thus reached
in path order, only the first flag on a path counts, and sealing overlaps the flow.
"""

import asyncio
from collections.abc import Callable, Coroutine
from dataclasses import dataclass
from typing import Any

from stagewise.protocol.base import RequestError
from stagewise.protocol.relay import FetchPayload
from stagewise.protocol.trusted import Direction, FlowReport, HandOff, Plan, Seal
from stagewise.verifier.attempt.early_uploads import EarlyUploads
from stagewise.verifier.attempt.inspection import Inspection
from stagewise.verifier.attempt.reduction import Reduction
from stagewise.verifier.attempt.rerouting import Rerouting
from stagewise.verifier.attempt.shares import NO_MEMORY_CAUSE, Shares
from stagewise.verifier.tasks import TensorRequest
from stagewise.verifier.work_items import WorkItem, describe_hops

MIN_NEIGHBOUR_STALL_SECONDS = 3.0


@dataclass
class _TaskResult:
    """A worker has returned the results of `work_items`."""

    work_items: list[WorkItem]


_Event = HandOff | Seal | _TaskResult


class Inbox:
    """The events of one attempt. A neighbour's hand-offs can arrive before the `Plan`."""

    def __init__(self) -> None:
        self._queues = {direction: asyncio.Queue[_Event]() for direction in Direction}

    def put(self, direction: Direction, event: _Event) -> None:
        self._queues[direction].put_nowait(event)

    async def take_all(self, direction: Direction) -> list[_Event]:
        queue = self._queues[direction]
        events = [await queue.get()]
        while not queue.empty():
            events.append(queue.get_nowait())
        return events


Sender = Callable[[HandOff | Seal | FetchPayload], asyncio.Future[Any] | None]
"""Delivers a message to the stage that it addresses. The future, if any, has the reply."""


class Flow:
    """Runs both passes of one attempt."""

    def __init__(
        self,
        plan: Plan,
        shares: Shares,
        inspection: Inspection,
        reduction: Reduction,
        inbox: Inbox,
        send: Sender,
    ) -> None:
        self._layout = shares.tasks.codecs.layout
        self._plan = plan
        self._shares = shares
        self._tasks = shares.tasks
        self._inspection = inspection
        self._reduction = reduction
        total_count = len(plan.sample_ids) + plan.held_out_count
        shares.scheduled_held_out = list(range(len(plan.sample_ids), total_count))
        self._early_uploads = EarlyUploads(shares, total_count, reduction.uploads.start_upload)
        self._rerouting = Rerouting(shares, total_count)
        self._inbox = inbox
        self._send = send
        self._flags: dict[int, int] = {}
        self._drop_count = 0
        self.problem: str | None = None
        """Set if microbatches found no worker with memory for them."""
        self.held_out: list[WorkItem] = []
        """The held-out microbatches that passed the forward seal."""
        self.first_arrival_time: float | None = None
        self._seal_times: dict[int, float] = {}
        """By neighbouring stage, when this stage sent a `Seal` that is not confirmed yet."""
        self._group = asyncio.TaskGroup()
        self._worker_tasks: list[asyncio.Task[None]] = []
        self._forward_inspections: dict[WorkItem, asyncio.Event] = {}

    async def run(self) -> FlowReport:
        plan = self._plan
        if self._layout.is_first:
            microbatches = list(range(len(plan.tokens)))
            address = (plan.attempt, plan.stage_index, Direction.FORWARD)
            self._inbox.put(Direction.FORWARD, HandOff(*address, microbatches, [*plan.tokens]))
            self._inbox.put(Direction.FORWARD, Seal(*address, microbatches))
        self._tasks.start_background(self._rerouting.watch_links())
        async with self._group:
            self._group.create_task(self._run_forward_pass())
            try:
                passed = await self._run_pass(Direction.BACKWARD)
            finally:
                self._rerouting.is_flow_running = False
            self._rerouting.release_delayed_shares()
            for task in self._worker_tasks:  # Only tasks of tainted microbatches can remain.
                task.cancel()
        work_items = [self._shares.work_items[index] for index in passed]
        hops = dict(
            zip(passed, await self._inspection.map_batches(describe_hops, work_items), strict=True)
        )
        decisions = self._tasks.pool.detector.get_eviction_decisions()
        return FlowReport(hops, self._flags, decisions, self._drop_count - len(self._flags))

    def find_stall_cause(self) -> str | None:
        """Name a neighbour that the coordinator may still reach, but this verifier does not."""
        for stage_index, send_time in self._seal_times.items():
            seconds = asyncio.get_running_loop().time() - send_time
            if seconds > max(MIN_NEIGHBOUR_STALL_SECONDS, self._shares.pool.flow_seconds):
                return f"the verifier of stage {stage_index} has not answered for {seconds:.0f} s"
        return None

    async def _run_forward_pass(self) -> None:
        passed = await self._run_pass(Direction.FORWARD)
        work_items = [self._shares.work_items[index] for index in passed]
        self.held_out = [work for work in work_items if work.is_held_out]
        self._early_uploads.record_forward_seal(work_items)

    async def _run_pass(self, direction: Direction) -> list[int]:
        """Return the microbatches that are untainted after this stage in `direction`."""
        untainted = await self._relay_results(direction)
        cohort = [work for index in untainted if (work := self._shares.work_items.get(index))]
        passed = self._seal_cohort(direction, cohort)
        dropped = set(untainted).difference(passed)
        self._drop_count += sum(not self._is_held_out(index) for index in dropped)
        return passed

    async def _relay_results(self, direction: Direction) -> list[int]:
        """Return the microbatches in the neighbour's `Seal`, once their results are inspected."""
        pending: set[int] = set()
        untainted: list[int] | None = None
        uninspected: list[WorkItem] = []
        inspections: list[asyncio.Task[None]] = []
        batch_size = self._inspection.batch_size
        while untainted is None or not pending.isdisjoint(untainted):
            returned: list[WorkItem] = []
            for event in await self._inbox.take_all(direction):
                match event:
                    case HandOff():
                        self._accept_hand_off(event)
                        pending.update(self._shares.work_items.keys() & event.microbatches)
                    case Seal():
                        untainted = event.passed
                    case _TaskResult():
                        returned += event.work_items
                        pending.difference_update(work.microbatch for work in event.work_items)
            returned = self._inspection.select_finite_results(direction, returned)
            self._send_results(direction, returned)
            if direction is Direction.BACKWARD:
                self._early_uploads.record_backward_results(returned)
            uninspected += returned
            if len(uninspected) >= batch_size:
                inspections.append(
                    self._group.create_task(self._inspect_results(direction, uninspected))
                )
                uninspected = []
        if uninspected:
            inspections.append(
                self._group.create_task(self._inspect_results(direction, uninspected))
            )
        await asyncio.gather(*inspections)
        return untainted

    def _accept_hand_off(self, hand_off: HandOff) -> None:
        arrivals = zip(hand_off.microbatches, hand_off.payloads, strict=True)
        work_items = self._shares.work_items
        if self.first_arrival_time is None:
            self.first_arrival_time = asyncio.get_running_loop().time()
        if hand_off.direction is Direction.FORWARD:
            for index, payload in arrivals:
                is_held_out = self._is_held_out(index)
                if is_held_out and index >= self._shares.compute_total_limit():
                    del self._shares.scheduled_held_out[index - len(self._plan.sample_ids) :]
                    continue  # It must not displace a training microbatch that arrives later.
                if not self._shares.has_room():
                    self._shares.blame_lowered_limits()
                    self.problem = NO_MEMORY_CAUSE
                    break
                labels = self._plan.labels[index] if self._plan.labels else b""
                link = self._shares.draw_link()
                work_items[index] = WorkItem(index, payload, labels, link, is_held_out=is_held_out)
            self._dispatch_tasks(
                self._run_forward,
                [work_items[index] for index in hand_off.microbatches if index in work_items],
            )
        else:
            for index, payload in arrivals:
                work_items[index].output_gradient = payload
            self._dispatch_tasks(
                self._run_backward, [work_items[index] for index in hand_off.microbatches]
            )

    def _dispatch_tasks(
        self,
        run_task: Callable[[list[WorkItem]], Coroutine[Any, Any, None]],
        work_items: list[WorkItem],
    ) -> None:
        for batch in self._tasks.split_into_batches(work_items):
            self._worker_tasks.append(self._group.create_task(run_task(batch)))

    async def _run_forward(self, work_items: list[WorkItem]) -> None:
        if not await self._run_task(Direction.FORWARD, self._tasks.request_forward, work_items):
            for work in work_items:
                work.link = self._shares.draw_link()
            self._dispatch_tasks(self._run_forward, work_items)

    async def _run_backward(self, work_items: list[WorkItem]) -> None:
        if not await self._run_task(Direction.BACKWARD, self._tasks.request_backward, work_items):
            self._shares.reassign_work(work_items)
            self._dispatch_tasks(self._run_backward, work_items)

    async def _run_task(
        self, direction: Direction, request: TensorRequest, work_items: list[WorkItem]
    ) -> bool:
        """Return whether the worker delivered."""
        link = work_items[0].link
        may_be_sent = self._layout.is_last and direction is Direction.BACKWARD
        if not may_be_sent and self._rerouting.approve_move(link, len(work_items)):
            return False
        if link in self._shares.active and await request(work_items):
            self._inbox.put(direction, _TaskResult(work_items))
            return True
        if not self._rerouting.pop_superseded(work_items):
            self._shares.remove_link(link)
        return False

    async def _inspect_results(self, direction: Direction, work_items: list[WorkItem]) -> None:
        """A backward result can overtake the inspection of its forward result, which it needs."""
        started = self._forward_inspections
        if unstarted := [work for work in work_items if work not in started]:
            has_finished = asyncio.Event()
            started.update(dict.fromkeys(unstarted, has_finished))
            await self._inspection.inspect_results(Direction.FORWARD, unstarted)
            has_finished.set()
        for work in work_items:
            await started[work].wait()
        if direction is Direction.BACKWARD:
            await self._inspection.inspect_results(direction, work_items)

    def _send_results(self, direction: Direction, work_items: list[WorkItem]) -> None:
        if (target := self._find_target(direction)) is None:
            return
        if direction is Direction.BACKWARD:
            payloads = [work.input_gradient for work in work_items]
        else:
            if self._layout.is_last:
                work_items = [work for work in work_items if not work.is_held_out]
            payloads = [b"" if self._layout.is_last else work.output for work in work_items]
        if work_items:
            microbatches = [work.microbatch for work in work_items]
            self._send(HandOff(self._plan.attempt, *target, microbatches, payloads))

    def _seal_cohort(self, direction: Direction, cohort: list[WorkItem]) -> list[int]:
        """Drop the violations. An outlier is committed only if a quorum reproduces it."""
        self._inspection.flag_results(direction, cohort)
        passed, violations = [], []
        for work in cohort:
            if (result := work.results[direction]).is_violation:
                violations.append(work)
                if not work.is_held_out:
                    self._flags[work.microbatch] = result.worker_id
            elif not self._reduction.auditors.is_rejected(result):
                passed.append(work.microbatch)
        self._reduction.audit_dropped_work(violations)
        if (target := self._find_target(direction)) is not None:
            is_forward = target[1] is Direction.FORWARD
            continuing = [index for index in passed if is_forward or not self._is_held_out(index)]
            confirmation = self._send(Seal(self._plan.attempt, *target, continuing))
            if confirmation is not None:
                self._group.create_task(self._confirm_delivery(confirmation, target[0]))
        return passed

    def _is_held_out(self, microbatch: int) -> bool:
        return microbatch >= len(self._plan.sample_ids)

    def _find_target(self, direction: Direction) -> tuple[int, Direction] | None:
        """Return the next stage and direction on the path, which turns at the last stage."""
        stage_index = self._layout.stage_index
        if direction is Direction.FORWARD and self._layout.is_last:
            return stage_index, Direction.BACKWARD
        if direction is Direction.BACKWARD and self._layout.is_first:
            return None
        return stage_index + direction, direction

    async def _confirm_delivery(self, confirmation: asyncio.Future[Any], stage_index: int) -> None:
        self._seal_times[stage_index] = asyncio.get_running_loop().time()
        try:
            await confirmation
        except ConnectionError as error:
            detail = f"cannot reach the verifier of stage {stage_index}: {error}"
            raise RequestError("stalled", detail) from error
        finally:
            del self._seal_times[stage_index]
