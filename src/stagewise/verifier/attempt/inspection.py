"""The statistical checks of one attempt's hand-offs and uploads."""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from typing import TypeVar

from torch import Tensor

from stagewise.codecs.gradient_decoder import GradientDecoder
from stagewise.codecs.stage import StageCodecs
from stagewise.detection.hand_offs.observation import Flag
from stagewise.detection.uploads.checksum import UploadChecksum
from stagewise.detection.uploads.escalation import Escalation
from stagewise.detection.uploads.magnitude import measure_upload
from stagewise.detection.violators import Results
from stagewise.protocol.payloads import get_content
from stagewise.protocol.trusted import Direction
from stagewise.relay.store import RelayError
from stagewise.verifier.relays.observer import Observer
from stagewise.verifier.scheduling.replica_feed import Replica
from stagewise.verifier.tasks import StageTasks
from stagewise.verifier.work_items import (
    NOT_FINITE_FLAG,
    Claim,
    UploadClaim,
    WorkItem,
    list_observations,
)

MAX_MAGNITUDES = {Direction.FORWARD: 2.0**48, Direction.BACKWARD: 2.0**24}
"""A larger input gradient could overflow the weight gradients of honest workers at every earlier
stage, and a larger activation the statistics of the next."""
# Results are inspected in batches of about this many values, one thread for each. A smaller batch
# costs more interpreter time for each result, and a larger one delays the event loop.
INSPECTION_BATCH_ELEMENTS = 2**17
MIN_INSPECTION_BATCH_SIZE = 4
"""Each batch takes the interpreter lock about 30 times. See journal/interpreter-lock.md."""
# The checks of a larger stage copy their tables in a thread, while the first tasks are running.
MAX_INLINE_COPY_PARAMETERS = 2**20
MAX_FULLY_CHECKED_WORKER_COUNT = 5
"""So few workers may all be hostile, so no upload of theirs skips the checksum."""

Value = TypeVar("Value")


def create_decoder(codecs: StageCodecs, upload: UploadClaim) -> GradientDecoder:
    codec = codecs.get_gradient_codec(upload.upload_format.codec)
    return codec.create_decoder(upload.payload, upload.upload_format.seed)


class Inspection:
    """Sets the flags of claims, from the weights and the baselines at the start of the attempt."""

    def __init__(self, tasks: StageTasks, replica: Replica) -> None:
        self._tasks = tasks
        self._codecs = codecs = tasks.codecs
        self.inspector = tasks.pool.detector.begin_attempt(
            tasks.attempt.number, replica.version, replica.values
        )
        self._table_copy: asyncio.Future[None] | None = None
        arguments = replica.values, tasks.host.random.getrandbits(63)
        self._observer = Observer(tasks, self.inspector)
        if codecs.layout.parameter_count > MAX_INLINE_COPY_PARAMETERS or tasks.payloads.relays:
            copy = asyncio.ensure_future(tasks.host.run_blocking(self._copy_tables, *arguments))
            self._table_copy = asyncio.ensure_future(self._distribute_tables(copy))
        else:
            self._copy_tables(*arguments)
        self._checksum_lock = asyncio.Lock()
        self._has_passed_upload = False
        self.escalation = Escalation[UploadClaim](tasks.pool.detector.state, tasks.attempt.number)
        element_count = codecs.layout.model.sequence_length * codecs.layout.model.hidden_size
        self.batch_size = max(MIN_INSPECTION_BATCH_SIZE, INSPECTION_BATCH_ELEMENTS // element_count)

    async def map_batches(
        self, function: Callable[[list[WorkItem]], list[Value]], work_items: list[WorkItem]
    ) -> list[Value]:
        """Return the result of a blocking `function` for each work item, using several threads."""
        size, run_blocking = self.batch_size, self._tasks.hand_off_host.run_blocking
        if len(work_items) <= size:
            return await run_blocking(function, work_items)
        batches = [work_items[start : start + size] for start in range(0, len(work_items), size)]
        calls = (run_blocking(function, batch) for batch in batches)
        return [result for results in await asyncio.gather(*calls) for result in results]

    def select_finite_results(
        self, direction: Direction, work_items: list[WorkItem]
    ) -> list[WorkItem]:
        """Return the work items whose results are in range, and flag the others."""
        if direction is Direction.BACKWARD and self._codecs.layout.is_first:
            return work_items
        for result in (work.results[direction] for work in work_items):
            if not result.magnitude < MAX_MAGNITUDES[direction]:
                result.flag = NOT_FINITE_FLAG
        return [work for work in work_items if work.results[direction].flag is None]

    async def inspect_results(self, direction: Direction, work_items: list[WorkItem]) -> None:
        """Measure finite results. Those of the forward pass must be measured first."""
        await self._wait_for_tables()
        size, observe = self.batch_size, self._observer.observe_results
        if len(work_items) <= size:
            return await observe(direction, work_items)
        starts = range(0, len(work_items), size)
        await asyncio.gather(*(observe(direction, work_items[start:][:size]) for start in starts))

    def flag_results(self, direction: Direction, cohort: Sequence[WorkItem]) -> None:
        """Compare the measured results with the baseline and with each other."""
        observations = list_observations(cohort, direction)
        flags = self.inspector.find_flags(observations, direction is Direction.FORWARD)
        shares = defaultdict[int, dict[int, Claim]](dict)
        for work in cohort:
            result = work.results[direction]
            shares[result.worker_id][work.microbatch] = result
            result.flag = result.flag or flags.get(work.microbatch)
        for worker_id, results in shares.items():
            self.record_flags(worker_id, direction.name, results)

    def record_flags(self, worker_id: int, kind: str, claims: Mapping[int, Claim]) -> None:
        """Tell `WorkerPool.violators` of a worker's inspected `claims`, by microbatch."""
        violations = {key: claim for key, claim in claims.items() if claim.is_violation}
        # One tainted operand explains the violation of a whole upload.
        min_count = len(claims) if kind == "upload" else len(claims) // 2 + 1
        results = Results(self._tasks.attempt.number, kind, min_count, violations)
        self._tasks.pool.violators.add_results(worker_id, results)

    def record_upload_flag(self, upload: UploadClaim) -> None:
        self.record_flags(
            upload.worker_id, "upload", {work.microbatch: upload for work in upload.share}
        )

    def choose_gradient_codec(self, share: Sequence[WorkItem], is_shared: bool) -> str:
        if self.escalation.is_active:
            return self._select_finest_codec()
        timing = share[0].link.timing
        return self._tasks.pool.capacity.choose_gradient_codec(timing, len(share), is_shared)

    async def inspect_upload(self, upload: UploadClaim, is_repeated: bool) -> None:
        """Test an upload against the share's hand-offs.

        If peers have repeated it, the checksum only guards against a stage without an honest
        worker. One such upload that passes is therefore enough in a large stage, unless the
        attempt is escalated.
        """
        codec = self._codecs.get_gradient_codec(upload.upload_format.codec)
        has_tokens = self._codecs.layout.is_first
        inputs = [get_content(work.input) if has_tokens else b"" for work in upload.share]
        upload.magnitude, upload.flag = await self._tasks.host.run_blocking(
            measure_upload, codec, self._codecs.layout, inputs, upload.payload
        )
        if upload.flag is not None:
            return self.record_upload_flag(upload)
        await self._wait_for_tables()
        if (
            not is_repeated
            or len(self._tasks.pool.selection.links) <= MAX_FULLY_CHECKED_WORKER_COUNT
        ):
            return await self._flag_upload(upload)
        async with self._checksum_lock:
            if self.escalation.is_active or not self._has_passed_upload:
                await self._flag_upload(upload)
                self._has_passed_upload |= upload.flag is None

    async def _flag_upload(self, upload: UploadClaim) -> None:
        rows = await self._tasks.payloads.resolve_references(
            [
                [work.input, work.output, work.output_gradient, work.input_gradient]
                for work in upload.share
            ]
        )
        columns = [list(map(get_content, column)) for column in zip(*rows, strict=True)]
        flag = await self._tasks.host.run_blocking(self._evaluate_checksum, upload, columns)
        upload.flag = None if flag is None or flag.is_advisory else flag
        # A model with one stage has no hand-offs, so no codec makes its checksum more precise.
        is_only_stage = self._codecs.layout.model.stage_count == 1
        is_precise = is_only_stage or upload.upload_format.codec == self._select_finest_codec()
        self.escalation.record_flag(upload, flag, is_precise)
        self.record_upload_flag(upload)

    def _select_finest_codec(self) -> str:
        sizes = self._tasks.pool.upload_sizes
        return max(sizes, key=sizes.__getitem__)

    def _copy_tables(self, replica: Tensor, checksum_seed: int) -> None:
        self.inspector.load_sketcher()
        self._checksum = UploadChecksum(self._codecs, replica, checksum_seed)

    async def _distribute_tables(self, copy: asyncio.Future[None]) -> None:
        await copy
        if self._tasks.payloads.relays:
            with contextlib.suppress(RelayError):  # It has ended the attempt.
                await self._observer.send_inspector()

    async def _wait_for_tables(self) -> None:
        if self._table_copy is not None:
            await asyncio.shield(self._table_copy)

    def _evaluate_checksum(self, upload: UploadClaim, payloads: list[list[bytes]]) -> Flag | None:
        inputs, outputs, output_gradients, input_gradients = payloads
        return self._checksum.evaluate_upload(
            inputs,
            outputs,
            output_gradients,
            input_gradients,
            create_decoder(self._codecs, upload),
            self._codecs.get_gradient_codec(upload.upload_format.codec).relative_error,
        )
