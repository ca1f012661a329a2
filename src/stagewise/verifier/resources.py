"""Measures a verifier's memory and disk, which decide the stages that it may hold."""

import math
from typing import NamedTuple

from rich.filesize import decimal as format_bytes

from stagewise.config import RunConfig
from stagewise.protocol.trusted import Capacity
from stagewise.storage.blob_id import BLOB_DIRECTORY, is_blob_id
from stagewise.storage.footprint import (
    estimate_min_footprints,
    estimate_stage_sizes,
    find_disk_shortage,
    find_memory_shortage,
    list_default_holders,
)
from stagewise.storage.ledger_state import LedgerState
from stagewise.transport.host import Host
from stagewise.transport.peers import get_verifier_addresses

DISK_PROBE_NAME = "probe"
DISK_PROBE_SIZE = 64 * 1024


class ResourceLimits(NamedTuple):
    """The operator's limits for a verifier that shares its machine."""

    memory_bytes: float = math.inf
    disk_bytes: float = math.inf


NO_LIMITS = ResourceLimits()


async def measure_capacity(
    host: Host, limits: ResourceLimits, ledger: LedgerState, name: str = ""
) -> Capacity:
    # Before the listing, which lacks the blobs of a step that commits meanwhile.
    stage_blobs = [ledger.get_stage_blobs(index) for index in range(len(ledger.stages))]
    current_blobs = [ledger.get_current_blobs(index) for index in range(len(ledger.stages))]
    held = [index for index, item in enumerate(ledger.placements) if name in item.holders]
    file_sizes = await host.disk.measure_files(BLOB_DIRECTORY)
    free_bytes = await host.disk.measure_free_space()
    quota_bytes = max(0, limits.disk_bytes - sum(file_sizes.values()))
    resident_bytes, available_bytes = host.measure_machine_memory()
    unreferenced = sorted(filter(is_blob_id, set(file_sizes).difference(*stage_blobs)))
    return Capacity(
        unadopted_snapshots=list(filter(ledger.is_pending_snapshot, unreferenced)),
        resident_bytes=resident_bytes,
        machine_available_bytes=available_bytes,
        memory_bytes=int(min(host.measure_usable_memory(), limits.memory_bytes)),
        free_disk_bytes=int(min(free_bytes, quota_bytes)),
        stored_bytes={
            index: sum(file_sizes.get(blob_id, 0) for blob_id in blob_ids)
            for index, blob_ids in enumerate(stage_blobs)
        },
        loadable_stages=[
            index for index, ids in enumerate(current_blobs) if file_sizes.keys() >= set(ids)
        ],
        missing_blobs={
            index: [blob_id for blob_id in stage_blobs[index] if blob_id not in file_sizes]
            for index in held
        },
    )


async def probe_disk(host: Host, config: RunConfig, capacity: Capacity) -> None:
    """Raise `OSError` unless the disk accepts a write and has space for the updates of one step."""
    await host.disk.write_files({DISK_PROBE_NAME: bytes(DISK_PROBE_SIZE)})
    # A verifier without stages needs space for the last one, which is the largest.
    held = list(capacity.missing_blobs) or [config.model.stage_count - 1]
    update_bytes = round(sum(estimate_stage_sizes(config, index).update for index in held))
    if capacity.free_disk_bytes < update_bytes:
        free_space = format_bytes(capacity.free_disk_bytes)
        raise OSError(f"a step needs {format_bytes(update_bytes)}, and {free_space} are free")


def find_initial_shortage(
    config: RunConfig, name: str, capacity: Capacity, checkpoint_count: int
) -> str | None:
    """Return why verifier `name` cannot hold the stages that it has while no verifier is lost."""
    names, stage_count = list(get_verifier_addresses(config.cluster)), config.model.stage_count
    footprints = estimate_min_footprints(config, checkpoint_count)
    verifier_index = names.index(name)
    # A standby must be able to take over a stage.
    owned = range(verifier_index, stage_count, len(names)) or [stage_count - 1]
    backed_up = [
        index
        for index, holders in enumerate(list_default_holders(config))
        # With a standby for each stage, the leader gives them the copies that fit nowhere else.
        if verifier_index in holders and len(names) < 2 * stage_count
    ]
    return find_memory_shortage(capacity, footprints, owned) or find_disk_shortage(
        capacity, footprints, {*owned, *backed_up}
    )
