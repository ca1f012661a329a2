"""Sends one phase's requests to the stages' owners, and turns any failure into a refusal."""

import asyncio
from collections.abc import Sequence
from typing import Any

from stagewise.coordinator.health import HealthMonitor
from stagewise.protocol.base import RequestError
from stagewise.protocol.status import Stall
from stagewise.protocol.trusted import Abort, FinishAudits, Plan, Prepare, Reduce, StageMessage
from stagewise.storage.ledger import Ledger
from stagewise.transport.connection import Reply
from stagewise.transport.peers import Peers

AWAITED_WORK = {
    Plan: "the forward and backward passes",
    Reduce: "the uploads and audits",
    Prepare: "the optimizer step and its storage",
    FinishAudits: "the audits of a refusal",
    Abort: "the storage of a refusal",
}


class AttemptRefusedError(Exception):
    """The attempt cannot commit."""

    def __init__(self, stage_index: int | None, cause: str) -> None:
        super().__init__(cause)
        self.stall = Stall(stage_index, cause)


class StageCaller:
    """Calls the stages of one attempt, whose placements are fixed."""

    def __init__(self, peers: Peers, health: HealthMonitor, ledger: Ledger) -> None:
        self._peers = peers
        self._health = health
        self._ledger = ledger
        self._placements = ledger.state.placements
        self.pending_requests: dict[int, StageMessage] = {}
        """By stage index, the request that has no reply yet."""

    async def call_stages(
        self, requests: Sequence[StageMessage], reply_type: type[Reply]
    ) -> list[Reply]:
        """Return all replies. A failed call, or a failed holder of a stage, refuses the attempt."""
        calls = [asyncio.ensure_future(self._call_stage(item, reply_type)) for item in requests]
        replies = asyncio.gather(*calls)
        try:
            await self.wait_unless_failed(replies, [item.stage_index for item in requests])
            return replies.result()
        finally:
            replies.add_done_callback(lambda future: future.cancelled() or future.exception())
            for call in calls:
                call.cancel()

    async def wait_unless_failed(
        self, future: asyncio.Future[Any], stage_indices: Sequence[int]
    ) -> None:
        """Return once `future` is done. A failed holder of these stages refuses the attempt."""
        watching = asyncio.ensure_future(self._watch_holders(stage_indices))
        try:
            await asyncio.wait([future, watching], return_when=asyncio.FIRST_COMPLETED)
            if not future.done():
                raise watching.result()
        finally:
            watching.cancel()

    async def call_reachable_stages(
        self, requests: Sequence[StageMessage], default: Reply
    ) -> list[Reply]:
        """Return all replies, with `default` for each stage at which `call_stages` would fail."""

        async def call_stage(request: StageMessage) -> Reply:
            try:
                return (await self.call_stages([request], type(default)))[0]
            except AttemptRefusedError:
                return default

        return await asyncio.gather(*map(call_stage, requests))

    def describe_wait(self, age_seconds: float) -> Stall:
        """Return the stall of an attempt that has been open for `age_seconds`."""
        cause = f"the oldest attempt has been open for {age_seconds:.0f} s, and waits for "
        if not (indices := sorted(self.pending_requests)):
            return Stall(None, cause + "the coordinator's data or ledger")
        cause += AWAITED_WORK.get(type(self.pending_requests[indices[0]]), "a verifier's reply")
        if len(indices) == 1:
            return Stall(indices[0], cause)
        return Stall(None, f"{cause} at stages {', '.join(map(str, indices))}")

    async def _call_stage(self, request: StageMessage, reply_type: type[Reply]) -> Reply:
        owner = self._placements[request.stage_index].owner
        self.pending_requests[request.stage_index] = request
        try:
            return await self._peers.call(owner, request, reply_type)
        except RequestError as error:
            raise AttemptRefusedError(request.stage_index, error.detail) from error
        except ConnectionError as error:
            cause = f"its verifier, {owner}, is unreachable: {error}"
            raise AttemptRefusedError(request.stage_index, cause) from error
        finally:
            self.pending_requests.pop(request.stage_index, None)

    async def _watch_holders(self, stage_indices: Sequence[int]) -> AttemptRefusedError:
        def find_refusal() -> AttemptRefusedError | None:
            placements = {index: self._placements[index] for index in stage_indices}
            holders = [(index, placement.owner) for index, placement in placements.items()]
            holders += [(index, item.backup) for index, item in placements.items() if item.backup]
            for stage_index, name in holders:
                if (fault := self._health.find_fault(name)) is not None:
                    return AttemptRefusedError(stage_index, fault)
            for stage_index, placement in placements.items():
                if placement != self._ledger.state.placements[stage_index]:
                    return AttemptRefusedError(stage_index, "the stage has moved")
            return None

        return await self._health.wait_until(find_refusal)
