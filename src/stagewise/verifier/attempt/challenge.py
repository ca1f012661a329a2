"""Binds an upload to one claim for each group of its microbatches.

The upload has arrived before the worker learns the sampled coordinates. Their exact values must
quantize to the uploaded codes. The worker then splits the values' projections over the groups, and
the last group gets the remainder, so a forged upload leaves at least one claim false.
"""

import asyncio

import numpy as np

from stagewise.codecs.stage import StageCodecs
from stagewise.detection.audits.claims import MIN_UNIT, TOLERANCE
from stagewise.detection.audits.measurements import (
    BUCKET_SIZE,
    PROJECTION_COUNT,
    derive_projection_key,
    get_sample_indices,
    get_sample_units,
    project_coordinates,
)
from stagewise.detection.audits.sampling import (
    UploadSample,
    compute_claim_log_norm,
    count_declared_values,
    draw_upload_sample,
    extend_sample,
    has_inflated_block,
)
from stagewise.detection.uploads.checksum import has_absent_token_gradient
from stagewise.protocol.worker import ChallengeUpload, Claims, GradientSample
from stagewise.transport.inline import select_compute_host
from stagewise.verifier.attempt.audit_cases import MAX_GROUP_SIZE, GradientClaim
from stagewise.verifier.attempt.tasks import EncodedGradient, StageTasks
from stagewise.verifier.attempt.work_items import WorkItem
from stagewise.verifier.scheduling.link import RequestCost, RequestKind, Resource, WorkerLink

SUM_ROUNDING_ERROR = 2.0**-22
"""Of a float32 sum, relative to its largest term."""

MULTIPLICATIONS_PER_UPLOAD_BYTE = 128
"""The approximate cost of drawing an upload's sample, and of checking it."""


class _InconsistentUploadError(Exception):
    """The worker's own messages contradict each other, so no peer is needed to blame it."""


def split_into_groups(share: list[WorkItem]) -> list[list[WorkItem]]:
    """Use at least two groups, so that no single auditor confirms a whole upload."""
    count = min(len(share), max(2, -(-len(share) // MAX_GROUP_SIZE)))
    return [share[offset::count] for offset in range(count)]


def draw_groups(tasks: StageTasks, share: list[WorkItem]) -> list[list[WorkItem]]:
    """Small random groups bound what a colluding auditor or a skipped audit lets pass.

    If neither can occur, consecutive groups as large as the link allows cost less processor time.
    """
    size = min(tasks.count_transferable(share[0].link), -(-len(share) // 2))
    has_honest_auditors = tasks.pool.quorum.size == 2 and tasks.verification.audit_fraction == 1
    if has_honest_auditors and size > MAX_GROUP_SIZE:
        return [share[start : start + size] for start in range(0, len(share), size)]
    return split_into_groups(tasks.host.random.sample(share, len(share)))


async def challenge_upload(
    tasks: StageTasks, groups: list[list[WorkItem]], encoded: EncodedGradient
) -> list[GradientClaim] | None:
    """Return the claim of each group, or None if the worker gives no consistent answer."""
    host = select_compute_host(tasks.host, MULTIPLICATIONS_PER_UPLOAD_BYTE * len(encoded.payload))
    link, run_blocking = groups[0][0].link, host.run_blocking
    inputs = [work.input for group in groups for work in group]
    seed = tasks.host.random.getrandbits(128)
    try:
        sample = await run_blocking(_draw_sample, tasks.codecs, inputs, encoded, seed)
        if (reply := await _request_claims(tasks, link, sample.coordinates, groups[:-1])) is None:
            return None
        return await run_blocking(_parse_claims, tasks, groups, encoded, sample, reply)
    except _InconsistentUploadError as error:
        share = [work for group in groups for work in group]
        tasks.blame.add_strike(link.worker_id, "audit", str(error), share)
        return None


def _draw_sample(
    codecs: StageCodecs, inputs: list[bytes], encoded: EncodedGradient, seed: int
) -> UploadSample:
    """Raises `_InconsistentUploadError` if no gradient of `inputs` has this encoding."""
    codec = codecs.get_gradient_codec(encoded.codec)
    fraction = (encoded.prefix_block_count or codec.block_count) / codec.block_count
    sample = draw_upload_sample(codecs.layout, codec, encoded.payload, encoded.seed, seed, fraction)
    if sample is None:
        raise _InconsistentUploadError("the weight gradient is not finite")
    if has_absent_token_gradient(codec, codecs.layout, inputs, encoded.payload):
        raise _InconsistentUploadError("the embedding row of an absent token is not zero")
    return sample


async def _request_claims(
    tasks: StageTasks, link: WorkerLink, sample: GradientSample, groups: list[list[WorkItem]]
) -> Claims | None:
    """Send the challenge as short bulk requests, and return their replies as one."""
    value_size = 4 * count_declared_values(sample)
    claim_size = 4 * PROJECTION_COUNT * -(-count_declared_values(sample) // BUCKET_SIZE)
    group_size = max([MAX_GROUP_SIZE, *map(len, groups)])
    stride, calls, sizes = -(-link.count_slice_microbatches() // group_size), [], []
    for start in range(0, max(1, len(groups)), stride):
        part = [[work.microbatch for work in group] for group in groups[start : start + stride]]
        request = ChallengeUpload(tasks.attempt, None if start else sample, part)
        sizes += [0 if start else value_size, claim_size * len(part)]
        count = max(1, sum(map(len, part)))
        cost = RequestCost(RequestKind.GRADIENT, request.get_payload_size(), sum(sizes[-2:]), count)
        calls.append(link.send_request(request, Claims, cost, Resource.DEVICE))
    replies = [reply for reply in await asyncio.gather(*calls) if reply is not None]
    payloads = [payload for reply in replies for payload in (reply.values, reply.projections)]
    if len(replies) < len(calls) or not tasks.check_sizes(link, payloads, sizes):
        return None
    return Claims(replies[0].values, b"".join(reply.projections for reply in replies))


@np.errstate(all="ignore")
def _parse_claims(
    tasks: StageTasks,
    groups: list[list[WorkItem]],
    encoded: EncodedGradient,
    sample: UploadSample,
    reply: Claims,
) -> list[GradientClaim]:
    codec = tasks.codecs.get_gradient_codec(encoded.codec)
    values, count = np.frombuffer(reply.values, "<f4"), len(sample.coordinates.unit_exponents)
    coordinates = extend_sample(
        sample.coordinates, values[:count], sample.block_rms, codec.block_size
    )
    key = derive_projection_key(coordinates, reply.values)
    total = project_coordinates(values, coordinates, key)
    declared = np.frombuffer(reply.projections, "<f4").reshape(-1, len(total))
    projections = np.vstack((declared, total - declared.sum(0, np.float64)))
    if not np.isfinite(projections).all():
        raise _InconsistentUploadError("the declared values of the weight gradient are not finite")
    indices = get_sample_indices(coordinates)
    if has_inflated_block(values[count:], sample.block_rms[indices[count:] // codec.block_size]):
        raise _InconsistentUploadError("the upload is far larger than its declared values")
    mismatch = codec.find_mismatch(
        encoded.payload,
        encoded.seed,
        indices,
        values,
        TOLERANCE * get_sample_units(coordinates),
        sample.whole_block_count,
        encoded.prefix_block_count,
    )
    if mismatch is not None:
        raise _InconsistentUploadError(f"the upload differs from its declared values: {mismatch}")
    log_norms = [
        compute_claim_log_norm(row, sample.upload_rms, len(group))
        for row, group in zip(projections, groups, strict=True)
    ]
    *claims, remainder = [
        GradientClaim(groups[0][0].link.worker_id, coordinates, key, row, log_norm)
        for row, log_norm in zip(projections, log_norms, strict=True)
    ]
    return [*claims, remainder._replace(rounding_error=_bound_remainder_error(tasks, groups))]


def _bound_remainder_error(tasks: StageTasks, groups: list[list[WorkItem]]) -> float:
    """The remainder has the rounding errors of the other groups, whose terms can cancel."""
    if tasks.codecs.layout.is_last:
        return 0.0
    measure = tasks.codecs.hand_off.measure_magnitude
    magnitudes = [max(measure(work.output_gradient) for work in group) for group in groups]
    return SUM_ROUNDING_ERROR * max(magnitudes) / (magnitudes[-1] + float(MIN_UNIT))
