"""The recent versions of a stage's weights on a worker's device, each checked against its hash.

Two float32 versions of a large stage would fill half of a small GPU. Only the oldest is therefore a
tensor, which advances in place, and the others are rebuilt from their deltas one range at a time.
Passes use prepared weights, which all attempts and audits share. A large version is used while
another thread hashes it. A mismatch then fails the first request after the hash is known.
"""

import math
import weakref
from concurrent.futures import Future, wait
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
import torch
from torch import Tensor

from stagewise.codecs.errors import check_payload_size
from stagewise.codecs.replica import (
    ReplicaCodec,
    hash_weight_parts,
    hash_weights,
    select_hash_kernel,
)
from stagewise.model.executor import StageExecutor
from stagewise.model.layout import StageLayout
from stagewise.model.passes import FlatWeights, PreparedWeights
from stagewise.numerics.buffers import allocate_floats
from stagewise.numerics.devices import run_on_side_stream
from stagewise.protocol.base import RequestError
from stagewise.protocol.worker import (
    ENCODING_PASS_COUNT,
    DeltaPart,
    Ready,
    WeightsChunk,
    WeightsDelta,
)
from stagewise.worker.costs import PREPARATION_PASS_COUNT, PassCounter
from stagewise.worker.memory import estimate_prepared_bytes

MIN_LARGE_REPLICA_BYTES = 1 << 27
RANGE_SIZE = 1 << 23
"""The values of a large version that are rebuilt and copied to the CPU at a time."""
_INTEGER_TYPES = {
    item.itemsize: item for item in (torch.int8, torch.int16, torch.int32, torch.int64)
}


@dataclass(eq=False)
class _Version:
    """Has `values`, or can be rebuilt from `source`: its base and its imported delta."""

    replica_hash: str
    values: Tensor | None = None
    source: "tuple[_Version, list[Tensor]] | None" = None

    def find_whole_ancestor(self) -> "tuple[_Version, list[Tensor]]":
        """Return the nearest version that has `values`, and the deltas from it to this one."""
        if self.values is not None or self.source is None:
            return self, []
        ancestor, deltas = self.source[0].find_whole_ancestor()
        return ancestor, [*deltas, *self.source[1]]


@dataclass(frozen=True)
class _RangeReader:
    """The `FlatWeights` of `base` after `deltas`."""

    codec: ReplicaCodec
    base: Tensor
    deltas: list[Tensor]

    @property
    def shape(self) -> tuple[int, ...]:
        return self.base.shape

    def __getitem__(self, positions: slice) -> Tensor:
        if not self.deltas:
            return self.base[positions]
        return self.codec.rebuild_range(self.base, self.deltas, positions.start, positions.stop)

    def list_ranges(self) -> list[slice]:
        return [slice(start, start + RANGE_SIZE) for start in range(0, len(self.base), RANGE_SIZE)]

    def compute_hash(self) -> str:
        """Return the result of `hash_weights`."""
        parts = map(self.__getitem__, self.list_ranges())
        return hash_weight_parts(parts, len(self.base), self.base.device)


class _HashCheck(NamedTuple):
    expected_hash: str
    actual_hash: Future[str]


def _compute_checksums(item: object) -> object:
    """Replace each array in nested tuples by the sum of its bit patterns, taken on its device."""
    if isinstance(item, tuple):
        return tuple(map(_compute_checksums, item))
    if isinstance(item, Tensor | np.ndarray):
        integer_type = _INTEGER_TYPES[item.itemsize]
        return int(torch.as_tensor(item).view(integer_type).sum(dtype=integer_type))
    return item


class ReplicaStore:
    """It outlives connections, and so does an interrupted download.

    `max_cache_bytes` limits the prepared weights other than the most recently used.
    """

    def __init__(self, codec: ReplicaCodec, device: torch.device, counter: PassCounter) -> None:
        self.is_large = codec.full_size >= MIN_LARGE_REPLICA_BYTES
        if self.is_large:
            select_hash_kernel(device)  # Its compilation would delay a task.
        self.max_cache_bytes: float = math.inf
        self._codec, self._device, self._counter = codec, device, counter
        self._keeps_deltas = codec.delta_size < codec.full_size
        self._versions: list[_Version] = []
        """Newest first."""
        self._prepared: dict[tuple[_Version, bool], PreparedWeights] = {}
        """By version and `is_second`, the least recently used first."""
        self._checksums = weakref.WeakKeyDictionary[PreparedWeights, object]()
        self._check: _HashCheck | None = None
        """Of the newest version."""
        self._delta_parts = bytearray()
        self._download = bytearray()
        self._download_hash: str | None = None

    def declare_replicas(self, max_share_size: int) -> Ready:
        hashes = [version.replica_hash for version in self._versions]
        return Ready(hashes, self._download_hash, len(self._download), max_share_size)

    def prepare_weights(
        self, replica_hash: str, executor: StageExecutor, is_second: bool
    ) -> PreparedWeights:
        """The caller must release the result before its next call.

        With `is_second`, return a separate copy, whose source was hashed after its preparation.
        """
        if self._check is not None and self._check.actual_hash.done():
            self._finish_check()
        version, size = self._find_version(replica_hash), self._estimate_bytes(executor.layout)
        weights = self._prepared.pop((version, is_second), None)
        while len(self._prepared) * size > self.max_cache_bytes:
            del self._prepared[next(iter(self._prepared))]
        if weights is None or weights.backend is not executor.backend:
            del weights
            reader = self._create_reader(version)
            self._counter.pass_count += PREPARATION_PASS_COUNT + ENCODING_PASS_COUNT * is_second
            weights = executor.prepare_weights(reader if reader.deltas else reader.base)
            if is_second:
                self._checksums[weights] = _compute_checksums(tuple(weights.values.values()))
                self._compare_hashes(reader.compute_hash(), replica_hash)
        self._prepared[version, is_second] = weights
        return weights

    def read_weights(self, replica_hash: str) -> FlatWeights:
        reader = self._create_reader(self._find_version(replica_hash))
        return reader if reader.deltas else reader.base

    def is_second_copy_unchanged(self, replica_hash: str) -> bool:
        """Call it directly after the computation on that result of `prepare_weights`."""
        weights = self._prepared[self._find_version(replica_hash), True]
        return _compute_checksums(tuple(weights.values.values())) == self._checksums[weights]

    def trim_cache(self) -> None:
        """Release the least recently used prepared weights beyond `max_cache_bytes`."""
        sizes = [self._estimate_bytes(item.layout) for item in self._prepared.values()]
        while sum(sizes[:-1]) > max(0, self.max_cache_bytes):
            del sizes[0], self._prepared[next(iter(self._prepared))]

    def discard_prepared_weights(self) -> None:
        self._prepared = {}

    def export_newest(self) -> tuple[str, memoryview] | None:
        """Return a hash and a full replica."""
        if not self._versions:
            return None
        reader = self._create_reader(self._versions[0])
        values = allocate_floats(len(reader.base))
        for positions in reader.list_ranges():
            values[positions] = reader[positions]
        return self._versions[0].replica_hash, self._codec.encode_full(values)

    def append_delta_part(self, part: DeltaPart) -> None:
        self._delta_parts[part.offset :] = part.content

    def apply_delta(self, request: WeightsDelta) -> None:
        self._finish_check()
        self._counter.pass_count += ENCODING_PASS_COUNT
        content, self._delta_parts = self._delta_parts, bytearray()
        content[request.offset :] = request.delta
        delta = self._codec.import_delta(content, self._device)
        newest = _Version(
            request.replica_hash, source=(self._find_version(request.base_hash), delta)
        )
        retained = [newest, *self._versions[: request.retained_count - 1]]
        self._prepared = {key: item for key, item in self._prepared.items() if key[0] in retained}
        # An error in place would leave a version half updated.
        self._versions, self._check = [] if self.is_large else retained[1:], None
        orphans = [
            version
            for version in reversed(retained)
            if version.source and not (self._keeps_deltas and version.source[0] in retained)
        ]
        for version in orphans:
            is_last_use = (
                version is orphans[-1] and version.find_whole_ancestor()[0] not in retained
            )
            version.values = self._rebuild_values(version, self.is_large and is_last_use)
            version.source = None
        reader = self._create_reader(newest)
        if self.is_large:
            actual_hash = run_on_side_stream(reader.compute_hash, self._device)
            self._check = _HashCheck(newest.replica_hash, actual_hash)
        else:
            for version in retained:
                if version.source:
                    version.values = reader.base if version is newest else None
            self._compare_hashes(hash_weights(reader.base), newest.replica_hash)
        self._versions = retained

    def append_chunk(self, chunk: WeightsChunk) -> None:
        self._download_hash = chunk.replica_hash
        del self._download[chunk.offset :]
        self._download += chunk.content
        if len(self._download) >= self._codec.full_size:
            content, self._download, self._download_hash = self._download, bytearray(), None
            if self._check is not None:  # Its thread references the previous tensor.
                wait([self._check.actual_hash])
            self._versions, self._prepared, self._check = [], {}, None
            check_payload_size("the full replica", len(content), self._codec.full_size)
            values = torch.frombuffer(content, dtype=torch.float32)
            self._compare_hashes(hash_weights(values), chunk.replica_hash)
            self._versions = [_Version(chunk.replica_hash, values.to(self._device))]

    def _find_version(self, replica_hash: str) -> _Version:
        for version in self._versions:
            if version.replica_hash == replica_hash:
                return version
        raise RequestError("old_weights", f"the worker has no replica {replica_hash}")

    def _rebuild_values(self, version: _Version, is_in_place: bool = False) -> Tensor:
        base, deltas = version.find_whole_ancestor()
        assert base.values is not None
        return self._codec.apply_deltas(base.values, deltas, is_in_place) if deltas else base.values

    def _create_reader(self, version: _Version) -> _RangeReader:
        """A small version is rebuilt whole, in fewer calls."""
        base, deltas = version.find_whole_ancestor() if self.is_large else (version, [])
        return _RangeReader(self._codec, self._rebuild_values(base), deltas)

    def _estimate_bytes(self, layout: StageLayout) -> int:
        return estimate_prepared_bytes(layout, has_device_memory=self._device.type != "cpu")

    def _finish_check(self) -> None:
        if (check := self._check) is not None:
            error = check.actual_hash.exception()
            actual_hash = f"unreadable ({error!r})" if error else check.actual_hash.result()
            self._compare_hashes(actual_hash, check.expected_hash)

    def _compare_hashes(self, actual_hash: str, expected_hash: str) -> None:
        if actual_hash != expected_hash:
            self._versions, self._prepared, self._check = [], {}, None
            raise RequestError("hash_mismatch", f"replica is {actual_hash}, not {expected_hash}")
