"""Workers that answer every request at once, with prepared results of the right size.

A result is a pure function of its hand-off, so every audit confirms it.
"""

import asyncio
import functools
import math
import zlib
from collections.abc import Awaitable
from typing import NamedTuple

import numpy as np
import torch

from benchmarks.real_size.links import WorkerTiming
from stagewise.codecs.stage import StageCodecs
from stagewise.deployment.run_directory import RunDirectory
from stagewise.model.layout import create_layout
from stagewise.protocol import worker as messages
from stagewise.protocol.base import Done, Message, RequestError
from stagewise.protocol.worker import compute_digest
from stagewise.transport.identity import WorkerKey
from stagewise.transport.invitation import create_invitation
from stagewise.transport.system import create_host
from stagewise.worker.joining import Joiner

WORKERS_PER_PROCESS = 10
DISTINCT_PAYLOAD_COUNT = 16
KEY_SIZE = 256
"""The last bytes of a hand-off, which identify it."""
RELATIVE_UPDATE_SIZE = 0.15
"""The RMS of what a stage adds to its input. It sets the size of the residual code."""


def create_hand_offs(codecs: StageCodecs, relative_update_size: float = 0.0) -> list[bytes]:
    model, generator = codecs.layout.model, torch.Generator().manual_seed(0)
    shape = (2, DISTINCT_PAYLOAD_COUNT, model.sequence_length, model.hidden_size)
    values, updates = torch.randn(shape, generator=generator)
    return codecs.hand_off.encode(values + relative_update_size * updates)


class EncodedResult(NamedTuple):
    """Indexed by `ResultFormat`."""

    payload: bytes
    residual: bytes
    digest: bytes


def create_result(payload: bytes, residual: bytes = b"") -> EncodedResult:
    return EncodedResult(payload, residual, compute_digest(payload))


class Replies:
    """Shared by the workers of one process, so it must hold no state of a connection."""

    def __init__(self, codecs: StageCodecs) -> None:
        self._codecs, layout = codecs, codecs.layout
        operands = create_hand_offs(codecs)
        self._indices = {item[-KEY_SIZE:]: index for index, item in enumerate(operands)}
        payloads = residuals = create_hand_offs(codecs, RELATIVE_UPDATE_SIZE)
        if codecs.residual is not None:
            residuals = codecs.residual.compress(payloads, operands)
        self._outputs = self._input_gradients = list(map(create_result, payloads, residuals))
        if layout.is_last:
            losses = torch.linspace(5, 6, layout.model.sequence_length)
            [payload] = residuals = codecs.encode_outputs(losses[None])
            if codecs.residual is not None:
                residuals = codecs.residual.compress([payload], operands[:1])
            self._outputs = [create_result(payload, *residuals)]
        if layout.is_first:
            self._input_gradients = [create_result(b"")]
        self._upload_codecs: dict[int, str] = {}
        """By seed."""
        self._get_upload = functools.cache(self._encode_upload)

    def create_reply(self, request: Message) -> Message | None:
        match request:
            case messages.Forward() | messages.Backward():
                is_forward = isinstance(request, messages.Forward)
                results = self._outputs if is_forward else self._input_gradients
                hand_offs, result_format = request.get_hand_offs(), request.result_format
                return messages.Tensors(self._select_results(results, hand_offs, result_format))
            case messages.Upload():
                self._upload_codecs[request.upload_format.seed] = request.upload_format.codec
                upload, digest = self._get_upload(request.upload_format.codec)
                return messages.WeightGradient(upload[: request.max_size], digest)
            case messages.FetchUpload():
                upload, _ = self._get_upload(self._upload_codecs[request.seed])
                return messages.WeightGradient(upload[request.offset :][: request.size])
            case messages.Audit():
                return messages.Digests(b"".join(self._list_digests(request)))
            case messages.MeasureLink():
                return messages.LinkSample(bytes(request.size))
        return None

    def _select_results(
        self,
        results: list[EncodedResult],
        hand_offs: list[bytes],
        result_format: messages.ResultFormat = messages.ResultFormat.DIGEST,
    ) -> list[bytes]:
        selected = []
        for hand_off in hand_offs:
            key = hand_off[-KEY_SIZE:]
            result = results[self._indices.get(key, zlib.crc32(key)) % len(results)]
            if result_format is messages.ResultFormat.RESIDUAL and key not in self._indices:
                selected += self._codecs.residual.compress([result.payload], [hand_off])  # A probe.
            else:
                selected.append(result[result_format])
        return selected

    def _list_digests(self, request: messages.Audit) -> list[bytes]:
        operands = request.operands
        digests = self._select_results(self._outputs, operands.inputs)
        digests += self._select_results(self._input_gradients, operands.output_gradients or [])
        if request.upload_format is not None:
            self._upload_codecs[request.upload_format.seed] = request.upload_format.codec
            digests.append(self._get_upload(request.upload_format.codec)[1])
        return digests

    def _encode_upload(self, codec_name: str) -> tuple[memoryview, bytes]:
        """Return a payload and its digest. Any bytes are valid codes, but not valid scales."""
        codec = self._codecs.get_gradient_codec(codec_name)
        content = np.random.default_rng(0).bytes(codec.payload_size)
        payload = np.frombuffer(content, np.uint8).copy()
        codec._scales.encode_with_kernel(np.ones(codec._padded_count, np.float32), 0, payload)
        payload[codec._codes_stop :] = 1  # Small, finite components.
        return payload.data, compute_digest(payload.data)


async def run_worker(
    joiner: Joiner, replies: Replies, timing: WorkerTiming | None, downloads_weights: bool
) -> None:
    """Unless it `downloads_weights`, the worker rejoins and declares the replica as its own."""
    replica_hashes: list[str] = []

    def handle_request(request: Message) -> Message | Awaitable[Message | None] | None:
        if isinstance(request, messages.WeightsChunk) and not downloads_weights:
            replica_hashes[:] = [request.replica_hash]
            connection.close("the worker has these weights")
        reply = replies.create_reply(request)
        return reply if timing is None else timing.delay_reply(request, reply)

    while True:
        connection, _ = await joiner.join_owner(None)
        connection.handler = handle_request
        try:
            await connection.call(messages.Ready(replica_hashes, None, 0), Done)
            if timing is not None:
                connection.set_pacing_rate(timing.uplink)
                connection.notify(messages.DeviceSpeed(timing.pass_seconds))
        except (ConnectionError, RequestError):
            connection.close("the stage is not loaded")
        await connection.closed


async def run_workers(run_directory: RunDirectory, stage_index: int, process_index: int) -> None:
    config, authority = run_directory.read_config(), run_directory.load_authority()
    codecs = StageCodecs(create_layout(config.model, stage_index), config.compression)
    # Ten workers would otherwise delay each other on one event loop.
    frame_size = config.model.sequence_length * config.model.hidden_size
    host = create_host(run_directory.path, authority.certificate, frame_size=frame_size)
    replies = Replies(codecs)

    def create_joiner(stage_index: int, name: str, download_rate: float = math.inf) -> Joiner:
        invitation = create_invitation(authority, config.cluster, stage_index, name)
        return Joiner(host, invitation, WorkerKey.generate(), name, download_rate, {})

    if process_index == 0:  # A neighbour's commits must name an enrolled worker.
        for index in set(range(config.model.stage_count)) - {stage_index}:
            await create_joiner(index, f"neighbour-{index}").join_owner(None)
    async with asyncio.TaskGroup() as group:
        for index in range(WORKERS_PER_PROCESS):
            worker_index, timing = process_index * WORKERS_PER_PROCESS + index, None
            if config.local.emulate_links:
                timing = WorkerTiming(config, codecs.layout, worker_index)
            rate = timing.downlink if timing else math.inf
            joiner = create_joiner(stage_index, f"worker-{worker_index}", rate)
            # On a home link, the download would take most of the run.
            group.create_task(run_worker(joiner, replies, timing, not (worker_index or timing)))
