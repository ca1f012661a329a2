"""Checks the relations between settings, and the changes that an existing run allows."""

from stagewise.config import REMOVED_ADDRESS, ClusterConfig, ModelConfig, RunConfig
from stagewise.coordinator.health import POLL_SECONDS
from stagewise.deployment.configuration.limits import check_limits
from stagewise.deployment.configuration.settings import SettingError, format_value
from stagewise.deployment.errors import DeploymentError
from stagewise.model.layout import create_layout, find_layer_count_error, validate_model
from stagewise.protocol.framing import MAX_FRAME_BYTES
from stagewise.protocol.settings import FIXED_KEY_PREFIXES, flatten_config
from stagewise.training.schedule import resolve_schedule
from stagewise.transport.peers import get_verifier_addresses

MAX_STAGE_PARAMETER_COUNT = (2**32 - 1) // 4
"""A snapshot stores each float32 tensor as one MessagePack value, whose length has 32 bits."""
FLOAT_BYTES = {"float32": 4, "bfloat16": 2}
"""Every other codec needs under 2 bytes a parameter, so it fits a frame at any valid stage size."""
FRAME_RESERVE_BYTES = 1 << 20


def check_relations(config: RunConfig) -> None:
    check_limits(config)
    check_model(config.model)
    _check_stage_size(config)
    _check_cluster(config.cluster)
    if config.model.hidden_size == 1 and config.compression.weight_gradient == "auto":
        raise SettingError("model.hidden_size", 1, "use at least 2, which the checksum needs.")
    optimizer = config.optimizer
    warmup_steps, decay_steps = resolve_schedule(optimizer, config.training.step_count)
    steps = {"warmup_steps": warmup_steps, "decay_start_step": optimizer.decay_start_step}
    for key, step in steps.items():
        # A short trial of a long run's settings may end before its decay.
        if step > decay_steps and optimizer.decay_steps != "auto":
            raise SettingError(
                f"optimizer.{key}", step, f"use at most optimizer.decay_steps = {decay_steps}."
            )
    if config.data.validation_fraction == 1:
        raise SettingError(
            "data.validation_fraction", 1.0, "use a number less than 1, to leave training data."
        )
    if config.local.min_round_trip_ms > config.local.max_round_trip_ms:
        raise SettingError(
            "local.min_round_trip_ms",
            config.local.min_round_trip_ms,
            f"use at most local.max_round_trip_ms = {config.local.max_round_trip_ms}.",
        )


def check_continuation(existing: RunConfig, requested: RunConfig) -> None:
    """Refuse a configuration that cannot continue a run that started with `existing`."""
    existing_values = flatten_config(existing)
    for key, value in flatten_config(requested).items():
        if key == "model.checkpoint" and value and existing_values[key]:
            continue  # It may move. The other keys of `model` fix its shape.
        if key.startswith(FIXED_KEY_PREFIXES) and value != existing_values[key]:
            raise SettingError(
                key,
                value,
                f"this run was created with {format_value(existing_values[key])}, and the key "
                "cannot change during a run. Restore the value, or use a new run directory.",
            )
    verifier_count = len(existing.cluster.verifiers)
    if len(requested.cluster.verifiers) < verifier_count:
        raise SettingError(
            "cluster.verifiers",
            requested.cluster.verifiers,
            f"this run has {verifier_count} verifiers, and a majority of those holds "
            "its ledger. Keep at least as many (local.verifier_count), or use `stagewise init "
            "--remove-verifier`.",
        )


def check_model(model: ModelConfig) -> None:
    if (remedy := find_layer_count_error(model)) is not None:
        raise SettingError("model.layer_count", model.layer_count, remedy)
    if (model.head_size or 0) % 2:
        raise SettingError("model.head_size", model.head_size, "use an even number.")
    if model.rotary_scaling_type == "yarn" and model.rotary_base <= 1:
        raise SettingError("model.rotary_base", model.rotary_base, "YaRN needs more than 1.")
    if model.rotary_scaling_type != "yarn" and (factor := model.rotary_attention_factor):
        remedy = 'remove it, or set model.rotary_scaling_type = "yarn".'
        raise SettingError("model.rotary_attention_factor", factor, remedy)
    if model.head_size is None and model.hidden_size % (2 * model.head_count):
        raise SettingError(
            "model.hidden_size",
            model.hidden_size,
            f"each of model.head_count = {model.head_count} heads needs an even size. "
            f"Use a multiple of {2 * model.head_count}.",
        )
    if model.rotary_high_frequency_factor <= model.rotary_low_frequency_factor:
        raise SettingError(
            "model.rotary_high_frequency_factor",
            model.rotary_high_frequency_factor,
            "use a number greater than model.rotary_low_frequency_factor = "
            f"{model.rotary_low_frequency_factor}.",
        )
    if model.head_count % (model.key_value_head_count or 1):
        raise SettingError(
            "model.key_value_head_count",
            model.key_value_head_count,
            f"use a divisor of model.head_count = {model.head_count}.",
        )


def _check_stage_size(config: RunConfig) -> None:
    model = config.model
    try:
        validate_model(model)
    except ValueError as error:
        raise DeploymentError(f"{error}.") from None
    count = max(create_layout(model, index).parameter_count for index in range(model.stage_count))
    if count > MAX_STAGE_PARAMETER_COUNT:
        raise SettingError(
            "model.stage_count",
            model.stage_count,
            f"the largest stage has {count:,} parameters, and the limit is "
            f"{MAX_STAGE_PARAMETER_COUNT:,}. Use more stages or a smaller model.",
        )
    for key in ("weight_gradient", "weights"):
        codec_name = getattr(config.compression, key)
        if count * FLOAT_BYTES.get(codec_name, 0) > MAX_FRAME_BYTES - FRAME_RESERVE_BYTES:
            raise SettingError(
                f"compression.{key}",
                codec_name,
                f"the largest stage has {count:,} parameters, and a message is limited to "
                f"{MAX_FRAME_BYTES:,} bytes. Use an integer code or more stages.",
            )


def _check_cluster(cluster: ClusterConfig) -> None:
    if cluster.failover_seconds < 2 * POLL_SECONDS:
        raise SettingError(
            "cluster.failover_seconds",
            cluster.failover_seconds,
            f"use at least {2 * POLL_SECONDS:g}, twice the interval of the health checks.",
        )
    if REMOVED_ADDRESS in cluster.verifiers and len(get_verifier_addresses(cluster)) < 2:
        remedy = "each step needs two copies, so two verifiers must remain. Add one first."
        raise SettingError("cluster.verifiers", cluster.verifiers, remedy)
    keys_by_address: dict[str, str] = {}
    for role in ("coordinators", "verifiers", "relays"):
        for index, address in enumerate(getattr(cluster, role)):
            key = f"cluster.{role}[{index}]"
            if (role, address) == ("verifiers", REMOVED_ADDRESS):
                continue
            host, _, port = address.rpartition(":")
            if not host or "/" in host or not port.isdecimal() or not 0 < int(port) < 65536:
                raise SettingError(key, address, 'use HOST:PORT, such as "192.0.2.10:7400".')
            if address in keys_by_address:
                raise SettingError(
                    key, address, f"{keys_by_address[address]} has this address. Use another port."
                )
            keys_by_address[address] = key
    for index, endpoint in enumerate(cluster.etcd_endpoints):
        if not endpoint.startswith(("http://", "https://")):
            raise SettingError(
                f"cluster.etcd_endpoints[{index}]",
                endpoint,
                'use a URL, such as "https://192.0.2.10:2379".',
            )
