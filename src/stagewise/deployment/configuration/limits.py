"""Refuses values that are valid in TOML, but too large to store or too small for float32."""

from stagewise.config import RunConfig
from stagewise.deployment.configuration.settings import SettingError, flatten_config

MAX_INTEGER = 2**64 - 1
"""The limit of MessagePack, in which the ledger stores settings."""
MAX_COUNTS = {
    "model.stage_count": 1024,
    "model.layer_count": 4096,
    "training.microbatch_count": 65_536,
    "local.workers_per_stage": 4096,
    "local.verifier_count": 2048,
    "local.relays_per_stage": 64,
    "local.coordinator_count": 64,
}
"""Time and memory at start-up are proportional to these, so a typo would hang the command."""
MIN_FLOAT, MAX_FLOAT = 1e-30, 1e30
"""The range of float32, with a margin for factors such as Adam's bias correction."""
MIN_EPSILON = 1e-18
"""An epsilon must exceed every value whose square underflows in float32."""
MIN_FLOATS = {
    "optimizer.epsilon": MIN_EPSILON,
    "model.norm_epsilon": MIN_EPSILON,
    # Both divide the rotary frequencies, which float32 must resolve at every position.
    "model.rotary_base": 1.0,
    "model.rotary_scaling_factor": 0.01,
}
MAX_BETA = 0.9999999
MAX_PORT = 65_535


def check_limits(config: RunConfig) -> None:
    for key, value in flatten_config(config).items():
        if isinstance(value, int) and value > (maximum := MAX_COUNTS.get(key, MAX_INTEGER)):
            raise SettingError(key, value, f"use an integer of at most {maximum}.")
        if isinstance(value, float) and 0 < value < (minimum := MIN_FLOATS.get(key, MIN_FLOAT)):
            raise SettingError(
                key, value, f"too small for float32 arithmetic. Use at least {minimum:g}."
            )
    optimizer = config.optimizer
    for name in ("muon_momentum", "beta1", "beta2"):
        if (beta := getattr(optimizer, name)) > MAX_BETA:
            raise SettingError(
                f"optimizer.{name}",
                beta,
                f"use a number that is less than 1 in float32: at most {MAX_BETA}.",
            )
    if optimizer.learning_rate * optimizer.weight_decay > MAX_FLOAT:
        raise SettingError(
            "optimizer.weight_decay",
            optimizer.weight_decay,
            f"its product with optimizer.learning_rate = {optimizer.learning_rate:g} is too large "
            "for float32 arithmetic. Lower either of them.",
        )
    address = config.monitoring.dashboard_address
    host, _, port = address.rpartition(":")
    if "/" in host or int(port) > MAX_PORT:
        raise SettingError(
            "monitoring.dashboard_address",
            address,
            f'use HOST:PORT with a port of at most {MAX_PORT}, such as "127.0.0.1:8470".',
        )
