"""A flow that relays each hand-off in token chunks, through the verifiers and the workers.

`HandOff` messages and tasks carry chunk keys. A result is joined and inspected as a whole after its
last chunk, and `Seal` follows as in `Flow`, so a flagged microbatch is never admitted. A microbatch
is dropped if its worker fails after a part of its result was handed on.
"""

from dataclasses import dataclass, field
from typing import Any

from stagewise.model.chunk_operations import list_chunk_keys
from stagewise.protocol.trusted import Direction, HandOff
from stagewise.verifier.flow import Flow, _TaskResult
from stagewise.verifier.work_items import WorkItem


@dataclass(eq=False)
class _Stream:
    """One pass of one microbatch. Payloads are by chunk index, and inputs are in arrival order."""

    direction: Direction
    work: WorkItem
    inputs: dict[int, bytes] = field(default_factory=dict)
    results: dict[int, bytes] = field(default_factory=dict)
    relayed_count: int = 0
    is_finite: bool = True
    is_suspended: bool = False
    """The worker failed or declined, so new chunks are only stored."""


class StreamingFlow(Flow):
    """Runs both passes of one attempt with `compression.chunk_count` chunks in each hand-off."""

    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self._chunks = self._tasks.chunks
        self._streams: dict[tuple[Direction, int], _Stream] = {}

    def _create_first_hand_off(self) -> HandOff:
        plan = self._plan
        keys = list_chunk_keys(range(len(plan.tokens)), self._chunks.count)
        chunks = [chunk for tokens in plan.tokens for chunk in self._chunks.split_payload(tokens)]
        return HandOff(plan.attempt, plan.stage_index, Direction.FORWARD, keys, chunks)

    def _accept_hand_off(self, hand_off: HandOff) -> list[int]:
        direction, started = hand_off.direction, []
        for key, payload in zip(hand_off.microbatches, hand_off.payloads, strict=True):
            index, chunk = divmod(key, self._chunks.count)
            if (stream := self._streams.get((direction, index))) is None:
                stream = self._streams[direction, index] = self._create_stream(direction, index)
                started.append(index)
            stream.inputs[chunk] = payload
            self._dispatch_chunks(stream, [chunk])
        return started

    def _create_stream(self, direction: Direction, index: int) -> _Stream:
        if direction is Direction.FORWARD:
            labels = self._plan.labels[index] if self._layout.is_last else b""
            self._shares.work_items[index] = WorkItem(index, b"", labels, self._shares.draw_link())
        return _Stream(direction, self._shares.work_items[index])

    def _dispatch_chunks(self, stream: _Stream, chunks: list[int]) -> None:
        if not stream.is_suspended:
            for chunk in chunks:
                coroutine = self._run_chunk(stream, stream.work, chunk)
                self._worker_tasks.append(self._group.create_task(coroutine))

    async def _run_chunk(self, stream: _Stream, work: WorkItem, chunk: int) -> None:
        result, is_forward = None, stream.direction is Direction.FORWARD
        if self._shares.pool.is_active(work.link):
            result = await self._tasks.request_chunk(work, is_forward, chunk, stream.inputs[chunk])
        if stream.work is not work or stream.is_suspended:
            return
        if result is None:
            await self._reassign_stream(stream)
        elif not result and (is_forward or not self._layout.is_first):
            self._drop_stream(stream)
        else:
            stream.results[chunk] = result
            self._relay_chunks(stream)

    async def _reassign_stream(self, stream: _Stream) -> None:
        work = stream.work
        self._shares.pool.deactivate_link(work.link)
        if stream.relayed_count:
            self._drop_stream(stream)
            return
        stream.is_suspended, copies = True, None
        if stream.direction is Direction.FORWARD:
            copies = [WorkItem(work.microbatch, b"", work.labels, self._shares.draw_link())]
        while copies is None:
            copies = await self._shares.redo_forward([work], self._shares.draw_link())
        if not copies:
            self._drop_stream(stream)
            return
        stream.work = self._shares.work_items[work.microbatch] = copies[0]
        stream.is_suspended, stream.results = False, {}
        self._dispatch_chunks(stream, list(stream.inputs))

    def _drop_stream(self, stream: _Stream) -> None:
        stream.is_suspended = True
        self._inbox.put(stream.direction, _TaskResult([stream.work], []))

    def _relay_chunks(self, stream: _Stream) -> None:
        """Hand on the results that are next in order. Nothing follows a non-finite chunk."""
        direction, count, codecs = stream.direction, self._chunks.count, self._chunks.codecs
        is_forward = direction is Direction.FORWARD
        is_finite = codecs.is_output_finite if is_forward else codecs.is_input_gradient_finite
        has_neighbour = not (self._layout.is_last if is_forward else self._layout.is_first)
        for chunk in range(count)[::direction][stream.relayed_count :]:
            if (result := stream.results.get(chunk)) is None:
                return
            stream.relayed_count += 1
            stream.is_finite = stream.is_finite and has_neighbour and is_finite(result)
            if stream.is_finite:
                key, target = stream.work.microbatch * count + chunk, self._layout.stage_index
                self._send(
                    HandOff(self._plan.attempt, target + direction, direction, [key], [result])
                )
        self._finish_stream(stream)

    def _finish_stream(self, stream: _Stream) -> None:
        work = stream.work
        task, result = (
            self._chunks.join_chunks([payloads[chunk] for chunk in range(self._chunks.count)])
            for payloads in (stream.inputs, stream.results)
        )
        if stream.direction is Direction.FORWARD:
            work.input, work.output = task, result
        else:
            work.output_gradient, work.input_gradient = task, result
        self._inbox.put(stream.direction, _TaskResult([work], [work]))

    def _hand_on(self, direction: Direction, work_items: list[WorkItem]) -> None:
        """Start the backward pass at the last stage. `_relay_chunks` has sent all other results."""
        if direction is Direction.FORWARD and self._layout.is_last:
            for work in work_items:
                if self._tasks.codecs.is_output_finite(work.output):
                    keys = list_chunk_keys([work.microbatch], self._chunks.count)[::-1]
                    address = (self._plan.attempt, self._layout.stage_index, Direction.BACKWARD)
                    self._send(HandOff(*address, keys, [b""] * len(keys)))
