"""Turns a worker's replies into events, in which equal arguments give equal result IDs."""

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Any, NamedTuple

from msgspec.structs import replace

from stagewise.codecs.stage import StageCodecs
from stagewise.protocol.base import Done, Message
from stagewise.protocol.records import AttemptId
from stagewise.protocol.worker import (
    DIGEST_SIZE,
    Audit,
    Backward,
    Digests,
    FetchUpload,
    Forward,
    Operands,
    ResultFormat,
    TakeOver,
    Tensors,
    Upload,
    UploadFormat,
    WeightGradient,
)
from stagewise.testing.history.events import (
    Digest,
    ResultSent,
    TaskKind,
    compute_digest,
    compute_digests,
    shorten_digest,
)

Task = Forward | Backward | TakeOver | Upload | Audit


@dataclass
class _Passes:
    """By microbatch index, the result IDs of the last output and of the last input gradient."""

    output_ids: defaultdict[int, Digest] = field(default_factory=lambda: defaultdict(str))
    gradient_ids: dict[int, Digest] = field(default_factory=dict)

    def add_forward(self, keys: Sequence[int], replica_hash: str, operands: Operands) -> None:
        for key, *payloads in zip(keys, operands.inputs, operands.labels, strict=True):
            self.output_ids[key] = compute_digest(b"".join((replica_hash.encode(), *payloads)))
        if operands.output_gradients is not None:
            self.add_backward(keys, operands.output_gradients)

    def add_backward(self, keys: Sequence[int], output_gradients: list[bytes]) -> None:
        for key, payload in zip(keys, output_gradients, strict=True):
            self.gradient_ids[key] = compute_digest(self.output_ids[key].encode() + payload)

    def create_upload_id(self, keys: Sequence[int], upload_format: UploadFormat) -> Digest:
        return compute_digest(repr((upload_format, *map(self.gradient_ids.get, keys))).encode())


class _Transfer(NamedTuple):
    claim: ResultSent
    size: int


class ResultRecorder:
    """Follows one connection of the worker `name`, which answers its tasks in order."""

    def __init__(self, name: str, codecs: StageCodecs, previous: "ResultRecorder | None") -> None:
        """`previous` followed the last connection, whose audited uploads the worker still has."""
        self._name, self._codecs = name, codecs
        self._shares = defaultdict[AttemptId, _Passes](_Passes)
        self._audited_sum = _Passes()
        self._transfers: dict[tuple[AttemptId, int], _Transfer] = (
            previous._transfers if previous else {}
        )

    def describe_reply(self, task: Task | FetchUpload, reply: Message) -> list[ResultSent]:
        if isinstance(task, Forward | Backward) and isinstance(reply, Tensors):
            return [self._describe_hand_offs(task, reply.payloads)]
        if isinstance(task, Upload) and isinstance(reply, WeightGradient):
            claim = self._describe_claim(task, reply.digest)
            key = task.attempt, task.upload_format.seed
            return [claim, *self._describe_transfer(key, reply.payload)]
        if isinstance(task, FetchUpload) and isinstance(reply, WeightGradient):
            return self._describe_transfer((task.attempt, task.seed), reply.payload)
        if isinstance(task, Audit) and isinstance(reply, Digests) and not task.requests_hand_off:
            return [self._describe_audit(task, reply.content)]
        if isinstance(task, TakeOver) and isinstance(reply, Done):
            passes = self._shares[task.attempt]
            passes.add_forward(task.microbatches, task.replica_hash, task.operands)
            return [self._create_event("takeover", task, task.operands.inputs)]
        return []

    def _describe_hand_offs(self, task: Forward | Backward, results: list[bytes]) -> ResultSent:
        passes, keys, residual = (
            self._shares[task.attempt],
            task.microbatches,
            self._codecs.residual,
        )
        if isinstance(task, Forward):
            passes.add_forward(keys, task.replica_hash, Operands(task.inputs, task.labels, None))
        else:
            passes.add_backward(keys, task.output_gradients)
        is_compressed = task.result_format == ResultFormat.RESIDUAL
        if is_compressed and residual is not None:
            results = residual.decompress(results, task.get_hand_offs())
        has_digests = task.result_format == ResultFormat.DIGEST
        result_ids = passes.output_ids if isinstance(task, Forward) else passes.gradient_ids
        return self._create_event(
            "forward" if isinstance(task, Forward) else "backward",
            task,
            task.get_hand_offs(),
            labels=compute_digests(getattr(task, "labels", [])),
            outputs=tuple(map(shorten_digest if has_digests else compute_digest, results)),
            is_compressed=is_compressed,
            result_ids=tuple(result_ids[key] for key in keys),
        )

    def _describe_claim(self, task: Upload, digest: bytes) -> ResultSent:
        upload_format = task.upload_format
        upload_id = self._shares[task.attempt].create_upload_id(task.microbatches, upload_format)
        claim = self._create_event(
            "upload",
            task,
            [],
            outputs=(shorten_digest(digest),),
            result_ids=(upload_id,),
            upload_format=upload_format,
        )
        self._add_transfer(claim, upload_format)
        return claim

    def _add_transfer(self, claim: ResultSent, upload_format: UploadFormat) -> None:
        size = self._codecs.get_gradient_codec(upload_format.codec).payload_size
        self._transfers[claim.attempt, upload_format.seed] = _Transfer(claim, size)

    def _describe_transfer(
        self, key: tuple[AttemptId, int], content: memoryview
    ) -> list[ResultSent]:
        """A part of an upload has no digest to compare. `UploadsSummed` covers it."""
        if not content:  # The worker may have restarted since its audit.
            return []
        claim, size = self._transfers[key]
        if len(content) != size:
            return []
        return [replace(claim, kind="transfer", outputs=(compute_digest(bytes(content)),))]

    def _describe_audit(self, task: Audit, content: bytes) -> ResultSent:
        passes = _Passes() if task.summed_count is None else self._audited_sum
        start = task.summed_count or 0
        keys = range(start, start + len(task.operands.inputs))
        passes.add_forward(keys, task.replica_hash, task.operands)
        result_ids = [passes.output_ids[key] for key in keys]
        if task.operands.output_gradients is not None:
            result_ids += [passes.gradient_ids[key] for key in keys]
        if task.upload_format is not None:
            result_ids.append(passes.create_upload_id(range(keys.stop), task.upload_format))
            claim = self._create_event("upload", task, [], result_ids=(result_ids[-1],))
            self._add_transfer(claim, task.upload_format)
        offsets = range(0, len(content), DIGEST_SIZE)
        outputs = tuple(shorten_digest(content[offset:]) for offset in offsets)
        return self._create_event(
            "audit", task, task.operands.inputs, outputs=outputs, result_ids=tuple(result_ids)
        )

    def _create_event(
        self, kind: TaskKind, task: Task, inputs: list[bytes], **fields: Any
    ) -> ResultSent:
        return ResultSent(
            kind,
            task.attempt,
            tuple(getattr(task, "microbatches", ())),
            compute_digests(inputs),
            replica_hash=getattr(task, "replica_hash", None),
            node=self._name,
            **fields,
        )
