"""The layout of a run directory.

    run.toml            the complete run file
    credentials/NAME/   the run's secret for `operator`, and only its own key for a trusted node
    nodes/NAME/         the data directory of one node: its ledger or mirror, and its blobs
    bundles/NAME/       `init` only: a run directory for the machine of one trusted node
    new-run             present until the run's ledger is created; never in a bundle
    predecessor.json    `init --keep-workers` only: the workers with which the run starts
    derivation.json     `init --from-run` only: its arguments, for a repetition
    successor.json      present once `init --keep-workers` has ended this run
    started-RUN_ID      present once `start` has started the next phase RUN_ID
    invitations/        the IDs of the invitations that each `invite` created
    exclusions/         the bans that `evict`, `revoke` and `status` have seen, for a restored run
    ledger-position.json  `init` only: the last position of the ledger that a command has seen
    last-history.json   a verifier's bundle only: the latest restore that a command has seen
    members.json        the verifiers that the ledger has accepted, once they have changed
    copy-id             present if `restore` created the directory, or `local` found it copied
    launch-path         `local` only: the directory's identity at its last launch
    launch-marker-ID    `local` only: a symbolic link, whose creation time only the original has
    logs/NAME/          a coordinator's event log and other monitoring output
    logs/NAME.log       `local` only, as are `nodes.json`, `summary.json` and `launcher/`

Credentials are outside `nodes/`, so a node whose data directory is lost can restart and catch up.
"""

import contextlib
import os
import secrets
from dataclasses import dataclass
from pathlib import Path

from blake3 import blake3

from stagewise.config import RunConfig
from stagewise.deployment.configuration.run_file import read_stored_config
from stagewise.deployment.errors import DeploymentError
from stagewise.deployment.launch_identity import (
    has_launch_identity,
    is_launch_copy,
    remove_launch_identity,
    store_launch_identity,
)
from stagewise.files import replace_file, sync_directory
from stagewise.storage.sqlite_log import LEDGER_FILE_NAME
from stagewise.transport.authority import Authority, read_credentials
from stagewise.transport.identity import Credentials, CredentialsError

OPERATOR_NAME = "operator"
FIRST_COORDINATOR_NAME = "coordinator-0"
MANIFEST_FILE_NAME = "backup.json"


@dataclass(frozen=True)
class RunDirectory:
    """The paths of a run, or of the part of it that is on this machine."""

    path: Path

    @property
    def run_file(self) -> Path:
        return self.path / "run.toml"

    @property
    def nodes_file(self) -> Path:
        return self.path / "nodes.json"

    @property
    def summary_file(self) -> Path:
        return self.path / "summary.json"

    @property
    def launcher_directory(self) -> Path:
        return self.path / "launcher"

    @property
    def new_run_marker(self) -> Path:
        """Permits the creation of the ledger, once. Any other empty disk is a loss."""
        return self.path / "new-run"

    @property
    def invitations_directory(self) -> Path:
        return self.path / "invitations"

    @property
    def exclusions_directory(self) -> Path:
        return self.path / "exclusions"

    @property
    def copy_id_file(self) -> Path:
        return self.path / "copy-id"

    @property
    def manifest_file(self) -> Path:
        """Present in a backup."""
        return self.path / MANIFEST_FILE_NAME

    @property
    def bundles_directory(self) -> Path:
        return self.path / "bundles"

    def mark_started(self) -> None:
        self.new_run_marker.unlink(missing_ok=True)
        sync_directory(self.path)

    def get_credentials_directory(self, name: str) -> Path:
        return self.path / "credentials" / name

    def get_node_directory(self, name: str) -> Path:
        return self.path / "nodes" / name

    def get_log_file(self, name: str) -> Path:
        return self.path / "logs" / f"{name}.log"

    def get_monitoring_directory(self, name: str) -> Path:
        return self.path / "logs" / name

    def get_bundle(self, name: str) -> "RunDirectory":
        return RunDirectory(self.bundles_directory / name)

    def list_node_directories(self, role: str) -> list[Path]:
        """Return the existing data directories of `coordinator` or `verifier` nodes, by index."""
        directories = self.path.glob(f"nodes/{role}-*")
        return sorted(directories, key=lambda directory: (len(directory.name), directory.name))

    def list_credential_names(self) -> list[str]:
        return sorted(directory.name for directory in self.path.glob("credentials/*"))

    def list_copied_nodes(self) -> list[str]:
        """Return the nodes that have a ledger in this directory, and cannot run from it."""
        names = {path.parent.name for path in self.path.glob(f"nodes/*/{LEDGER_FILE_NAME}")}
        return sorted(names.difference(self.list_credential_names()))

    def refuse_backup(self) -> None:
        """A backup has the run's addresses, so a command on it could act on the run."""
        if self.manifest_file.exists() and not self.bundles_directory.exists():
            raise DeploymentError(
                f"{self.path} is a backup. To use its step, run `stagewise restore` with it and a "
                "new directory."
            )

    def load_credentials(self, name: str, stage_count: int = 0) -> Credentials:
        """With a `stage_count`, the result has the detector secrets."""
        stored = self._read_credentials(name)
        if isinstance(stored, Authority):
            return stored.issue_credentials(name, stage_count)
        return stored

    def load_any_credentials(self, stage_count: int = 0) -> Credentials:
        """A coordinator's allow every request, like the operator's. A verifier's allow reading.

        The first precede the second, which a bundle of an earlier release keeps after a rotation.
        """
        names = self.list_credential_names() or [OPERATOR_NAME]
        return self.load_credentials(names[0], stage_count)

    def load_authority(self) -> Authority:
        """Return the run's secret, which only the operator's directory has."""
        names = self.list_credential_names() or [OPERATOR_NAME]
        stored = self._read_credentials(OPERATOR_NAME if OPERATOR_NAME in names else names[0])
        if (
            isinstance(stored, Credentials)
            or stored.generation < self.load_any_credentials().generation
        ):
            raise DeploymentError(
                f"{self.path} lacks the run's secret. Use the directory of `stagewise init`, or "
                "copy credentials/operator/ from it or from a `backup --include-secret`."
            )
        return stored

    def _read_credentials(self, name: str) -> Authority | Credentials:
        try:
            return read_credentials(self.get_credentials_directory(name))
        except CredentialsError as error:
            raise DeploymentError(f"the credentials of {name} are required: {error}") from error

    def read_copy_id(self) -> str:
        """Return the `Restore.copy_id` of this directory, which is empty for an original."""
        copy_id = self.copy_id_file.read_text().strip() if self.copy_id_file.exists() else ""
        if is_launch_copy(self.path):
            return blake3(copy_id.encode() + os.fsencode(self.path.resolve())).hexdigest(8)
        return copy_id

    def store_launch_path(self) -> None:
        """Give a copied local run an ID that no earlier directory at its path had.

        Call it before the credentials of a new run are created. A run that has those and no stored
        path may be a copy.
        """
        is_unknown = self.list_credential_names() and not has_launch_identity(self.path)
        if is_unknown or is_launch_copy(self.path):
            replace_file(self.copy_id_file, secrets.token_hex(8).encode())
        store_launch_identity(self.path)

    def renew_launch_marker(self) -> None:
        """Call it when a launch ends, so that a copy from during the launch has another marker."""
        if has_launch_identity(self.path) and not is_launch_copy(self.path):
            with contextlib.suppress(OSError):  # The previous marker stays valid.
                store_launch_identity(self.path)

    def remove_launch_path(self) -> None:
        """Keep the ID from now on. Every copy of an operator's directory is of the same run."""
        if has_launch_identity(self.path):
            self.store_launch_path()
            remove_launch_identity(self.path)

    def read_external_id(self, run_id: str = "") -> str:
        """Return the run's name in etcd and Weights & Biases, which a copy must not share."""
        run_id, copy_id = run_id or self.load_any_credentials().run_id, self.read_copy_id()
        return f"{run_id}-{copy_id}" if copy_id else run_id

    def is_local_run(self) -> bool:
        """If so, this directory holds every node and worker of the run."""
        return self.launcher_directory.exists() and not self.bundles_directory.exists()

    def is_stopped_local_run(self) -> bool:
        """If so, a node at one of its addresses belongs to another copy of the directory."""
        if not self.is_local_run():
            return False
        from stagewise.deployment.nodes.node_lock import is_node_running  # Windows has no `fcntl`.

        directories = (
            *self.list_node_directories("coordinator"),
            *self.list_node_directories("verifier"),
        )
        return not any(map(is_node_running, directories))

    def has_ledger(self) -> bool:
        return any(self.path.glob(f"nodes/*/{LEDGER_FILE_NAME}"))

    def read_config(self) -> RunConfig:
        if not self.run_file.is_file():
            raise DeploymentError(
                f"{self.path} is not a run directory: it has no {self.run_file.name}. "
                "Create one with `stagewise local` or `stagewise init`."
            )
        return read_stored_config(self.run_file, self.get_bundle(FIRST_COORDINATOR_NAME).run_file)
