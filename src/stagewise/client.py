"""The Python client of a run. docs/python.md is its manual.

run = stagewise.Run("my-run")
(invitation,) = run.create_invitations(label="forum", expires="7d")
"""

import asyncio
import functools
import operator
import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Literal, ParamSpec, TypeVar

from stagewise.data.errors import DataError
from stagewise.deployment.access import invitations
from stagewise.deployment.access.exclusions import (
    advise_repetition,
    get_status_and_store_bans,
    store_eviction,
)
from stagewise.deployment.access.expiry import Expiry
from stagewise.deployment.control import call_leader
from stagewise.deployment.errors import DeploymentError
from stagewise.deployment.run_directory import RunDirectory
from stagewise.deployment.transfers.object_store import parse_location
from stagewise.model.errors import CheckpointError
from stagewise.protocol.base import Done
from stagewise.protocol.status import EvictWorker, RunStatus, WorkerStatus
from stagewise.storage.errors import StorageError

Parameters = ParamSpec("Parameters")
Result = TypeVar("Result")


class RunError(Exception):
    """A request failed. The message gives the cause and the remedy."""


def _wrap_request(method: Callable[Parameters, Result]) -> Callable[Parameters, Result]:
    """Convert errors to `RunError`. A request runs an event loop, so it needs a free thread."""

    @functools.wraps(method)
    def run_request(*arguments: Parameters.args, **options: Parameters.kwargs) -> Result:
        try:
            if not _has_running_loop():
                return method(*arguments, **options)
            with ThreadPoolExecutor(1) as executor:
                return executor.submit(method, *arguments, **options).result()
        except (CheckpointError, DataError, DeploymentError, OSError, StorageError) as error:
            raise RunError(str(error)) from error

    return run_request


def _has_running_loop() -> bool:
    try:
        return asyncio.get_running_loop().is_running()
    except RuntimeError:
        return False


def _convert_integer(name: str, value: int) -> int:
    """Accept NumPy's integers too."""
    try:
        return operator.index(value)
    except TypeError:
        raise RunError(f"{name} is {value!r}, and must be an integer") from None


def _check_text(name: str, value: str) -> str:
    """An unpaired surrogate, as in an undecodable file name, has no encoding in a message."""
    try:
        str.encode(value)
    except (TypeError, UnicodeEncodeError):
        raise RunError(f"{name} is {value!r}, and must be a string of valid Unicode") from None
    return value


def _convert_path(name: str, value: str | os.PathLike[str]) -> str:
    path = os.fspath(value) if isinstance(value, os.PathLike) else value
    if not isinstance(path, str) or "\0" in path:
        raise RunError(f"{name} is {value!r}, and must be a path")
    return path


class Run:
    """The operator's commands on a run directory. Methods block, and threads may share a `Run`."""

    @_wrap_request
    def __init__(self, directory: str | os.PathLike[str]) -> None:
        self._directory = RunDirectory(Path(_convert_path("directory", directory)).absolute())
        self._directory.refuse_backup()
        self._directory.read_config()

    @_wrap_request
    def get_status(self) -> RunStatus:
        """Return what `stagewise status --json` prints."""
        status = get_status_and_store_bans(self._directory)
        invitations.record_awaited_invitations(self._directory, status)
        return status

    @_wrap_request
    def create_invitations(
        self,
        count: int = 1,
        *,
        label: str = "",
        expires: Expiry | None = None,
        stage_index: int | None = None,
        is_trusted: bool = False,
    ) -> list[invitations.IssuedInvitation]:
        """Like `stagewise invite`. `expires` may also be a `datetime` or a `timedelta`."""
        _check_text("label", label)
        count = _convert_integer("count", count)
        stage_index = None if stage_index is None else _convert_integer("stage_index", stage_index)
        return invitations.issue_invitations(
            self._directory, count, stage_index, label, is_trusted, expires
        )

    @_wrap_request
    def list_invitations(
        self, *, label: str | None = None, allows_outdated: bool = False
    ) -> list[invitations.InvitationStatus]:
        """Return the invitations of all operators, or only those with `label`."""
        if label is not None:
            _check_text("label", label)
        statuses = invitations.get_invitations(self._directory, allows_outdated)
        return [status for status in statuses if label in (None, status.label)]

    @_wrap_request
    def revoke_invitations(
        self, *ids_or_texts: str, label: str | None = None
    ) -> invitations.RevocationResult:
        """Revoke the unused ones of `ids_or_texts` or `label`, and the trust of the used ones."""
        if bool(ids_or_texts) == (label is not None):
            raise RunError("give either ids_or_texts or label")
        for item in ids_or_texts:
            _check_text("an item of ids_or_texts", item)
        if label is not None:
            _check_text("label", label)
        return invitations.revoke_invitations(self._directory, ids_or_texts, label)

    @_wrap_request
    def list_evictions(self, *, allows_outdated: bool = False) -> list[WorkerStatus]:
        """Return the evicted workers, each with its `evidence`."""
        status = get_status_and_store_bans(self._directory)
        if not (status.is_current or allows_outdated):
            raise RunError(
                "too few trusted nodes answer to rule out later evictions. Start them, or pass "
                "allows_outdated=True."
            )
        return [worker for worker in status.workers if worker.state == "evicted"]

    @_wrap_request
    def evict_worker(self, worker_id: int, reason: str = "evicted by the operator") -> None:
        """Evict a worker permanently. The volunteer sees `reason`."""
        if type(worker_id) is not int or not 0 <= worker_id < 2**63:
            raise RunError(f"worker_id is {worker_id!r}, and must be the integer ID of a worker")
        request = EvictWorker(worker_id, _check_text("reason", str(reason)))
        with advise_repetition(self._directory):
            call_leader(self._directory, request, Done)
            store_eviction(self._directory, worker_id)

    @_wrap_request
    def export_model(
        self,
        output: str | os.PathLike[str],
        *,
        step: int | None = None,
        dtype: Literal["float32", "bfloat16"] = "float32",
        tokenizer: str | os.PathLike[str] | None = None,
        allows_outdated: bool = False,
    ) -> int:
        """Like `stagewise export`. Return the number of steps that the model has been trained."""
        from stagewise.deployment.exports.export import export_step

        try:
            location = parse_location(_convert_path("output", output))
        except ValueError as error:
            raise RunError(f"output is invalid: {error}") from error
        name = None if tokenizer is None else _convert_path("tokenizer", tokenizer)
        step = None if step is None else _convert_integer("step", step)
        return export_step(self._directory, location, step, dtype, name, allows_outdated)
