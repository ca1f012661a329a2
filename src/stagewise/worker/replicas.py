"""The recent versions of a stage's weights on a worker's device, each checked against its hash.

Five versions of a large stage would fill a GPU. Only the oldest and the most recently used ones are
therefore whole tensors, and the others are rebuilt from their deltas. A large version is also used
while another thread hashes it. A mismatch then fails the first request after the hash is known.
"""

import itertools
from concurrent.futures import wait
from dataclasses import dataclass

import torch
from torch import Tensor

from stagewise.codecs.replica import ReplicaCodec, hash_weights
from stagewise.numerics.devices import copy_to_host, start_host_copy
from stagewise.numerics.parallel import run_in_background
from stagewise.protocol.base import RequestError
from stagewise.protocol.worker import DeltaPart, Ready, WeightsChunk, WeightsDelta
from stagewise.worker.memory import MAX_MATERIALIZED_COUNT

MIN_LARGE_REPLICA_BYTES = 1 << 27


@dataclass(eq=False)
class _Version:
    """Has `values`, or can be rebuilt from `source`: its base and its delta."""

    replica_hash: str
    values: Tensor | None = None
    source: "tuple[_Version, Tensor] | None" = None
    last_use: int = 0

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


class ReplicaStore:
    """It outlives connections, and so does an interrupted download.

    If `is_large`, a caller must release the result of `get_replica` before its next call.
    """

    def __init__(self, codec: ReplicaCodec, device: torch.device) -> None:
        self.is_large = codec.full_size >= MIN_LARGE_REPLICA_BYTES
        self._codec, self._device = codec, device
        self._keeps_deltas = codec.delta_size < codec.full_size
        self._versions: list[_Version] = []
        """Newest first."""
        self._archived: dict[str, Tensor] = {}
        """By hash, older versions in system memory."""
        self._max_whole_count = MAX_MATERIALIZED_COUNT
        self._use_counter = itertools.count(1)
        self._check: _HashCheck | None = None
        """Of the newest version."""
        self._delta_parts = bytearray()
        self._download = bytearray()
        self._download_hash: str | None = None

    def declare_replicas(self, max_share_size: int) -> Ready:
        hashes = [version.replica_hash for version in self._versions]
        return Ready(hashes, self._download_hash, len(self._download), max_share_size)

    def get_replica(self, replica_hash: str) -> Tensor:
        if self._check is not None and self._check.actual_hash.done():
            self._finish_check()
        if (archived := self._archived.get(replica_hash)) is not None:
            self._release_beyond(self._max_whole_count - 1, None)
            return archived.to(self._device)
        return self._materialize_version(self._find_version(replica_hash))

    def limit_whole_count(self, max_count: int) -> None:
        """Hold at most `max_count` whole tensors from now on. It must be at least 2."""
        self._max_whole_count = max_count
        self._release_beyond(max_count, None)

    def has_replica(self, replica_hash: str) -> bool:
        return replica_hash in (*self._archived, *(item.replica_hash for item in self._versions))

    def export_newest(self) -> tuple[str, memoryview] | None:
        """Return a hash and a full replica. A large one is available even after a device error."""
        if self._check is not None:
            return self._check.expected_hash, self._codec.encode_full(
                self._check.host_copy.result()
            )
        if not self._versions:
            return None
        values = copy_to_host(self._materialize_version(self._versions[0]))
        return self._versions[0].replica_hash, self._codec.encode_full(values)

    def append_delta_part(self, part: DeltaPart) -> None:
        self._delta_parts[part.offset :] = part.content

    def apply_delta(self, request: WeightsDelta) -> None:
        self._finish_check()
        if not self.is_large:
            self._max_whole_count = request.retained_count - request.pinned_count + 1
        content, self._delta_parts = self._delta_parts, bytearray()
        content[request.offset :] = request.delta
        delta = self._codec.import_delta(content, self._device)
        newest = _Version(
            request.replica_hash, source=(self._find_version(request.base_hash), delta)
        )
        self._archive_versions(request.archived_hashes)
        retained = [newest, *self._versions[: request.retained_count - 1]]
        for version in reversed(retained):
            if version.source and not (self._keeps_deltas and version.source[0] in retained):
                self._materialize_version(version)
                version.source = None
        self._versions, self._check = retained[1:], None
        values = self._materialize_version(newest)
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
            self._versions, self._archived, self._check = [], {}, None
            values = self._codec.decode_full(content)
            self._compare_hashes(hash_weights(values), chunk.replica_hash)
            self._versions = [_Version(chunk.replica_hash, values.to(self._device))]

    def verify_replicas(self) -> None:
        """Discard all replicas if the memory of one has changed."""
        for version in reversed(self._versions):
            actual_hash = hash_weights(copy_to_host(self._materialize_version(version)))
            self._compare_hashes(actual_hash, version.replica_hash)
        for replica_hash, values in self._archived.items():
            self._compare_hashes(hash_weights(values), replica_hash)

    def _archive_versions(self, hashes: list[str]) -> None:
        self._archived = {key: values for key, values in self._archived.items() if key in hashes}
        for version in self._versions:
            if version.replica_hash in hashes:
                self._archived[version.replica_hash] = self._materialize_version(version).cpu()

    def _find_version(self, replica_hash: str) -> _Version:
        for version in self._versions:
            if version.replica_hash == replica_hash:
                return version
        raise RequestError("old_weights", f"the worker has no replica {replica_hash}")

    def _materialize_version(self, version: _Version) -> Tensor:
        version.last_use = next(self._use_counter)
        if version.values is None:
            self._release_beyond(self._max_whole_count - 1, version.find_whole_ancestor()[0])
            base, deltas = version.find_whole_ancestor()
            assert base.values is not None
            version.values = self._codec.apply_deltas(base.values, deltas)
        return version.values

    def _release_beyond(self, max_count: int, preferred: _Version | None) -> None:
        """Release the least recently used whole tensors, and that of `preferred` last."""
        whole = [version for version in self._versions if version.values is not None]
        candidates = [version for version in whole if version.source]
        candidates.sort(key=lambda version: (version is preferred, version.last_use))
        for version in candidates[: max(0, len(whole) - max_count)]:
            if self._check is not None and version is self._versions[0]:
                wait([self._check.host_copy])
            version.values = None

    def _finish_check(self) -> None:
        if (check := self._check) is not None:
            error = check.actual_hash.exception()
            actual_hash = f"unreadable ({error!r})" if error else check.actual_hash.result()
            self._compare_hashes(actual_hash, check.expected_hash)

    def _compare_hashes(self, actual_hash: str, expected_hash: str) -> None:
        if actual_hash != expected_hash:
            self._versions, self._archived, self._check = [], {}, None
            raise RequestError("hash_mismatch", f"replica is {actual_hash}, not {expected_hash}")
