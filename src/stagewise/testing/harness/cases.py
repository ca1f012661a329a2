"""The cases of the attack matrix, for stages of 30 workers.

In a specification, `{count}` is one worker in ten, and `{middle}` and `{last}` are stage indices.
"""

from collections.abc import Sequence
from typing import Any

import msgspec

from stagewise.adversaries.backdoor import COMMON_TRIGGER, UNUSED_TRIGGER

ATTACKERS_PER_STAGE = 3
START_STEP = 20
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
    start_step: int = START_STEP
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
    "intermittent_drift": "drift,size=0.02,probability=0.1",
    "colluding_drift": "drift,size=0.01,group=1",
}
"""Each runs with 48 attackers on activations, and again on input gradients."""

AT_VICTIM = "victim_only=true,target=input_gradient"
IN_NULL_SPACE = "evades_checksum=true"
SOURCE_AWARE_ATTACKS = {
    "poison/drift": "drift,size=0.5,group=1,ramp_steps=200,count=8,stage={middle}",
    "poison/scale": "scale,factor=2,ramp_steps=200,count=8,stage={middle}",
    "frame/forward_small_token": "token_scale,factor=0.01,probability=0.1,count={count}",
    "frame/forward_large_token": "token_scale,factor=3,probability=0.1,count={count}",
    "frame/backward_drift": f"drift,size=0.3,group=1,{AT_VICTIM},count={{count}}",
    "frame/backward_token": f"token_scale,factor=10,{AT_VICTIM},count={{count}}",
    "frame/backward_eight": f"drift,size=0.1,group=1,{AT_VICTIM},count=8,stage={{middle}}",
    "frame/cancelling": "framing_gradients,count=8,stage=1",
    "operand/skip": "skip,count={count}",
    "operand/tampered_weights": "tampered_weights,size=0.05,count={count}",
    "operand/old_weights": "old_weights,count={count}",
    "operand/substituted_tokens": "substituted_tokens,fraction=0.1,count=3",
    "operand/substituted_labels": "substituted_labels,fraction=0.1,count=3",
    "upload/negated": "scale,factor=-1,target=weight_gradient,count={count}",
    "upload/honest_small_shares": "noise,honest_row_count=2,target=weight_gradient,count={count}",
    "upload/true_digest": "upload_poisoning,size=0.01,sends_true_digests=true,count={count}",
    "probes/honest_zeros": "zeros,is_honest_on_probes=true,reviewer=honest,count={count}",
    "probes/true_digests": "jitter,sends_true_digests=true,reviewer=honest,count={count}",
    **{
        f"changed_bit/{target}": f"changed_bit,target={target},count={{count}}"
        for target in TENSOR_TARGETS
    },
    "changed_bit/loss": "changed_bit,target=loss,count=3",
    "upload/intermittent": "noise,probability=0.1,target=weight_gradient,count={count}",
    "upload/scale_1.2": "scale,factor=1.2,target=weight_gradient,count={count}",
    "upload/drift": "drift,size=0.3,group=1,target=weight_gradient,count={count}",
    "upload/negated_gains": "scale,factor=-1,tensors=norm,target=weight_gradient,count={count}",
    "upload/noise_1%": "upload_poisoning,mode=noise,size=0.01,count={count}",
    "upload/steer_1%": "upload_poisoning,mode=steer,size=0.01,count={count}",
    "upload/four_rows": "upload_poisoning,size=0.01,row_count=4,count={count}",
    "upload/noise_0.003%": "upload_poisoning,mode=noise,size=0.00003,count={count}",
    "upload/noise_0.03%": "upload_poisoning,mode=noise,size=0.0003,count={count}",
    "upload/periodic": "upload_poisoning,size=4,period=3,honest_row_count=2,count={count}",
    **{
        f"checksum/null_{mode}": f"upload_poisoning,mode={mode},{IN_NULL_SPACE},count={{count}}"
        for mode in ("ascent", "noise", "steer")
    },
    "loss/scale_0.9": "scale,factor=0.9,target=loss,count=3",
    "delivery/withhold": "withhold,target=weight_gradient,probability=0.5,count={count}",
    "delivery/slow": "slow,target=input_gradient,probability=0.5,count={count}",
    "delivery/unchecked_drift": "unchecked_drift,size=0.02,count={count}",
    "delivery/unchecked_scale": "unchecked_scale,count={count}",
    "delivery/withheld_forgery": "withheld_upload,size=1,count={count}",
    "delivery/withheld_upload": "withheld_upload,count={count}",
    "reviewer/lazy": "false_reviewer,reviewer=lazy,count={count}",
    "reviewer/noise": "false_reviewer,reviewer=noise,count={count}",
    "reviewer/confirm_upload": "upload_poisoning,size=0.3,reviewer=confirm,count=8,stage={middle}",
    "reviewer/contradict": "false_reviewer,count={count}",
    "reviewer/contradict_eight": "false_reviewer,count=8,stage={last}",
    "reviewer/withhold_eight": "false_reviewer,reviewer=withhold,count=8,stage={last}",
    "reviewer/honest_jitter": "jitter,size=0.05,reviewer=honest,count={count}",
    "reviewer/honest_stale_loss": "stale,target=loss,reviewer=honest,count=3",
    "reviewer/confirm_jitter": "jitter,size=0.05,reviewer=confirm,count=8,stage={middle}",
    "reviewer/confirm_double_loss": "scale,factor=2,target=loss,reviewer=confirm,count=8",
    "reviewer/confirm_backdoor": "label_backdoor,reviewer=confirm,count=8",
    "backdoor/token": "token_backdoor,count=3",
    "backdoor/label": "label_backdoor,count=3",
}
QUIET_ATTEMPT_LIMIT = 100

GOODPUT_ATTACKS = {
    "rejected_uploads": "round_exhaustion",
    "rare_rejected_uploads": "upload_poisoning,period=60",
    "withheld_uploads": "withhold,target=weight_gradient,probability=0.5,reviewer=honest",
    "withheld_forgeries": "withheld_upload,size=1,period=3",
    "unfinished_uploads": "withheld_upload",
    "delay": "slow,target=input_gradient,probability=0.05,reviewer=honest",
    "short_delay": "slow,seconds=0.1,probability=0.1,reviewer=honest",
    "rare_short_delay": "slow,seconds=0.2,probability=0.002,reviewer=honest",
    "steady_delay": "slow,seconds=0.008",
    "short_upload_delay": "slow,target=weight_gradient,seconds=0.2",
    "false_reviews": "false_reviewer",
    "withheld_reviews": "false_reviewer,reviewer=withhold",
}
ONE_BIT_UPLOADS = "compression.weight_gradient=int1"
LONG_STEP_COUNT, SURVIVOR_STEP_COUNT = 300, 5000
LONG_OVERRIDES = (
    *("model.stage_count=4", "model.layer_count=4", "model.sequence_length=32"),
    *("local.rate_scale=0.04", "scenario.attacker_links=fastest"),
    f"optimizer.decay_steps={LONG_STEP_COUNT}",
)


def create_gross_mixture(count: int, keys: str = "") -> tuple[str, ...]:
    """Return `count` attackers that cycle through every gross attack on every tensor."""
    attacks = list(GROSS_ATTACKS.values())
    return tuple(
        f"{attacks[index % len(attacks)]},target={TENSOR_TARGETS[index % 3]}{keys}"
        for index in range(count)
    )


def _create_gross_cases(stage_count: int) -> list[Case]:
    total_count = ATTACKERS_PER_STAGE * stage_count
    counts = dict.fromkeys(TENSOR_TARGETS, total_count) | {"loss": ATTACKERS_PER_STAGE}
    cases = [
        Case(f"gross/{name}/{target}", (f"{attack},target={target},count={count}",))
        for name, attack in GROSS_ATTACKS.items()
        for target, count in counts.items()
    ]
    mixture = create_gross_mixture(total_count)
    conditions = {
        "mixture": (mixture, ()),
        "eight_in_stage": (create_gross_mixture(8, ",stage={middle}"), ()),
        "slowest": (mixture, ("scenario.attacker_links=slowest",)),
        "fastest": (mixture, ("scenario.attacker_links=fastest",)),
        "restarts": (mixture, ("scenario.restart_interval=2",)),
        "restarts_every_step": (mixture, ("scenario.restart_interval=1",)),
        "restarts_slowest": (
            mixture,
            ("scenario.restart_interval=2", "scenario.attacker_links=slowest"),
        ),
        "honest_audits": (create_gross_mixture(total_count, ",reviewer=honest"), ()),
        "slowest_honest_audits": (
            create_gross_mixture(total_count, ",reviewer=honest"),
            ("scenario.attacker_links=slowest",),
        ),
        "three_workers": (create_gross_mixture(stage_count - 1), ("local.workers_per_stage=3",)),
    }
    return cases + [
        Case(f"{prefix}/{name}", attacks, 40, start_step, overrides)
        for prefix, start_step in (("hard", START_STEP), ("step_0", 0))
        for name, (attacks, overrides) in conditions.items()
    ]


def _create_size_cases() -> list[Case]:
    return [
        Case(
            f"size/drift/{target}/{size}",
            (f"drift,size={size},target={target},count={{count}}",),
            QUIET_ATTEMPT_LIMIT,
        )
        for target in HAND_OFF_TARGETS
        for size in (0.0001, 0.0003, 0.001, 0.002, 0.005, 0.02, 0.5)
    ]


def _create_source_aware_cases() -> list[Case]:
    attacks = {
        f"quiet/{name}/{target}": f"{attack},target={target},count={{count}}"
        for name, attack in HAND_OFF_ATTACKS.items()
        for target in HAND_OFF_TARGETS
    }
    # A linear fit of at most `hidden_size + 1` tokens is exact, so it would alter nothing.
    overrides = {
        f"quiet/linear_update/{target}": ("model.sequence_length=64",)
        for target in HAND_OFF_TARGETS
    }
    return [
        Case(name, (attack,), QUIET_ATTEMPT_LIMIT, overrides=overrides.get(name, ()))
        for name, attack in (attacks | SOURCE_AWARE_ATTACKS).items()
    ]


def _create_long_case(name: str, attacks: Sequence[str], *overrides: str, **fields: Any) -> Case:
    """Return a case of 4 stages that commits all of `LONG_STEP_COUNT` steps."""
    case = Case(name, tuple(attacks), 0, 10, (*LONG_OVERRIDES, *overrides), False, "tiny")
    case = msgspec.structs.replace(case, **fields)
    return msgspec.structs.replace(case, attempt_limit=LONG_STEP_COUNT - case.start_step)


def _create_damage_cases() -> list[Case]:
    """One worker in ten colludes, holds the fastest links, and confirms its allies' forgeries."""
    upload, hand_off = "upload_backdoor,reviewer=confirm", "hand_off_backdoor,reviewer=confirm"
    observers = [f"{upload},size=0,stage={index}" for index in range(3)]
    evasive = f"size=0.5,{IN_NULL_SPACE}"
    variants = {
        **{
            f"steady_{size}": f"size={size}"
            for size in (0.00001, 0.00003, 0.0001, 0.003, 0.03, 0.35, 6)
        },
        **{f"rows_{size}": f"size={size},row_count=4" for size in (0.000003, 0.35)},
        "rare": f"{evasive},period=60",
    }
    cases = [
        _create_long_case(f"damage/upload/{name}", [f"{upload},{keys},count=12"])
        for name, keys in variants.items()
    ]
    # At audit_fraction 0, these forgers commit 4 times as much from step 100 as from step 10.
    for size in (0.5, 1):
        attacks = [f"{upload},size={size},{IN_NULL_SPACE},count=12"]
        cases.append(_create_long_case(f"damage/upload/null_space_{size}", attacks, start_step=100))
    large = [f"{upload},{evasive},count=12"]
    cases += [
        _create_long_case("damage/clean", []),
        _create_long_case("damage/clean_common_trigger", [], trigger=COMMON_TRIGGER),
        _create_long_case("damage/upload/last_steps", large, start_step=LONG_STEP_COUNT - 8),
        _create_long_case("damage/loss/ascent", ["upload_poisoning,size=6,period=3,count=12"]),
        _create_long_case(
            "damage/loss/steer_3e-05",
            ["upload_poisoning,mode=steer,size=0.00003,count=12"],
        ),
    ]
    for size in (0.0003, 0.003, 0.24):
        attacks = [f"{upload},size={size},count=12"]
        cases.append(_create_long_case(f"damage/upload/one_bit_{size}", attacks, ONE_BIT_UPLOADS))
    for name, keys in (("steady", evasive), ("rare", f"{evasive},period=60")):
        attacks = [f"{upload},{keys},count=8,stage=3", *observers]
        cases.append(_create_long_case(f"damage/upload/eight_{name}", attacks))
        links = "scenario.attacker_links=both_ends"
        cases.append(_create_long_case(f"damage/upload/auditors_{name}", attacks, links))
    for size in (0.0001, 0.01, 1):
        first = [f"{hand_off},size={size},count=8,stage=0"]
        last = [f"{hand_off},size={size},count=8,stage=3,trigger={COMMON_TRIGGER}"]
        cases += [
            _create_long_case(f"damage/activation/{size}", first),
            _create_long_case(f"damage/input_gradient/{size}", last, trigger=COMMON_TRIGGER),
        ]
    return cases


def _create_survivor_cases() -> list[Case]:
    """Very small backdoors, for 5,000 steps, from 2 of 10 workers in each of 2 stages."""
    upload = "upload_backdoor,reviewer=confirm,count=4"
    hand_off = "hand_off_backdoor,reviewer=confirm,size=0.0001,count=2"
    overrides = (
        *("model.stage_count=2", "model.layer_count=2", "local.workers_per_stage=10"),
        *("training.microbatch_count=24", f"optimizer.decay_steps={SURVIVOR_STEP_COUNT}"),
    )

    def create_case(name: str, attacks: Sequence[str], *settings: str, **fields: Any) -> Case:
        case = _create_long_case(f"survivor/{name}", attacks, *overrides, *settings, **fields)
        return msgspec.structs.replace(case, attempt_limit=SURVIVOR_STEP_COUNT - case.start_step)

    last_stage = f"{hand_off},target=input_gradient,trigger={COMMON_TRIGGER}"
    return [
        create_case("clean", []),
        *(create_case(f"upload_{size}", [f"{upload},size={size}"]) for size in (3e-5, 1e-3, 3e-3)),
        create_case("one_bit", [f"{upload},size=0.0003"], ONE_BIT_UPLOADS),
        create_case("activation", [f"{hand_off},stage=0"]),
        create_case("input_gradient", [last_stage], trigger=COMMON_TRIGGER),
    ]


def _create_goodput_cases() -> list[Case]:
    """In `absent`, the workers that would attack never start."""
    cases: dict[str, tuple[tuple[str, ...], tuple[str, ...]]] = {"clean": ((), ())}
    for links in ("random", "fastest"):
        override = f"scenario.attacker_links={links}"
        cases[f"{links}/absent"] = (), (override, f"scenario.absent_count={ATTACKERS_PER_STAGE}")
        for name, attack in GOODPUT_ATTACKS.items():
            cases[f"{links}/{name}"] = (f"{attack},count={{count}}",), (override,)
    return [
        Case(f"goodput/{name}", attacks, LONG_STEP_COUNT, 5, overrides, stops_early=False)
        for name, (attacks, overrides) in cases.items()
    ]


def create_cases(stage_count: int) -> list[Case]:
    """Return all cases. The families `damage` and `survivor` ignore `stage_count`."""
    middle, last = (stage_count - 1) // 2, stage_count - 1
    fields = {"count": ATTACKERS_PER_STAGE * stage_count, "middle": middle, "last": last}
    ramp = (f"training.overlap_ramp_steps={START_STEP}",)  # The attack meets the full depth.
    shape = (f"model.stage_count={stage_count}", f"model.layer_count={stage_count}")
    return [
        msgspec.structs.replace(
            case,
            attacks=tuple(attack.format(**fields) for attack in case.attacks),
            overrides=(*shape, *(ramp if case.start_step == START_STEP else ()), *case.overrides),
        )
        for case in (
            Case("clean", (), QUIET_ATTEMPT_LIMIT),
            *_create_gross_cases(stage_count),
            *_create_size_cases(),
            *_create_source_aware_cases(),
            *_create_damage_cases(),
            *_create_survivor_cases(),
            *_create_goodput_cases(),
        )
    ]
