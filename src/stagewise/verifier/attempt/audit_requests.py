"""Sends an `Audit`. That of a whole share can exceed a frame, or the memory of its auditor."""

import asyncio
from collections.abc import Iterator

from msgspec.structs import replace

from stagewise.codecs.stage import StageCodecs
from stagewise.protocol.base import Done
from stagewise.protocol.parts import encode_parts
from stagewise.protocol.worker import Audit, AuditPart, AuditSlice, Measurements, Operands
from stagewise.transport.connection import Reply
from stagewise.verifier.attempt.audit_cases import MAX_GROUP_SIZE
from stagewise.verifier.scheduling.link import RequestCost, RequestKind, Resource, WorkerLink

MAX_PART_BYTES = 16 << 20
MAX_SLICE_BYTES = 256 << 20
SLICE_BYTES_PER_SHARE_VALUE = 8
"""A worker keeps 32 bytes free for each hand-off value of its share limit, and copies a request."""


def send_audit(
    link: WorkerLink, request: Audit, cost: RequestCost, codecs: StageCodecs
) -> asyncio.Future[Measurements | None]:
    row_count = len(request.operands.inputs)
    if row_count > MAX_GROUP_SIZE and row_count > (size := _compute_slice_size(link, codecs)):
        *slices, last = _create_slices(request, size, cost.microbatch_count // row_count)
        cost = cost._replace(microbatch_count=size)
        for item in slices:
            _send_parts(link, item, Done, cost._replace(reply_size=0))
        return _send_parts(link, last, Measurements, cost)
    if cost.request_size > MAX_PART_BYTES:
        return _send_parts(link, request, Measurements, cost)
    return link.send_request(request, Measurements, cost)


def _compute_slice_size(link: WorkerLink, codecs: StageCodecs) -> int:
    """Each microbatch has two operands and two results."""
    value_count = codecs.layout.model.sequence_length * codecs.layout.model.hidden_size
    max_bytes = min(
        MAX_SLICE_BYTES, SLICE_BYTES_PER_SHARE_VALUE * value_count * link.max_share_size
    )
    return max(MAX_GROUP_SIZE, max_bytes // (4 * codecs.hand_off_size))


def _create_slices(request: Audit, size: int, repetition_count: int) -> Iterator[AuditSlice]:
    operands, row_count = request.operands, len(request.operands.inputs)
    for repetition_index in range(repetition_count):
        for start in range(0, row_count, size):
            rows, upload = slice(start, start + size), request.upload
            gradients = operands.output_gradients and operands.output_gradients[rows]
            audit = replace(
                request,
                operands=Operands(operands.inputs[rows], operands.labels[rows], gradients),
                results=[payloads[rows] for payloads in request.results],
                upload=upload if upload is None or rows.stop >= row_count else upload[:0],
            )
            yield AuditSlice(audit, repetition_index, start, row_count)


def _send_parts(
    link: WorkerLink, request: Audit | AuditSlice, reply_type: type[Reply], cost: RequestCost
) -> asyncio.Future[Reply | None]:
    """Parts follow the weights on the downlink, and hand-offs pass between them."""
    audit = request if isinstance(request, Audit) else request.audit
    link.last_task_attempt = max(link.last_task_attempt, audit.attempt.number)
    *parts, last = _split_request(request)
    for part in parts:
        part_cost = RequestCost(RequestKind.AUDIT_PART, part.get_payload_size())
        link.send_request(part, Done, part_cost, Resource.DOWNLINK)
    cost = cost._replace(request_size=last.get_payload_size())
    return link.send_request(last, reply_type, cost, Resource.DOWNLINK)


def _split_request(request: Audit | AuditSlice) -> list[AuditPart]:
    """The parts share the large payloads of `request`."""
    views = [memoryview(buffer) for buffer in encode_parts(request)]
    total_size, offset = sum(map(len, views)), 0
    parts = [AuditPart(start, [], total_size) for start in range(0, total_size, MAX_PART_BYTES)]
    for view in views:
        while view:
            piece = view[: MAX_PART_BYTES - offset % MAX_PART_BYTES]
            parts[offset // MAX_PART_BYTES].buffers.append(piece)
            view, offset = view[len(piece) :], offset + len(piece)
    return parts
