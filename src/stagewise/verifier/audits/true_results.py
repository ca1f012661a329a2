"""Fetches the bytes of a hand-off from peers, which otherwise send only its digest."""

import statistics

from msgspec.structs import replace

from stagewise.protocol.trusted import Direction
from stagewise.protocol.worker import Audit, Digests, compute_digest
from stagewise.verifier.scheduling.link import Queue
from stagewise.verifier.scheduling.timing import RequestCost, RequestKind
from stagewise.verifier.tasks import StageTasks
from stagewise.verifier.work_items import WorkItem, collect_operands


async def fetch_true_hand_off(
    tasks: StageTasks, work: WorkItem, direction: Direction
) -> bytes | None:
    """Ask the auditors that have outvoted the result, until one sends the bytes of their digest."""
    reviews = work.results[direction].reviews
    digest = statistics.mode(review.digest for review in reviews.values())
    links = [
        link
        for link in tasks.pool.list_live_links(tasks.replica_hash)
        if (review := reviews.get(link.worker_id))
        and review.digest == digest
        and not link.is_overdue
    ]
    size = tasks.codecs.input_gradient_size
    operands = collect_operands([work])
    if direction is Direction.FORWARD:
        size, operands = tasks.codecs.output_size, replace(operands, output_gradients=None)
    request = Audit(tasks.attempt, tasks.replica_hash, operands, requests_hand_off=True)
    cost = RequestCost(RequestKind.AUDIT, request.get_payload_size(), size, 1)
    for link in sorted(links, key=lambda link: -link.timing.uplink):
        reply = await tasks.send_task(link, request, Digests, cost, Queue.AUDITS)
        if reply and len(reply.content) == size and compute_digest(reply.content) == digest:
            return reply.content
    return None
