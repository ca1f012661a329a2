"""Parameters that several commands share."""

import functools
from collections.abc import Callable
from pathlib import Path
from typing import Any

import click

from stagewise.deployment.configuration.run_file import PRESET_DIRECTORY
from stagewise.deployment.run_directory import RunDirectory
from stagewise.deployment.transfers.object_store import parse_location
from stagewise.files import check_local_path


class LocalPath(click.Path):
    """The type of every path parameter. It refuses a URL."""

    def convert(self, value: Any, param: click.Parameter | None, ctx: click.Context | None) -> Any:
        try:
            if isinstance(value, str):
                check_local_path(value)
        except ValueError as error:
            self.fail(str(error), param, ctx)
        return super().convert(value, param, ctx)


class PathOrUrl(LocalPath):
    """A local directory, or one in an object store."""

    def __init__(self, exists: bool) -> None:
        super().__init__(exists=exists, file_okay=False, path_type=Path)
        self.name = "directory_or_url"

    def convert(self, value: Any, param: click.Parameter | None, ctx: click.Context | None) -> Any:
        try:
            location = parse_location(value) if isinstance(value, str) else value
        except ValueError as error:
            self.fail(str(error), param, ctx)
        return super().convert(location, param, ctx) if isinstance(location, Path) else location


EXISTING_DIRECTORY = LocalPath(exists=True, file_okay=False, path_type=Path)
EXISTING_FILE = LocalPath(exists=True, dir_okay=False, path_type=Path)
OUTPUT_DIRECTORY = LocalPath(file_okay=False, path_type=Path)
OUTPUT_FILE = LocalPath(dir_okay=False, path_type=Path)
PRESET_NAME = click.Choice(
    sorted(path.stem for path in PRESET_DIRECTORY.glob("*.toml")), case_sensitive=False
)

override_option = click.option(
    "--set",
    "overrides",
    multiple=True,
    metavar="SECTION.KEY=VALUE",
    help="Override one setting of the run file.",
)


class _RunDirectoryOption(click.Option):
    """Ignores its environment variable if `DIR` is given, which click has processed by then."""

    def resolve_envvar_value(self, ctx: click.Context) -> str | None:
        if isinstance(ctx.params.get("directory_argument"), Path):
            return None
        return super().resolve_envvar_value(ctx)


def pass_run_directory(function: Callable[..., None]) -> Callable[..., None]:
    """Pass `run_directory`, from the argument `DIR`, from `--run-dir`, or the working directory."""

    @click.argument("directory_argument", metavar="[DIR]", required=False, type=EXISTING_DIRECTORY)
    @click.option(
        "--run-dir",
        "directory_option",
        cls=_RunDirectoryOption,
        type=EXISTING_DIRECTORY,
        envvar="STAGEWISE_RUN_DIR",
        show_envvar=True,
        help="The run directory, as an alternative to DIR. Default: the working directory.",
    )
    @functools.wraps(function)
    def invoke_command(
        directory_argument: Path | None, directory_option: Path | None, **parameters: Any
    ) -> None:
        path = directory_argument or directory_option or Path.cwd()
        function(run_directory=RunDirectory(path), **parameters)

    return invoke_command


outdated_option = click.option(
    "--allow-outdated",
    "allows_outdated",
    is_flag=True,
    help="Use the reachable ledger even if it may lack later steps, evictions or a rollback.",
)
step_option = click.option(
    "--step",
    type=click.IntRange(min=0),
    help="Use the retained checkpoint after this many committed steps. Default: the last commit.",
)
