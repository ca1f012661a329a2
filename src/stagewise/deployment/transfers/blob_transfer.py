"""Copies blobs into a directory, from other directories on this machine or from verifiers."""

import asyncio
import contextlib
import errno
import logging
import shutil
from collections.abc import Callable, Sequence
from pathlib import Path

from stagewise.deployment.ledger.quorum_read import open_ledger
from stagewise.deployment.run_directory import OPERATOR_NAME, RunDirectory
from stagewise.deployment.transfers.blob_lease import lease_blobs, suspend_collection
from stagewise.deployment.transfers.object_store import Location
from stagewise.files import create_directory, sync_descriptor, sync_directory
from stagewise.protocol.records import BlobId
from stagewise.storage.blob_id import get_blob_path
from stagewise.storage.blobs import BlobStore
from stagewise.storage.errors import BlobUnavailableError
from stagewise.transport.peers import Peers
from stagewise.transport.system import create_host

logger = logging.getLogger(__name__)

READ_CHUNK_BYTES = 1 << 20


async def transfer_blobs(
    run_directory: RunDirectory,
    blob_ids: Sequence[BlobId],
    source_directories: Sequence[Location],
    output_directory: Path,
    running_names: Sequence[str] = (),
    verifier_addresses: Sequence[str] = (),
    replaced_lease_id: str | None = None,
    on_blob: Callable[[BlobId], None] = lambda _: None,
) -> None:
    """Make `blob_ids` durable and intact in `output_directory`, or raise `BlobUnavailableError`.

    The verifiers in `running_names` keep them meanwhile, however many steps the transfer takes.
    `on_blob` gets each finished one, and may block.
    """
    config = run_directory.read_config()
    host = create_host(output_directory, run_directory.load_any_credentials())
    peers = Peers(host, config.cluster)
    peers.add_verifiers(verifier_addresses)
    store = BlobStore(host, peers, OPERATOR_NAME, config, is_background=True)

    async def transfer_blob(blob_id: BlobId) -> None:
        """The store checks a copied file, and downloads one that is missing or damaged."""
        path = get_blob_path(blob_id)
        for directory in source_directories:
            with contextlib.suppress(FileNotFoundError, BlobUnavailableError):
                await asyncio.to_thread(_copy_durably, directory, path, output_directory / path)
                await store.replicate_blobs({}, [blob_id], None)
                return
        await store.replicate_blobs({}, [blob_id], None)

    try:
        async with lease_blobs(peers, running_names, blob_ids, replaced_lease_id):
            for blob_id in blob_ids:
                await transfer_blob(blob_id)
                await asyncio.to_thread(on_blob, blob_id)
    finally:
        peers.close()


def suspend_verifier_collection(run_directory: RunDirectory) -> str:
    """Return the ID of a lease on the blobs of every ledger state that is read from now on."""
    with open_ledger(run_directory) as ledger:
        host = create_host(run_directory.path, run_directory.load_any_credentials())

    async def send_lease() -> str:
        with contextlib.closing(Peers(host, run_directory.read_config().cluster)) as peers:
            peers.add_verifiers(ledger.state.verifiers)
            return await suspend_collection(peers, ledger.running_names)

    return asyncio.run(send_lease())


def _copy_durably(directory: Location, name: str, destination: Path) -> None:
    create_directory(destination.parent)
    if isinstance(directory, Path):
        try:
            shutil.copyfile(directory / name, destination)
        except OSError as error:
            # `error` can also be of `destination`, which is no damage to the blob.
            if error.errno != errno.EIO or _is_readable(directory / name):
                raise
            destination.unlink(missing_ok=True)
            logger.warning("Warning: cannot read %s (%s).", directory / name, error.strerror)
            raise BlobUnavailableError(f"cannot read {directory / name}") from error
    elif not directory.download_file(name, destination):
        raise FileNotFoundError(f"{directory}/{name}")
    with destination.open("rb+") as file:
        sync_descriptor(file.fileno())
    sync_directory(destination.parent)


def _is_readable(path: Path) -> bool:
    with contextlib.suppress(OSError), path.open("rb") as file:
        while file.read(READ_CHUNK_BYTES):
            pass
        return True
    return False
