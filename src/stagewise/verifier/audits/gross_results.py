"""Evicts a worker whose outvoted result is gross. See `detection.gross`."""

import asyncio
import contextlib
import dataclasses
import statistics
from collections.abc import Sequence

from stagewise.detection.gross import VERIFIER_TOLERANCE
from stagewise.detection.gross.hand_offs import HandOffTest
from stagewise.detection.gross.limits import create_untrained_limits
from stagewise.detection.gross.uploads import UploadTest
from stagewise.detection.gross.word_sums import restore_payload
from stagewise.protocol.payloads import get_content
from stagewise.protocol.trusted import Direction
from stagewise.protocol.worker import EMPTY_DIGEST, Operands, compute_digest
from stagewise.relay.store import RelayError
from stagewise.verifier.scheduling.replica_feed import Replica
from stagewise.verifier.tasks import StageTasks
from stagewise.verifier.upload_transfer import UploadTransfer
from stagewise.verifier.work_items import Claim, Result, UploadClaim, WorkItem, collect_operands

MAX_INLINE_COPY_PARAMETERS = 2**20
SAMPLES_PER_ATTEMPT = 8


def prepare_tests(tasks: StageTasks, replica: Replica) -> None:
    """Give `tasks` the limits of its attempt, and the parts of `replica` that the tests need."""
    layout, number = tasks.codecs.layout, tasks.attempt.number
    is_untrained = layout.model.checkpoint is None and replica.version == 0
    for direction, samples in tasks.pool.feature_samples.items():
        tasks.limits[direction] = samples.compute_limits(number)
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
        tasks.pool.feature_samples[direction].add_samples(features, tasks.attempt.number)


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
        arguments, test = (operands, payload, result.limits, tolerance), tasks.hand_off_test
        if not tolerance:  # This is the worker's own test.
            find_results = test.find_gross_results
            return bool(
                await tasks.hand_off_host.run_blocking(
                    find_results, operands, [payload], result.limits
                )
            )
        if await tasks.hand_off_host.run_blocking(test.is_gross_throughout, *arguments):
            result.restored_digest = await tasks.hand_off_host.run_blocking(
                _compute_restored_digest, payload, result.word_sums
            )
            return True
    return False


def examine_upload(tasks: StageTasks, upload: UploadClaim) -> None:
    """Fetch the rest of an outvoted upload, and test it. No step waits for that."""
    if not upload.is_tested:
        return
    if upload.digest == EMPTY_DIGEST:
        evict_claimant(tasks, upload)
    elif upload.payload:  # The attempt releases the payload of the original.
        tasks.start_background(_examine_upload(tasks, dataclasses.replace(upload)))


def evict_claimant(tasks: StageTasks, claim: Claim) -> None:
    """`claim` must be gross, and have a `refutation`. One changed word is a fault of memory."""
    true_digest = statistics.mode(review.digest for review in claim.reviews.values())
    if isinstance(claim, Result) and claim.restored_digest == true_digest:
        return
    detail = f"{claim.refutation}; the released program withholds a result that far off"
    tasks.pool.strikes.add_strike(claim.worker_id, claim.origin, "gross", detail, is_final=True)


def _compute_restored_digest(payload: bytes, word_sums: bytes) -> bytes | None:
    restored = restore_payload(payload, word_sums)
    return None if restored is None else compute_digest(restored)


async def _examine_upload(tasks: StageTasks, upload: UploadClaim) -> None:
    share, link = upload.share, tasks.pool.links.get(upload.worker_id)
    try:
        _, outputs = await _fetch_payloads(tasks, share, Direction.FORWARD)
        operands, input_gradients = await _fetch_payloads(tasks, share, Direction.BACKWARD)
    except RelayError:
        return
    size = tasks.codecs.get_gradient_codec(upload.upload_format.codec).payload_size
    if len(upload.payload) < size and not (
        link and await UploadTransfer(tasks, link, upload).fetch_payload()
    ):
        return
    if await tasks.host.run_blocking(compute_digest, upload.payload) != upload.digest:
        return  # The worker has tested other bytes. One flipped bit can change every scale.
    await tasks.wait_for_tests()
    arguments = operands, (outputs, input_gradients), upload.payload, upload.upload_format
    if await tasks.host.run_blocking(tasks.upload_test.is_gross, *arguments, VERIFIER_TOLERANCE):
        evict_claimant(tasks, upload)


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
