"""Evicts a worker that has sent a wrong result that is gross. See `detection.gross`."""

import asyncio
import contextlib
import dataclasses
import functools
from collections.abc import Sequence

import numpy as np
import torch

from stagewise.detection.gross import VERIFIER_TOLERANCE
from stagewise.detection.gross.differences import has_widespread_errors
from stagewise.detection.gross.hand_offs import HandOffTest
from stagewise.detection.gross.limits import FeatureSamples, create_untrained_limits
from stagewise.detection.gross.uploads import UploadTest, hash_share
from stagewise.protocol.payloads import get_content
from stagewise.protocol.trusted import Direction
from stagewise.protocol.worker import Operands, compute_digest
from stagewise.relay.store import RelayError
from stagewise.verifier.audits.true_results import fetch_true_hand_off
from stagewise.verifier.scheduling.replica_feed import Replica
from stagewise.verifier.tasks import StageTasks
from stagewise.verifier.upload_transfer import WRONG_DIGEST_DETAIL, UploadTransfer
from stagewise.verifier.work_items import Claim, UploadClaim, WorkItem, collect_operands

MAX_INLINE_COPY_PARAMETERS = 2**20
SAMPLES_PER_ATTEMPT = 8
GROSS_UPLOAD_DETAIL = (
    "its weight gradient did not fit its hand-offs; the released program withholds such a result"
)
ZERO_PREFIX_SIZE = 16
"""In every codec, an upload of zeros starts with this many zero bytes."""


def prepare_tests(tasks: StageTasks, replica: Replica) -> None:
    """Give `tasks` the limits of its attempt, and the parts of `replica` that the tests need."""
    layout, number = tasks.codecs.layout, tasks.attempt.number
    is_untrained = layout.model.checkpoint is None and replica.version == 0
    tasks.on_late_upload = _examine_late_upload
    for direction in Direction:
        tasks.limits[direction] = _get_samples(tasks, direction).compute_limits(number)
        if is_untrained and not (layout.is_last or tasks.limits[direction]):
            tasks.limits[direction] = create_untrained_limits()

    def copy_channels() -> None:
        tasks.hand_off_test = HandOffTest(tasks.codecs, replica.values)
        tasks.upload_test = UploadTest(tasks.codecs, replica.values)

    if layout.parameter_count > MAX_INLINE_COPY_PARAMETERS:
        tasks.test_preparation = asyncio.ensure_future(tasks.host.run_blocking(copy_channels))
    else:
        copy_channels()


async def sample_features(tasks: StageTasks, share: Sequence[WorkItem]) -> None:
    """Derive later limits from the first verified shares of an attempt."""
    share = share[: SAMPLES_PER_ATTEMPT - tasks.sample_count]
    if not share:
        return
    tasks.sample_count += len(share)
    await tasks.wait_for_tests()
    for direction in [Direction.FORWARD] if tasks.codecs.layout.is_first else Direction:
        operands, results = await _fetch_payloads(tasks, share, direction)
        features = await tasks.hand_off_host.run_blocking(
            tasks.hand_off_test.measure_features, operands, results
        )
        _get_samples(tasks, direction).add_samples(features, tasks.attempt.number)


async def is_result_gross(
    tasks: StageTasks, work: WorkItem, direction: Direction, tolerance: float = VERIFIER_TOLERANCE
) -> bool:
    """Return False if the worker has sent only the digest, or the payloads are lost."""
    result = work.results[direction]
    if result.payload == result.digest:
        return False
    await tasks.wait_for_tests()
    with contextlib.suppress(RelayError):
        operands, [payload] = await _fetch_payloads(tasks, [work], direction)
        arguments = operands, [payload], result.limits, tolerance
        find_results = tasks.hand_off_test.find_gross_results
        return bool(await tasks.hand_off_host.run_blocking(find_results, *arguments))
    return False


async def evict_if_forged(tasks: StageTasks, work: WorkItem, direction: Direction) -> None:
    """The result must be gross, and have a `refutation`. A local or small error does not evict."""
    result = work.results[direction]
    codec = tasks.codecs.output if direction is Direction.FORWARD else tasks.codecs.hand_off
    with contextlib.suppress(RelayError):
        payloads = await tasks.payloads.resolve_references([result.payload, result.true_payload])
        payload, true_payload = (item and get_content(item) for item in payloads)
        is_forged = functools.partial(has_widespread_errors, codec.decode, payload or b"")
        if not await tasks.hand_off_host.run_blocking(is_forged, true_payload):
            if true_payload is not None or not payload:
                return
            true_payload = await fetch_true_hand_off(tasks, work, direction)
            if not await tasks.hand_off_host.run_blocking(is_forged, true_payload):
                return
        detail = f"{result.refutation}; the released program withholds a result that far off"
        evict_claimant(tasks, result, detail)


def examine_upload(tasks: StageTasks, upload: UploadClaim, can_fetch: bool = False) -> None:
    """Evict the claimant if it has not withheld a gross upload. That needs no vote.

    No step waits for it. With `can_fetch`, the missing bytes are requested.
    """
    if upload.payload and not upload.is_withheld:
        copy = dataclasses.replace(upload)  # The attempt releases the payload of the original.
        tasks.start_background(_examine_upload(tasks, copy, can_fetch))


async def is_withholding_justified(tasks: StageTasks, upload: UploadClaim) -> bool:
    """`upload` must have its whole payload, and be confirmed with its hand-offs."""
    if not upload.test_digest:
        return True
    return await _is_upload_gross(tasks, upload, -VERIFIER_TOLERANCE) is not False


def evict_claimant(tasks: StageTasks, claim: Claim, detail: str) -> None:
    tasks.pool.strikes.add_strike(claim.worker_id, claim.origin, "gross", detail, is_final=True)


def _get_samples(tasks: StageTasks, direction: Direction) -> FeatureSamples:
    return tasks.pool.detector.state.feature_samples.setdefault(direction, FeatureSamples())


def _examine_late_upload(tasks: StageTasks, upload: UploadClaim) -> None:
    """No `UploadTransfer` compares a late reply with its digest. All its bytes are the sender's."""

    async def check_digest() -> None:
        if await tasks.host.run_blocking(compute_digest, upload.payload) != upload.digest:
            strikes = tasks.pool.strikes
            strikes.add_strike(upload.worker_id, upload.origin, "malformed", WRONG_DIGEST_DETAIL)

    codec = tasks.codecs.get_gradient_codec(upload.upload_format.codec)
    if len(upload.payload) == codec.payload_size:
        tasks.start_background(check_digest())
    examine_upload(tasks, upload)


async def _examine_upload(tasks: StageTasks, upload: UploadClaim, can_fetch: bool) -> None:
    if tasks.pool.detector.is_evicted(upload.worker_id):
        return
    with contextlib.suppress(RelayError):
        is_complete = await _complete_payload(tasks, upload, can_fetch)
        if not (is_complete and await _is_upload_gross(tasks, upload, VERIFIER_TOLERANCE)):
            return
        # Bytes that contradict their digest may have changed after the worker's test.
        if await tasks.host.run_blocking(compute_digest, upload.payload) == upload.digest:
            evict_claimant(tasks, upload, GROSS_UPLOAD_DETAIL)


async def _complete_payload(tasks: StageTasks, upload: UploadClaim, can_fetch: bool) -> bool:
    """An upload of zeros is known from its digest."""
    codec = tasks.codecs.get_gradient_codec(upload.upload_format.codec)
    if len(upload.payload) == codec.payload_size:
        return True
    if not any(upload.payload[:ZERO_PREFIX_SIZE]):
        zeros = torch.from_numpy(np.zeros(tasks.codecs.layout.parameter_count, np.float32))
        payload = await tasks.host.run_blocking(codec.encode, zeros, upload.upload_format.seed)
        if await tasks.host.run_blocking(compute_digest, payload) == upload.digest:
            upload.payload = memoryview(payload)
            return True
    link = tasks.pool.links.get(upload.worker_id)
    return bool(can_fetch and link and await UploadTransfer(tasks, link, upload).fetch_payload())


async def _is_upload_gross(tasks: StageTasks, upload: UploadClaim, tolerance: float) -> bool | None:
    """Return None if the worker has tested other bytes, as after a memory fault in a relay."""
    _, outputs = await _fetch_payloads(tasks, upload.share, Direction.FORWARD)
    operands, input_gradients = await _fetch_payloads(tasks, upload.share, Direction.BACKWARD)
    test = tasks.upload_test if upload.test_digest else UploadTest(tasks.codecs, None)
    results, payload = (outputs, input_gradients), upload.payload

    def run_test() -> bool | None:
        is_gross = test.is_gross(operands, results, payload, upload.upload_format, tolerance)
        digest = test.compute_test_digest(hash_share(operands, results), upload.upload_format)
        is_same_test = upload.test_digest in (b"", digest) and not test.has_changed_weights()
        return is_gross if is_same_test else None

    return await tasks.host.run_blocking(run_test)


async def _fetch_payloads(
    tasks: StageTasks, work_items: Sequence[WorkItem], direction: Direction
) -> tuple[Operands, list[bytes]]:
    """Return the operands and the results of the pass in `direction`."""
    operands = collect_operands(work_items)
    gradients = operands.output_gradients if direction is Direction.BACKWARD else None
    results = [work.results[direction].payload for work in work_items]
    columns = await tasks.payloads.resolve_references([operands.inputs, gradients or [], results])
    inputs, contents, payloads = (list(map(get_content, column)) for column in columns)
    return Operands(inputs, operands.labels, contents if gradients else None), payloads
