"""`stagewise evaluate`: computes the held-out loss of a committed step."""

import json

import click

from stagewise.cli.options import LocalPath, outdated_option, pass_run_directory, step_option
from stagewise.deployment.run_directory import RunDirectory


@click.command()
@pass_run_directory
@step_option
@outdated_option
@click.option(
    "--samples",
    "sample_count",
    type=click.IntRange(min=1),
    default=256,
    show_default=True,
    help="The number of held-out sequences.",
)
@click.option(
    "--data",
    "corpus_path",
    type=LocalPath(),
    help="Use this corpus, in any format of data.sources, instead of the run's held-out part.",
)
@click.option(
    "--device",
    type=click.Choice(["cpu", "cuda", "mps"], case_sensitive=False),
    default="cpu",
    show_default=True,
    help="The device that runs the model, one stage at a time, in float32.",
)
@click.option("--json", "is_json", is_flag=True, help="Print one JSON object.")
def command(
    run_directory: RunDirectory,
    step: int | None,
    allows_outdated: bool,
    sample_count: int,
    corpus_path: str | None,
    device: str,
    is_json: bool,
) -> None:
    """Compute the loss of the committed weights on held-out data.

    The model runs on this machine, so no worker influences the result. The run may be stopped or
    running.
    """
    import torch

    from stagewise.deployment.committed_model import open_committed_model

    if not torch.get_device_module(device).is_available():
        raise click.BadParameter(f"PyTorch finds no {device} device", param_hint="--device")
    with open_committed_model(run_directory, step, allows_outdated) as model:
        if corpus_path is None:
            loss = model.compute_validation_loss(sample_count, device)
            sample_count = model.sampler.count_validation_samples(sample_count)
        else:
            samples = model.read_corpus_samples(corpus_path, sample_count)
            loss, sample_count = model.compute_loss(samples, device), len(samples)
    description = "held-out samples" if corpus_path is None else f"samples of {corpus_path}"
    if is_json:
        result = {"step": model.step, "sample_count": sample_count, "validation_loss": loss}
        click.echo(json.dumps(result))
    else:
        perplexity = torch.tensor(loss, dtype=torch.float64).exp().item()  # May overflow to inf.
        click.echo(
            f"After {model.step:,} steps: validation loss {loss:.4f}, perplexity "
            f"{perplexity:,.2f}, on {sample_count:,} {description}."
        )
