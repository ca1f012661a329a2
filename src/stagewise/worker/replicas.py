"""The recent versions of a stage's weights on a worker, each checked against its hash."""

from torch import Tensor

from stagewise.codecs.replica import ReplicaCodec, hash_weights
from stagewise.protocol.base import RequestError
from stagewise.protocol.worker import Ready, WeightsChunk, WeightsDelta


class ReplicaStore:
    """It outlives connections, and so does an interrupted download."""

    def __init__(self, codec: ReplicaCodec) -> None:
        self._codec = codec
        self._replicas: list[tuple[str, Tensor]] = []
        """With their hashes, newest first."""
        self._download = bytearray()
        self._download_hash: str | None = None

    def declare_replicas(self) -> Ready:
        return Ready([name for name, _ in self._replicas], self._download_hash, len(self._download))

    def get_replica(self, replica_hash: str) -> Tensor:
        if replica_hash not in (replicas := dict(self._replicas)):
            raise RequestError("old_weights", f"the worker's replicas are {list(replicas)}")
        return replicas[replica_hash]

    def apply_delta(self, request: WeightsDelta) -> None:
        base = self.get_replica(request.base_hash)
        del self._replicas[request.retained_count - 1 :]
        self._install_replica(self._codec.apply_delta(base, request.delta), request.replica_hash)

    def append_chunk(self, chunk: WeightsChunk) -> None:
        self._download_hash = chunk.replica_hash
        self._download[chunk.offset :] = chunk.content
        if len(self._download) >= self._codec.full_size:
            content, self._download, self._download_hash = self._download, bytearray(), None
            self._replicas = []
            self._install_replica(self._codec.decode_full(content), chunk.replica_hash)

    def verify_replicas(self) -> None:
        """Discard all replicas if the memory of one has changed."""
        replicas, self._replicas = self._replicas, []
        for replica_hash, replica in replicas:
            _check_hash(replica, replica_hash)
        self._replicas = replicas

    def _install_replica(self, replica: Tensor, expected_hash: str) -> None:
        _check_hash(replica, expected_hash)
        self._replicas.insert(0, (expected_hash, replica))


def _check_hash(replica: Tensor, expected_hash: str) -> None:
    if (actual_hash := hash_weights(replica)) != expected_hash:
        raise RequestError("hash_mismatch", f"replica is {actual_hash}, not {expected_hash}")
