"""The flow of one attempt through one stage: dispatch, gate, hand on, seal.

Each direction is one pass. A finite result moves on at once, and is inspected afterwards. The
neighbour's `Seal` follows its last hand-off and names the microbatches that are still untainted.
This stage then evaluates exactly those, as one cohort, and seals in turn. Verdicts are thus reached
in path order, only the first flag on a path is blamed, and sealing overlaps the flow.
"""

import asyncio
import math
import statistics
from collections.abc import Callable, Coroutine
from dataclasses import dataclass
from typing import Any

from stagewise.detection.hand_offs.observation import Flag
from stagewise.protocol.base import RequestError
from stagewise.protocol.trusted import Direction, FlowReport, HandOff, Plan, Seal
from stagewise.verifier.attempt.shares import NO_MEMORY_CAUSE, Shares
from stagewise.verifier.attempt.tasks import TensorRequest
from stagewise.verifier.attempt.upload_requests import UploadRequests
from stagewise.verifier.attempt.work_items import WorkItem, describe_hops

MIN_NEIGHBOUR_STALL_SECONDS = 3.0
MAX_MAGNITUDES = {Direction.FORWARD: 2.0**48, Direction.BACKWARD: 2.0**24}
"""Honest devices disagree on whether the norm of a much larger activation overflows. A larger
input gradient could overflow the weight gradients of honest workers at every earlier stage."""


@dataclass
class _TaskResult:
    """The tasks of `finished` have ended. Those not in `returned` were declined."""

    finished: list[WorkItem]
    returned: list[WorkItem]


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


Sender = Callable[[HandOff | Seal], asyncio.Future[Any] | None]
"""Delivers a message to the stage that it addresses. The future, if any, confirms a `Seal`."""


class Flow:
    """Runs both passes of one attempt."""

    def __init__(
        self,
        plan: Plan,
        shares: Shares,
        upload_requests: UploadRequests,
        inbox: Inbox,
        send: Sender,
    ) -> None:
        self._layout = shares.tasks.codecs.layout
        self._plan = plan
        self._shares = shares
        self._tasks = shares.tasks
        self._upload_requests = upload_requests
        self._inbox = inbox
        self._send = send
        self._flags: dict[int, int] = {}
        self._drop_count = 0
        self.problem: str | None = None
        """Set if a worker declined tasks, and its peers have not confirmed a divergence."""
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
            self._inbox.put(Direction.FORWARD, HandOff(*address, microbatches, plan.tokens))
            self._inbox.put(Direction.FORWARD, Seal(*address, microbatches))
        total_count = len(plan.sample_ids) + plan.held_out_count
        self._shares.scheduled_held_out = list(range(len(plan.sample_ids), total_count))
        self._upload_requests.begin_flow(total_count)
        async with self._group:
            self._group.create_task(self._run_forward_pass())
            passed = await self._run_pass(Direction.BACKWARD)
            for task in self._worker_tasks:  # Only tasks of tainted microbatches can remain.
                task.cancel()
        work_items = [self._shares.work_items[index] for index in passed]
        hops = dict(
            zip(passed, await self._tasks.map_batches(describe_hops, work_items), strict=True)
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
        self._upload_requests.record_forward_seal(work_items)

    async def _run_pass(self, direction: Direction) -> list[int]:
        """Return the microbatches that are untainted after this stage in `direction`."""
        untainted = await self._relay_results(direction)
        work_items = [work for index in untainted if (work := self._shares.work_items.get(index))]
        cohort = [work for work in work_items if direction in work.results]
        declined = [work for work in work_items if direction not in work.results]
        if declined:
            self._blame_declined_tasks(direction, declined, cohort)
        passed = self._seal_cohort(direction, cohort)
        dropped = set(untainted).difference(passed)
        self._drop_count += sum(not self._is_held_out(index) for index in dropped)
        return passed

    def _blame_declined_tasks(
        self, direction: Direction, declined: list[WorkItem], cohort: list[WorkItem]
    ) -> None:
        """Give failures, unless all contributors have declined and cannot all be hostile."""
        pool, declining_ids = self._tasks.pool, {work.link.worker_id for work in declined}
        pool.declining_ids |= declining_ids
        replica_hash = self._tasks.replica_hash
        is_unanimous = all(work.link.worker_id in declining_ids for work in cohort)
        if is_unanimous and pool.can_confirm_divergence(declining_ids, replica_hash):
            return
        for work in declined:
            self._tasks.blame.add_failure(work.link.worker_id, [work], direction)
        if not is_unanimous or not pool.can_confirm_divergence(pool.declining_ids, replica_hash):
            worker_id = declined[-1].link.worker_id
            self.problem = f"worker {worker_id} computed values that are not finite"

    async def _relay_results(self, direction: Direction) -> list[int]:
        """Return the microbatches in the neighbour's `Seal`, once their results are inspected."""
        pending: set[int] = set()
        untainted: list[int] | None = None
        uninspected: list[WorkItem] = []
        inspections: list[asyncio.Task[None]] = []
        batch_size = self._tasks.inspection_batch_size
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
                        returned += event.returned
                        pending.difference_update(work.microbatch for work in event.finished)
            self._hand_on(direction, returned)
            if direction is Direction.BACKWARD:
                self._upload_requests.record_backward_results(returned)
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
                labels = self._plan.labels[index] if self._layout.is_last else b""
                link = self._shares.draw_link()
                work_items[index] = WorkItem(index, payload, labels, link, is_held_out=is_held_out)
                if self._layout.is_first:
                    work_items[index].confirmed_operands.add(Direction.FORWARD)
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
        returned = await request(work_items) if link in self._shares.active else None
        if returned is None:
            self._shares.deactivate_link(link)
        else:
            self._inbox.put(direction, _TaskResult(work_items, returned))
        return returned is not None

    async def _inspect_results(self, direction: Direction, work_items: list[WorkItem]) -> None:
        """A backward result can overtake the inspection of its forward result, which it needs."""
        started = self._forward_inspections
        if unstarted := [work for work in work_items if work not in started]:
            has_finished = asyncio.Event()
            started.update(dict.fromkeys(unstarted, has_finished))
            await self._tasks.inspect_results(Direction.FORWARD, unstarted)
            has_finished.set()
        for work in work_items:
            await started[work].wait()
        if direction is Direction.BACKWARD:
            await self._tasks.inspect_results(direction, work_items)

    def _hand_on(self, direction: Direction, work_items: list[WorkItem]) -> None:
        """Send the results that are in range. The seal flags the others."""
        if (target := self._find_target(direction)) is None:
            return
        codecs, limit = self._tasks.codecs, MAX_MAGNITUDES[direction]
        codec = codecs.output if direction is Direction.FORWARD else codecs.hand_off
        for result in (work.results[direction] for work in work_items):
            result.magnitude = codec.measure_magnitude(result.payload)
        work_items = [work for work in work_items if work.results[direction].magnitude < limit]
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
        """Drop the violations. An outlier is committed only if several peers reproduce it."""
        self._tasks.flag_results(direction, cohort)
        results = {work.microbatch: work.results[direction] for work in cohort}
        passed = []
        for microbatch, result in results.items():
            if not result.magnitude < MAX_MAGNITUDES[direction]:
                result.flag = Flag(True, "the payload has a value that is not finite, or too large")
            if result.flag and result.flag.is_violation:
                if not self._is_held_out(microbatch):
                    self._flags[microbatch] = result.worker_id
            elif not self._tasks.pool.detector.is_evicted(result.worker_id):
                passed.append(microbatch)
        self._tasks.violations.add_cohort(direction, cohort)
        if direction is Direction.BACKWARD and passed:
            _compare_magnitudes([self._shares.work_items[index] for index in passed])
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


def _compare_magnitudes(cohort: list[WorkItem]) -> None:
    """Set the `gradient_log_ratio` of each flagged input gradient above the median."""
    results = [work.results[Direction.BACKWARD] for work in cohort]
    median = statistics.median_low(result.magnitude for result in results)
    for work, result in zip(cohort, results, strict=True):
        if result.flag and 0 < median < result.magnitude:
            work.gradient_log_ratio = math.log2(result.magnitude / median)
