"""The model shapes and command-line options that the harness benchmarks share."""

import argparse
import gc
import logging
from collections.abc import Sequence
from pathlib import Path

import msgspec
import torch

from stagewise.config import RunConfig
from stagewise.deployment.configuration.run_file import load_config, parse_override
from stagewise.testing.harness.scenario import Scenario

SHAPES = {
    "micro": {"hidden_size": 16, "intermediate_size": 32, "head_count": 2, "sequence_length": 16},
    "small": {"hidden_size": 32, "intermediate_size": 64, "head_count": 2, "sequence_length": 32},
    "tiny": {},
}
"""Overrides of the default model. Compression and all other settings keep their defaults."""
RATE_SCALES = {"micro": 0.005, "small": 0.015, "tiny": 0.06}
"""By shape, the `local.rate_scale` at which a hand-off takes about 11 ms on the median uplink."""
DELAY_SCALE = 0.02


def create_settings(
    shape: str, seed: int, overrides: Sequence[str], scenario: Scenario
) -> tuple[RunConfig, Scenario]:
    """Apply `section.key=value` overrides. The section `scenario` addresses `Scenario`."""
    config_overrides = [f"model.{key}={value}" for key, value in SHAPES[shape].items()]
    config_overrides += [
        f"training.seed={seed}",
        "training.step_count=1000000",
        "local.emulate_links=true",
        f"local.rate_scale={RATE_SCALES[shape]}",
        f"local.delay_scale={DELAY_SCALE}",
    ]
    fields = msgspec.structs.asdict(scenario)
    for override in overrides:
        if override.startswith("scenario."):
            fields.update(parse_override(override)["scenario"])
        else:
            config_overrides.append(override)
    return load_config(overrides=config_overrides, base=RunConfig()), msgspec.convert(
        fields, Scenario
    )


def configure_process() -> None:
    """Use one thread, and collect garbage less often, which saves about 15% of a step."""
    torch.set_num_threads(1)
    logging.getLogger("stagewise").setLevel(logging.ERROR)  # Each strike logs a warning.
    gc.freeze()
    gc.set_threshold(100_000)


def create_parser(description: str | None, default_shape: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--shape", choices=SHAPES, default=default_shape)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument(
        "--set",
        action="append",
        default=[],
        dest="overrides",
        metavar="SECTION.KEY=VALUE",
        help="a setting of the run file, or scenario.KEY from testing/harness/scenario.py",
    )
    parser.add_argument("--output", type=Path, help="a file for the results, as JSON")
    return parser
