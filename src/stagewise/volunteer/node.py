"""Runs the worker node in this process, on a real device and a state directory."""

import asyncio
import functools
import logging
import math
from dataclasses import dataclass
from pathlib import Path

from stagewise.deployment.nodes.volunteer import (
    KEY_FILE_NAME,
    read_authority,
    read_known_verifiers,
    read_receipt,
    read_reservation,
    save_authority,
    save_invitation,
    save_known_verifiers,
    save_receipt,
    save_reservation,
)
from stagewise.protocol.worker import Admission
from stagewise.transport.identity import WorkerKey
from stagewise.transport.invitation import Invitation
from stagewise.transport.link import LinkProfile
from stagewise.transport.system import create_host
from stagewise.transport.traffic import PROCESS_TRAFFIC
from stagewise.worker.errors import WorkerError
from stagewise.worker.status import WorkerProgress

REPORT_INTERVAL_SECONDS = 0.1

logger = logging.getLogger(__name__)


class UnusableDeviceError(WorkerError):
    """The requested device does not exist, or PyTorch cannot use it."""


@dataclass(frozen=True)
class NodeOptions:
    invitation: Invitation
    state_directory: Path
    device_name: str
    name: str
    upload_cap: float
    download_cap: float
    """Both caps are in bits per second."""


def select_usable_device(requested_name: str) -> str:
    """Return the device's name. Fail before the invitation is used if it cannot compute."""
    import torch

    from stagewise.numerics.devices import set_current_device
    from stagewise.worker.device import INSTALLATION_URL, explain_unusable_gpu, select_device

    try:
        device = select_device(requested_name)
        torch.ones(1, device=device).item()
        set_current_device(device)
    except (AssertionError, ImportError, RuntimeError) as error:
        cause = str(error).partition("\n")[0].partition(". ")[0]
        remedy = explain_unusable_gpu() or "Use auto, cuda, cuda:N, mps or cpu."
        if "device string" in cause:  # PyTorch lists twenty types that a worker cannot use.
            cause = "no device has that name"
        if "no kernel image" in cause:
            remedy = f"Install a PyTorch build for this GPU's architecture from {INSTALLATION_URL}"
        raise UnusableDeviceError(f"cannot use {requested_name}: {cause}. {remedy}") from error
    if requested_name == "auto" and (explanation := explain_unusable_gpu()):
        logger.warning("%s", explanation)
    return str(device)


async def run_node(options: NodeOptions, progress: WorkerProgress, drain: asyncio.Event) -> None:
    """The caller holds the lock of the state directory.

    If `drain` is set, only test the device, and reserve an unused invitation.
    """
    import torch

    from stagewise.worker.device import create_tested_executor, list_oversized_stages
    from stagewise.worker.node import run_worker

    # A renewal of the reservation must not fail because another program has filled the GPU.
    is_renewal = drain.is_set() and progress.is_newcomer
    device_name = progress.device_name if is_renewal else select_usable_device(options.device_name)
    if device_name.startswith("cuda"):
        progress.gpu_uuid = f"GPU-{torch.cuda.get_device_properties(device_name).uuid}"
    progress.device_name = device_name
    directory, invitation = options.state_directory, options.invitation
    caps = options.upload_cap, options.download_cap
    link = LinkProfile(*caps) if min(caps) < math.inf else None

    def save_admission(admission: Admission) -> None:
        save_invitation(directory, invitation)
        save_authority(directory, invitation, admission.authority_certificate)

    node = asyncio.create_task(
        run_worker(
            create_host(directory, read_authority(directory, invitation), link),
            invitation,
            WorkerKey.load(directory / KEY_FILE_NAME),
            functools.partial(create_tested_executor, device_name=device_name),
            name=options.name,
            download_rate=options.download_cap / 8,
            known_verifiers=read_known_verifiers(directory, invitation.run_id),
            progress=progress,
            on_admission=save_admission,
            drain=drain,
            receipt=read_receipt(directory),
            on_receipt=functools.partial(save_receipt, directory),
            on_verifiers=functools.partial(save_known_verifiers, directory, invitation.run_id),
            reservation=read_reservation(directory, invitation),
            on_reservation=functools.partial(save_reservation, directory, invitation),
            list_oversized_stages=functools.partial(list_oversized_stages, device_name=device_name),
        )
    )
    earlier_bytes = progress.transferred_bytes
    while not node.done():
        await asyncio.wait([node], timeout=REPORT_INTERVAL_SECONDS)
        progress.transferred_bytes = earlier_bytes + PROCESS_TRAFFIC.get_total_bytes()
    node.result()
