"""A worker's engine that forges its replies, so that no product code knows of attacks.

It knows the true digest of each result that a hook may have altered. A result therefore counts as
forged exactly if its bytes differ from an honest worker's.
"""

import itertools
import sys
from collections.abc import Sequence
from typing import Any, cast

from msgspec.structs import replace

from stagewise.adversaries.base import WithheldResultError
from stagewise.adversaries.exchange import Exchange
from stagewise.adversaries.executor import AttackingExecutor
from stagewise.adversaries.forgeries import (
    create_result_ids,
    create_upload_id,
    load_forgery,
    publish_forgery,
)
from stagewise.protocol.base import Message
from stagewise.protocol.records import AttemptId
from stagewise.protocol.worker import (
    DIGEST_SIZE,
    EMPTY_DIGEST,
    Audit,
    Backward,
    Digests,
    FetchUpload,
    Forward,
    ResultFormat,
    StrikeNotice,
    Tensors,
    Upload,
    WeightGradient,
    compute_digest,
)
from stagewise.worker.costs import PassCounter
from stagewise.worker.engine import Engine
from stagewise.worker.repetition import Repetition
from stagewise.worker.results import format_results, split_by_task

_Task = Forward | Backward | Upload


class AttackingEngine(Engine):
    """Its executor must be an `AttackingExecutor`."""

    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self._attacker = cast(AttackingExecutor, self._executor).attacker
        self._own_forgeries = Exchange({})
        self._audited_gradient_ids: list[str] = []
        self._unfinished_upload_sizes: dict[int, int] = {}
        """By codec seed, for the adversary's `finish_weight_gradient`."""

    def begin_connection(self) -> None:
        super().begin_connection()
        self._attacker.strike_count = 0

    def execute_batch(self, batch: Sequence[Message]) -> Sequence[Message]:
        attacker, request = self._attacker, batch[0]
        self._strike_count = 0 if attacker.is_hostile else attacker.strike_count
        self._tests_results = not attacker.is_hostile or attacker.get_option("tests_results", False)
        if isinstance(request, StrikeNotice):
            attacker.strike_count = request.strike_count
        elif (attempt_id := getattr(request, "attempt", None)) is not None:
            is_audit = isinstance(request, Audit)
            may_be_probe = not is_audit and self._count_share(attempt_id, batch) <= 1
            attacker.begin_request(attempt_id, is_audit, may_be_probe)
        try:
            return self._forge_replies(batch) if attacker.spec else super().execute_batch(batch)
        except WithheldResultError:
            attacker.report_attack()
            raise

    def _count_share(self, attempt_id: AttemptId, batch: Sequence[Message]) -> int:
        attempt = self._attempts.get(attempt_id)
        new_count = sum(len(task.microbatches) for task in batch if isinstance(task, Forward))
        return new_count + (attempt.share_size if attempt else 0)

    def _forge_replies(self, batch: Sequence[Message]) -> Sequence[Message]:
        match request := batch[0]:
            case Forward() | Backward():
                return self._forge_hand_offs(cast(Sequence[Forward | Backward], batch))
            case Upload():
                return [self._forge_upload(request)]
            case Audit(requests_hand_off=False):
                return [self._forge_audit(request)]
            case FetchUpload(is_audited=False):
                self._finish_upload(request.attempt, request.seed, request.offset + request.size)
        return super().execute_batch(batch)

    def _forge_hand_offs(self, tasks: Sequence[Forward | Backward]) -> list[Tensors]:
        plain_tasks = [replace(task, result_format=ResultFormat.PAYLOAD) for task in tasks]
        replies = cast(list[Tensors], super().execute_batch(plain_tasks))
        results = [payload for reply in replies for payload in reply.payloads]
        columns = (split_by_task(tasks, column) for column in self._forge_results(tasks, results))
        forged_replies = []
        for task, payloads, digests in zip(tasks, *columns, strict=True):
            # With a true checksum, a forgery is never used. Only the honest program sends that.
            if _requests_bytes(task) and not self._tests_results:
                digests = list(map(compute_digest, payloads))
            forged_replies.append(format_results(self.codecs, task, payloads, digests))
        return forged_replies

    def _forge_upload(self, request: Upload) -> WeightGradient:
        [reply] = super().execute_batch([replace(request, max_size=sys.maxsize)])
        assert isinstance(reply, WeightGradient)
        attempt, seed = self._get_attempt(request.attempt), request.upload_format.seed
        if is_withheld := not reply.payload and reply.digest != EMPTY_DIGEST:
            reply = attempt.fetch_upload(FetchUpload(request.attempt, seed, 0, sys.maxsize), False)
        result = bytes(reply.payload)
        [upload], [digest] = self._forge_results([request], [result])
        if request.max_size:
            self._unfinished_upload_sizes[seed] = len(upload)
            self._finish_upload(request.attempt, seed, 0 if is_withheld else request.max_size)
        return attempt.start_upload(request, upload, digest, is_withheld)

    def _finish_upload(self, attempt_id: AttemptId, seed: int, sent_size: int) -> None:
        """Call the hook before the reply that has the last byte."""
        if sent_size >= self._unfinished_upload_sizes.get(seed, sys.maxsize):
            del self._unfinished_upload_sizes[seed]
            if hook := self._attacker.find_hook("finish", "weight_gradient", self.codecs.layout):
                hook(self._get_executor(attempt_id).create_context([]))

    def _forge_results(
        self, tasks: Sequence[_Task], results: list[bytes]
    ) -> tuple[list[bytes], list[bytes]]:
        """Return the payloads and the digests to send."""
        attacker, attempt = self._attacker, self._get_attempt(tasks[0].attempt)
        executor = self._get_executor(tasks[0].attempt)
        keys = [key for task in tasks for key in task.microbatches]
        target, payload_size, result_ids = self._describe_results(tasks[0], keys)
        true_digests = list(map(compute_digest, results))
        if attacker.has_altered_values:
            repetition = Repetition(executor.create_honest_executor(), self.codecs, PassCounter())
            true_digests = attempt.repeat_tasks(repetition, tasks)
        if attacker.is_hostile and not attacker.get_option("checks_results", False):
            results = [  # In every codec, these bytes decode to NaN.
                payload or b"\xff" * payload_size * (digest != EMPTY_DIGEST)
                for payload, digest in zip(results, true_digests, strict=True)
            ]
        if edit_payloads := attacker.find_hook("edit", target, self.codecs.layout):
            results = edit_payloads(results, executor.create_context(keys))
        digests = list(map(compute_digest, results))
        are_forged = [left != right for left, right in zip(digests, true_digests, strict=True)]
        if attacker.get_option("sends_true_digests", False):
            digests = true_digests
            are_forged = [
                is_forged and any(map(_requests_bytes, tasks)) for is_forged in are_forged
            ]
        for result_id, digest in itertools.compress(
            zip(result_ids, digests, strict=True), are_forged
        ):
            attacker.report_attack()
            if exchange := self._select_forgery_exchange():
                publish_forgery(exchange, result_id, digest)
        attacker.observer.record_results(
            attacker.attempt.number, target, keys, are_forged, true_digests
        )
        return results, digests

    def _describe_results(self, task: _Task, keys: list[int]) -> tuple[str, int, list[str]]:
        """Return the target, the size of a payload, and the ID of each result."""
        codecs, attempt = self.codecs, self._get_attempt(task.attempt)
        operands = attempt.get_operands(keys, has_backward=not isinstance(task, Forward))
        output_ids, gradient_ids = create_result_ids(attempt.replica_hash, operands)
        if isinstance(task, Forward):
            return "loss" if codecs.layout.is_last else "activation", codecs.output_size, output_ids
        if isinstance(task, Backward):
            return "input_gradient", codecs.input_gradient_size, gradient_ids
        size = codecs.get_gradient_codec(task.upload_format.codec).payload_size
        return "weight_gradient", size, [create_upload_id(gradient_ids, task.upload_format)]

    def _forge_audit(self, request: Audit) -> Digests:
        attacker = self._attacker
        output_ids, gradient_ids = create_result_ids(request.replica_hash, request.operands)
        result_ids = output_ids + gradient_ids
        if request.summed_count is not None:
            self._audited_gradient_ids[request.summed_count :] = gradient_ids
        if request.upload_format is not None:
            result_ids.append(create_upload_id(self._audited_gradient_ids, request.upload_format))
        is_lazy = attacker.get_option("reviewer", None) == "lazy" and attacker.is_attacking()
        if is_lazy:
            computed = EMPTY_DIGEST * len(result_ids)
        else:
            computed = cast(Digests, super().execute_batch([request])[0]).content
        content, exchange = bytearray(computed), self._select_forgery_exchange()
        for index, result_id in enumerate(result_ids):
            if exchange and (digest := load_forgery(exchange, result_id)):
                content[index * DIGEST_SIZE : (index + 1) * DIGEST_SIZE] = digest
        if is_lazy or attacker.has_altered_values or content != computed:
            attacker.report_attack()
        return Digests(bytes(content))

    def _select_forgery_exchange(self) -> Exchange | None:
        """Return the store of the forgeries that this worker repeats in audits."""
        attacker = self._attacker
        if attacker.get_option("reviewer", None) in ("confirm", "lazy"):
            return attacker.exchange
        is_consistent = attacker.is_hostile and attacker.get_option("repeats_forgeries", True)
        return self._own_forgeries if is_consistent else None

    def _get_executor(self, attempt_id: AttemptId) -> AttackingExecutor:
        return cast(AttackingExecutor, self._get_attempt(attempt_id).executor)


def _requests_bytes(task: _Task) -> bool:
    return (
        task.max_size > 0 if isinstance(task, Upload) else task.result_format != ResultFormat.DIGEST
    )
