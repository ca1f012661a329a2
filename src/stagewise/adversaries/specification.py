"""Attack specifications: parsing, resolution to a class, and placement on workers.

A specification is `NAME[,key=value]...`, for example `scale,count=3,target=loss,factor=4`.
Importing this module and parsing do not import PyTorch.
"""

import dataclasses
import importlib
import inspect
import random
from collections.abc import Mapping, Sequence
from typing import Any

TARGETS = ("activation", "input_gradient", "weight_gradient", "loss")
"""The tensors that a worker sends. The hooks of target `T` are `corrupt_T` and `edit_T`."""

OPERANDS = ("weights", "stage_input", "labels", "output_gradient")
"""The tensors that a worker computes on. Their hooks are named in the same way."""

BUILT_IN_ADVERSARIES = {
    "zeros": "basic:Zeros",
    "constant": "basic:Constant",
    "noise": "basic:Noise",
    "stale": "basic:Stale",
    "scale": "basic:Scale",
    "drift": "basic:Drift",
    "non_finite": "basic:NonFinite",
    "jitter": "hand_offs:Jitter",
    "alternating_drift": "hand_offs:AlternatingDrift",
    "scaled_update": "hand_offs:ScaledUpdate",
    "matched_update": "hand_offs:MatchedUpdate",
    "linear_update": "hand_offs:LinearUpdate",
    "token_scale": "hand_offs:TokenScale",
    "sparse_error": "hand_offs:SparseError",
    "skip": "operands:Skip",
    "tampered_weights": "operands:TamperedWeights",
    "old_weights": "operands:OldWeights",
    "substituted_tokens": "operands:SubstitutedTokens",
    "substituted_labels": "operands:SubstitutedLabels",
    "upload_poisoning": "weight_gradients:UploadPoisoning",
    "withheld_upload": "weight_gradients:WithheldUpload",
    "absent_token_gradient": "weight_gradients:AbsentTokenGradient",
    "round_exhaustion": "weight_gradients:RoundExhaustion",
    "withhold": "delivery:Withhold",
    "slow": "delivery:Slow",
    "unchecked_drift": "delivery:UncheckedDrift",
    "unchecked_scale": "delivery:UncheckedScale",
    "false_reviewer": "reviewers:FalseReviewer",
    "token_backdoor": "backdoor:TokenBackdoor",
    "label_backdoor": "backdoor:LabelBackdoor",
    "hand_off_backdoor": "backdoor:HandOffBackdoor",
    "upload_backdoor": "backdoor:UploadBackdoor",
    "changed_bit": "payloads:ChangedBit",
    "huge_upload": "payloads:HugeUpload",
    "shrunk_scales": "payloads:ShrunkScales",
    "overflow_boundary": "framing:OverflowBoundary",
    "cancelling_gradients": "framing:CancellingGradients",
    "framing_gradients": "framing:FramingGradients",
    "bit_flip": "device_faults:BitFlip",
    "data_fault": "device_faults:DataFault",
}
"""By name, `module:Class` in `stagewise.adversaries`."""

MIXED_NAMES = ("zeros", "constant", "noise", "stale", "scale")
"""Placement resolves each worker of a `mixed` attack to one of these and to a random target."""

OptionValue = bool | int | float | str


class AttackSpecError(ValueError):
    """A specification is malformed or cannot be placed."""


@dataclasses.dataclass(frozen=True)
class AttackSpec:
    """One `--attack` argument. `str(spec)` is a text that parses to an equal value."""

    name: str
    count: int = 1
    stage: int | None = None
    start_step: int = 0
    target: str | None = None
    """Restricts the adversary to one hook."""
    options: Mapping[str, OptionValue] = dataclasses.field(default_factory=dict)
    """Keyword arguments of the constructor."""

    def __str__(self) -> str:
        placement = {
            field.name: getattr(self, field.name)
            for field in dataclasses.fields(self)
            if field.name not in ("name", "options") and getattr(self, field.name) != field.default
        }
        pairs = {**placement, **self.options}
        return ",".join([self.name, *(f"{key}={value}" for key, value in pairs.items())])


def parse_attack_spec(text: str) -> AttackSpec:
    """Parse `NAME[,key=value]...`, or raise `AttackSpecError`."""
    name, *pairs = (part.strip() for part in text.split(","))
    if ":" not in name:
        name = name.lower().replace("-", "_")
        if name not in (*BUILT_IN_ADVERSARIES, "mixed"):
            names = ", ".join(sorted([*BUILT_IN_ADVERSARIES, "mixed"]))
            raise AttackSpecError(f"unknown attack {name!r}: expected module:Class or {names}")
    options: dict[str, Any] = {}
    for pair in filter(None, pairs):
        key, _, value = (part.strip() for part in pair.partition("="))
        if not key or not value:
            raise AttackSpecError(f"attack {name}: expected key=value, got {pair!r}")
        if key in options:
            raise AttackSpecError(f"attack {name}: key {key!r} is given twice")
        options[key] = _parse_value(value)
    placement = {
        key: options.pop(key) for key in ("count", "stage", "start_step") if key in options
    }
    for key, number in placement.items():
        if type(number) is not int or number < 0:
            raise AttackSpecError(
                f"attack {name}: {key} must be a non-negative integer, got {number!r}"
            )
    target = None
    if ":" not in name and "target" in options:
        target = str(options.pop("target")).lower().replace("-", "_")
        if target not in TARGETS:
            raise AttackSpecError(
                f"attack {name}: target must be one of {', '.join(TARGETS)}, got {target!r}"
            )
    return AttackSpec(name, target=target, options=options, **placement)


def _parse_value(text: str) -> OptionValue:
    if text.lower() in ("true", "false"):
        return text.lower() == "true"
    for convert in (int, float):
        try:
            return convert(text)
        except ValueError:
            continue
    return text


def load_adversary_class(name: str) -> type:
    """Import the class of a built-in name or of `module:Class`."""
    if name in BUILT_IN_ADVERSARIES:
        name = f"stagewise.adversaries.{BUILT_IN_ADVERSARIES[name]}"
    module_name, _, class_name = name.partition(":")
    try:
        return getattr(importlib.import_module(module_name), class_name)
    except (ImportError, AttributeError, ValueError, TypeError) as error:
        raise AttackSpecError(f"cannot load adversary {name}: {error}") from error


def _bind_constructor(spec: AttackSpec, seed: int) -> dict[str, Any]:
    """Return the constructor's arguments. `seed` is left out if the class does not accept it."""
    signature = inspect.signature(load_adversary_class(spec.name))
    accepts_seed = any(
        parameter.name == "seed" or parameter.kind is parameter.VAR_KEYWORD
        for parameter in signature.parameters.values()
    )
    arguments = {"seed": seed, **spec.options} if accepts_seed else dict(spec.options)
    try:
        signature.bind(**arguments)
    except TypeError as error:
        raise AttackSpecError(f"attack {spec.name}: {error}") from error
    return arguments


def create_adversary(spec: AttackSpec, seed: int) -> object:
    """Construct the adversary of a placed specification."""
    arguments = _bind_constructor(spec, seed)
    try:
        return load_adversary_class(spec.name)(**arguments)
    except (TypeError, ValueError) as error:
        raise AttackSpecError(f"attack {spec.name}: {error}") from error


def get_hooked_tensors(spec: AttackSpec, stage_index: int, stage_count: int) -> list[str]:
    """Return the targets and operands that exist at a stage and that `spec` corrupts there."""
    absent = (
        {"activation", "output_gradient"} if stage_index == stage_count - 1 else {"loss", "labels"}
    )
    if stage_index == 0:
        absent.add("input_gradient")
    adversary_class = load_adversary_class(spec.name)
    if not getattr(adversary_class, "supports_stage", lambda *_: True)(stage_index, stage_count):
        return []
    candidates = TARGETS + OPERANDS if spec.target is None else (spec.target,)
    return [
        name
        for name in candidates
        if name not in absent
        and any(hasattr(adversary_class, f"{verb}_{name}") for verb in ("corrupt", "edit"))
    ]


def place_attacks(
    specs: Sequence[AttackSpec], stage_count: int, workers_per_stage: int, seed: int
) -> dict[tuple[int, int], AttackSpec]:
    """Assign one specification with `count` 1 to each attacking (stage index, slot).

    An attack without `stage` goes to the eligible stages that have the fewest attackers. A
    single-target built-in without `target` corrupts the first of `TARGETS` that its stage sends.
    """
    generator = random.Random(f"attacks-{seed}")
    free_slots = [
        generator.sample(range(workers_per_stage), workers_per_stage) for _ in range(stage_count)
    ]
    placed = {}
    for spec in sorted(specs, key=lambda spec: spec.stage is None):
        for _ in range(spec.count):
            single = _resolve_name(spec, generator)
            stages = _find_eligible_stages(single, stage_count)
            generator.shuffle(stages)
            stage_index = max(stages, key=lambda index: len(free_slots[index]))
            if not free_slots[stage_index]:
                raise AttackSpecError(
                    f"attack {spec}: no free worker is left in an eligible stage "
                    f"(workers_per_stage={workers_per_stage})"
                )
            if single.target is None and _is_single_target(single):
                targets = get_hooked_tensors(single, stage_index, stage_count)
                tensors = [target for target in targets if target != "loss"]
                target = generator.choice(tensors) if spec.name == "mixed" else tensors[0]
                single = dataclasses.replace(single, target=target)
            placed[stage_index, free_slots[stage_index].pop()] = single
    return placed


def _resolve_name(spec: AttackSpec, generator: random.Random) -> AttackSpec:
    """Return the specification of one worker, with its constructor's arguments checked."""
    name = generator.choice(MIXED_NAMES) if spec.name == "mixed" else spec.name
    single = dataclasses.replace(spec, name=name, count=1)
    if name in BUILT_IN_ADVERSARIES:
        create_adversary(single, seed=0)
        return single
    single = resolve_target(single)
    _bind_constructor(single, seed=0)
    return single


def resolve_target(spec: AttackSpec) -> AttackSpec:
    """Move `target` out of `spec.options`, unless the class's constructor has that parameter.

    `parse_attack_spec` cannot, because it imports no class.
    """
    parameters = inspect.signature(load_adversary_class(spec.name)).parameters
    if spec.options.get("target") not in TARGETS or "target" in parameters:
        return spec
    options = dict(spec.options)
    return dataclasses.replace(spec, target=str(options.pop("target")), options=options)


def _is_single_target(spec: AttackSpec) -> bool:
    return getattr(load_adversary_class(spec.name), "is_single_target", False)


def _find_eligible_stages(spec: AttackSpec, stage_count: int) -> list[int]:
    if spec.stage is not None and spec.stage >= stage_count:
        raise AttackSpecError(f"attack {spec}: stage must be below stage_count={stage_count}")
    candidates = range(stage_count) if spec.stage is None else [spec.stage]
    stages = [index for index in candidates if get_hooked_tensors(spec, index, stage_count)]
    if not stages:
        location = "any stage" if spec.stage is None else f"stage {spec.stage}"
        raise AttackSpecError(
            f"attack {spec}: none of its corrupt_* hooks applies at {location}. The first stage "
            "has no input_gradient; the last stage has a loss and no activation"
        )
    return stages
