"""`stagewise export`: writes a committed step as a Hugging Face model."""

import click

from stagewise.cli.options import PathOrUrl, outdated_option, pass_run_directory, step_option
from stagewise.deployment.run_directory import RunDirectory
from stagewise.deployment.transfers.object_store import Location


@click.command()
@pass_run_directory
@click.option(
    "-o",
    "--output",
    "output_directory",
    required=True,
    type=PathOrUrl(exists=False),
    help="The model directory to create, or a URL such as s3://bucket/path.",
)
@step_option
@outdated_option
@click.option(
    "--dtype",
    "dtype_name",
    type=click.Choice(["float32", "bfloat16"], case_sensitive=False),
    default="float32",
    show_default=True,
    help="float32 is exact. bfloat16 halves the size.",
)
@click.option(
    "--tokenizer",
    "tokenizer_name",
    help="The tokenizer to include. Default: that of model.checkpoint or of the data.",
)
def command(
    run_directory: RunDirectory,
    output_directory: Location,
    step: int | None,
    allows_outdated: bool,
    dtype_name: str,
    tokenizer_name: str | None,
) -> None:
    """Write a committed step as a directory that `transformers` loads.

    The run may be stopped or running. Weights that are not under DIR are downloaded from the
    verifiers with the operator's credentials.
    """
    from stagewise.deployment.exports.export import export_step

    step = export_step(
        run_directory, output_directory, step, dtype_name, tokenizer_name, allows_outdated
    )
    click.echo(f"Exported the model after {step:,} steps to {output_directory}.")
