"""The settings that all nodes of a run share, in the form in which the ledger records them.

Every key of the run file is shared, unless `NODE_KEY_PREFIXES` names it. A node takes the shared
settings from the ledger, so its own run file cannot make it differ from the other nodes.
"""

import functools
from collections.abc import Mapping, MutableMapping
from typing import Any

import msgspec
from blake3 import blake3

from stagewise.config import RunConfig

SettingValues = dict[str, Any]
"""Values of built-in types, by `section.key`."""

REVISION_KEY = "training.settings_revision"
HISTORY_KEY = "training.settings_history"
NODE_KEY_PREFIXES = (HISTORY_KEY, "model.checkpoint", "data.", "cluster.", "monitoring.", "local.")
"""Paths, addresses and outputs. The ledger has the fingerprint of `[data]`: see `data.version`."""
FIXED_KEY_PREFIXES = ("model.", "training.seed", "compression.weights")
"""The stored weights, their replicas and the sample IDs in the ledger depend on these keys."""
STORED_RUN_DEFAULTS: SettingValues = {
    "model.stage_layer_counts": "even",
    "training.max_steps_in_flight": 1,
    "optimizer.name": "adamw",
    "optimizer.gradient_fraction": 0.0,
    "optimizer.decay_start_step": 0,
    "optimizer.decay_shape": "cosine",
    "compression.weights": "int1",
    "scheduling.min_workers_per_stage": 1,
    "verification.auditor_count": 4,
}
"""The value of each key for a stored run that omits it. A key needs an entry if its default would
change the behavior of a run that an earlier release stored."""
REPLACED_KEYS: dict[str, str] = {
    "local.bfloat16_worker_fraction": "alternate_kernel_fraction",
}
"""For each key of an earlier release, its current name in the section."""
SETTINGS_HASH_BYTES = 8


def migrate_keys(sections: Mapping[str, Any]) -> None:
    """Apply `REPLACED_KEYS` in place. A table that has both names of a key stays invalid."""
    for key, name in REPLACED_KEYS.items():
        section_name, _, old_name = key.partition(".")
        table = sections.get(section_name)
        if isinstance(table, MutableMapping) and old_name in table and name not in table:
            table[name] = table.pop(old_name)


def migrate_settings(stored: SettingValues) -> SettingValues:
    """Return the settings that any release has stored, as this release would store them."""
    migrate_keys(sections := group_sections(stored))
    return STORED_RUN_DEFAULTS | flatten_sections(sections)


def flatten_sections(sections: Mapping[str, Mapping[str, Any]]) -> SettingValues:
    return {
        f"{section_name}.{name}": value
        for section_name, section in sections.items()
        for name, value in section.items()
    }


def group_sections(values: SettingValues) -> dict[str, dict[str, Any]]:
    """Invert `flatten_sections`."""
    sections: dict[str, dict[str, Any]] = {}
    for key, value in values.items():
        section_name, _, name = key.partition(".")
        sections.setdefault(section_name, {})[name] = value
    return sections


def flatten_config(config: RunConfig) -> SettingValues:
    """Return all values, equal to those that a record decodes to: tuples become lists."""
    return flatten_sections(msgspec.json.decode(msgspec.json.encode(config)))


def get_shared_settings(config: RunConfig) -> SettingValues:
    values = flatten_config(config)
    return {key: values[key] for key in values if not key.startswith(NODE_KEY_PREFIXES)}


def apply_stored_settings(config: RunConfig, stored: SettingValues) -> RunConfig:
    """Return `config` with the values of `stored`, which an earlier release may have written."""
    stored = migrate_settings(stored)
    values = {key: stored.get(key, value) for key, value in flatten_config(config).items()}
    return msgspec.convert(group_sections(values), RunConfig)


def hash_settings(values: SettingValues) -> str:
    return blake3(msgspec.msgpack.encode(values, order="sorted")).hexdigest(SETTINGS_HASH_BYTES)


def hash_config(config: RunConfig) -> str:
    """Return the hash by which a commit names the shared settings of `config`."""
    return hash_settings(get_shared_settings(config))


@functools.cache
def get_history_suffix() -> str:
    """Return the end of this release's items of `HISTORY_KEY`, whose hashes depend on its keys."""
    return "-" + hash_settings(dict.fromkeys(get_shared_settings(RunConfig())))[:4]


def describe_changes(old: SettingValues, new: SettingValues) -> list[str]:
    """Return `key: old -> new` for each key of both whose value differs, except the revision."""
    return [
        f"{key}: {msgspec.json.encode(old[key]).decode()} -> {msgspec.json.encode(value).decode()}"
        for key, value in new.items()
        if key != REVISION_KEY and old.get(key, value) != value
    ]
