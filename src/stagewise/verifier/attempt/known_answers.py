"""Sends workers the task of `detection.hand_offs.known_answers`.

Audits confirm any loss on which all workers agree, and the upload checksum does not involve losses.
"""

from collections import Counter

import torch

from stagewise.codecs.tokens import encode_tokens
from stagewise.detection.hand_offs.known_answers import (
    are_known_losses_right,
    create_known_operands,
)
from stagewise.verifier.attempt.shares import Shares
from stagewise.verifier.attempt.tasks import StageTasks
from stagewise.verifier.attempt.work_items import WorkItem
from stagewise.verifier.scheduling.link import WorkerLink

KNOWN_MICROBATCH = 2**31 - 1
"""No plan has this index."""


async def find_wrong_workers(shares: Shares) -> list[int] | None:
    """Return their IDs, or None if one worker's losses are right or the stage has no such task."""
    tasks, layout = shares.tasks, shares.tasks.codecs.layout
    if layout.is_first or not layout.is_last:
        return None
    # The worker with the smallest share has the most spare time.
    share_sizes = Counter(work.link for work in shares.work_items.values())
    contributors = sorted(share_sizes, key=share_sizes.__getitem__)
    live, wrong_ids = tasks.pool.list_live_links(tasks.replica_hash), list[int]()
    for link in dict.fromkeys([*(item for item in contributors if item in shares.active), *live]):
        if wrong_ids and link not in share_sizes:  # The others only replace silent contributors.
            break
        if is_right := await _request_known_losses(tasks, link):
            return None
        if is_right is not None:
            wrong_ids.append(link.worker_id)
    return wrong_ids


async def _request_known_losses(tasks: StageTasks, link: WorkerLink) -> bool | None:
    """Return whether the worker's losses are right, or None if it sent none."""
    codecs, model = tasks.codecs, tasks.codecs.layout.model
    run_blocking, seed = tasks.hand_off_host.run_blocking, tasks.attempt.number
    inputs, labels = operands = await run_blocking(create_known_operands, model, seed)
    [payload] = await run_blocking(codecs.hand_off.encode, torch.from_numpy(inputs))
    work = WorkItem(KNOWN_MICROBATCH, payload, encode_tokens(labels)[0], link, is_held_out=True)
    if not await tasks.request_forward([work]):
        return None
    [losses], sketcher = (
        codecs.decode_outputs([work.output]).numpy(),
        tasks.inspector.load_sketcher(),
    )
    return await run_blocking(are_known_losses_right, model, sketcher, operands, losses)
