"""The worker node: join the run, serve the stage's verifier, and rejoin after a failure."""

import asyncio
import gc
import math
from collections.abc import Callable, Mapping

from stagewise import __version__
from stagewise.config import ModelConfig
from stagewise.exact import KERNEL_VERSION
from stagewise.model.layout import create_layout
from stagewise.protocol.worker import MAX_SHARE_SIZE, Admission, ShareLimit
from stagewise.transport.connection import Connection
from stagewise.transport.host import Host
from stagewise.transport.identity import WorkerKey
from stagewise.transport.inline import select_compute_host
from stagewise.transport.invitation import Invitation
from stagewise.worker.device import create_spare_memory_meter, measure_unified_bytes
from stagewise.worker.engine import Engine, ExecutorFactory
from stagewise.worker.errors import WorkerError
from stagewise.worker.joining import Joiner
from stagewise.worker.memory import estimate_max_share_size
from stagewise.worker.replica_cache import load_cached_replica, save_replica
from stagewise.worker.session import Session
from stagewise.worker.status import WorkerProgress

DRAIN_CHECK_SECONDS = 0.5
MEMORY_CHECK_SECONDS = 5.0


async def run_worker(
    host: Host,
    invitation: Invitation,
    key: WorkerKey,
    create_executor: ExecutorFactory,
    *,
    name: str = "",
    download_rate: float = math.inf,
    compute_rate: float = math.inf,
    known_verifiers: Mapping[str, str] | None = None,
    progress: WorkerProgress | None = None,
    on_admission: Callable[[Admission], None] | None = None,
    drain: asyncio.Event | None = None,
    receipt: bytes = b"",
    on_receipt: Callable[[bytes], None] | None = None,
    on_verifiers: Callable[[dict[str, str]], None] | None = None,
    reservation: bytes = b"",
    on_reservation: Callable[[bytes], None] | None = None,
    engine_class: type[Engine] = Engine,
    list_oversized_stages: Callable[[ModelConfig], tuple[int, ...]] | None = None,
) -> None:
    """Work until `drain` is set and the current attempt ends. `download_rate` is in bytes/s.

    `compute_rate` emulates a device of that many FLOP/s.
    `known_verifiers`, `receipt` and `reservation` are the last arguments of their callbacks in an
    earlier process. If `drain` is already set, a new worker only reserves its invitation.
    Raises `EvictedError` after an eviction, and `WorkerError` on another permanent refusal.
    """
    progress = progress or WorkerProgress()
    drain = drain or asyncio.Event()
    joiner = Joiner(host, invitation, key, name, download_rate, known_verifiers or {})
    joiner.receipt, joiner.on_receipt, joiner.on_verifiers = receipt, on_receipt, on_verifiers
    joiner.reservation, progress.reservation_error = reservation, None
    progress.is_newcomer = not known_verifiers and progress.worker_id is None
    if drain.is_set() and progress.is_newcomer:
        await joiner.reserve_invitation()
        progress.reservation_error = None if reservation else joiner.last_error
        if joiner.reservation not in (b"", reservation) and on_reservation is not None:
            on_reservation(joiner.reservation)
    engine: Engine | None = None
    engine_settings: tuple[str, int, str, str] | None = None
    measured_model: ModelConfig | None = None
    system_host = host
    owner: str | None = None
    while not drain.is_set():
        progress.verifier, progress.activity = None, "connecting to the run"
        joined = await _join_unless_drained(joiner, owner, drain, progress)
        if joined is None:
            break
        connection, admission = joined
        try:
            progress.worker_id, progress.stage_index = admission.worker_id, admission.stage_index
            progress.verifier, progress.is_newcomer = admission.owner, False
            if on_admission is not None:
                on_admission(admission)
            _check_kernel_version(admission.kernel_version)
            settings = get_engine_settings(admission)
            if engine is not None and settings != engine_settings:
                # Release the device's memory before the next engine allocates it.
                engine, host = None, system_host
                gc.collect()
            if list_oversized_stages and engine is None and admission.model != measured_model:
                indices = await host.run_blocking(list_oversized_stages, admission.model)
                is_changed, measured_model = indices != joiner.oversized_stages, admission.model
                if is_changed:
                    joiner.oversized_stages = indices
                    continue  # The next `Join` declares them.
            if engine is None:
                engine_settings = settings
                progress.activity = "testing the device"
                engine = await _create_engine(host, admission, create_executor, engine_class)
                layout = engine.codecs.layout
                token_count = layout.model.sequence_length
                host = select_compute_host(host, layout.parameter_count * token_count)
            session = Session(host, connection, engine, progress, compute_rate)
            monitor = asyncio.create_task(_monitor_memory(host, connection, engine, session))
            try:
                owner = await session.run(joiner, admission.owner, drain)
            finally:
                monitor.cancel()
            del session, monitor
        except WorkerError:
            if engine is not None:
                await save_replica(host, engine)
            raise
        finally:
            connection.close("the worker left")
    if engine is not None:
        progress.activity = "saving the weights"
        await save_replica(host, engine)


def get_engine_settings(admission: Admission) -> tuple[str, int, str, str]:
    """Return the values whose change needs a new engine. Each upload request names its codec."""
    compression = admission.compression
    return admission.run_id, admission.stage_index, compression.hand_off, compression.weights


def _check_kernel_version(version: int) -> None:
    if version != KERNEL_VERSION:
        raise WorkerError(
            f"This run uses kernel version {version}, and this worker has version {KERNEL_VERSION} "
            f"(stagewise {__version__}), so their results would differ. Install the "
            f"{'newer' if version > KERNEL_VERSION else 'older'} release of stagewise that the "
            "run's operator uses, and start the worker with the same state directory."
        )


async def _monitor_memory(
    host: Host, connection: Connection, engine: Engine, session: Session
) -> None:
    """Follow other programs' memory use. The kernel's OOM killer gives no error first."""
    await session.is_accepted.wait()
    while True:
        await asyncio.sleep(MEMORY_CHECK_SECONDS)
        previous_size = engine.max_share_size
        usable_bytes = host.measure_usable_memory() + measure_unified_bytes(engine.device)
        engine.estimated_share_size = estimate_max_share_size(
            engine.codecs.layout, engine.device.type == "cuda", usable_bytes
        )
        if engine.max_share_size != previous_size:
            connection.notify(ShareLimit(engine.max_share_size))


async def _create_engine(
    host: Host, admission: Admission, create_executor: ExecutorFactory, engine_class: type[Engine]
) -> Engine:
    layout = create_layout(admission.model, admission.stage_index)
    usable_bytes = host.measure_usable_memory()

    def construct_engine() -> Engine:
        executor = create_executor(layout)
        size = estimate_max_share_size(layout, executor.device.type == "cuda", usable_bytes)
        limits = min(size, MAX_SHARE_SIZE), create_spare_memory_meter(executor)
        return engine_class(layout, admission.compression, executor, *limits)

    engine = await host.run_blocking(construct_engine)
    await load_cached_replica(host, engine)
    return engine


async def _join_unless_drained(
    joiner: Joiner, owner: str | None, drain: asyncio.Event, progress: WorkerProgress
) -> tuple[Connection, Admission] | None:
    joining = asyncio.ensure_future(joiner.join_owner(owner))
    try:
        while not drain.is_set():
            await asyncio.wait([joining], timeout=DRAIN_CHECK_SECONDS)
            if joining.done():
                return joining.result()
            if joiner.last_error is not None:
                progress.activity = f"connecting to the run ({joiner.last_error})"
        return None
    finally:
        joining.cancel()
