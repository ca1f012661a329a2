"""Binds an upload to one claim for each group of its microbatches.

The upload has arrived before the worker learns the sampled values. They must quantize to the
payload. The worker then splits their projections over the groups, so a forged upload leaves at
least one claim false.
"""

import asyncio
from typing import NamedTuple

import numpy as np

from stagewise.codecs.stage import StageCodecs
from stagewise.codecs.tokens import decode_tokens
from stagewise.detection.audits.claims import TOLERANCE
from stagewise.detection.audits.measurements import (
    BUCKET_SIZE,
    PROJECTION_COUNT,
    compute_projection_unit,
    derive_projection_key,
    project_coordinates,
)
from stagewise.detection.audits.sampling import (
    compute_claim_log_norm,
    count_declared_values,
    draw_upload_sample,
)
from stagewise.detection.uploads.checksum import has_absent_token_gradient
from stagewise.detection.uploads.declaration import InconsistentUploadError, SampledUpload
from stagewise.protocol.worker import ChallengeUpload, Claims
from stagewise.transport.host import Host
from stagewise.transport.inline import select_compute_host
from stagewise.verifier.attempt.audit_cases import MAX_GROUP_SIZE, GradientClaim
from stagewise.verifier.attempt.tasks import EncodedGradient, StageTasks
from stagewise.verifier.attempt.work_items import WorkItem
from stagewise.verifier.scheduling.link import RequestCost, RequestKind, Resource

MAX_SUM_ERROR = TOLERANCE / 2
"""The relative difference up to which the groups' claims add up to the declared values."""

MULTIPLICATIONS_PER_UPLOAD_BYTE = 128
"""The approximate cost of drawing an upload's sample, and of checking it."""


class GroupClaim(NamedTuple):
    work_items: list[WorkItem]
    claim: GradientClaim


def split_into_groups(share: list[WorkItem]) -> list[list[WorkItem]]:
    """Use at least two groups, so that no single auditor confirms a whole upload."""
    count = min(len(share), max(2, -(-len(share) // MAX_GROUP_SIZE)))
    return [share[offset::count] for offset in range(count)]


def select_upload_host(tasks: StageTasks, encoded: EncodedGradient | SampledUpload) -> Host:
    return select_compute_host(tasks.host, MULTIPLICATIONS_PER_UPLOAD_BYTE * len(encoded.payload))


def draw_challenge(
    codecs: StageCodecs, inputs: list[bytes], encoded: EncodedGradient, seed: int
) -> SampledUpload:
    """Blocks. Raises `InconsistentUploadError` if no gradient of `inputs` has this encoding."""
    codec = codecs.get_gradient_codec(encoded.codec)
    fraction = (encoded.prefix_block_count or codec.block_count) / codec.block_count
    token_ids = decode_tokens(inputs) if codecs.layout.is_first else None
    sample = draw_upload_sample(
        codecs.layout, codec, encoded.payload, encoded.seed, seed, fraction, token_ids
    )
    if sample is None:
        raise InconsistentUploadError("the weight gradient is not finite")
    if codec.has_impossible_scale(encoded.payload):
        raise InconsistentUploadError("a block's scale does not fit its quantization step")
    if has_absent_token_gradient(codec, codecs.layout, inputs, encoded.payload):
        raise InconsistentUploadError("the embedding row of an absent token is not zero")
    return SampledUpload(codecs.layout, codec, encoded.payload, sample, encoded.prefix_block_count)


async def challenge_upload(
    tasks: StageTasks, groups: list[list[WorkItem]], upload: SampledUpload
) -> list[GroupClaim] | None:
    """Return the claim of each group, or None if the worker does not answer.

    Where large terms cancel, the rounding errors keep honest claims from adding up. Only a
    repetition of the whole share can measure those errors, so a claim for it then follows.
    Raises `InconsistentUploadError` if the answer contradicts the payload.
    """
    if (reply := await _request_claims(tasks, upload, groups)) is None:
        return None
    return await select_upload_host(tasks, upload).run_blocking(
        _parse_claims, groups, upload, reply
    )


async def _request_claims(
    tasks: StageTasks, upload: SampledUpload, groups: list[list[WorkItem]]
) -> Claims | None:
    """Send the challenge as short bulk requests, and return their replies as one."""
    link, sample = groups[0][0].link, upload.sample.coordinates
    value_count, peak_count = await select_upload_host(tasks, upload).run_blocking(
        count_declared_values, sample, upload.codec
    )
    claim_size = 4 * PROJECTION_COUNT * -(-value_count // BUCKET_SIZE)
    groups = groups if len(groups) > 1 else []  # The declared values are a single group's claim.
    group_size = max([MAX_GROUP_SIZE, *map(len, groups)])
    stride, calls, sizes = -(-link.count_slice_microbatches() // group_size), [], []
    for start in range(0, max(1, len(groups)), stride):
        part = [[work.microbatch for work in group] for group in groups[start : start + stride]]
        request = ChallengeUpload(tasks.attempt, None if start else sample, part)
        sizes += [0, 0] if start else [4 * value_count, peak_count]
        sizes.append(claim_size * len(part))
        count = max(1, sum(map(len, part)))
        cost = RequestCost(RequestKind.GRADIENT, request.get_payload_size(), sum(sizes[-3:]), count)
        calls.append(link.send_request(request, Claims, cost, Resource.DEVICE))
    replies = [reply for reply in await asyncio.gather(*calls) if reply is not None]
    parts = [
        part for item in replies for part in (item.values, item.peak_columns, item.projections)
    ]
    if len(replies) < len(calls) or not tasks.check_sizes(link, parts, sizes):
        return None
    projections = b"".join(reply.projections for reply in replies)
    return Claims(replies[0].values, projections, replies[0].peak_columns)


@np.errstate(all="ignore")
def _parse_claims(
    groups: list[list[WorkItem]], upload: SampledUpload, reply: Claims
) -> list[GroupClaim]:
    values = np.frombuffer(reply.values, "<f4")
    sample = upload.check_declaration(values, np.frombuffer(reply.peak_columns, np.uint8))
    key = derive_projection_key(sample, reply.values)
    total = project_coordinates(values, sample, key)
    rows = list(np.frombuffer(reply.projections, "<f4").reshape(-1, len(total))) or [total]
    if not np.isfinite(rows).all():
        raise InconsistentUploadError("the claims of the weight gradient are not finite")
    sum_error = np.abs(np.sum(rows, 0, np.float64) - total).max()
    if sum_error > MAX_SUM_ERROR * compute_projection_unit(total):
        groups, rows = [*groups, [work for group in groups for work in group]], [*rows, total]
    claims, worker_id = [], groups[0][0].link.worker_id
    for group, row in zip(groups, rows, strict=True):
        log_norm = compute_claim_log_norm(row, upload.sample.upload_rms, len(group))
        claims.append(GroupClaim(group, GradientClaim(worker_id, sample, key, row, log_norm)))
    return claims
