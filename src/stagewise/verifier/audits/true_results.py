"""Fetches the bytes of a result from peers, which otherwise send only its digest."""

import asyncio
import statistics
from collections.abc import Sequence

from msgspec.structs import replace

from stagewise.protocol.trusted import Direction
from stagewise.protocol.worker import Audit, Digests, UploadFormat, compute_digest
from stagewise.verifier.audits.auditors import Auditors, Need
from stagewise.verifier.scheduling.link import Queue, WorkerLink
from stagewise.verifier.scheduling.timing import RequestCost, RequestKind
from stagewise.verifier.tasks import StageTasks
from stagewise.verifier.work_items import UploadClaim, WorkItem, collect_operands

MIN_SAMPLER_COUNT = 3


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
    is_forward = direction is Direction.FORWARD
    size = tasks.codecs.output_size if is_forward else tasks.codecs.input_gradient_size
    for link in sorted(links, key=lambda link: -link.timing.uplink):
        payload = await _request_bytes(tasks, link, [work], direction, None, range(size))
        if payload is not None and compute_digest(payload) == digest:
            return payload
    return None


async def fetch_upload_samples(
    tasks: StageTasks, upload: UploadClaim, offsets: range
) -> list[bytes]:
    """Return the bytes at `offsets` of the true upload, from each drawn peer that answers."""
    auditors = Auditors(tasks)
    count = max(MIN_SAMPLER_COUNT, 2 * auditors.quorum.size - 1)  # It includes an honest quorum.
    links = auditors.draw_auditors(count, len(upload.share), {upload.worker_id}, Need.REQUIRED)
    arguments = upload.share, Direction.BACKWARD, upload.upload_format, offsets
    samples = await asyncio.gather(*(_request_bytes(tasks, link, *arguments) for link in links))
    return [sample for sample in samples if sample is not None]


async def _request_bytes(
    tasks: StageTasks,
    link: WorkerLink,
    work_items: Sequence[WorkItem],
    direction: Direction,
    upload_format: UploadFormat | None,
    offsets: range,
) -> bytes | None:
    size, replies = tasks.count_bulk_microbatches(link), []
    for start in range(0, len(work_items), size):
        operands = collect_operands(part := work_items[start : start + size])
        if direction is Direction.FORWARD:
            operands = replace(operands, output_gradients=None)
        summed_count = None if upload_format is None else start
        request = Audit(tasks.attempt, tasks.replica_hash, operands, summed_count)
        kind, reply_size = RequestKind.AUDIT, 0
        if part[-1] is work_items[-1]:
            selection = offsets.start, offsets.step
            request = replace(request, upload_format=upload_format, byte_selection=selection)
            kind, reply_size = RequestKind.UPLOAD_AUDIT if upload_format else kind, len(offsets)
        cost = RequestCost(kind, request.get_payload_size(), reply_size, len(part))
        replies.append(tasks.send_task(link, request, Digests, cost, Queue.AUDITS))
    reply = await replies[-1]
    return reply.content if reply is not None and len(reply.content) == len(offsets) else None
