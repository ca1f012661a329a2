"""Observes the gradient that a verifier passes to its optimizer, and the bytes that it summed."""

from collections.abc import Callable, Sequence
from contextlib import AbstractContextManager
from unittest import mock

import torch
from torch import Tensor

from stagewise.codecs.stage import StageCodecs
from stagewise.protocol.trusted import Prepare, Prepared
from stagewise.storage.ledger_state import LedgerState
from stagewise.testing.history.events import SummedUpload, UploadsSummed, compute_digest
from stagewise.verifier.stage import Stage
from stagewise.verifier.work_items import UploadClaim


def observe_sums(
    get_node_name: Callable[[], str], on_sum: Callable[[UploadsSummed, Tensor], None]
) -> AbstractContextManager[object]:
    """Return a context in which each `Prepare` calls `on_sum`, before it overwrites the sum."""
    prepare_step = Stage.prepare_step

    async def observe_and_prepare(stage: Stage, request: Prepare, ledger: LedgerState) -> Prepared:
        reduction = stage._get_open_attempt(request.attempt).reduction
        if (gradient_sum := reduction.gradient_sum) is not None:
            uploads = [check.upload for check in reduction.uploads.list_accepted()]
            event = UploadsSummed(
                request.attempt,
                request.stage_index,
                tuple(map(_describe_upload, uploads)),
                _measure_sum_error(stage._codecs, uploads, gradient_sum),
                node=get_node_name(),
            )
            on_sum(event, gradient_sum)
        del reduction, gradient_sum  # The step releases their memory.
        return await prepare_step(stage, request, ledger)

    return mock.patch.object(Stage, "prepare_step", observe_and_prepare)


def _describe_upload(upload: UploadClaim) -> SummedUpload:
    microbatches = tuple(work.microbatch for work in upload.share)
    return SummedUpload(microbatches, upload.upload_format, compute_digest(bytes(upload.payload)))


def _measure_sum_error(
    codecs: StageCodecs, uploads: Sequence[UploadClaim], gradient_sum: Tensor
) -> float:
    """Decode each upload whole, and sum in float64, without the code of `gradient_sum.py`."""
    total = torch.zeros_like(gradient_sum, dtype=torch.float64)
    norm_sum = precision_sum = 0.0
    for upload in uploads:
        codec = codecs.get_gradient_codec(upload.upload_format.codec)
        if len(upload.payload) != codec.payload_size:
            return 1.0
        precision = 1 / (1 + codec.relative_error**2)
        values = precision * codec.decode(upload.payload, upload.upload_format.seed).double()
        total += values
        norm_sum += values.norm().item()
        precision_sum += precision * len(upload.share)
    factor = sum(len(upload.share) for upload in uploads) / precision_sum
    distance = gradient_sum.double().dist(factor * total)
    # JSON has no NaN. The quotient is NaN for a non-finite sum.
    return (distance / (factor * norm_sum)).nan_to_num(1.0, 1.0).item() if distance else 0.0
