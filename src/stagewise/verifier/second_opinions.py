"""Obtains the second opinions that the detector's disputes ask for, from the active workers."""

import asyncio
from collections.abc import Collection

from stagewise.protocol.worker import Repeat, Repetition
from stagewise.verification.disputes import Dispute
from stagewise.verification.opinions import Opinion, form_opinion
from stagewise.verifier.link import RequestKind
from stagewise.verifier.shares import Shares


async def settle_disputes(shares: Shares, microbatches: Collection[int]) -> list[int]:
    """Settle the disputes about `microbatches`, and return those that must be dropped."""
    if not shares.pool.active:
        return []
    detector = shares.tasks.detector
    disputes = detector.open_disputes(microbatches, shares.pool.get_capacities())
    await asyncio.gather(*(_collect_opinions(shares, dispute) for dispute in disputes))
    return [index for dispute in disputes for index in detector.settle_dispute(dispute)]


async def _collect_opinions(shares: Shares, dispute: Dispute) -> None:
    while requests := dispute.create_requests():
        calls = (_request_opinion(shares, dispute.is_forward, *request) for request in requests)
        for request, opinion in zip(requests, await asyncio.gather(*calls), strict=True):
            dispute.add_opinion(*request, opinion)


async def _request_opinion(
    shares: Shares, is_forward: bool, reviewer_id: int, microbatch: int
) -> Opinion | None:
    """Return None if the reviewer does not deliver. That costs it nothing unless it is late."""
    if (link := shares.pool.active.get(reviewer_id)) is None:
        return None
    tasks, work = shares.tasks, shares.work_items[microbatch]
    codecs = tasks.codecs
    result = work.output if is_forward else work.input_gradient
    size = codecs.output_size if is_forward else codecs.input_gradient_size
    output_gradient = b"" if is_forward else work.output_gradient
    request = Repeat(tasks.replica_hash, is_forward, work.input, work.labels, output_gradient)
    shares.pool.second_opinion_count += 1
    reply = await link.send_request(
        request, Repetition, RequestKind.SECOND_OPINION, 2 * codecs.hand_off_size, 2
    )
    if reply is None or any(len(payload) != size for payload in reply.payloads):
        return None

    def compare_results() -> Opinion | None:
        decode = codecs.decode_outputs if is_forward else codecs.decode_input_gradients
        results = decode([result, *reply.payloads])
        return None if results is None else form_opinion(results[0], results[1:])

    return await tasks.host.run_blocking(compare_results)
