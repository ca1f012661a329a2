"""Has each result measured in the process that holds it."""

import asyncio
import math
from collections import Counter

from stagewise.detection.hand_offs.inspector import MAX_BASELINE_MICROBATCHES, Inspector
from stagewise.detection.hand_offs.observation import Observation
from stagewise.protocol.base import Done
from stagewise.protocol.relay import (
    LoadInspector,
    Observations,
    Observe,
    Passes,
    StoredPayload,
    StorePayload,
)
from stagewise.protocol.trusted import Direction
from stagewise.relay.observations import (
    decode_observations,
    encode_inspector,
    observe_backward,
    observe_forward,
)
from stagewise.verifier.relays.handle import RelayHandle
from stagewise.verifier.tasks import StageTasks
from stagewise.verifier.work_items import WorkItem, list_observations

MAX_PART_COUNT = 256
"""Other requests to a relay wait behind one part of the inspector's tables."""


class Observer:
    """The measurements of one attempt. The inspector must have loaded its sketcher."""

    def __init__(self, tasks: StageTasks, inspector: Inspector) -> None:
        self._tasks = tasks
        self._payloads = tasks.payloads
        self._inspector = inspector
        self._counts = Counter[tuple[int, Direction]]()
        self._relayed: set[WorkItem] = set()
        """Their forward observations lack what only a backward one needs."""

    async def send_inspector(self) -> None:
        """Each relay gets some parts and fetches the others, so this link carries them once."""
        payloads, references = self._payloads, []
        buffers = encode_inspector(self._inspector)
        size = max(sum(map(len, buffers)) // MAX_PART_COUNT, self._tasks.codecs.hand_off_size)
        parts = (
            StorePayload(payloads.attempt, memoryview(buffer)[start : start + size])
            for buffer in buffers
            for start in range(0, len(buffer), size)
        )
        relays = list(payloads.relays.values())
        while calls := [
            payloads.call_relay(relay, part, StoredPayload)
            for relay, part in zip(relays, parts, strict=False)
        ]:
            references += [reply.reference for reply in await asyncio.gather(*calls)]
        request = LoadInspector(payloads.attempt, references)
        await asyncio.gather(*(payloads.call_relay(relay, request, Done) for relay in relays))

    async def observe_results(self, direction: Direction, work_items: list[WorkItem]) -> None:
        """Set the observation of each result in `direction`."""
        groups: dict[RelayHandle | None, list[WorkItem]] = {}
        for work in work_items:
            holder = self._payloads.find_holder([work.results[direction].payload, work.input])
            groups.setdefault(holder, []).append(work)
        calls = [self._observe_group(direction, *item) for item in groups.items()]
        await (calls[0] if len(calls) == 1 else asyncio.gather(*calls))

    async def _observe_group(
        self, direction: Direction, relay: RelayHandle | None, work_items: list[WorkItem]
    ) -> None:
        worker_ids = [work.results[direction].worker_id for work in work_items]
        passes = [_describe_passes(work, direction) for work in work_items]
        if relay is None:
            passes = await self._payloads.resolve_references(passes)
            observations = await self._tasks.hand_off_host.run_blocking(
                self._observe_locally, direction, work_items, worker_ids, passes
            )
        else:
            self._relayed.update(work_items)
            needs_rows = [self._needs_rows(worker_id, direction) for worker_id in worker_ids]
            request = Observe(self._tasks.attempt, direction, worker_ids, passes, needs_rows)
            reply = await self._payloads.call_relay(relay, request, Observations)
            observations = decode_observations(reply.content)
        for work, observation in zip(work_items, observations, strict=True):
            work.results[direction].observation = observation

    def _observe_locally(
        self,
        direction: Direction,
        work_items: list[WorkItem],
        worker_ids: list[int],
        passes: list[Passes],
    ) -> list[Observation]:
        arguments = self._inspector, self._tasks.codecs, worker_ids, passes
        if direction is Direction.FORWARD:
            return observe_forward(*arguments)
        if self._relayed.isdisjoint(work_items):
            return observe_backward(*arguments, list_observations(work_items, Direction.FORWARD))
        return observe_backward(*arguments, observe_forward(*arguments))

    def _needs_rows(self, worker_id: int, direction: Direction) -> bool:
        self._counts[worker_id, direction] += 1
        worker_count = max(1, len(self._payloads.assignments))
        max_count = math.ceil(MAX_BASELINE_MICROBATCHES / worker_count)
        return self._counts[worker_id, direction] <= max_count


def _describe_passes(work: WorkItem, direction: Direction) -> Passes:
    forward = work.microbatch, work.input, work.labels, work.output
    if direction is Direction.FORWARD:
        return Passes(*forward, b"", b"")
    return Passes(*forward, work.output_gradient, work.input_gradient)
