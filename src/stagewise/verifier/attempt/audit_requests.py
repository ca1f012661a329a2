"""Sends an `Audit`. That of a whole share can exceed a frame, and a connection's send queue."""

import asyncio

from stagewise.protocol.base import Done
from stagewise.protocol.parts import encode_parts
from stagewise.protocol.worker import Audit, AuditPart, Measurements
from stagewise.verifier.scheduling.link import RequestCost, RequestKind, Resource, WorkerLink

MAX_PART_BYTES = 16 << 20


def send_audit(
    link: WorkerLink, request: Audit, cost: RequestCost
) -> asyncio.Future[Measurements | None]:
    """Parts follow the weights on the downlink, and hand-offs pass between them."""
    if cost.request_size <= MAX_PART_BYTES:
        return link.send_request(request, Measurements, cost)
    link.last_task_attempt = max(link.last_task_attempt, request.attempt.number)
    *parts, last = _split_request(request)
    for part in parts:
        part_cost = RequestCost(RequestKind.AUDIT_PART, part.get_payload_size())
        link.send_request(part, Done, part_cost, Resource.DOWNLINK)
    cost = cost._replace(request_size=last.get_payload_size())
    return link.send_request(last, Measurements, cost, Resource.DOWNLINK)


def _split_request(request: Audit) -> list[AuditPart]:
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
