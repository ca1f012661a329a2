"""Time one worker's part of a 7B step under the kernel's TCP, with delay and packet loss.

    python -m benchmarks.goodput.real_tcp --loss 0.001 --verifier-tcp bbr --worker-tcp cubic

Requires Linux, root and `ip`. A verifier's `WorkerLink` paces real-size requests through TLS to a
worker's `Session` with an emulated device. Each has a temporary network namespace, and this process
forwards their packets. Prints a JSON line for the verifier, and one for the uplink.
"""

import argparse
import asyncio
import json
import multiprocessing
import statistics
import tempfile
import time
from pathlib import Path

import psutil

from benchmarks.goodput.lossy_path import (
    VERIFIER_ADDRESS,
    LossyPath,
    add_path_options,
    start_process,
)
from benchmarks.goodput.virtual.synthetic import SyntheticEngine
from stagewise.deployment.configuration.run_file import load_config
from stagewise.model.layout import create_layout
from stagewise.protocol import worker as messages
from stagewise.protocol.base import Message
from stagewise.protocol.records import AttemptId
from stagewise.transport.authority import (
    Authority,
)
from stagewise.transport.link import MEGABIT, LinkProfile
from stagewise.transport.system import SystemHost, create_host, run_event_loop
from stagewise.verifier.scheduling.link import Queue, WorkerLink
from stagewise.verifier.scheduling.timing import RequestCost, RequestKind, TypicalOverheads
from stagewise.worker.costs import count_pass_flops
from stagewise.worker.session import Session
from stagewise.worker.status import WorkerProgress

CONFIG = load_config(preset="7b")
LAYOUT = create_layout(CONFIG.model, CONFIG.model.stage_count // 2)
VALUE_COUNT = CONFIG.model.sequence_length * CONFIG.model.hidden_size
OPERAND_SIZE, RESULT_SIZE = (int(bits * VALUE_COUNT / 8) for bits in (6.3, 3.9))
UPLOAD_SIZE, DELTA_SIZE = (int(bits * LAYOUT.parameter_count / 8) for bits in (1.03, 0.53))
SHARE_SIZE, AUDIT_COUNT, DEVICE_FLOPS = 17, 38, 15e12
PORT = 21000
ATTEMPT = AttemptId(1, 0, 0)


def send_request(link: WorkerLink, message: Message, kind: RequestKind, reply_size=0, queue=None):
    cost = RequestCost(kind, message.get_payload_size(), reply_size)
    return link.send_request(message, Message, cost, queue, has_deadline=True)


def send_forward(link: WorkerLink):
    task = messages.Forward(
        ATTEMPT, "", [0], [bytes(OPERAND_SIZE)], [], messages.ResultFormat.RESIDUAL
    )
    return send_request(link, task, RequestKind.FORWARD, RESULT_SIZE)


async def run_share(link: WorkerLink) -> None:
    task = messages.Backward(ATTEMPT, [0], [bytes(OPERAND_SIZE)], messages.ResultFormat.RESIDUAL)
    await asyncio.gather(*(send_forward(link) for _ in range(SHARE_SIZE)))
    await asyncio.gather(
        *(send_request(link, task, RequestKind.BACKWARD, RESULT_SIZE) for _ in range(SHARE_SIZE))
    )


async def run_step(link: WorkerLink) -> None:
    """Request a share, its upload, the audits and a delta at once, as four attempts would."""
    operands = messages.Operands([bytes(OPERAND_SIZE)], [], [bytes(OPERAND_SIZE)])
    audit, timing = messages.Audit(ATTEMPT, "", operands, 0), link.timing
    fetch_size, part_size = map(timing.compute_slice_size, (timing.uplink, timing.downlink))
    fetch, part = messages.MeasureLink(fetch_size), messages.DeltaPart(0, bytes(part_size))
    requests = [(audit, RequestKind.AUDIT, 0, Queue.AUDITS)] * AUDIT_COUNT
    requests += [(fetch, RequestKind.TRANSFER, fetch_size, Queue.UPLOADS)] * round(
        UPLOAD_SIZE / fetch_size
    )
    requests += [(part, RequestKind.TRANSFER, 0, Queue.WEIGHTS)] * round(DELTA_SIZE / part_size)
    await asyncio.gather(run_share(link), *(send_request(link, *item) for item in requests))


async def measure_seconds(awaitable) -> float:
    start_time = time.monotonic()
    await awaitable
    return round(time.monotonic() - start_time, 2)


async def measure_idle_hand_off(link: WorkerLink) -> float:
    times = []
    for _ in range(7):
        await asyncio.sleep(1)
        times.append(await measure_seconds(send_forward(link)))
    return statistics.median(times)


async def run_verifier(host: SystemHost, options: argparse.Namespace) -> None:
    accepted = asyncio.get_running_loop().create_future()
    await host.network.listen(f"{VERIFIER_ADDRESS}:{PORT}", accepted.set_result)
    options.is_listening.set()
    connection, typical = await accepted, TypicalOverheads(0.0, 0.0)
    connection.max_frame_bytes, connection.handler = UPLOAD_SIZE, lambda notification: None
    typical.pass_seconds = count_pass_flops(LAYOUT) / DEVICE_FLOPS
    link = WorkerLink(0, connection, messages.Ready([], None, 0), typical)
    empty_sample = send_request(link, messages.MeasureLink(0), RequestKind.TRANSFER)
    link.timing.round_trip_seconds = await measure_seconds(empty_sample)
    start_time = asyncio.get_running_loop().time()
    await send_request(link, messages.DeltaPart(0, bytes(DELTA_SIZE)), RequestKind.TRANSFER)
    link.timing.record_download(DELTA_SIZE, start_time)
    first_hand_off_seconds = await measure_idle_hand_off(link)
    start_cpu_seconds, start_loop_seconds = time.process_time(), time.thread_time()
    result = {
        "step_seconds": [await measure_seconds(run_step(link)) for _ in range(options.steps)],
        "estimated_mbit": [round(8 * rate / MEGABIT) for rate in link.timing.speed[:2]],
        "cpu_seconds_per_step": round((time.process_time() - start_cpu_seconds) / options.steps, 2),
        "loop_seconds_per_step": round(
            (time.thread_time() - start_loop_seconds) / options.steps, 2
        ),
        "idle_hand_off_seconds": [first_hand_off_seconds, await measure_idle_hand_off(link)],
        "connection_count": len(psutil.Process().net_connections("tcp")) - 1,
    }
    if connection.is_closed:
        raise ConnectionError(connection.close_reason)
    print(json.dumps(result), flush=True)


async def run_worker(host: SystemHost, options: argparse.Namespace) -> None:
    options.is_listening.wait()
    connection = await host.network.connect(f"{VERIFIER_ADDRESS}:{PORT}", "verifier-0")
    engine = SyntheticEngine(LAYOUT, CONFIG.compression, RESULT_SIZE)
    await Session(host, connection, engine, WorkerProgress(), DEVICE_FLOPS)._execute_requests()


def start_node(run_node, host_arguments: tuple, options) -> multiprocessing.Process:
    return start_process(
        lambda: run_event_loop(run_node(create_host(options.directory, *host_arguments), options))
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_path_options(parser)
    parser.add_argument("--upload-cap-mbit", type=float, help="the volunteer's rate limit")
    parser.add_argument("--steps", type=int, default=3)
    options, credentials = parser.parse_args(), Authority.create().issue_credentials("verifier-0")
    cap = options.upload_cap_mbit and LinkProfile(options.upload_cap_mbit * MEGABIT)
    with tempfile.TemporaryDirectory() as directory:
        options.directory, path = Path(directory), LossyPath(options)
        options.is_listening = multiprocessing.Event()
        path.enter_verifier_namespace()
        verifier = start_node(run_verifier, (credentials, None, OPERAND_SIZE), options)
        path.enter_worker_namespace()
        worker = start_node(run_worker, (credentials.authority_certificate, cap), options)
        path.forward_packets([verifier.sentinel, worker.sentinel])
        print(json.dumps(path.summarize_uplink()))


if __name__ == "__main__":
    main()
