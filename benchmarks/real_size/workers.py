"""Workers that answer every request at once, with prepared tensors of the right size."""

import asyncio
import functools
import math

import numpy as np
import torch
from msgspec.structs import replace
from stagewise.detection.audits.measurements import (
    BUCKET_SIZE,
    CHANNELS_PER_SAMPLE,
    PROJECTION_COUNT,
    get_sample_units,
)
from stagewise.detection.audits.sampling import count_declared_values
from stagewise.worker.audits import AuditAssembler

from stagewise.codecs.stage import StageCodecs
from stagewise.deployment.run_directory import OPERATOR_NAME, RunDirectory
from stagewise.model.layout import create_layout
from stagewise.protocol import worker as messages
from stagewise.protocol.base import Done, Message, RequestError
from stagewise.transport.identity import WorkerKey
from stagewise.transport.invitation import create_invitation
from stagewise.transport.system import create_host
from stagewise.worker.joining import Joiner

WORKERS_PER_PROCESS = 10
DISTINCT_PAYLOAD_COUNT = 16


def create_hand_offs(codecs: StageCodecs) -> list[bytes]:
    model = codecs.layout.model
    shape = (DISTINCT_PAYLOAD_COUNT, model.sequence_length, model.hidden_size)
    return codecs.hand_off.encode(torch.randn(shape))


def draw_floats(count: int) -> bytes:
    return np.random.default_rng().standard_normal(count, np.float32).tobytes()


def count_projections(value_count: int) -> int:
    return -(-value_count // BUCKET_SIZE) * PROJECTION_COUNT


class Replies:
    """Shared by the workers of one process."""

    def __init__(self, codecs: StageCodecs) -> None:
        self._codecs, self._layout = codecs, codecs.layout
        self._outputs = self._input_gradients = create_hand_offs(codecs)
        if self._layout.is_last:
            losses = 5 + torch.rand(DISTINCT_PAYLOAD_COUNT, self._layout.model.sequence_length)
            self._outputs = codecs.encode_outputs(losses)
        else:
            self._input_gradients = [b""]
        self._uploads: dict[int, memoryview] = {}
        self._projection_count = 0
        self._audit_assembler = AuditAssembler()
        self._get_upload = functools.cache(self._encode_upload)

    def create_reply(self, request: Message) -> Message | None:
        match request:
            case messages.Forward() | messages.Backward():
                is_forward = isinstance(request, messages.Forward)
                results = self._outputs if is_forward else self._input_gradients
                return messages.Tensors([results[i % len(results)] for i in request.microbatches])
            case messages.Upload():
                self._uploads[request.seed] = self._get_upload(request.codec)
                return messages.WeightGradient(self._uploads[request.seed][: request.max_size])
            case messages.FetchUpload():
                upload = self._uploads[request.seed]
                return messages.WeightGradient(upload[request.offset :][: request.size])
            case messages.ChallengeUpload():
                value_count = peak_count = 0
                if request.sample:
                    codec = self._codecs.get_gradient_codec(request.sample.codec)
                    value_count, peak_count = count_declared_values(request.sample, codec)
                values = draw_floats(value_count)
                self._projection_count = count_projections(value_count) or self._projection_count
                projections = draw_floats(self._projection_count * len(request.groups))
                return messages.Claims(values, projections, bytes(peak_count))
            case messages.AuditPart():
                whole = self._audit_assembler.append_part(request)
                return whole and self.create_reply(whole)
            case messages.AuditSlice(audit=audit, total_row_count=count):
                if request.first_row + len(audit.operands.inputs) == count:
                    operands = replace(audit.operands, inputs=[b""] * count)
                    return self.create_reply(replace(audit, operands=operands))
            case messages.Audit():
                return messages.Measurements(draw_floats(self._count_measurements(request)))
            case messages.MeasureLink():
                return messages.LinkSample(bytes(request.size))
        return None

    def _encode_upload(self, codec_name: str) -> memoryview:
        """Any bytes are valid codes, so only the scales need their own range."""
        codec = self._codecs.get_gradient_codec(codec_name)
        scales = codec._scales.encode(np.ones(codec.block_count, np.float32), 0)
        return memoryview(scales + np.random.bytes(codec.payload_size - len(scales)))

    def _count_measurements(self, request: messages.Audit) -> int:
        model, operands = self._layout.model, request.operands
        hand_off_count = -(-model.hidden_size // CHANNELS_PER_SAMPLE) + 1
        token_counts = [2 if self._layout.is_last else hand_off_count]
        if operands.output_gradients is not None and not self._layout.is_first:
            token_counts.append(hand_off_count)
        row_size = sum(count * model.sequence_length + 2 for count in token_counts)
        value_count = len(get_sample_units(sample)) if (sample := request.gradient_sample) else 0
        gradient_count = count_projections(value_count) + (request.upload is not None)
        return len(operands.inputs) * row_size + gradient_count


async def run_worker(joiner: Joiner, replies: Replies, downloads_weights: bool) -> None:
    """Unless it `downloads_weights`, the worker rejoins and declares the replica as its own."""
    replica_hashes: list[str] = []

    def handle_request(request: Message) -> Message | None:
        if isinstance(request, messages.WeightsChunk) and not downloads_weights:
            replica_hashes[:] = [request.replica_hash]
            connection.close("the worker has these weights")
        return replies.create_reply(request)

    while True:
        connection, _ = await joiner.join_owner(None)
        connection.handler = handle_request
        try:
            await connection.call(messages.Ready(replica_hashes, None, 0), Done)
        except (ConnectionError, RequestError):
            connection.close("the stage is not loaded")
        await connection.closed


async def run_workers(run_directory: RunDirectory, stage_index: int, process_index: int) -> None:
    config, credentials = run_directory.read_config(), run_directory.load_credentials(OPERATOR_NAME)
    host = create_host(run_directory.path, credentials.authority_certificate)
    replies = Replies(StageCodecs(create_layout(config.model, stage_index), config.compression))

    def create_joiner(stage_index: int, name: str) -> Joiner:
        invitation = create_invitation(credentials, config.cluster, stage_index, name)
        return Joiner(host, invitation, WorkerKey.generate(), name, math.inf, {})

    if process_index == 0:  # The neighbour's commits must name an enrolled worker.
        await create_joiner(1 - stage_index, "neighbour").join_owner(None)
    async with asyncio.TaskGroup() as group:
        for index in range(WORKERS_PER_PROCESS):
            joiner = create_joiner(stage_index, f"worker-{process_index}-{index}")
            group.create_task(run_worker(joiner, replies, index == process_index == 0))
