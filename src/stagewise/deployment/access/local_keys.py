"""The private keys of a local run's workers, which must outlast a backup without the secret."""

import msgspec

from stagewise.deployment.errors import DeploymentError
from stagewise.deployment.run_directory import RunDirectory
from stagewise.files import write_private_file
from stagewise.storage.ledger_state import LedgerState
from stagewise.transport.authority import Authority, derive_secret

FILE_NAME = "worker-keys.json"


def derive_worker_key(authority: Authority, name: str) -> bytes:
    return derive_secret(authority.first_secret, f"local {name}")


def read_worker_keys(run_directory: RunDirectory) -> dict[str, bytes]:
    """Return, by worker name, the keys that the directory's secret does not derive."""
    path = run_directory.launcher_directory / FILE_NAME
    try:
        return msgspec.json.decode(path.read_bytes(), type=dict[str, bytes])
    except FileNotFoundError:
        return {}
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise DeploymentError(f"cannot read {path}: {error}") from error


def copy_worker_keys(source: RunDirectory, output: RunDirectory, state: LedgerState) -> None:
    """The invitation ID of a local worker is its name."""
    authority, names = source.load_authority(), state.get_invitation_workers()
    keys = {name: derive_worker_key(authority, name) for name in names} | read_worker_keys(source)
    write_private_file(output.launcher_directory / FILE_NAME, msgspec.json.encode(keys))
