"""The adversary of one worker, and the state that its engine and its executors share."""

import functools
import time
import weakref
from collections.abc import Callable, Sequence
from typing import Any

from stagewise.adversaries.exchange import Exchange
from stagewise.adversaries.reviewers import create_reviewer_spec
from stagewise.adversaries.specification import (
    AttackSpec,
    create_adversary,
    get_hooked_tensors,
    resolve_target,
)
from stagewise.model.layout import StageLayout
from stagewise.model.passes import PreparedWeights
from stagewise.protocol.records import AttemptId


class AttackObserver:
    """Learns what an attacker alters, and gives it knowledge that a worker does not have."""

    def record_attack(self, attempt: AttemptId) -> None:
        """Note the oldest attempt so far with a reply that is wrong, withheld or delayed."""

    def record_results(
        self,
        attempt_number: int,
        target: str,
        keys: Sequence[int],
        are_forged: Sequence[bool],
        true_digests: Sequence[bytes],
    ) -> None:
        """Note which results differ from the true bytes. An upload is one result of all `keys`."""

    def is_victim_work(self, attempt_number: int, key: int) -> bool:
        return True


class _Hooks:
    def __init__(self, spec: AttackSpec, seed: int) -> None:
        self.adversary = create_adversary(spec, seed)
        self.get_tensor_names = functools.cache(functools.partial(get_hooked_tensors, spec))


class Attacker:
    """Honest before `start_attack`, and in the attempts before the attack's `start_step`."""

    def __init__(
        self, observer: AttackObserver | None = None, sleep: Callable[[float], None] = time.sleep
    ) -> None:
        self.observer = observer or AttackObserver()
        self.spec: AttackSpec | None = None
        """Of the latest attack, even after its end."""
        self.exchange = Exchange({})
        self.is_hostile = False
        """Otherwise the hooks stand for a faulty device under the honest program."""
        self.strike_count = 0
        self.altered_weights = weakref.WeakSet[PreparedWeights]()
        self.attempt = AttemptId(0, -1, 0)
        """Of the current request, as are the next three attributes."""
        self.is_audit = self.may_be_probe = self.has_altered_values = False
        self._sleep = sleep
        self._task_hooks: _Hooks | None = None
        self._audit_hooks: _Hooks | None = None
        self._first_attack_number: int | None = None
        self._last_attempt_number = self._last_honest_attempt_number = -1

    def start_attack(
        self, spec: AttackSpec, seed: int, exchange: Exchange | None = None, is_fault: bool = False
    ) -> None:
        """A fault applies to every computation from now on, and an attack to later shares."""
        self.spec = spec = resolve_target(spec)
        self.exchange, self.is_hostile = exchange or Exchange({}), not is_fault
        self._task_hooks = _Hooks(spec, seed)
        reviewer_spec = create_reviewer_spec(self.get_option("reviewer", "attack"), spec)
        self._audit_hooks = _Hooks(reviewer_spec, seed) if reviewer_spec else None
        self._first_attack_number = None
        self._last_honest_attempt_number = -1 if is_fault else self._last_attempt_number

    def end_attack(self) -> None:
        self._task_hooks = self._audit_hooks = None
        self.is_hostile = False

    def begin_request(self, attempt: AttemptId, is_audit: bool, may_be_probe: bool) -> None:
        self.attempt, self.is_audit, self.may_be_probe = attempt, is_audit, may_be_probe
        self.has_altered_values = False
        if not is_audit:
            self._last_attempt_number = max(self._last_attempt_number, attempt.number)

    def get_option(self, name: str, default: Any) -> Any:
        """Return an attribute of the adversary, which a class of the user's need not have."""
        return getattr(self._task_hooks and self._task_hooks.adversary, name, default)

    def is_attacking(self) -> bool:
        """Return whether the hooks apply to the current request."""
        if self.spec is None or self._task_hooks is None:
            return False
        number, first_number = self.attempt.number, self._first_attack_number
        # A refusal lowers the expected step, which must not interrupt an attack.
        has_started = first_number is not None and number >= first_number
        max_strike_count = self.get_option("max_strike_count", None)
        return (
            (has_started or self.attempt.step >= self.spec.start_step)
            and (self.is_audit or number > self._last_honest_attempt_number)
            and not (self.may_be_probe and self.get_option("is_honest_on_probes", False))
            and (max_strike_count is None or self.strike_count < max_strike_count)
        )

    def find_hook(self, verb: str, name: str, layout: StageLayout) -> Callable[..., Any] | None:
        """Return the method `{verb}_{name}`, if it applies to the current request."""
        hooks = self._audit_hooks if self.is_audit else self._task_hooks
        if hooks is None or not self.is_attacking():
            return None
        if name not in hooks.get_tensor_names(layout.stage_index, layout.model.stage_count):
            return None
        return getattr(hooks.adversary, f"{verb}_{name}", None)

    def report_attack(self) -> None:
        if self._first_attack_number is None or self.attempt.number < self._first_attack_number:
            self._first_attack_number = self.attempt.number
            self.observer.record_attack(self.attempt)

    def delay_reply(self, seconds: float) -> None:
        self.report_attack()
        self._sleep(seconds)
