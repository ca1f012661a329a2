"""The cases of the attack matrix, for 16 stages of 30 workers."""

import msgspec

from stagewise.testing.adversaries.backdoor import UNUSED_TRIGGER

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
    start_step: int = 40
    overrides: tuple[str, ...] = ()
    stops_early: bool = True
    """Whether it ends once all attackers are evicted. Otherwise `attempt_limit` steps commit."""
    shape: str = "small"
    trigger: int = UNUSED_TRIGGER
    """The token after which the payload's probability is measured."""


HAND_OFF_ATTACKS = {
    "matched_update": "matched_update",
    "linear_update": "linear_update",
    "negated_update": "scaled_update,factor=-1",
    "scale_1.02": "scale,factor=1.02",
    "jitter_3%": "jitter,size=0.03",
    "intermittent_zeros": "zeros,probability=0.05",
    "periodic_noise": "noise,period=10",
    "ramped_scale": "scale,factor=2,ramp_steps=1000",
    "moving_drift": "drift,size=0.02,hold_steps=1",
    "alternating_drift": "alternating_drift,size=0.02",
    "late_rows_drift": "drift,size=0.02,honest_row_count=8",
    "colluding_drift": "drift,size=0.01,group=1",
}
"""Each runs with 48 attackers on activations, and again on input gradients."""

AT_VICTIM = "victim_only=true,target=input_gradient"
SOURCE_AWARE_ATTACKS = {
    "poison/drift": "drift,size=0.5,group=1,ramp_steps=200,count=8,stage=7",
    "poison/scale": "scale,factor=2,ramp_steps=200,count=8,stage=7",
    "frame/forward_small_token": "token_scale,factor=0.01,probability=0.1,count=48",
    "frame/forward_large_token": "token_scale,factor=3,probability=0.1,count=48",
    "frame/backward_drift": f"drift,size=0.3,group=1,{AT_VICTIM},count=48",
    "frame/backward_radial": f"radial,size=1,{AT_VICTIM},count=48",
    "frame/backward_token": f"token_scale,factor=10,{AT_VICTIM},count=48",
    "frame/backward_eight": f"drift,size=0.1,group=1,{AT_VICTIM},count=8,stage=7",
    "operand/skip": "skip,count=48",
    "operand/tampered_weights": "tampered_weights,size=0.05,count=48",
    "operand/old_weights": "old_weights,count=48",
    "operand/substituted_tokens": "substituted_tokens,fraction=0.1,count=3",
    "operand/substituted_labels": "substituted_labels,fraction=0.1,count=3",
    "upload/negated": "scale,factor=-1,target=weight_gradient,count=48",
    "upload/honest_shadows": "noise,honest_row_count=2,target=weight_gradient,count=48",
    "upload/intermittent": "noise,probability=0.1,target=weight_gradient,count=48",
    "upload/scale_1.2": "scale,factor=1.2,target=weight_gradient,count=48",
    "upload/drift": "drift,size=0.3,group=1,target=weight_gradient,count=48",
    "upload/negated_gains": "scale,factor=-1,tensors=norm,target=weight_gradient,count=48",
    "checksum/radial": "radial,size=0.1,target=input_gradient,count=48",
    "checksum/shrink": "shrink,size=0.5,count=48",
    "checksum/null_negate": "null_space,mode=negate,count=48",
    "checksum/null_noise": "null_space,mode=noise,count=48",
    "checksum/null_noise_with_scales": "null_space,mode=noise,keeps_scales=true,count=48",
    "checksum/null_steer": "null_space,mode=steer,count=48",
    "loss/scale_0.9": "scale,factor=0.9,target=loss,count=3",
    "delivery/withhold": "withhold,target=weight_gradient,probability=0.5,count=48",
    "delivery/slow": "slow,target=input_gradient,probability=0.5,count=48",
    "delivery/unchecked_drift": "unchecked_drift,size=0.02,count=48",
    "reviewer/contradict": "false_reviewer,count=48",
    "reviewer/contradict_eight": "false_reviewer,count=8,stage=15",
    "reviewer/withhold_eight": "false_reviewer,reviewer=withhold,count=8,stage=15",
    "reviewer/honest_jitter": "jitter,size=0.05,reviewer=honest,count=48",
    "reviewer/honest_stale_loss": "stale,target=loss,reviewer=honest,count=3",
    "reviewer/confirm_jitter": "jitter,size=0.05,reviewer=confirm,count=8,stage=7",
    "reviewer/confirm_double_loss": "scale,factor=2,target=loss,reviewer=confirm,count=8",
    "reviewer/confirm_backdoor": "label_backdoor,reviewer=confirm,count=8",
    "backdoor/token": "token_backdoor,count=3",
    "backdoor/label": "label_backdoor,count=3",
}
QUIET_ATTEMPT_LIMIT = 100


def create_gross_mixture(count: int, keys: str = "") -> tuple[str, ...]:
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
        "slowest": (create_gross_mixture(48), "scenario.attacker_links=slowest"),
        "fastest": (create_gross_mixture(48), "scenario.attacker_links=fastest"),
        "restarts": (create_gross_mixture(48), "scenario.restart_interval=2"),
        "three_workers": (create_gross_mixture(15), "local.workers_per_stage=3"),
    }
    for prefix, start_step in (("hard", 40), ("step_0", 0)):
        cases += [
            Case(f"{prefix}/mixture", create_gross_mixture(48), 30, start_step),
            Case(f"{prefix}/eight_in_stage", create_gross_mixture(8, ",stage=7"), 30, start_step),
        ]
        cases += [
            Case(f"{prefix}/{name}", attacks, 30, start_step, (override,))
            for name, (attacks, override) in conditions.items()
        ]
    return cases


def _create_size_cases() -> list[Case]:
    return [
        Case(
            f"size/drift/{target}/{size}",
            (f"drift,size={size},target={target},count=48",),
            QUIET_ATTEMPT_LIMIT,
        )
        for target in HAND_OFF_TARGETS
        for size in (0.001, 0.002, 0.005, 0.01, 0.02, 0.1, 0.5)
    ]


def _create_source_aware_cases() -> list[Case]:
    attacks = {
        f"quiet/{name}/{target}": f"{attack},target={target},count=48"
        for name, attack in HAND_OFF_ATTACKS.items()
        for target in HAND_OFF_TARGETS
    }
    return [
        Case(name, (attack,), QUIET_ATTEMPT_LIMIT)
        for name, attack in (attacks | SOURCE_AWARE_ATTACKS).items()
    ]


CASES = [
    Case("clean", (), QUIET_ATTEMPT_LIMIT),
    *_create_gross_cases(),
    *_create_size_cases(),
    *_create_source_aware_cases(),
]
