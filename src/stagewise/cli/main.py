"""The `stagewise` command.

Each subcommand is the attribute `command` of the module `stagewise.cli.NAME`. Only the module of
the invoked subcommand is imported, so `--help` loads none of the numerical libraries.
"""

import atexit
import codecs
import gc
import importlib
import os
import signal
import sys
from collections.abc import Sequence
from typing import Any

import click

from stagewise.data.errors import DataError
from stagewise.deployment.errors import DeploymentError
from stagewise.model.errors import CheckpointError
from stagewise.storage.errors import StorageError

UTF8_MODE = {"PYTHONUTF8": "1"}
STAGING_COMMANDS = {"backup", "evaluate", "export", "init", "prepare-data", "restore"}
"""Those that write temporary files, which can be as large as the model."""
COMMAND_SUMMARIES = {
    "local": "Train on this machine, with one process for each node.",
    "plan": "Estimate the speed, traffic and risk of a run.",
    "prepare-data": "Tokenize a corpus into a token file.",
    "init": "Write the run file, certificates and node bundles of a new run.",
    "start": "Start a new run, once its coordinator is running.",
    "invite": "Create single-use invitations for volunteers.",
    "invitations": "List the invitations, and who used them.",
    "revoke": "Revoke unused invitations.",
    "coordinator": "Run a coordinator.",
    "verifier": "Run a verifier.",
    "relay": "Add this machine's link and cores to a stage.",
    "worker": "Join a run as a volunteer.",
    "status": "Show the progress of a run, and why it is stalled.",
    "pause": "Pause a run after the steps in flight.",
    "resume": "Resume a paused run.",
    "configure": "Change the settings of a running run.",
    "rollback": "Return a run to a retained earlier step.",
    "checkpoint": "List the stored steps, or pin one to keep it for good.",
    "evict": "Evict a worker permanently.",
    "rotate-credentials": "Replace the run's secret and the keys of its trusted nodes.",
    "audit": "Check the ledger and the stored weights.",
    "contributions": "List the committed steps that a worker contributed to.",
    "evaluate": "Compute the validation loss of a committed step.",
    "export": "Write a committed step as a Hugging Face model.",
    "backup": "Copy the last committed step, with all that resumes it.",
    "restore": "Continue a run from a backup.",
}


class LazyGroup(click.Group):
    """Imports a subcommand when it is invoked."""

    def main(self, args: Sequence[str] | None = None, *others: Any, **options: Any) -> Any:
        if args is None:
            _restart_in_utf8_mode_if_ascii()
            atexit.register(_skip_final_collection)
            if STAGING_COMMANDS.intersection(sys.argv[1:2]):
                _unwind_on_termination()
        return super().main(args, *others, **options)

    def list_commands(self, ctx: click.Context) -> list[str]:
        return list(COMMAND_SUMMARIES)

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if cmd_name not in COMMAND_SUMMARIES:
            return None
        return importlib.import_module(f"stagewise.cli.{cmd_name.replace('-', '_')}").command

    def format_commands(self, ctx: click.Context, formatter: click.HelpFormatter) -> None:
        with formatter.section("Commands"):
            formatter.write_dl(list(COMMAND_SUMMARIES.items()))

    def invoke(self, ctx: click.Context) -> Any:
        try:
            return super().invoke(ctx)
        except BrokenPipeError:
            raise
        except (CheckpointError, DataError, DeploymentError, OSError, StorageError) as error:
            raise click.ClickException(str(error)) from error
        except ExceptionGroup as group:
            # An `OSError` in one of a node's tasks is unexpected, so it keeps its traceback.
            if group.split((CheckpointError, DataError, DeploymentError))[1] is not None:
                raise
            raise click.ClickException(str(_get_first_error(group))) from group
        except UnicodeEncodeError as error:
            context = error.object[max(0, error.start - 40) : error.end + 20]
            raise click.ClickException(
                f"{context!a} cannot be encoded as {error.encoding}. Use a UTF-8 locale, and "
                "rename any file whose name is not UTF-8."
            ) from error


def _get_first_error(error: Exception) -> Exception:
    return _get_first_error(error.exceptions[0]) if isinstance(error, ExceptionGroup) else error


def _unwind_on_termination() -> None:
    """Let SIGTERM and SIGHUP run the `finally` blocks, as SIGINT does."""

    def exit_process(signal_number: int, _: object) -> None:
        signal.signal(signal_number, signal.SIG_IGN)  # `timeout` signals twice.
        raise SystemExit(128 + signal_number)

    for item in signal.Signals:
        if item.name in ("SIGTERM", "SIGHUP") and signal.getsignal(item) == signal.SIG_DFL:
            signal.signal(item, exit_process)


def _skip_final_collection() -> None:
    """Collecting every module at exit would take a fifth of the time of `status`."""
    if "triton" not in sys.modules:  # Its bindings report each uncollected object as a leak.
        gc.freeze()


def _restart_in_utf8_mode_if_ascii() -> None:
    """Paths in a run file are UTF-8, and Python fixes its file system encoding at start-up."""
    is_ascii = codecs.lookup(sys.getfilesystemencoding()).name == "ascii"
    if is_ascii and os.environ.get("PYTHONUTF8") != "1":
        os.execve(sys.executable, [sys.executable, *sys.orig_argv[1:]], os.environ | UTF8_MODE)


@click.group(cls=LazyGroup, context_settings={"help_option_names": ["-h", "--help"]})
@click.version_option(package_name="stagewise")
def main() -> None:
    """Pipeline-parallel training on volunteers' machines, with every hand-off verified."""
