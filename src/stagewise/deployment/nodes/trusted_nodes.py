"""Starts a coordinator, a verifier or a relay from a run directory, on the real machine."""

import asyncio
import contextlib
import logging
import signal
from collections.abc import Coroutine
from typing import Any

import msgspec
from msgspec.structs import replace

from stagewise.config import RunConfig
from stagewise.coordinator.node import Coordinator
from stagewise.dashboard.monitor import run_monitor
from stagewise.deployment.configuration.constraints import check_continuation, check_relations
from stagewise.deployment.configuration.run_update import check_verifier_addition
from stagewise.deployment.errors import DeploymentError
from stagewise.deployment.expected_data import check_expected_data
from stagewise.deployment.members import revert_pending_removals
from stagewise.deployment.nodes.cycle_collector import schedule_cycle_collection
from stagewise.deployment.nodes.location import SystemLocator, locate_node
from stagewise.deployment.nodes.node_lock import lock_node_directory
from stagewise.deployment.run_data import open_sampler
from stagewise.deployment.run_directory import FIRST_COORDINATOR_NAME, RunDirectory
from stagewise.files import write_json
from stagewise.protocol.records import Genesis
from stagewise.protocol.settings import apply_stored_settings, flatten_sections
from stagewise.protocol.trusted import Capacity
from stagewise.storage.blob_id import BLOB_DIRECTORY
from stagewise.storage.errors import LogDamagedError
from stagewise.storage.etcd_log import open_shared_log
from stagewise.storage.files import create_ledger, open_local_log, read_state
from stagewise.storage.ledger_state import LedgerState
from stagewise.storage.sqlite_log import LEDGER_FILE_NAME
from stagewise.transport.identity import Credentials
from stagewise.transport.link import LinkProfile
from stagewise.transport.peers import get_node_addresses
from stagewise.transport.system import create_host, run_event_loop
from stagewise.verifier.resources import (
    NO_LIMITS,
    ResourceLimits,
    find_initial_shortage,
    measure_capacity,
)

logger = logging.getLogger(__name__)

ORIGIN_FILE_NAME = "origin.json"


class _OriginHeader(msgspec.Struct, frozen=True):
    format_version: int


class _Origin(msgspec.Struct, frozen=True):
    """The run and the configuration with which a data directory was first used."""

    run_id: str
    config: dict[str, dict[str, Any]]
    format_version: int = 1


def start_local_run(run_directory: RunDirectory) -> None:
    """The `stagewise start` of a local run. Call it before its first coordinator serves."""
    if not run_directory.new_run_marker.exists():
        return
    directory = run_directory.get_node_directory(FIRST_COORDINATOR_NAME)
    if read_state(directory).length == 0:
        run_id = run_directory.load_any_credentials().run_id
        create_ledger(directory, Genesis(run_id, run_directory.read_config().model))
    run_directory.mark_started()


async def serve_coordinator(
    run_directory: RunDirectory,
    name: str,
    link: LinkProfile | None = None,
    listen_address: str | None = None,
) -> None:
    """Run until cancelled."""
    config, credentials = _load_node(run_directory, name)
    # After a restore, the verifier of a pending removal may have the only ledger.
    config = replace(config, cluster=revert_pending_removals(run_directory, config.cluster))
    directory = run_directory.get_node_directory(name)
    sampler = open_sampler(run_directory, config)
    check_expected_data(run_directory, name, config, sampler.version)
    _check_origin(run_directory, name, credentials.run_id, config)
    host = create_host(directory, credentials, link)
    async with contextlib.AsyncExitStack() as stack:
        stack.enter_context(lock_node_directory(directory))
        local_log = open_local_log(directory)
        stack.push_async_callback(local_log.close)
        if shared_log := open_shared_log(config.cluster, run_directory.read_external_id()):
            stack.push_async_callback(shared_log.close)
        location = locate_node(get_node_addresses(config.cluster)[name], listen_address)
        locator = SystemLocator(location, shared_log)
        needs_receipts = not run_directory.is_local_run()
        coordinator = Coordinator(
            host, config, name, sampler, local_log, shared_log, locator, needs_receipts
        )
        output_directory = run_directory.get_monitoring_directory(name)
        monitor = await stack.enter_async_context(
            run_monitor(
                config.monitoring,
                run_directory.read_external_id(),
                name,
                output_directory,
                directory,
                coordinator.get_public_status,
                coordinator.get_other_leader,
            )
        )
        await coordinator.run(
            on_record=lambda record: monitor.publish_record(coordinator.ledger_length - 1, record),
            listen_address=listen_address,
        )


async def serve_verifier(
    run_directory: RunDirectory,
    name: str,
    link: LinkProfile | None = None,
    listen_address: str | None = None,
    limits: ResourceLimits = NO_LIMITS,
) -> None:
    """Run until cancelled."""
    config, credentials = _load_node(run_directory, name)
    directory = run_directory.get_node_directory(name)
    _check_origin(run_directory, name, credentials.run_id, config)
    host = create_host(directory, credentials, link, _estimate_hand_off_size(config))
    # The run may depend on its blobs and its vote, so a used verifier starts and declines stages.
    if not (await host.disk.list_files(BLOB_DIRECTORY) or (directory / LEDGER_FILE_NAME).exists()):
        _check_capacity(config, name, await measure_capacity(host, limits, LedgerState()))
    # PyTorch and the kernels take seconds to load, and a coordinator needs neither.
    from stagewise.verifier.node import run_verifier

    schedule_cycle_collection()
    async with contextlib.AsyncExitStack() as stack:
        stack.enter_context(lock_node_directory(directory))
        await host.disk.measure_free_space()  # Deletes incomplete files, which may fill the disk.
        local_log = open_local_log(directory)
        stack.push_async_callback(local_log.close)
        await run_verifier(
            host,
            config,
            name,
            credentials,
            local_log,
            listen_address=listen_address,
            limits=limits,
            location=locate_node(get_node_addresses(config.cluster)[name], listen_address),
        )


async def serve_relay(
    run_directory: RunDirectory,
    name: str,
    link: LinkProfile | None = None,
    listen_address: str | None = None,
) -> None:
    """Run until cancelled."""
    config, credentials = _load_node(run_directory, name)
    from stagewise.relay.node import run_relay

    schedule_cycle_collection()
    directory = run_directory.get_node_directory(name)
    host = create_host(directory, credentials, link, _estimate_hand_off_size(config))
    await run_relay(host, config, name, listen_address)


def run_until_signal(node: Coroutine[Any, Any, None]) -> None:
    """Run a node until SIGINT or SIGTERM cancels it."""

    async def run_node() -> None:
        task = asyncio.create_task(node)
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            asyncio.get_running_loop().add_signal_handler(signal_number, task.cancel)
        with contextlib.suppress(asyncio.CancelledError):
            await task

    run_event_loop(run_node())


def _load_node(run_directory: RunDirectory, name: str) -> tuple[RunConfig, Credentials]:
    config = run_directory.read_config()
    check_relations(config)
    credentials = run_directory.load_credentials(name, config.model.stage_count)
    if credentials.name != name:
        raise DeploymentError(
            f"{run_directory.get_credentials_directory(name)} has the credentials of "
            f"{credentials.name}. Copy them from the bundle of {name}."
        )
    if name.startswith("verifier") and len(credentials.detector_secrets) < config.model.stage_count:
        raise DeploymentError(
            f"the credentials of {name} are for {len(credentials.detector_secrets)} stages. Change "
            "model.stage_count with `stagewise init`, and copy the bundle again."
        )
    addresses = get_node_addresses(config.cluster)
    if name not in addresses:
        raise DeploymentError(f"[cluster] in {run_directory.run_file} has no address for {name}.")
    logger.info("starting %s of run %s at %s", name, credentials.run_id, addresses[name])
    return config, credentials


def _estimate_hand_off_size(config: RunConfig) -> int:
    return config.model.sequence_length * config.model.hidden_size


def _check_capacity(config: RunConfig, name: str, capacity: Capacity) -> None:
    """Refuse a machine that is too small for the first steps, and warn of a later shortage."""
    if shortage := find_initial_shortage(config, name, capacity, checkpoint_count=0):
        raise DeploymentError(
            f"{name} {shortage}. Use a larger machine, or more verifiers. `stagewise init` prints "
            "the needs of each role."
        )
    storage = config.storage
    checkpoint_count = min(
        storage.checkpoint_count, config.training.step_count // storage.checkpoint_interval_steps
    )
    if shortage := find_initial_shortage(config, name, capacity, checkpoint_count):
        logger.warning("To retain %d checkpoints, %s %s.", checkpoint_count, name, shortage)


def _check_origin(run_directory: RunDirectory, name: str, run_id: str, config: RunConfig) -> None:
    """Refuse the data of another run, and a change to a setting that the data depends on."""
    path = run_directory.get_node_directory(name) / ORIGIN_FILE_NAME
    current = _Origin(run_id, msgspec.to_builtins(config))
    try:
        content = path.read_bytes()
        version = msgspec.json.decode(content, type=_OriginHeader).format_version
        if version != current.format_version:
            raise DeploymentError(
                f"{path} has format version {version}; this release reads "
                f"{current.format_version}. Install the release that wrote it."
            )
        origin = msgspec.json.decode(content, type=_Origin)
    except (FileNotFoundError, msgspec.DecodeError, UnicodeDecodeError):
        write_json(path, current)
        return
    if origin.run_id != current.run_id:
        raise DeploymentError(
            f"{path.parent} holds data of run {origin.run_id}, but the credentials are for run "
            f"{current.run_id}. Copy the bundle of a new run into an empty directory."
        )
    first_config = apply_stored_settings(config, flatten_sections(origin.config))
    first_count, state = len(first_config.cluster.verifiers), LedgerState()
    if len(config.cluster.verifiers) != first_count:
        with contextlib.suppress(LogDamagedError):
            state = read_state(path.parent)
    if state.verifiers or not state.epoch:  # The first run file may have had withdrawn verifiers.
        members = first_config.cluster.verifiers[: len(state.verifiers)]
        cluster = msgspec.structs.replace(first_config.cluster, verifiers=members)
        first_config = msgspec.structs.replace(first_config, cluster=cluster)
    check_continuation(first_config, config)
    if name.startswith("coordinator") and len(config.cluster.verifiers) > first_count:
        check_verifier_addition(state, first_count)
