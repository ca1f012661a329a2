"""The recent versions of a stage's weights on a worker's device, each checked against its hash.

Five versions of a large stage would fill a GPU. Only the oldest must therefore be a float32 tensor,
and the others are rebuilt from their deltas. Passes use prepared weights, which all attempts and
audits share. A large version is used while another thread hashes it. A mismatch then fails the
first request after the hash is known.
"""

import math
import weakref
from collections.abc import Callable
from concurrent.futures import wait
from dataclasses import dataclass

import numpy as np
import torch
from torch import Tensor

from stagewise.codecs.replica import ReplicaCodec, hash_weights
from stagewise.model.executor import StageExecutor
from stagewise.model.layout import StageLayout
from stagewise.model.passes import PreparedWeights
from stagewise.numerics.devices import copy_to_host, start_host_copy
from stagewise.numerics.parallel import run_in_background
from stagewise.protocol.base import RequestError
from stagewise.protocol.worker import DeltaPart, Ready, WeightsChunk, WeightsDelta
from stagewise.worker.costs import ENCODING_PASS_COUNT, PREPARATION_PASS_COUNT, PassCounter
from stagewise.worker.memory import estimate_prepared_bytes

MIN_LARGE_REPLICA_BYTES = 1 << 27
_INTEGER_TYPES = {
    item.itemsize: item for item in (torch.int8, torch.int16, torch.int32, torch.int64)
}


@dataclass(eq=False)
class _Version:
    """Has `values`, or can be rebuilt from `source`: its base and its delta."""

    replica_hash: str
    values: Tensor | None = None
    source: "tuple[_Version, Tensor] | None" = None

    def find_whole_ancestor(self) -> "tuple[_Version, list[Tensor]]":
        """Return the nearest version that has `values`, and the deltas from it to this one."""
        if self.values is not None or self.source is None:
            return self, []
        ancestor, deltas = self.source[0].find_whole_ancestor()
        return ancestor, [*deltas, self.source[1]]


class _HashCheck:
    """Copies a replica to the CPU and hashes it, in other threads."""

    def __init__(self, values: Tensor, expected_hash: str) -> None:
        self.expected_hash = expected_hash
        self.host_copy = host_copy = start_host_copy(values)
        self.actual_hash = run_in_background(lambda: hash_weights(host_copy.result()))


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

    `max_cache_bytes` plus the current result of `measure_spare_bytes` limits what can be rebuilt:
    the prepared weights and the newest tensor.
    """

    def __init__(self, codec: ReplicaCodec, device: torch.device, counter: PassCounter) -> None:
        self.is_large = codec.full_size >= MIN_LARGE_REPLICA_BYTES
        self.max_cache_bytes: float = math.inf
        self.measure_spare_bytes: Callable[[], int] = lambda: 0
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
        weights, values = self._prepared.pop((version, is_second), None), version.values
        self._release_beyond(self.max_cache_bytes - size)
        if weights is None:
            values = self._rebuild_values(version) if values is None else values
            self._counter.pass_count += PREPARATION_PASS_COUNT + ENCODING_PASS_COUNT * is_second
            weights = executor.prepare_weights(values)
            if is_second:
                self._checksums[weights] = _compute_checksums(tuple(weights.values.values()))
                self._compare_hashes(hash_weights(copy_to_host(values)), replica_hash)
        self._prepared[version, is_second] = weights
        return weights

    def is_second_copy_unchanged(self, replica_hash: str) -> bool:
        """Call it directly after the computation on that result of `prepare_weights`."""
        weights = self._prepared[self._find_version(replica_hash), True]
        return _compute_checksums(tuple(weights.values.values())) == self._checksums[weights]

    def discard_prepared_weights(self) -> None:
        self._prepared = {}

    def export_newest(self) -> tuple[str, memoryview] | None:
        """Return a hash and a full replica. A large one is available even after a device error."""
        if self._check is not None:
            return self._check.expected_hash, self._codec.encode_full(
                self._check.host_copy.result()
            )
        if not self._versions:
            return None
        values = copy_to_host(self._rebuild_values(self._versions[0]))
        return self._versions[0].replica_hash, self._codec.encode_full(values)

    def append_delta_part(self, part: DeltaPart) -> None:
        self._delta_parts[part.offset :] = part.content

    def apply_delta(self, request: WeightsDelta) -> None:
        """The new tensor may exceed `max_cache_bytes` until the next `prepare_weights`."""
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
        self._release_beyond(self.max_cache_bytes)
        self._versions, self._check = retained[1:], None
        for version in reversed(retained):
            if version.source and not (self._keeps_deltas and version.source[0] in retained):
                version.values, version.source = self._rebuild_values(version), None
        newest.values = values = self._rebuild_values(newest)
        for version in self._versions:
            if version.source:
                version.values = None
        if self.is_large:
            self._check = _HashCheck(values, newest.replica_hash)
        else:
            self._compare_hashes(hash_weights(values), newest.replica_hash)
        self._versions = retained

    def append_chunk(self, chunk: WeightsChunk) -> None:
        self._download_hash = chunk.replica_hash
        self._download[chunk.offset :] = chunk.content
        if len(self._download) >= self._codec.full_size:
            content, self._download, self._download_hash = self._download, bytearray(), None
            self._versions, self._prepared, self._check = [], {}, None
            values = self._codec.decode_full(content)
            self._compare_hashes(hash_weights(values), chunk.replica_hash)
            self._versions = [_Version(chunk.replica_hash, values.to(self._device))]

    def _find_version(self, replica_hash: str) -> _Version:
        for version in self._versions:
            if version.replica_hash == replica_hash:
                return version
        raise RequestError("old_weights", f"the worker has no replica {replica_hash}")

    def _rebuild_values(self, version: _Version) -> Tensor:
        base, deltas = version.find_whole_ancestor()
        assert base.values is not None
        return self._codec.apply_deltas(base.values, deltas) if deltas else base.values

    def _estimate_bytes(self, layout: StageLayout) -> int:
        return estimate_prepared_bytes(layout, has_device_memory=self._device.type != "cpu")

    def _release_beyond(self, max_bytes: float) -> None:
        """Release the newest tensor first, and then the least recently used prepared weights."""
        if max_bytes == math.inf:
            return
        max_bytes += self.measure_spare_bytes()
        sizes = [self._estimate_bytes(item.layout) for item in self._prepared.values()]
        if self._versions[0].source and sum(sizes) + self._codec.full_size > max_bytes:
            if self._check is not None:
                wait([self._check.host_copy])
            self._versions[0].values = None
        while sizes and sum(sizes) > max_bytes:
            del sizes[0], self._prepared[next(iter(self._prepared))]

    def _finish_check(self) -> None:
        if (check := self._check) is not None:
            error = check.actual_hash.exception()
            actual_hash = f"unreadable ({error!r})" if error else check.actual_hash.result()
            self._compare_hashes(actual_hash, check.expected_hash)

    def _compare_hashes(self, actual_hash: str, expected_hash: str) -> None:
        if actual_hash != expected_hash:
            self._versions, self._prepared, self._check = [], {}, None
            raise RequestError("hash_mismatch", f"replica is {actual_hash}, not {expected_hash}")
