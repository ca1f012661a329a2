"""Exports a committed step, for `stagewise export` and the Python client."""

import contextlib
from pathlib import Path

import torch

from stagewise.data.tokenizer import load_tokenizer
from stagewise.deployment.committed_model import open_committed_model
from stagewise.deployment.errors import DeploymentError
from stagewise.deployment.run_directory import RunDirectory
from stagewise.deployment.transfers.object_store import Location
from stagewise.deployment.transfers.staging import stage_output
from stagewise.model.export import check_output_directory

DTYPES = {"float32": torch.float32, "bfloat16": torch.bfloat16}


def export_step(
    run_directory: RunDirectory,
    output: Location,
    step: int | None,
    dtype_name: str,
    tokenizer_name: str | None,
    allows_outdated: bool,
) -> int:
    """Write a Hugging Face model, and return its step count."""
    if (dtype := DTYPES.get(str(dtype_name).lower().removeprefix("torch."))) is None:
        raise DeploymentError(f"dtype is {dtype_name!r}, and must be {' or '.join(DTYPES)}.")
    tokenizer = load_tokenizer(tokenizer_name) if tokenizer_name else None
    with contextlib.ExitStack() as stack:
        if not isinstance(output, Path):
            output = stack.enter_context(
                stage_output(output, "config.json", run_directory.path)
            ).path
        check_output_directory(output)
        with open_committed_model(run_directory, step, allows_outdated) as model:
            model.export(output, dtype, tokenizer)
    return model.step
