"""Sends workers the task of `detection.hand_offs.known_answers`.

Audits confirm any loss on which all workers agree, and the upload checksum does not involve losses.
"""

import asyncio

import torch

from stagewise.codecs.tokens import encode_tokens
from stagewise.detection.hand_offs.known_answers import (
    are_known_losses_right,
    create_known_operands,
)
from stagewise.detection.hand_offs.observation import Flag
from stagewise.detection.worker_states import State
from stagewise.protocol.base import RequestError
from stagewise.protocol.payloads import get_content
from stagewise.protocol.status import DIVERGENCE_PREFIX, REPAIR_ADVICE
from stagewise.protocol.trusted import Direction
from stagewise.storage.blob_progress import cancel_tasks
from stagewise.verifier.attempt.inspection import Inspection
from stagewise.verifier.attempt.shares import Shares
from stagewise.verifier.audits.audit import start_audit
from stagewise.verifier.audits.auditors import Auditors
from stagewise.verifier.scheduling.link import WorkerLink
from stagewise.verifier.work_items import WorkItem

KNOWN_MICROBATCH = 2**31 - 1
"""No plan has this index."""
WRONG_LOSSES_FLAG = Flag(True, "it is wrong for a test input")


class KnownLosses:
    """The test of one attempt. Only a last stage that is not also the first has one."""

    def __init__(self, shares: Shares, auditors: Auditors, inspection: Inspection) -> None:
        self._shares = shares
        self._tasks = shares.tasks
        self._auditors = auditors
        self._inspection = inspection
        self._check: asyncio.Task[None] | None = None
        self._wrong_ids: list[int] = []
        self.right_id: int | None = None
        """The worker whose losses were right, if there is one."""

    def start_check(self) -> None:
        layout = self._tasks.codecs.layout
        if layout.is_last and not layout.is_first:
            self.right_id, self._check = None, asyncio.create_task(self._ask_workers())

    def cancel_check(self) -> None:
        cancel_tasks([self._check] if self._check else [])

    async def wait_for_answer(self) -> None:
        """Also replace the right answer of a worker that was evicted since."""
        while self._check is not None:
            await asyncio.shield(self._check)
            if self.right_id is None or not self._tasks.pool.detector.is_evicted(self.right_id):
                return
            self.start_check()

    def require_right_answer(self) -> None:
        if self._check is not None and self.right_id is None:
            for worker_id in self._wrong_ids:  # Otherwise they could refuse attempts at no cost.
                self._tasks.pool.add_failure(worker_id)
            cause = "no contributor returned the right losses for a test input"
            if self._wrong_ids and self._auditors.problem is None:
                cause = f"{DIVERGENCE_PREFIX}{cause}, and the workers agree"
            raise RequestError("stalled", f"{cause}. {REPAIR_ADVICE}")

    async def _ask_workers(self) -> None:
        """Ask until one is right. Only a quorum blames: the weights can falsify the expectation."""
        shares, detector = self._shares, self._tasks.pool.detector
        used = dict.fromkeys(work.link for work in shares.work_items.values())
        contributors = [link for link in used if link in shares.active]
        self._tasks.host.random.shuffle(contributors)
        contributors.sort(key=lambda link: detector.get_state(link.worker_id) is State.ACTIVE)
        live, self._wrong_ids = shares.pool.list_live_links(self._tasks.replica_hash), []
        for link in dict.fromkeys([*contributors, *live]):
            if self._wrong_ids and link not in used:
                return  # The others only replace silent contributors.
            if detector.is_evicted(link.worker_id) or not (
                work := await self._request_losses(link)
            ):
                continue
            result = work.results[Direction.FORWARD]
            if not await self._tasks.hand_off_host.run_blocking(
                self._are_losses_right, get_content(work.output)
            ):
                result.flag = WRONG_LOSSES_FLAG
            self._inspection.record_flags(link.worker_id, "known losses", {work.microbatch: result})
            if result.flag is None:
                self.right_id = link.worker_id
                return
            self._wrong_ids.append(link.worker_id)
            start_audit(self._auditors, [work], 1)

    async def _request_losses(self, link: WorkerLink) -> WorkItem | None:
        """Return the task with its result, or None if the worker sent none."""
        tasks, run_blocking = self._tasks, self._tasks.hand_off_host.run_blocking
        model = tasks.codecs.layout.model
        inputs, labels = await run_blocking(create_known_operands, model, tasks.attempt.number)
        [payload] = await run_blocking(tasks.codecs.hand_off.encode, torch.from_numpy(inputs))
        work = WorkItem(KNOWN_MICROBATCH, payload, encode_tokens(labels)[0], link, is_held_out=True)
        return work if await tasks.request_forward([work]) else None

    def _are_losses_right(self, payload: bytes) -> bool:
        if not payload:
            return False
        codecs, sketcher = self._tasks.codecs, self._inspection.inspector.load_sketcher()
        operands = create_known_operands(codecs.layout.model, self._tasks.attempt.number)
        [losses] = codecs.decode_outputs([payload]).numpy()
        return are_known_losses_right(codecs.layout.model, sketcher, operands, losses)
