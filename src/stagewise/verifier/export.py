"""Serves committed weights to the operator while the run continues.

A snapshot and its updates are up to 20 times larger than the weights they rebuild. The verifier
therefore stores the weights alone as a blob, which the operator downloads like any other. No record
names that blob, so garbage collection deletes it when the operator's lease ends.
"""

import asyncio
from collections.abc import Callable, Mapping

import msgspec

from stagewise.codecs.floats import view_bytes
from stagewise.config import RunConfig
from stagewise.model.layout import create_layout
from stagewise.protocol.base import RequestError
from stagewise.protocol.export import ExportedWeights, ExportWeights, get_export_blob_id
from stagewise.storage.blob_id import get_blob_expiry
from stagewise.storage.blobs import BlobStore
from stagewise.storage.ledger_contents import StoredStage
from stagewise.training.state import StageState, StateError
from stagewise.transport.host import Host
from stagewise.verifier.durability import STORAGE_ERRORS, StageStorage, is_same_version
from stagewise.verifier.hosting import HostedStage

PART_SIZE = 1 << 22


class WeightExporter:
    """Handles `ExportWeights`, one request at a time to bound the extra memory."""

    def __init__(
        self,
        host: Host,
        config: RunConfig,
        blobs: BlobStore,
        stages: Mapping[int, HostedStage],
        find_memory_shortage: Callable[[int], str | None],
    ) -> None:
        self._host = host
        self._config = config
        self._blobs = blobs
        self._stages = stages
        self._find_memory_shortage = find_memory_shortage
        self._lock = asyncio.Lock()

    async def export_weights(self, request: ExportWeights) -> ExportedWeights:
        stored = msgspec.msgpack.decode(request.stored_stage, type=StoredStage)
        expected_id = get_export_blob_id(stored.weights_hash)
        expiry = get_blob_expiry(expected_id)
        try:
            async with self._lock:
                weights = (await self._get_state(request.stage_index, stored)).weights
                parts = map(view_bytes, weights.split(PART_SIZE))
                blob_id = await self._blobs.write_in_background(expiry, parts, expected_id)
        except (*STORAGE_ERRORS, StateError) as error:
            raise RequestError("unavailable", str(error)) from error
        return ExportedWeights(blob_id)

    async def _get_state(self, stage_index: int, stored: StoredStage) -> StageState:
        hosted = self._stages.get(stage_index)
        state = hosted.stage.state if hosted and hosted.stage else None
        if isinstance(state, StageState) and is_same_version(state, stored):
            return state
        if shortage := self._find_memory_shortage(stage_index):
            raise RequestError("unavailable", f"to rebuild an earlier step, it {shortage}")
        layout = create_layout(self._config.model, stage_index)
        return await StageStorage(self._host, self._config, layout, self._blobs).load_state(stored)
