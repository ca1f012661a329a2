"""Sends workers the task of `detection.hand_offs.known_answers`.

Audits confirm any loss on which all workers agree, and the upload checksum does not involve losses.
"""

import asyncio
from collections import Counter
from typing import NamedTuple

import torch

from stagewise.codecs.tokens import encode_tokens
from stagewise.detection.hand_offs.known_answers import (
    are_known_losses_right,
    create_known_operands,
)
from stagewise.protocol.trusted import Direction
from stagewise.verifier.attempt.auditors import Auditors
from stagewise.verifier.attempt.share_audit import open_case
from stagewise.verifier.attempt.shares import Shares
from stagewise.verifier.attempt.tasks import StageTasks
from stagewise.verifier.attempt.work_items import WorkItem
from stagewise.verifier.scheduling.link import WorkerLink

KNOWN_MICROBATCH = 2**31 - 1
"""No plan has this index."""
KNOWN_LOSSES_CHECK = "known_losses"
"""The `Evidence.check` of a strike for this task."""


class LossCheck(NamedTuple):
    """The answers of one attempt."""

    right_id: int | None
    """The worker whose losses were right, if there is one."""
    wrong_ids: list[int]


def has_known_losses(tasks: StageTasks) -> bool:
    return tasks.codecs.layout.is_last and not tasks.codecs.layout.is_first


def needs_loss_retest(tasks: StageTasks, link: WorkerLink) -> bool:
    """Return whether the worker is a suspect whose last strike was for this task."""
    detector = tasks.pool.detector
    evidence = detector.get_record(link.worker_id).evidence
    has_strike = evidence is not None and evidence.check == KNOWN_LOSSES_CHECK
    return has_strike and detector.is_suspect(link.worker_id) and has_known_losses(tasks)


async def check_known_losses(shares: Shares) -> LossCheck:
    """Ask workers until one is right, and then have peers dispute the wrong answers."""
    tasks = shares.tasks
    # The worker with the smallest share has the most spare time.
    share_sizes = Counter(work.link for work in shares.work_items.values())
    contributors = sorted(
        share_sizes, key=lambda link: (not needs_loss_retest(tasks, link), share_sizes[link])
    )
    live, wrong = tasks.pool.list_live_links(tasks.replica_hash), list[WorkItem]()
    right_id = None
    for link in dict.fromkeys([*(item for item in contributors if item in shares.active), *live]):
        if wrong and link not in share_sizes:  # The others only replace silent contributors.
            break
        if tasks.pool.detector.is_evicted(link.worker_id):
            continue
        if (work := await _request_known_losses(tasks, link)) is None:
            continue
        if await _are_losses_right(tasks, work):
            right_id = link.worker_id
            await asyncio.gather(*(audit_known_losses(tasks, item.link, item) for item in wrong))
            break
        wrong.append(work)
    return LossCheck(right_id, [work.link.worker_id for work in wrong])


async def audit_known_losses(
    tasks: StageTasks, link: WorkerLink, earlier: WorkItem | None = None
) -> bool:
    """Return whether the worker answers. If its losses are wrong, peers repeat the task.

    Only a quorum gives the strike, because the weights can make the expected losses wrong.
    The `earlier` answer counts only without a new one, so a fault in one task gives no strike.
    """
    if (work := await _request_known_losses(tasks, link) or earlier) is None:
        return False
    if not await _are_losses_right(tasks, work):
        case = await open_case(tasks, [work], None)
        case.check = KNOWN_LOSSES_CHECK
        await Auditors(tasks).find_unconfirmed(case, 1)
    return True


async def _request_known_losses(tasks: StageTasks, link: WorkerLink) -> WorkItem | None:
    """Return the task with its result, or None if the worker sent none."""
    codecs, run_blocking = tasks.codecs, tasks.hand_off_host.run_blocking
    model, seed = codecs.layout.model, tasks.attempt.number
    inputs, labels = await run_blocking(create_known_operands, model, seed)
    [payload] = await run_blocking(codecs.hand_off.encode, torch.from_numpy(inputs))
    work = WorkItem(KNOWN_MICROBATCH, payload, encode_tokens(labels)[0], link, is_held_out=True)
    work.confirmed_operands.add(Direction.FORWARD)  # No worker has chosen them.
    return work if await tasks.request_forward([work]) else None


async def _are_losses_right(tasks: StageTasks, work: WorkItem) -> bool:
    model, sketcher = tasks.codecs.layout.model, tasks.inspector.load_sketcher()
    [losses] = tasks.codecs.decode_outputs([work.output]).numpy()

    def compare_losses() -> bool:
        operands = create_known_operands(model, tasks.attempt.number)
        return are_known_losses_right(model, sketcher, operands, losses)

    return await tasks.hand_off_host.run_blocking(compare_losses)
