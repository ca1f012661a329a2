"""A stage executor that passes its operands and results through an adversary's hooks.

The worker treats it as any other executor, so no product code knows of attacks. By default a forger
is self-consistent: its answer to a challenge describes the weight gradient that it uploaded.
"""

import contextlib
import copy
import time
from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple

import msgspec
import numpy as np
import torch
from blake3 import blake3
from torch import Tensor

from stagewise.codecs.gradient import GradientCodec
from stagewise.codecs.rotation import BlockRotation
from stagewise.detection.audits.sampling import measure_upload
from stagewise.detection.uploads.declaration import InconsistentUploadError, SampledUpload
from stagewise.model.executor import Reply, StageExecutor
from stagewise.model.layout import StageLayout
from stagewise.model.operations import BlockSelection
from stagewise.protocol.base import Message
from stagewise.protocol.worker import (
    ChallengeUpload,
    Claims,
    GradientSample,
    Tensors,
    Upload,
    WeightGradient,
)
from stagewise.testing.adversaries.base import (
    AttackContext,
    ReviewerMode,
    Value,
    WithheldResultError,
)
from stagewise.testing.adversaries.exchange import Exchange
from stagewise.testing.adversaries.reviewers import create_reviewer_spec
from stagewise.testing.attack import (
    AttackSpec,
    create_adversary,
    get_hooked_tensors,
    resolve_target,
)


class _Upload(NamedTuple):
    key_count: int
    unclaimed_keys: set[int]
    forgery: Tensor | None
    """What a hook added to the weight gradient."""


class AttackObserver:
    """Learns what an attacker alters, and gives it knowledge that an executor does not have."""

    def record_rows(self, attempt_number: int, name: str, keys: Sequence[int]) -> None:
        """Note that the operand or hand-off `name` of `keys` was altered."""

    def record_upload(self, attempt_number: int, keys: Sequence[int], is_forged: bool) -> None:
        """Note a weight gradient of exactly `keys`."""

    def is_victim_work(self, attempt_number: int, key: int) -> bool:
        return True

    def get_upload_rotation(self, attempt_number: int, keys: Sequence[int]) -> BlockRotation | None:
        return None


class AttackingExecutor(StageExecutor):
    """Honest before `spec.start_step`.

    Calls `on_first_attack` when a hook first has an effect, and when one has in an older attempt.
    """

    checks_results = False

    def __init__(
        self,
        layout: StageLayout,
        device: str,
        spec: AttackSpec,
        seed: int,
        on_first_attack: Callable[[], None],
        sleep: Callable[[float], None] = time.sleep,
        exchange: Exchange | None = None,
        observer: AttackObserver | None = None,
    ) -> None:
        self._seed, self._sleep = seed, sleep
        self._exchange = exchange or Exchange({})
        self._observer = observer or AttackObserver()
        self._on_first_attack = on_first_attack
        self._first_attack_number: int | None = None
        self._original = self
        self._reviewer: AttackingExecutor | None = None
        self._is_reviewer = False
        self._honest_weights = torch.empty(0)
        self._are_weights_corrupted = False
        super().__init__(layout, device)
        self._load_adversary(resolve_target(spec))
        self._reviewer_mode: ReviewerMode = getattr(self._adversary, "reviewer", "attack")
        self.checks_results = getattr(self._adversary, "checks_results", self.checks_results)
        self.suspends_after_strike = getattr(self._adversary, "suspends", True)

    def load_weights(self, flat: Tensor) -> None:
        super().load_weights(flat)
        self._honest_weights = flat
        self._are_weights_corrupted = False

    def create_reviewer(self) -> StageExecutor:
        """Return the executor of an audit, as the adversary's `reviewer` selects it."""
        if self._reviewer is None:
            self._reviewer = reviewer = copy.copy(self)
            reviewer._is_reviewer, reviewer._observer = True, AttackObserver()
            reviewer._hooked_tensors = []
            if (spec := create_reviewer_spec(self._reviewer_mode, self.spec)) is not None:
                reviewer._load_adversary(spec)
        return self._reviewer.create_sibling()

    def clear(self) -> None:
        super().clear()
        self._rows: dict[str, dict[int, Tensor]] = {}
        self._corrupted_keys: set[int] = set()
        self._uploads: list[_Upload] = []
        self._forged_gradient: Tensor | None = None
        """What the next payload encodes, without the limit of an honest encoder's scales."""
        self._payloads: dict[int, memoryview] = {}

    def run_forward(self, keys: Sequence[int], inputs: Tensor, labels: Tensor | None) -> Tensor:
        if not self._rows and not self._are_weights_corrupted:
            self._corrupt_weights()
        if self._are_weights_corrupted:
            self._record_rows("weights", keys)
        self._store_rows("stage_input", keys, inputs)
        self._store_rows("labels", keys, labels)
        inputs = self._corrupt_rows("stage_input", inputs, keys)
        if labels is not None:
            labels = self._corrupt_rows("labels", labels, keys)
        outputs = super().run_forward(keys, inputs, labels)
        self._store_rows("stage_output", keys, outputs)
        name = "loss" if self.layout.is_last else "activation"
        return self._collude_on_rows(name, self._corrupt_rows(name, outputs, keys), keys)

    def run_backward(self, keys: Sequence[int], output_gradients: Tensor | None) -> Tensor | None:
        self._store_rows("output_gradient", keys, output_gradients)
        if output_gradients is not None:
            output_gradients = self._corrupt_rows("output_gradient", output_gradients, keys)
        if (gradients := super().run_backward(keys, output_gradients)) is None:
            return None
        gradients = self._corrupt_rows("input_gradient", gradients, keys)
        return self._collude_on_rows("input_gradient", gradients, keys)

    def compute_weight_gradient(self, keys: Sequence[int]) -> Tensor:
        honest = super().compute_weight_gradient(keys)
        gradient = self._corrupt_flat("weight_gradient", honest, keys)
        is_forged = gradient is not honest
        self._forged_gradient = gradient if is_forged else None
        if is_forged and getattr(self._adversary, "declares_true_values", False):
            gradient = honest
        forgery = None if gradient is honest else gradient - honest
        self._uploads.append(_Upload(len(keys), set(keys), forgery))
        self._observer.record_upload(self.attempt_number, keys, is_forged)
        return self._collude("weight_gradient", gradient, keys, is_altered=False)

    def compute_group_gradients(self, groups: Sequence[Sequence[int]]) -> Iterator[Tensor]:
        """By default, the last group of an upload holds the whole forgery."""
        keys = {key for group in groups for key in group}
        key_count, unclaimed_keys, forgery = next(
            upload for upload in reversed(self._uploads) if upload.unclaimed_keys >= keys
        )
        if handle_challenge := getattr(self._adversary, "handle_challenge", None):
            handle_challenge(self._create_context(sorted(unclaimed_keys)))
        unclaimed_keys -= keys
        all_groups = groups or [sorted(unclaimed_keys)]
        last_group = None if groups and unclaimed_keys else all_groups[-1]
        if getattr(self._adversary, "claims_true_groups", False):
            forgery = None
        gradients = list(super().compute_group_gradients(all_groups))
        is_spread = getattr(self._adversary, "spreads_claims", False)
        for group, gradient in zip(all_groups, gradients, strict=True):
            is_altered = not self._corrupted_keys.isdisjoint(group)
            if forgery is not None and (is_spread or group is last_group):
                gradient += forgery * (len(group) / key_count if is_spread else 1)
                is_altered = True
            self._collude("weight_gradient", gradient, group, is_altered)
        return iter(gradients[: len(groups)])

    def finish_reply(self, request: Message, reply: Reply) -> Reply:
        if isinstance(reply, Tensors) and (edit := getattr(self._adversary, "edit_payloads", None)):
            payloads = edit(reply.payloads, self._create_context([]))
            return msgspec.structs.replace(reply, payloads=payloads)
        if isinstance(request, Upload) and isinstance(reply, WeightGradient):
            payload = reply.payload
            if self._forged_gradient is not None:
                codec = GradientCodec(self.layout, request.codec, max_scale_ratio=1e20)
                payload = memoryview(codec.encode(self._forged_gradient, request.seed))
            self._payloads[request.seed] = payload
            return msgspec.structs.replace(reply, payload=payload)
        if isinstance(request, ChallengeUpload) and isinstance(reply, Claims) and request.sample:
            payload = self._payloads.pop(request.sample.codec_seed)
            if getattr(self._adversary, "withholds_inconsistent_claims", False):
                self._withhold_inconsistent_claims(payload, request.sample, reply)
        return reply

    def _withhold_inconsistent_claims(
        self, payload: memoryview, challenge: GradientSample, claims: Claims
    ) -> None:
        """Apply the verifier's own check."""
        codec = GradientCodec(self.layout, challenge.codec)
        sample = measure_upload(self.layout, challenge, codec.measure_blocks(payload))
        try:
            SampledUpload(self.layout, codec, payload, sample).check_declaration(
                np.frombuffer(claims.values, "<f4"), np.frombuffer(claims.peak_columns, np.uint8)
            )
        except InconsistentUploadError as error:
            raise WithheldResultError("the claims are withheld") from error

    @contextlib.contextmanager
    def select_blocks(self, blocks: BlockSelection | None) -> Iterator[None]:
        """An adversary's hooks need whole gradients."""
        yield

    def _load_adversary(self, spec: AttackSpec) -> None:
        self.spec, self._adversary = spec, create_adversary(spec, self._seed)
        stage_count = self.layout.model.stage_count
        self._hooked_tensors: list[str] = get_hooked_tensors(
            spec, self.layout.stage_index, stage_count
        )

    def _collude(self, name: str, result: Tensor, keys: Sequence[int], is_altered: bool) -> Tensor:
        """With `reviewer=confirm`, publish an altered result, or repeat an ally's in an audit."""
        if self._reviewer_mode != "confirm" or not (self._is_reviewer or is_altered):
            return result
        digests = sorted(
            blake3(self._rows["stage_input"][key].numpy().tobytes()).digest() for key in keys
        )
        label = f"{name}-{self.attempt_number}-{blake3(b''.join(digests)).hexdigest(16)}"
        if not self._is_reviewer:
            self._exchange.publish_tensor(label, result)
        elif (forged := self._exchange.load_tensor(label)) is not None:
            self._report_attack()
            return forged
        return result

    def _collude_on_rows(self, name: str, rows: Tensor, keys: Sequence[int]) -> Tensor:
        if self._reviewer_mode != "confirm":
            return rows
        pairs = zip(keys, rows, strict=True)
        return torch.stack(
            [self._collude(name, row, [key], key in self._corrupted_keys) for key, row in pairs]
        )

    def _corrupt_weights(self) -> None:
        weights = self._corrupt_flat("weights", self._honest_weights, [])
        if weights is not self._honest_weights:
            super().load_weights(weights)
            self._are_weights_corrupted = True

    def _corrupt_rows(self, name: str, honest: Tensor, keys: Sequence[int]) -> Tensor:
        """Apply the hook of a tensor that has one row for each key."""
        if not self._is_hooked(name):
            return honest
        result = torch.as_tensor(self._call_hook(name, honest.clone(), keys), dtype=honest.dtype)
        if name == "loss":
            result = result.broadcast_to(honest.shape)
        result = result.detach().contiguous()
        changed_keys = [
            key
            for index, key in enumerate(keys)
            if result.shape != honest.shape or not torch.equal(result[index], honest[index])
        ]
        if changed_keys:
            self._record_rows(name, changed_keys)
        return result

    def _record_rows(self, name: str, keys: Sequence[int]) -> None:
        self._corrupted_keys.update(keys)
        self._observer.record_rows(self.attempt_number, name, keys)
        self._report_attack()

    def _corrupt_flat(self, name: str, honest: Tensor, keys: Sequence[int]) -> Tensor:
        """Apply the hook of a flat tensor. Returns `honest` itself if the hook changed nothing."""
        if not self._is_hooked(name):
            return honest
        tensors = self._call_hook(name, self.layout.split(honest.clone()), keys)
        result = self.layout.flatten(tensors).detach().float()
        if torch.equal(result, honest):
            return honest
        self._report_attack()
        return result

    def _is_hooked(self, name: str) -> bool:
        return name in self._hooked_tensors and self._has_attack_started()

    def _has_attack_started(self) -> bool:
        """A refusal lowers the expected `step`, which must not interrupt an attack."""
        first_number = self._original._first_attack_number
        has_started = first_number is not None and self.attempt_number >= first_number
        return has_started or self.step >= self.spec.start_step

    def _call_hook(self, name: str, value: Value, keys: Sequence[int]) -> Value:
        try:
            return getattr(self._adversary, f"corrupt_{name}")(value, self._create_context(keys))
        except WithheldResultError:
            self._report_attack()
            raise

    def _create_context(self, keys: Sequence[int]) -> AttackContext:
        is_victim = [self._observer.is_victim_work(self.attempt_number, key) for key in keys]
        return AttackContext(
            step=self.step,
            attempt_number=self.attempt_number,
            stage_index=self.layout.stage_index,
            stage_count=self.layout.model.stage_count,
            stage_input=self._stack_rows("stage_input", keys),
            output_gradient=self._stack_rows("output_gradient", keys),
            stage_output=self._stack_rows("stage_output", keys),
            labels=self._stack_rows("labels", keys),
            elapsed_step_count=max(
                0 if self._has_attack_started() else -1, self.step - self.spec.start_step
            ),
            layout=self.layout,
            weights=self._honest_weights,
            is_victim=torch.tensor(is_victim, dtype=torch.bool),
            upload_rotation=self._observer.get_upload_rotation(self.attempt_number, keys),
            exchange=self._exchange,
            sleep=self._delay_result,
            is_audit=self._is_reviewer,
        )

    def _delay_result(self, seconds: float) -> None:
        self._report_attack()
        self._sleep(seconds)

    def _report_attack(self) -> None:
        """The original executor follows its siblings, so that `on_first_attack` can read it."""
        self._original.step, self._original.attempt_number = self.step, self.attempt_number
        first_number = self._original._first_attack_number
        if first_number is None or self.attempt_number < first_number:
            self._original._first_attack_number = self.attempt_number
            self._on_first_attack()

    def _store_rows(self, name: str, keys: Sequence[int], rows: Tensor | None) -> None:
        if rows is not None:
            self._rows.setdefault(name, {}).update(zip(keys, rows.clone(), strict=True))

    def _stack_rows(self, name: str, keys: Sequence[int]) -> Tensor | None:
        rows = self._rows.get(name, {})
        if not keys or any(key not in rows for key in keys):
            return None
        return torch.stack([rows[key] for key in keys])
