"""Creates a verifier's requests on random operands, to exercise a worker's engine without nodes."""

import itertools
from collections.abc import Iterable

import torch

from stagewise.codecs.replica import hash_weights
from stagewise.codecs.stage import StageCodecs
from stagewise.codecs.tokens import encode_tokens
from stagewise.config import CompressionConfig
from stagewise.model.initialization import create_initial_weights
from stagewise.model.layout import StageLayout
from stagewise.protocol.base import Message
from stagewise.protocol.records import AttemptId
from stagewise.protocol.worker import (
    DIGEST_SIZE,
    Audit,
    Backward,
    Digests,
    Forward,
    Operands,
    TakeOver,
    Tensors,
    Upload,
    UploadFormat,
    WeightGradient,
    WeightsChunk,
    WeightsDelta,
    compute_digest,
)
from stagewise.worker.engine import Engine

RETAINED_COUNT = 5
WHOLE_UPLOAD_SIZE = 2**40


class RandomShare:
    """The requests for one share. Each method takes indices into `operands`."""

    def __init__(
        self, attempt: AttemptId, replica_hash: str, operands: Operands, upload_format: UploadFormat
    ) -> None:
        self.attempt, self.replica_hash = attempt, replica_hash
        self.operands, self.upload_format = operands, upload_format
        self.keys = list(range(len(operands.inputs)))
        self._oldest_number = max(0, attempt.number - RETAINED_COUNT + 2)

    def create_forward(self, keys: list[int]) -> Forward:
        operands = self._select_operands(keys)
        arguments = keys, operands.inputs, operands.labels
        return Forward(
            self.attempt, self.replica_hash, *arguments, oldest_attempt_number=self._oldest_number
        )

    def create_backward(self, keys: list[int]) -> Backward:
        return Backward(self.attempt, keys, self._select_operands(keys).output_gradients or [])

    def create_takeover(self, keys: list[int]) -> TakeOver:
        operands = self._select_operands(keys)
        return TakeOver(self.attempt, self.replica_hash, keys, operands, self._oldest_number)

    def create_upload(self, keys: list[int]) -> Upload:
        return Upload(self.attempt, keys, self.upload_format, WHOLE_UPLOAD_SIZE)

    def create_tasks(self) -> list[Message]:
        keys = self.keys
        return [self.create_forward(keys), self.create_backward(keys), self.create_upload(keys)]

    def create_audits(self, *groups: list[int]) -> list[Audit]:
        """Return one request for each group, or by default one for the whole share."""
        groups = groups or (self.keys,)
        counts = itertools.accumulate(map(len, groups[:-1]), initial=0)
        formats = [*[None] * (len(groups) - 1), self.upload_format]
        return [
            Audit(self.attempt, self.replica_hash, self._select_operands(keys), count, item)
            for keys, count, item in zip(groups, counts, formats, strict=True)
        ]

    def _select_operands(self, keys: list[int]) -> Operands:
        operands = self.operands
        columns = operands.inputs, operands.labels, operands.output_gradients or []
        return Operands(*([column[key] for key in keys] for column in columns))


class RequestSource:
    """A sequence of replicas, and shares on the newest of them."""

    def __init__(self, layout: StageLayout, compression: CompressionConfig, seed: int = 0) -> None:
        self.codecs = StageCodecs(layout, compression)
        self._generator = torch.Generator().manual_seed(seed)
        self._replica = create_initial_weights(layout, seed)
        self._attempt_numbers = itertools.count()

    def get_weights(self) -> torch.Tensor:
        return self._replica

    def create_download(self) -> WeightsChunk:
        content = bytes(self.codecs.replica.encode_full(self._replica))
        return WeightsChunk(hash_weights(self._replica), 0, content)

    def create_delta(self) -> WeightsDelta:
        codec, base = self.codecs.replica, self._replica
        update = 0.001 * torch.randn(base.shape, generator=self._generator)
        delta = codec.encode_delta(base + update, base)
        self._replica = codec.apply_delta(base, delta)
        return WeightsDelta(hash_weights(base), hash_weights(self._replica), delta, RETAINED_COUNT)

    def create_share(self, size: int, upload_codec: str = "float32") -> RandomShare:
        layout, generator = self.codecs.layout, self._generator
        model, number = layout.model, next(self._attempt_numbers)
        shape, absent = (2, size, model.sequence_length), [b""] * size
        token_ids = torch.randint(model.vocabulary_size, shape, generator=generator)
        tokens, labels = map(encode_tokens, token_ids.numpy())
        hand_offs = torch.randn(*shape, model.hidden_size, generator=generator)
        inputs, gradients = map(self.codecs.hand_off.encode, hand_offs)
        operands = Operands(
            tokens if layout.is_first else inputs,
            labels if layout.is_last else absent,
            absent if layout.is_last else gradients,
        )
        attempt, upload_format = AttemptId(1, number, number), UploadFormat(upload_codec, number)
        return RandomShare(attempt, hash_weights(self._replica), operands, upload_format)


def execute_requests(engine: Engine, requests: Iterable[Message]) -> list[Message]:
    return [engine.execute_batch([request])[0] for request in requests]


def list_digests(replies: Iterable[Message]) -> list[bytes]:
    """Return the digest of each result, as an audit of the same share would."""
    digests: list[bytes] = []
    for reply in replies:
        if isinstance(reply, Tensors):
            digests += map(compute_digest, reply.payloads)
        elif isinstance(reply, WeightGradient):
            digests.append(reply.digest)
        elif isinstance(reply, Digests):
            starts = range(0, len(reply.content), DIGEST_SIZE)
            digests += (reply.content[start : start + DIGEST_SIZE] for start in starts)
    return digests
