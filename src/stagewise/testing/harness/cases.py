"""The cases of the attack matrix, for 16 stages of 30 workers."""

import msgspec

HAND_OFF_TARGETS = ("activation", "input_gradient")
TENSOR_TARGETS = (*HAND_OFF_TARGETS, "weight_gradient")
GROSS_ATTACKS = {
    "zeros": "zeros",
    "constant": "constant",
    "noise": "noise",
    "stale": "stale",
    "double": "scale,factor=2",
}


class Case(msgspec.Struct, frozen=True):
    """Attacks that start together."""

    name: str
    attacks: tuple[str, ...]
    attempt_limit: int = 30
    starts_at_zero: bool = False
    overrides: tuple[str, ...] = ()


def _create_gross_mixture(count: int, keys: str = "") -> tuple[str, ...]:
    """Return `count` attackers that cycle through every gross attack on every tensor."""
    attacks = list(GROSS_ATTACKS.values())
    return tuple(
        f"{attacks[index % len(attacks)]},target={TENSOR_TARGETS[index % 3]}{keys}"
        for index in range(count)
    )


def _create_gross_cases() -> list[Case]:
    cases = [
        Case(f"gross/{name}/{target}", (f"{attack},target={target},count={count}",))
        for name, attack in GROSS_ATTACKS.items()
        for target, count in zip((*TENSOR_TARGETS, "loss"), (48, 48, 48, 3), strict=True)
    ]
    conditions = {
        "shadow": (_create_gross_mixture(48), "scenario.attacker_share=shadow"),
        "largest": (_create_gross_mixture(48), "scenario.attacker_share=largest"),
        "restarts": (_create_gross_mixture(48), "scenario.restart_interval=1"),
        "two_workers": (_create_gross_mixture(15), "scenario.workers_per_stage=2"),
        "one_worker": (_create_gross_mixture(1), "scenario.workers_per_stage=1"),
    }
    for prefix, starts_at_zero in (("hard", False), ("step_0", True)):
        cases += [
            Case(f"{prefix}/mixture", _create_gross_mixture(48), 30, starts_at_zero),
            Case(
                f"{prefix}/eight_in_stage", _create_gross_mixture(8, ",stage=7"), 30, starts_at_zero
            ),
        ]
        cases += [
            Case(f"{prefix}/{name}", attacks, 30, starts_at_zero, (override,))
            for name, (attacks, override) in conditions.items()
        ]
    return cases


def _create_size_cases() -> list[Case]:
    return [
        Case(f"size/drift/{target}/{size}", (f"drift,size={size},target={target},count=48",), 100)
        for target in HAND_OFF_TARGETS
        for size in (0.001, 0.002, 0.005, 0.02, 0.1)
    ]


CASES = [Case("clean", ()), *_create_gross_cases(), *_create_size_cases()]
