"""Obtains the second opinions that the detector's disputes ask for, from the active workers."""

import asyncio
from collections.abc import Container

from stagewise.protocol.worker import Repeat, Repetition
from stagewise.verification.disputes import Dispute
from stagewise.verification.opinions import Opinion, form_opinion
from stagewise.verifier.link import RequestKind
from stagewise.verifier.shares import Shares

# A worker answers in order, so one that is already uploading is rarely asked first.
BUSY_CAPACITY_FACTOR = 0.01

_Replies = dict[tuple[int, int], asyncio.Future[Repetition | None] | None]
"""By reviewer and microbatch. None if the reviewer is no longer active."""


def start_disputes(shares: Shares, microbatches: Container[int]) -> asyncio.Task[list[int]]:
    """Open the disputes about `microbatches`. The task returns those that must be dropped.

    The first requests are sent before this returns, and so precede any later upload.
    """
    pool = shares.pool
    capacities = {
        worker_id: capacity * (BUSY_CAPACITY_FACTOR if pool.active[worker_id].pending else 1)
        for worker_id, capacity in (pool.compute_capacities() if pool.active else {}).items()
    }
    disputes = shares.tasks.detector.open_disputes(microbatches, capacities)
    replies = {dispute: _send_requests(shares, dispute) for dispute in disputes}
    return asyncio.create_task(_settle_disputes(shares, replies))


async def _settle_disputes(shares: Shares, first_replies: dict[Dispute, _Replies]) -> list[int]:
    await asyncio.gather(*(_collect_opinions(shares, *item) for item in first_replies.items()))
    dropped = []
    for dispute in first_replies:
        ruling = shares.tasks.detector.settle_dispute(dispute)
        dropped += ruling.dropped
        if ruling.needs_backoff:
            shares.pool.reliabilities[dispute.worker_id].record_failure(shares.tasks.attempt.number)
    return dropped


async def _collect_opinions(shares: Shares, dispute: Dispute, replies: _Replies) -> None:
    """A reviewer that does not deliver gives no opinion. Only lateness costs it anything."""
    while replies:
        for (reviewer_id, microbatch), future in replies.items():
            opinion = None
            if future is not None and (reply := await future) is not None:
                opinion = await shares.tasks.host.run_blocking(
                    _compare_results, shares, dispute.is_forward, microbatch, reply
                )
            dispute.add_opinion(reviewer_id, microbatch, opinion)
        replies = _send_requests(shares, dispute)


def _send_requests(shares: Shares, dispute: Dispute) -> _Replies:
    replies: _Replies = dict.fromkeys(dispute.create_requests())
    tasks, is_forward = shares.tasks, dispute.is_forward
    for reviewer_id, microbatch in replies:
        if (link := shares.pool.active.get(reviewer_id)) is not None:
            work = shares.work_items[microbatch]
            gradient = b"" if is_forward else work.output_gradient
            replies[reviewer_id, microbatch] = link.send_request(
                Repeat(tasks.replica_hash, is_forward, work.input, work.labels, gradient),
                Repetition,
                RequestKind.SECOND_OPINION,
                transfer_size=2 * tasks.codecs.hand_off_size,
                microbatch_count=2,
            )
            shares.pool.second_opinion_count += 1
    return replies


def _compare_results(
    shares: Shares, is_forward: bool, microbatch: int, reply: Repetition
) -> Opinion | None:
    codecs, work = shares.tasks.codecs, shares.work_items[microbatch]
    result = work.output if is_forward else work.input_gradient
    if any(len(payload) != len(result) for payload in reply.payloads):
        return None
    decode = codecs.decode_outputs if is_forward else codecs.decode_input_gradients
    results = decode([result, *reply.payloads])
    return None if results is None else form_opinion(results[0], results[1:])
