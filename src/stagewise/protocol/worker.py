"""The messages between a worker and its verifier.

The worker dials and joins: `Hello`, `Join`, `Ready`. From then on the verifier sends requests,
and the worker answers them strictly in order. A task can therefore follow the weight delta that
it depends on without a round trip in between.
"""

from typing import Annotated

import msgspec

from stagewise.config import CompressionConfig, ModelConfig
from stagewise.protocol.base import Message
from stagewise.protocol.records import AttemptId, Evidence

PROTOCOL_VERSION = 3
MAX_NAME_LENGTH = 64
MAX_DOWNLOAD_RATE = 2**31 - 1
MAX_OWNER_WAIT_SECONDS = 1.0
MAX_PAYLOAD_COUNT = 1024
PRODUCT_FLOAT_TYPE = "bfloat16"


def create_join_statement(verifier: str, nonce: bytes) -> bytes:
    """Return the bytes that a worker signs to prove its key on one connection to `verifier`."""
    return b"stagewise join\0" + verifier.encode() + b"\0" + nonce


class Hello(Message, frozen=True):
    """The first request. Its fields never change, so that any two versions can compare."""

    protocol_version: int


class Challenge(Message, frozen=True):
    """The reply to `Hello`."""

    nonce: bytes


class Join(Message, frozen=True):
    """Prove a key. The first `Join` of a key trades `ticket` for an identity."""

    public_key: bytes
    signature: bytes
    ticket: bytes
    name: str
    download_rate: Annotated[int, msgspec.Meta(gt=0, le=MAX_DOWNLOAD_RATE)] | None = None
    """The volunteer's cap in bytes per second. Only the sender can prevent a burst above it."""
    lost_owner: str | None = None
    """The owner that the worker cannot reach. Another verifier delays its reply until the stage
    has left `lost_owner`, for at most `wait_seconds`."""
    wait_seconds: Annotated[float, msgspec.Meta(ge=0, le=MAX_OWNER_WAIT_SECONDS)] = 0.0
    is_enrolled: bool = False
    """This run has admitted the key before, so a ledger that lacks it has lost records."""


class Admission(Message, frozen=True):
    """The reply to `Join`. Unless `owner` is the replying verifier, the worker dials `owner`."""

    worker_id: int
    stage_index: int
    owner: str
    verifiers: dict[str, str]
    """The address of every verifier, by name."""
    model: ModelConfig
    compression: CompressionConfig
    eviction: Evidence | None
    """If set, the worker is evicted and no verifier serves it."""


class Ready(Message, frozen=True):
    """The worker accepts requests. It declares the weights that it already has."""

    replica_hashes: list[str]
    """At most two, the newer first."""
    download_hash: str | None
    """The replica of an interrupted download, of which the worker has `download_size` bytes."""
    download_size: int


class Drain(Message, frozen=True):
    """The worker asks for no new work. The verifier disconnects it after the current attempt."""


class Progress(Message, frozen=True):
    """A notification that tells the volunteer what happens, and shows the verifier alive."""

    step: int
    accepted_count: int
    """Committed microbatches of this worker since the previous `Progress`."""
    activity: str
    has_leader: bool = True
    """False while the verifier cannot follow the ledger, so that it may have lost the stage."""


class MeasureLink(Message, frozen=True):
    """Request a `LinkSample` of `size` bytes, from which the verifier estimates the uplink."""

    size: int


class LinkSample(Message, frozen=True):
    """The reply to `MeasureLink`."""

    padding: bytes


class WeightsChunk(Message, frozen=True):
    """Part of a full replica. The last chunk installs the replica."""

    replica_hash: str
    offset: int
    content: bytes


class WeightsDelta(Message, frozen=True):
    """Derive the replica `replica_hash` from the replica `base_hash`.

    It is sent while its step is still being stored, and that step may be refused. The worker
    therefore keeps both replicas, until a `Forward` names one.
    """

    base_hash: str
    replica_hash: str
    delta: memoryview

    def get_payload_size(self) -> int:
        return len(self.delta)


class Forward(Message, frozen=True):
    """Run the forward pass. Each input is a hand-off, or token IDs at the first stage."""

    attempt: AttemptId
    replica_hash: str
    microbatches: list[int]
    inputs: list[bytes]
    labels: list[bytes]
    """Empty except at the last stage."""
    compress_results: bool = False
    """Reply with the residual code of each output, given its input."""

    def get_hand_offs(self) -> list[bytes]:
        return self.inputs

    def get_payload_size(self) -> int:
        return sum(map(len, self.inputs))


class Backward(Message, frozen=True):
    """Compute the input gradients of microbatches that this worker ran forward."""

    attempt: AttemptId
    microbatches: list[int]
    output_gradients: list[bytes]
    compress_results: bool = False
    """Reply with the residual code of each input gradient, given its output gradient."""

    def get_hand_offs(self) -> list[bytes]:
        return self.output_gradients

    def get_payload_size(self) -> int:
        return sum(map(len, self.output_gradients))


class Tensors(Message, frozen=True):
    """The reply to `Forward` and `Backward`: one payload for each microbatch.

    An empty payload declines a microbatch whose result is not finite. A corrupt input can cause
    that on an honest worker, so it is no violation.
    """

    payloads: Annotated[list[bytes], msgspec.Meta(max_length=MAX_PAYLOAD_COUNT)]

    def get_payload_size(self) -> int:
        return sum(map(len, self.payloads))


class Repeat(Message, frozen=True):
    """Give a second opinion: repeat one pass of another worker's microbatch in both precisions."""

    replica_hash: str
    is_forward: bool
    input: bytes
    labels: bytes
    output_gradient: bytes
    """Empty if `is_forward`, and at the last stage."""

    def get_payload_size(self) -> int:
        return len(self.input) + len(self.output_gradient)


class Repetition(Message, frozen=True):
    """The reply to `Repeat`: the output or the input gradient, in float32 and in bfloat16."""

    payloads: tuple[bytes, bytes]

    def get_payload_size(self) -> int:
        return sum(map(len, self.payloads))


class Upload(Message, frozen=True):
    """Compute the weight gradient of exactly `microbatches`."""

    attempt: AttemptId
    microbatches: list[int]
    codec: str
    seed: int


class ProjectGradient(Message, frozen=True):
    """Compute the weight gradient of exactly `microbatches`, and reply with its rotation sum."""

    attempt: AttemptId
    microbatches: list[int]
    multipliers: bytes
    """The float32 weight of each channel in its probe."""
    probe_count: int


class WeightGradient(Message, frozen=True):
    """The reply to `Upload`, and to `ProjectGradient` as `PRODUCT_FLOAT_TYPE` values."""

    payload: memoryview

    def get_payload_size(self) -> int:
        return len(self.payload)


WORKER_MESSAGES = (Hello, Join, Ready, Drain, LinkSample, Tensors, Repetition, WeightGradient)
"""All that a worker may send. None has an unbounded list, which is slow and large when decoded."""
