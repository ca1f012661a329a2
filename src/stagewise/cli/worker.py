"""`stagewise worker`."""

import asyncio
import contextlib
import functools
import logging
import math
import os
import signal
from collections.abc import Awaitable, Callable
from pathlib import Path

import click
from rich.console import Console
from rich.logging import RichHandler

from stagewise.cli.formatting import KERNEL_NOTICE, create_console, escape_text
from stagewise.cli.options import OUTPUT_DIRECTORY
from stagewise.cli.worker_display import display_progress
from stagewise.deployment.errors import EXIT_EVICTED
from stagewise.deployment.volunteer import (
    get_default_state_directory,
    open_identity,
    read_invitation,
    read_known_verifiers,
    read_receipt,
    save_known_verifiers,
    save_receipt,
)
from stagewise.transport.link import LinkProfile
from stagewise.transport.system import create_host, run_event_loop
from stagewise.worker.errors import EvictedError, WorkerError
from stagewise.worker.status import WorkerProgress

STOP_SIGNALS = (signal.SIGINT, signal.SIGTERM)


def _convert_cap(context: click.Context, parameter: click.Parameter, mbit: float | None) -> float:
    if mbit is not None and not mbit > 0:
        raise click.BadParameter(f"{mbit} is not a positive number of Mbit/s.")
    return math.inf if mbit is None else mbit * 1e6


@click.command("worker", context_settings={"show_default": True})
@click.argument(
    "invitation_argument", metavar="[INVITATION]", required=False, envvar="STAGEWISE_INVITATION"
)
@click.option(
    "--device",
    "device_name",
    default="auto",
    envvar="STAGEWISE_DEVICE",
    type=str.lower,
    metavar="DEVICE",
    help="cuda, cuda:N, mps or cpu. auto prefers a GPU.",
)
@click.option(
    "--upload-mbit",
    "upload_cap",
    type=float,
    callback=_convert_cap,
    envvar="STAGEWISE_UPLOAD_MBIT",
    help="Cap the upload rate, in Mbit/s.",
)
@click.option(
    "--download-mbit",
    "download_cap",
    type=float,
    callback=_convert_cap,
    envvar="STAGEWISE_DOWNLOAD_MBIT",
    help="Cap the download rate, in Mbit/s.",
)
@click.option(
    "--state-dir",
    "state_directory",
    type=OUTPUT_DIRECTORY,
    help="Holds the key and the saved weights. Default: one for this invitation in your profile.",
)
@click.option(
    "--name", default="", envvar="STAGEWISE_NAME", help="Shown with your contribution to the run."
)
def command(
    invitation_argument: str | None,
    device_name: str,
    upload_cap: float,
    download_cap: float,
    state_directory: Path | None,
    name: str,
) -> None:
    """Join a run. INVITATION is a file with the line that you received.

    Without it, the command asks for the line. The line itself also works as INVITATION, but other
    users of the machine can then read it in the process list.

    Ctrl-C finishes the current work and exits. The same command rejoins as the same worker.
    """
    invitation = read_invitation(invitation_argument or _prompt_for_invitation())
    state_directory = state_directory or get_default_state_directory(
        Path(click.get_app_dir("stagewise")), invitation
    )
    device_name = _select_device_name(device_name)
    click.echo(f"Joining run {invitation.run_id} on {device_name}. Key in {state_directory}")
    click.echo(KERNEL_NOTICE)

    from stagewise.worker.device import create_tested_executor, list_oversized_stages
    from stagewise.worker.node import run_worker

    console = create_console()
    logging.basicConfig(format="%(message)s", handlers=[RichHandler(console=console)])
    is_capped = min(upload_cap, download_cap) < math.inf
    link = LinkProfile(upload_cap, download_cap) if is_capped else None
    create_executor = functools.partial(create_tested_executor, device_name=device_name)
    with open_identity(state_directory) as key:
        host = create_host(state_directory, invitation.authority_certificate, link)
        run_node = functools.partial(
            run_worker,
            host,
            invitation,
            key,
            create_executor,
            name=name,
            download_rate=download_cap / 8,
            known_verifiers=read_known_verifiers(state_directory, invitation.run_id),
            on_admission=lambda admission: save_known_verifiers(
                state_directory, invitation.run_id, admission.verifiers
            ),
            receipt=read_receipt(state_directory),
            on_receipt=functools.partial(save_receipt, state_directory),
            list_oversized_stages=functools.partial(list_oversized_stages, device_name=device_name),
        )
        try:
            progress = run_event_loop(_run_with_display(console, run_node))
        except EvictedError as error:
            click.echo("\n".join(map(escape_text, error.lines)), err=True)
            click.echo("An eviction is permanent. The operator has the same evidence.", err=True)
            raise SystemExit(EXIT_EVICTED) from None
        except WorkerError as error:
            raise click.ClickException(escape_text(str(error))) from error
    click.echo(_describe_departure(progress))


def _describe_departure(progress: WorkerProgress) -> str:
    if progress.step is None:  # No verifier has reported the worker's total.
        return "Left the run."
    return f"Left the run. {progress.accepted_count:,} of your microbatches were committed."


def _select_device_name(requested_name: str) -> str:
    """Fail before the invitation is used if the device does not exist."""
    import torch

    from stagewise.numerics.devices import set_current_device
    from stagewise.worker.device import INSTALLATION_URL, explain_unusable_gpu, select_device

    try:
        device = select_device(requested_name)
        torch.ones(1, device=device).item()
        set_current_device(device)
    except (AssertionError, ImportError, RuntimeError) as error:
        cause = str(error).partition("\n")[0].partition(". ")[0]
        remedy = explain_unusable_gpu() or "Use auto, cuda, cuda:N, mps or cpu."
        if "no kernel image" in cause:
            remedy = f"Install a PyTorch build for this GPU's architecture from {INSTALLATION_URL}"
        message = f"cannot use {requested_name}: {cause}. {remedy}"
        raise click.BadParameter(message, param_hint="--device") from error
    if requested_name == "auto" and (explanation := explain_unusable_gpu()):
        click.echo(explanation, err=True)
    return str(device)


async def _run_with_display(
    console: Console, run_node: Callable[..., Awaitable[None]]
) -> WorkerProgress:
    """The first stop signal drains the worker, and the second ends it at once."""
    loop, progress, drain = asyncio.get_running_loop(), WorkerProgress(), asyncio.Event()
    node = asyncio.ensure_future(run_node(progress=progress, drain=drain))
    display = asyncio.create_task(display_progress(console, progress))

    def stop_node() -> None:
        if drain.is_set():
            console.show_cursor()
            click.echo("\n" * console.is_terminal + _describe_departure(progress))
            os._exit(0)  # A normal exit would wait for the thread of the running computation.
        else:
            console.print("Finishing the current work. Press Ctrl-C again to leave at once.")
            drain.set()

    # `loop.add_signal_handler` does not exist on Windows.
    for signal_number in STOP_SIGNALS:
        signal.signal(signal_number, lambda *_: loop.call_soon_threadsafe(stop_node))
    await asyncio.wait([node])
    display.cancel()
    await asyncio.wait([display])
    node.result()
    return progress


def _prompt_for_invitation() -> str:
    """Without `readline`, a terminal truncates a line at 1,024 or 4,096 characters."""
    with contextlib.suppress(ImportError):
        import readline  # noqa: F401
    return click.prompt("Paste your invitation")
