"""The messages between a worker and its verifier.

The worker dials and joins: `Hello`, `Join`, `Ready`. From then on the verifier sends requests,
and the worker answers them strictly in order. A task can therefore follow the weight delta that
it depends on without a round trip in between. The verifier splits every long transfer or
computation into short requests, so that hand-offs pass between them.
"""

from typing import Annotated

import msgspec

from stagewise.config import CompressionConfig, ModelConfig
from stagewise.protocol.base import Message
from stagewise.protocol.records import AttemptId, Evidence

PROTOCOL_VERSION = 5
MAX_NAME_LENGTH = 64
MAX_RECEIPT_BYTES = 160
MAX_DOWNLOAD_RATE = 2**31 - 1
MAX_OWNER_WAIT_SECONDS = 1.0
MAX_PAYLOAD_COUNT = 1024
MAX_REPLICA_COUNT = 64
MAX_TASK_SIZE = 32
"""The microbatches in one `Forward` or `Backward`."""
MAX_SHARE_SIZE = 2**31 - 1
ShareSize = Annotated[int, msgspec.Meta(gt=0, le=MAX_SHARE_SIZE)]
PERTURBATION_SIGNS = (1, -1)
DUPLICATE_KEY_REASON = "the same worker key connected again"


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
    receipt: Annotated[bytes, msgspec.Meta(max_length=MAX_RECEIPT_BYTES)] = b""
    """The content of the worker's latest `LedgerReceipt`."""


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

    replica_hashes: Annotated[list[str], msgspec.Meta(max_length=MAX_REPLICA_COUNT)]
    """The newest first."""
    download_hash: str | None
    """The replica of an interrupted download, of which the worker has `download_size` bytes."""
    download_size: int
    max_share_size: ShareSize = MAX_SHARE_SIZE
    """The number of microbatches of one attempt for which the worker has memory."""


class ShareLimit(Message, frozen=True):
    """A notification that replaces `Ready.max_share_size`."""

    max_share_size: ShareSize


class Drain(Message, frozen=True):
    """The worker asks for no new work. The verifier disconnects it after the current attempt."""


class Progress(Message, frozen=True):
    """A notification that tells the volunteer what happens, and shows the verifier alive."""

    step: int
    accepted_count: int
    """Committed microbatches of this worker in the whole run."""
    activity: str
    has_leader: bool = True
    """False while the verifier cannot follow the ledger, so that it may have lost the stage."""
    audited_count: int = 0
    """Like `accepted_count`, for the microbatches of its peers that it repeated."""


class LedgerReceipt(Message, frozen=True):
    """A notification with proof of the ledger's progress, which the worker presents in `Join`."""

    content: bytes


class MeasureLink(Message, frozen=True):
    """Request a `LinkSample` of `size` bytes, from which the verifier estimates the uplink."""

    size: int
    padding: bytes = b""
    """A sample of the downlink."""


class LinkSample(Message, frozen=True):
    """The reply to `MeasureLink`."""

    padding: bytes


class SelfTest(Message, frozen=True):
    """The worker has a strike. It checks its weights and its device before its next task."""

    reason: str


class Suspend(Message, frozen=True):
    """A notification after a `SelfTest`: the worker gives up its work during the probation."""


class WeightsChunk(Message, frozen=True):
    """Part of a full replica. The last chunk installs the replica."""

    replica_hash: str
    offset: int
    content: bytes


class DeltaPart(Message, frozen=True):
    """The bytes from `offset` of the next `WeightsDelta`."""

    offset: int
    content: memoryview

    def get_payload_size(self) -> int:
        return len(self.content)


class WeightsDelta(Message, frozen=True):
    """Derive the replica `replica_hash` from the replica `base_hash`.

    The worker keeps its newest `retained_count` replicas, for the attempts that are still open.
    Only shadow shares need the oldest `pinned_count` of them, so those may be stored as deltas.
    """

    base_hash: str
    replica_hash: str
    delta: memoryview
    retained_count: int
    offset: int = 0
    """The bytes before this one came as `DeltaPart` requests, and `delta` holds the rest."""
    pinned_count: int = 0
    archived_hashes: list[str] = msgspec.field(default_factory=list)
    """Older replicas that the worker keeps in system memory, for the audits of late shares."""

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
    oldest_attempt_number: int = 0
    """All earlier attempts have ended, and the worker releases them."""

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


class Operands(msgspec.Struct, frozen=True, array_like=True):
    """What another worker received for some microbatches."""

    inputs: list[bytes]
    labels: list[bytes]
    output_gradients: list[bytes] | None
    """None if they have had only the forward pass."""

    def get_payload_size(self) -> int:
        return sum(map(len, (*self.inputs, *(self.output_gradients or ()))))


class TakeOver(Message, frozen=True):
    """Repeat a peer's passes, to continue with `Backward` or `Upload`. The reply is `Done`."""

    attempt: AttemptId
    replica_hash: str
    microbatches: list[int]
    operands: Operands
    oldest_attempt_number: int

    def get_payload_size(self) -> int:
        return self.operands.get_payload_size()


class AddGradient(Message, frozen=True):
    """Compute the part of the next `Upload` that is due to `microbatches`.

    A large stage sums its weight gradient during the backward passes. These requests are needed
    only if the upload names other microbatches than those passes did.
    """

    attempt: AttemptId
    microbatches: list[int]
    is_first: bool = False
    """Discard the sum so far."""


class Upload(Message, frozen=True):
    """Compute the weight gradient of exactly `microbatches`."""

    attempt: AttemptId
    microbatches: list[int]
    codec: str
    seed: int
    max_size: int | None = None
    """If set, reply with at most this many bytes. `FetchUpload` requests the others."""
    added_count: int = 0
    """The number of `microbatches` whose weight gradients earlier requests have summed."""


class FetchUpload(Message, frozen=True):
    """Send more bytes of the upload with this codec `seed`."""

    attempt: AttemptId
    seed: int
    offset: int
    size: int


class WeightGradient(Message, frozen=True):
    """The reply to `Upload` and `FetchUpload`."""

    payload: memoryview

    def get_payload_size(self) -> int:
        return len(self.payload)


class GradientSample(msgspec.Struct, frozen=True, array_like=True):
    """Coordinates of a weight gradient, in the rotated basis of one upload."""

    codec: str
    codec_seed: int
    indices: bytes
    """Little-endian uint32."""
    unit_exponents: bytes
    """For each index, the int8 base-2 logarithm of the magnitude of its block."""
    row_unit_exponents: bytes = b""
    """The same for each row of the stage's parameters. If set, the rows are projected too."""
    seed: int = 0
    """Selects the signs of the row projections, and the whole blocks."""

    def get_payload_size(self) -> int:
        return len(self.indices) + len(self.unit_exponents) + len(self.row_unit_exponents)


class ChallengeUpload(Message, frozen=True):
    """Declare exact values of an upload, and the part of them that is due to each of `groups`."""

    attempt: AttemptId
    sample: GradientSample | None
    """None continues the previous challenge with more groups, and declares no values."""
    groups: list[list[int]]

    def get_payload_size(self) -> int:
        return self.sample.get_payload_size() if self.sample else 0


class Claims(Message, frozen=True):
    """The reply to `ChallengeUpload`, as float32 values."""

    values: bytes
    """At the coordinates of the sample after `extend_sample` and `append_peaks`, and then the
    projection of each row."""
    projections: bytes
    """One row for each group."""
    peak_columns: bytes = b""
    """For each sampled block in ascending order, the uint8 column of its largest coordinate."""


class Audit(Message, frozen=True):
    """Repeat a peer's passes, and its weight gradient if `gradient_sample` is set."""

    attempt: AttemptId
    replica_hash: str
    operands: Operands
    hand_off_seed: int
    gradient_sample: GradientSample | None
    projection_key: bytes
    perturbation_seed: int | None = None
    """If set, repeat them on perturbed weights too, once for each of `PERTURBATION_SIGNS`."""
    returns_values: bool = False
    """Measure the weight gradient by `arrange_values`, in place of its projections."""
    results: list[list[bytes]] = msgspec.field(default_factory=list)
    """The peer's outputs, and then any input gradients, for `measure_largest_errors`."""
    upload: memoryview | None = None
    """The peer's payload for `measure_upload_error`, if `operands` are those of its whole share."""

    def get_payload_size(self) -> int:
        sample_size = self.gradient_sample.get_payload_size() if self.gradient_sample else 0
        result_size = sum(len(payload) for payloads in self.results for payload in payloads)
        upload_size = 0 if self.upload is None else len(self.upload)
        return self.operands.get_payload_size() + sample_size + result_size + upload_size


class AuditSlice(Message, frozen=True):
    """Some microbatches of an audit that is too large for the worker's memory.

    Each repetition has its own slices. The last of all gets the audit's reply.
    """

    audit: Audit
    """With the rows from `first_row`. Any `upload` is empty before a repetition's last slice."""
    repetition_index: int
    first_row: int
    total_row_count: int


class AuditPart(Message, frozen=True):
    """The bytes from `offset` of an encoded `Audit` or `AuditSlice`. The last gets its reply."""

    offset: int
    buffers: list[memoryview]
    total_size: int

    def get_payload_size(self) -> int:
        return sum(map(len, self.buffers))


class Measurements(Message, frozen=True):
    """The reply to `Audit`: one row of float32 values for each repetition.

    A row measures the outputs, then any input gradients, then any weight gradient, and then the
    error of any upload.
    """

    payload: bytes


WORKER_MESSAGES = (
    Hello,
    Join,
    Ready,
    ShareLimit,
    Drain,
    Suspend,
    LinkSample,
    Tensors,
    WeightGradient,
    Claims,
    Measurements,
)
"""All that a worker may send. None has an unbounded list, which is slow and large when decoded."""
