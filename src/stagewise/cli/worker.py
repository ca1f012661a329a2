"""`stagewise worker`."""

import asyncio
import contextlib
import functools
import logging
import math
import os
import signal
import sys
from collections.abc import Iterator
from pathlib import Path

import click
from rich.logging import RichHandler

from stagewise.cli.formatting import KERNEL_NOTICE, escape_text
from stagewise.cli.options import OUTPUT_DIRECTORY, PRESET_NAME
from stagewise.cli.worker_display import create_worker_console, display_progress
from stagewise.cli.worker_invitation import select_invitation
from stagewise.cli.worker_output import queue_standard_streams
from stagewise.deployment.errors import EXIT_EVICTED, EXIT_REFUSED
from stagewise.deployment.nodes.volunteer import (
    INVITATION_FILE_NAME,
    discard_unused_invitation,
    open_identity,
    record_refusal,
    save_invitation,
)
from stagewise.transport.system import run_event_loop
from stagewise.volunteer.data_usage import DataUsage
from stagewise.volunteer.gpu_usage import GpuMonitor, has_nvidia_driver
from stagewise.volunteer.hours import WorkingHours, parse_hours
from stagewise.volunteer.node import (
    NodeOptions,
    UnusableDeviceError,
    run_node,
    select_usable_device,
)
from stagewise.volunteer.process import STOP_SIGNALS, run_node_in_child
from stagewise.volunteer.supervisor import Limits, Supervisor
from stagewise.worker.errors import EvictedError, RefusedInvitationError, WorkerError
from stagewise.worker.status import WorkerProgress

LOG_FILE_NAME = "worker.log"
EVICTION_NOTICE = (
    "An eviction is permanent. The operator has the same evidence. "
    "`stagewise worker -` asks for a new invitation. If this profile has another worker of the "
    "run, `stagewise worker` now rejoins as that one."
)


def _convert_cap(context: click.Context, parameter: click.Parameter, value: float | None) -> float:
    if value is not None and not value > 0:
        raise click.BadParameter(f"{value} is not a positive number.")
    return math.inf if value is None else value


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
    type=float,
    callback=_convert_cap,
    envvar="STAGEWISE_UPLOAD_MBIT",
    help="Cap the upload rate, in Mbit/s.",
)
@click.option(
    "--download-mbit",
    type=float,
    callback=_convert_cap,
    envvar="STAGEWISE_DOWNLOAD_MBIT",
    help="Cap the download rate, in Mbit/s.",
)
@click.option(
    "--monthly-gb",
    type=float,
    callback=_convert_cap,
    envvar="STAGEWISE_MONTHLY_GB",
    help="Cap the sum of both directions in each calendar month, in gigabytes.",
)
@click.option(
    "--hours",
    type=parse_hours,
    envvar="STAGEWISE_HOURS",
    metavar="HH:MM-HH:MM",
    help="Work only at these local times, such as 22:00-07:00. Separate ranges with commas.",
)
@click.option(
    "--share-gpu",
    "shares_gpu",
    is_flag=True,
    envvar="STAGEWISE_SHARE_GPU",
    help="Keep working while another program uses the GPU.",
)
@click.option(
    "--check", "is_check", is_flag=True, help="Test this machine and exit. Needs no invitation."
)
@click.option("--preset", default="7b", type=PRESET_NAME, help="The model for --check.")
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
    upload_mbit: float,
    download_mbit: float,
    monthly_gb: float,
    hours: WorkingHours | None,
    shares_gpu: bool,
    is_check: bool,
    preset: str,
    state_directory: Path | None,
    name: str,
) -> None:
    """Join a run. INVITATION is a file with the line that you received.

    Without it, the command rejoins with the last invitation, or asks for the line. With `-`, it
    always asks. The line itself also works as INVITATION, but other users of the machine can then
    read it in the process list.

    Ctrl-C finishes the current work and exits.
    """
    if is_check:
        _check_machine(device_name, preset)
        return
    selection = click.get_current_context().with_resource(contextlib.ExitStack())
    invitation, directory = select_invitation(invitation_argument, state_directory, selection)
    yields_gpu = device_name.startswith(("auto", "cuda")) and not shares_gpu and has_nvidia_driver()
    limits = Limits(hours, 1e9 * monthly_gb, GpuMonitor() if yields_gpu else None)
    can_pause = limits != Limits()
    if not can_pause:
        with _exit_on_worker_error():
            device_name = select_usable_device(device_name)
    caps = 1e6 * upload_mbit, 1e6 * download_mbit
    options = NodeOptions(invitation, directory, device_name, name, *caps)
    run_once = functools.partial(run_node_in_child if can_pause else run_node, options)
    with open_identity(directory), contextlib.ExitStack() as output:
        selection.close()
        output.enter_context(queue_standard_streams(directory / LOG_FILE_NAME))
        location = "" if device_name == "auto" else f" on {device_name}"
        click.echo(f"Joining run {invitation.run_id}{location}. Key in {directory}")
        click.echo(KERNEL_NOTICE)
        if not (directory / INVITATION_FILE_NAME).exists():  # Only an admission replaces it.
            save_invitation(directory, invitation)
        supervisor = Supervisor(run_once, limits, DataUsage(directory))
        with _exit_on_worker_error():
            try:
                run_event_loop(_run_with_display(supervisor, output))
            except (EvictedError, RefusedInvitationError) as error:
                record_refusal(directory)
                if isinstance(error, RefusedInvitationError):
                    discard_unused_invitation(directory)
                raise
        click.echo(_describe_departure(supervisor.progress))


def _check_machine(device_name: str, preset: str) -> None:
    from stagewise.cli.worker_check import iterate_check_rows

    click.echo(KERNEL_NOTICE, err=True)
    with _exit_on_worker_error():
        for label, value in iterate_check_rows(device_name, preset):
            click.echo(f"{label:<17}{value}")


@contextlib.contextmanager
def _exit_on_worker_error() -> Iterator[None]:
    """Print the error here, because `click` would print it to a stream that can block."""
    try:
        yield
    except EvictedError as error:
        click.echo("\n".join(map(escape_text, error.lines)), err=True)
        click.echo(EVICTION_NOTICE, err=True)
        raise SystemExit(EXIT_EVICTED) from None
    except (WorkerError, OSError) as error:
        failure = click.ClickException(escape_text(str(error)))
        if isinstance(error, UnusableDeviceError):
            failure = click.BadParameter(failure.message, param_hint="--device")
        failure.show()
        is_refused = isinstance(error, RefusedInvitationError)
        raise SystemExit(EXIT_REFUSED if is_refused else failure.exit_code) from None


def _describe_departure(progress: WorkerProgress) -> str:
    if progress.step is None:  # No verifier has reported the worker's total.
        return "Left the run."
    return (
        f"Left the run. {progress.accepted_count:,} of your microbatches were committed. "
        f"You audited {progress.audited_count:,}."
    )


async def _run_with_display(supervisor: Supervisor, output: contextlib.ExitStack) -> None:
    """The first stop signal drains the worker, and the second ends it at once."""
    loop, console = asyncio.get_running_loop(), create_worker_console()
    logging.basicConfig(format="%(message)s", handlers=[RichHandler(console=console)])

    def stop_node(signal_number: int) -> None:
        if not supervisor.stop.is_set():
            console.print("Finishing the current work. Press Ctrl-C again to leave at once.")
            supervisor.stop.set()
        elif signal_number in (signal.SIGINT, signal.SIGTERM):  # One hangup can signal twice.
            supervisor.save_usage()
            console.show_cursor()
            text = "\n" * console.is_terminal + _describe_departure(supervisor.progress)
            print(text, file=console.file)
            output.close()
            os._exit(0)  # A normal exit would wait for the thread of the running computation.

    # `loop.add_signal_handler` does not exist on Windows.
    for item in STOP_SIGNALS:
        if item.name != "SIGHUP" or signal.getsignal(item) != signal.SIG_IGN:  # As under `nohup`.
            signal.signal(item, lambda number, _: loop.call_soon_threadsafe(stop_node, number))
    if sys.platform != "win32":
        signal.signal(signal.SIGTTOU, signal.SIG_IGN)  # It stops a background job that writes.
    display = asyncio.create_task(display_progress(console, supervisor))
    try:
        await supervisor.run()
    finally:
        for item in STOP_SIGNALS:
            signal.signal(item, signal.SIG_IGN)
        display.cancel()
        await asyncio.wait([display])
