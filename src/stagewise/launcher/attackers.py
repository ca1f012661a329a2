"""The launcher's private record of which workers attack, and of when each first did.

It is in `DIR/launcher/`, which no trusted node reads, and it persists across a resume.
"""

from collections.abc import Sequence
from pathlib import Path
from typing import Literal

import msgspec

from stagewise.adversaries.specification import (
    BUILT_IN_ADVERSARIES,
    AttackSpecError,
    parse_attack_spec,
    place_attacks,
)
from stagewise.config import RunConfig
from stagewise.deployment.errors import DeploymentError
from stagewise.deployment.run_directory import RunDirectory
from stagewise.files import write_json
from stagewise.launcher.topology import format_worker_name

REMOVED_ADVERSARIES = frozenset(
    {
        *("shrink", "radial", "null_space", "inflated_scales", "inflated_head_row"),
        *("false_sensitivity", "opposite_errors", "withheld_claims", "unanswered_challenge"),
    }
)
REMOVED_KEYS = frozenset(
    {
        *("suspends", "spreads_claims", "flips_signs", "declares_true_values"),
        *("claims_true_groups", "withholds_inconsistent_claims"),
    }
)


class AttackPlan(msgspec.Struct, frozen=True):
    """The `--attack` arguments of all launches so far, and the attack of each worker by name."""

    format_version: Literal[1] = 1
    arguments: tuple[str, ...] = ()
    attacks: dict[str, str] = {}


class FirstAttack(msgspec.Struct, frozen=True):
    """The oldest attempt in which a worker altered a value."""

    step: int
    attempt_number: int
    format_version: Literal[1] = 1


def extend_attack_plan(plan: AttackPlan, arguments: Sequence[str], config: RunConfig) -> AttackPlan:
    """Place the arguments that `plan` does not have yet. Existing attackers keep their attacks."""
    for text in plan.attacks.values():
        try:
            parse_attack_spec(text)
        except AttackSpecError as error:
            raise DeploymentError(
                f"the run's launcher/attacks.json is unusable: {error}"
            ) from error
    slot_count = config.local.workers_per_stage
    try:
        specs = [parse_attack_spec(argument) for argument in arguments]
        specs = [spec for spec in specs if str(spec) not in plan.arguments]
        placed = place_attacks(specs, config.model.stage_count, slot_count, config.training.seed)
    except AttackSpecError as error:
        raise DeploymentError(f"--attack: {error}") from error
    attacks = dict(plan.attacks)
    for (stage_index, slot), spec in placed.items():
        names = (format_worker_name(stage_index, index) for index in (slot, *range(slot_count)))
        free_name = next((name for name in names if name not in attacks), None)
        if free_name is None:
            raise DeploymentError(
                f"--attack {spec}: every worker of stage {stage_index} already attacks in this "
                "run. Raise --workers-per-stage."
            )
        attacks[free_name] = str(spec)
    return AttackPlan(arguments=(*plan.arguments, *map(str, specs)), attacks=attacks)


def read_attack_plan(run_directory: RunDirectory) -> AttackPlan:
    path = _get_plan_file(run_directory)
    if not path.exists():
        return AttackPlan()
    plan = msgspec.json.decode(path.read_bytes(), type=AttackPlan)
    attacks = {name: _migrate_attack(text) for name, text in plan.attacks.items()}
    return msgspec.structs.replace(plan, attacks=attacks)


def _migrate_attack(text: str) -> str:
    """Replace a built-in that only earlier releases have with `scale`, and omit their keys."""
    name, *options = text.split(",")
    if name in REMOVED_ADVERSARIES:
        return ",".join(["scale", *(item for item in options if item.startswith("start_step="))])
    if name in BUILT_IN_ADVERSARIES:
        options = [item for item in options if item.partition("=")[0] not in REMOVED_KEYS]
    return ",".join([name, *options])


def write_attack_plan(run_directory: RunDirectory, plan: AttackPlan) -> None:
    write_json(_get_plan_file(run_directory), plan)


def read_first_attack(run_directory: RunDirectory, name: str) -> FirstAttack | None:
    path = _get_first_attack_file(run_directory, name)
    return msgspec.json.decode(path.read_bytes(), type=FirstAttack) if path.exists() else None


def record_first_attack(run_directory: RunDirectory, name: str, attack: FirstAttack) -> None:
    """Called by the attacker. The record of an older attempt is kept."""
    recorded = read_first_attack(run_directory, name)
    if recorded is None or attack.attempt_number < recorded.attempt_number:
        write_json(_get_first_attack_file(run_directory, name), attack)


def _get_plan_file(run_directory: RunDirectory) -> Path:
    return run_directory.launcher_directory / "attacks.json"


def _get_first_attack_file(run_directory: RunDirectory, name: str) -> Path:
    return run_directory.launcher_directory / "first_attacks" / f"{name}.json"
