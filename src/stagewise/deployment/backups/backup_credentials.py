"""The keys in a backup. By default, none of them gives access to the run."""

from typing import Literal

import msgspec
from msgspec.structs import replace

from stagewise.deployment.access.local_keys import copy_worker_keys
from stagewise.deployment.errors import DeploymentError
from stagewise.deployment.run_directory import OPERATOR_NAME, RunDirectory
from stagewise.files import write_private_file
from stagewise.storage.files import read_state
from stagewise.transport.authority import Authority, save_credentials

DETECTOR_FILE_NAME = "detector-secrets.json"


class _DetectorSecrets(msgspec.Struct, frozen=True):
    """The stored baselines are meaningful only with these."""

    run_id: str
    secrets: tuple[bytes, ...]
    format_version: Literal[1] = 1


def check_backup_keys(source: RunDirectory, includes_secret: bool) -> None:
    """Raise unless `source` has the keys that `store_backup_keys` needs."""
    if includes_secret:
        source.load_authority()
    elif not source.load_any_credentials(source.read_config().model.stage_count).detector_secrets:
        raise DeploymentError(
            f"{source.path} lacks the detector secrets, which a backup needs. Use the directory of "
            "`stagewise init`, or the bundle of a coordinator or a verifier."
        )


def store_backup_keys(source: RunDirectory, backup: RunDirectory, includes_secret: bool) -> None:
    """`backup` must have its ledger."""
    if includes_secret:
        save_credentials(backup.get_credentials_directory(OPERATOR_NAME), source.load_authority())
        return
    state = read_state(backup.path)
    credentials = source.load_any_credentials(source.read_config().model.stage_count)
    content = _DetectorSecrets(credentials.run_id, credentials.detector_secrets)
    write_private_file(backup.path / DETECTOR_FILE_NAME, msgspec.json.encode(content))
    if source.is_local_run():
        copy_worker_keys(source, backup, state)


def create_copy_authority(backup: RunDirectory) -> Authority:
    """Return the secret of a new directory: the backup's if it has one, or else a new one."""
    if backup.list_credential_names():
        return backup.load_authority()
    path = backup.path / DETECTOR_FILE_NAME
    try:
        stored = msgspec.json.decode(path.read_bytes(), type=_DetectorSecrets)
    except (FileNotFoundError, msgspec.DecodeError, UnicodeDecodeError) as error:
        raise DeploymentError(f"{backup.path} is not an intact backup: {error}") from error
    return replace(Authority.create(), run_id=stored.run_id, stored_detector_secrets=stored.secrets)
