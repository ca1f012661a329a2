"""Sums a large stage's uploads as they are accepted, so that `Reduce` adds only the last ones.

Nothing is subtracted: a sum that contains a discarded upload is discarded too.
See journal/verifier-overlap.md.
"""

import asyncio
from collections.abc import Callable, Mapping
from typing import NamedTuple

from torch import Tensor

from stagewise.codecs.gradient_decoder import GradientDecoder
from stagewise.codecs.stage import StageCodecs
from stagewise.numerics.parallel import get_task_thread_count, map_tasks
from stagewise.storage.blob_progress import cancel_tasks
from stagewise.transport.host import Host
from stagewise.verifier.attempt.gradient_sum import compute_upload_factors, sum_uploads
from stagewise.verifier.work_items import UploadClaim

MIN_BATCH_VALUE_COUNT = 1 << 31
"""Each batch reads and writes the whole sum, which takes as long as decoding one upload."""


class PartialSum(NamedTuple):
    factors: dict[UploadClaim, float]
    """With which each upload is in `values`."""
    values: Tensor


def extend_sum(
    codecs: StageCodecs, previous: PartialSum | None, payloads: Mapping[UploadClaim, memoryview]
) -> PartialSum:
    """Return the sum of exactly the uploads in `payloads`. It may overwrite `previous`."""

    def create_decoder(upload: UploadClaim) -> GradientDecoder:
        return upload_codecs[upload].create_decoder(payloads[upload], upload.upload_format.seed)

    upload_codecs = {item: codecs.get_gradient_codec(item.upload_format.codec) for item in payloads}
    all_factors = compute_upload_factors(
        list(upload_codecs.values()), [len(upload.share) for upload in payloads]
    )
    factors = dict(zip(payloads, all_factors.tolist(), strict=True))
    added, addend = factors.keys(), None
    if previous is not None and previous.factors.keys() <= factors.keys():
        if previous.factors == factors:
            return previous
        upload, factor = next(iter(previous.factors.items()))  # All change by the same ratio.
        added = dict.fromkeys(key for key in factors if key not in previous.factors).keys()
        addend = previous.values, factors[upload] / factor
    del previous  # The next allocation reuses its memory.
    thread_count = get_task_thread_count(codecs.layout.parameter_count)
    decoders = map_tasks(create_decoder, [(upload,) for upload in added], thread_count)
    added_factors = all_factors[[upload in added for upload in factors]]
    return PartialSum(factors, sum_uploads(codecs.layout, decoders, added_factors, addend))


class RunningSum:
    """The sum of one attempt. It is as large as the weights, so it waits for `start_batches`."""

    def __init__(
        self, host: Host, codecs: StageCodecs, list_accepted: Callable[[], list[UploadClaim]]
    ) -> None:
        self._host = host
        self._codecs = codecs
        self._list_accepted = list_accepted
        self._sums: list[PartialSum] = []
        """At most one. The thread that overwrites it removes it first."""
        self._task: asyncio.Task[None] | None = None
        self._is_started = self._is_stopped = False

    def start_batches(self) -> None:
        self._is_started = True
        self.add_accepted_uploads()

    def add_accepted_uploads(self) -> None:
        if (self._task is None or self._task.done()) and self._is_batch_due():
            self._task = asyncio.create_task(self._add_batches())

    async def stop_batches(self) -> None:
        self._is_stopped = True
        if self._task is not None:
            await asyncio.shield(self._task)

    def complete_sum(self) -> Tensor:
        """Return the sum of the accepted uploads. It blocks, and must follow `stop_batches`."""
        return self._extend_sum(self._collect_payloads()).values

    def discard_sum(self) -> None:
        self._is_stopped = True
        cancel_tasks([self._task] if self._task else [])
        self._sums.clear()

    def _is_batch_due(self) -> bool:
        if self._is_stopped or not self._is_started:
            return False
        summed = [upload for item in self._sums for upload in item.factors]
        count = len(set(self._list_accepted()).difference(summed))
        return count * self._codecs.layout.parameter_count >= MIN_BATCH_VALUE_COUNT

    def _collect_payloads(self) -> dict[UploadClaim, memoryview]:
        return {upload: upload.payload for upload in self._list_accepted()}

    def _extend_sum(self, payloads: Mapping[UploadClaim, memoryview]) -> PartialSum:
        return extend_sum(self._codecs, self._sums.pop() if self._sums else None, payloads)

    async def _add_batches(self) -> None:
        while self._is_batch_due():
            # A summed upload whose audit is repeated keeps its payload, and is likely to return.
            summed = (upload for item in self._sums for upload in item.factors)
            payloads = {upload: upload.payload for upload in summed if upload.payload}
            payloads |= self._collect_payloads()
            self._sums = [await self._host.run_blocking(self._extend_sum, payloads)]
