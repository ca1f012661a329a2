"""The messages between a worker and its verifier.

The worker dials and joins: `Hello`, `Join`, `Ready`. From then on the verifier sends requests,
and the worker answers them strictly in order. A task can therefore follow the weight delta that
it depends on without a round trip in between. The verifier splits every long transfer or
computation into short requests, so that hand-offs pass between them.

A *result* is an output, an input gradient or an upload, as its codec encodes it. It is a pure
function of the request and the replica. A result that is not finite is the empty payload, and so is
the input gradient of the first stage.

A worker must verify each of its own hand-offs that `detection.gross` finds, and withhold the first
part of each such upload. Otherwise one error evicts it.
"""

import enum
from typing import Annotated, Generic

import msgspec
from blake3 import blake3
from typing_extensions import TypeVar

from stagewise.config import CompressionConfig, ModelConfig
from stagewise.protocol.base import Message
from stagewise.protocol.parts import Buffer
from stagewise.protocol.payloads import Payload
from stagewise.protocol.records import AttemptId, Evidence

PROTOCOL_VERSION = 7
MAX_NAME_LENGTH = 64
MAX_RECEIPT_BYTES = 160
MAX_DOWNLOAD_RATE = 2**31 - 1
MAX_OWNER_WAIT_SECONDS = 1.0
MAX_PAYLOAD_COUNT = 1024
MAX_REPLICA_COUNT = 64
MAX_TASK_SIZE = 32
"""The microbatches in one `Forward`, `Backward`, `TakeOver` or `Audit`."""
MAX_SHARE_SIZE = 2**31 - 1
ShareSize = Annotated[int, msgspec.Meta(gt=0, le=MAX_SHARE_SIZE)]
DIGEST_SIZE = 32
CHECKSUM_SIZE = 8
TRAINING_ACTIVITY = "training"
FINISHED_ACTIVITY = "the run is finished"
BACKWARD_PASS_COUNT = 3
"""The time of a backward pass with its weight gradient, in forward passes."""
ENCODING_PASS_COUNT = 5
"""That to encode an upload, to apply a delta, or to wait for the hash of a replica."""
DUPLICATE_KEY_REASON = "the same worker key connected again"

Operand = TypeVar("Operand", bound=Payload, default=bytes)
"""A worker gets only bytes. A request has references while it is among trusted nodes."""


def compute_digest(result: Buffer) -> bytes:
    """Return the hash by which workers vote on `result`."""
    return blake3(result).digest(DIGEST_SIZE)


def get_digest(payload: Payload) -> bytes:
    return compute_digest(payload) if isinstance(payload, bytes) else payload.digest


def compute_operand_digest(labels: bytes, *hand_off_digests: bytes) -> bytes:
    """`hand_off_digests` are those of the input and, for a backward pass, the output gradient."""
    return compute_digest(b"".join((*hand_off_digests, labels)))


def compute_checksum(digests: list[bytes]) -> bytes:
    """Return the `Tensors.checksum` of the results with `digests`."""
    return compute_digest(b"".join(digests))[:CHECKSUM_SIZE]


EMPTY_DIGEST = compute_digest(b"")


def sanitize_label(text: str) -> str:
    """Return the part of a worker's name, version or device that the run shows."""
    return "".join(filter(str.isprintable, text[:MAX_NAME_LENGTH]))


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
    oversized_stages: tuple[int, ...] = ()
    """The indices of the stages that exceed the worker's memory, once it knows the model."""
    reservation: Annotated[bytes, msgspec.Meta(max_length=DIGEST_SIZE)] = b""
    """The content of the `Reservation` of `ticket` for this key."""


class Reserve(Message, frozen=True):
    """Replaces the `Join` of a new worker that cannot serve yet, and so must not be a member."""

    public_key: bytes
    ticket: bytes
    reservation: Annotated[bytes, msgspec.Meta(max_length=DIGEST_SIZE)] = b""
    """The content of an earlier `Reservation`, which the reply replaces."""


class Reservation(Message, frozen=True):
    """The reply to `Reserve`. It proves that the key presented the ticket before its expiry."""

    content: bytes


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
    kernel_version: int
    """The definition of the arithmetic that the worker must reproduce."""
    authority_certificate: bytes = b""
    """Replaces the invitation's, whose key may have been stolen. Empty with a lost eviction."""
    run_id: str = ""
    """It changes with each phase, as do the numbers of attempts."""
    has_ended: bool = False
    """If so, only `verifiers` is valid, and has the addresses of the next phase."""


class Ready(Message, frozen=True):
    """The worker accepts requests. It declares the weights that it already has."""

    replica_hashes: Annotated[list[str], msgspec.Meta(max_length=MAX_REPLICA_COUNT)]
    """The newest first."""
    download_hash: str | None
    """The replica of an interrupted download, of which the worker has `download_size` bytes."""
    download_size: int
    max_share_size: ShareSize = MAX_SHARE_SIZE
    """The number of microbatches of one attempt for which the worker has memory."""
    version: str = ""
    device: str = ""
    """For display only, like the release in `version`."""


class ShareLimit(Message, frozen=True):
    """A notification that replaces `Ready.max_share_size`."""

    max_share_size: ShareSize


class DeviceSpeed(Message, frozen=True):
    """A notification of the recent time for a forward pass of one microbatch."""

    pass_seconds: Annotated[float, msgspec.Meta(ge=0, le=1e9)]


class DownlinkRate(Message, frozen=True):
    """A notification of the rate at which the verifier's recent frames have arrived."""

    bytes_per_second: Annotated[float, msgspec.Meta(ge=0, le=1e12)]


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
    backoff_attempt_count: int = 0
    """The attempts until its backoff ends. It may get admitted work meanwhile."""


class LedgerReceipt(Message, frozen=True):
    """A notification with proof of the ledger's progress, which the worker presents in `Join`."""

    content: bytes


class VerifierAddresses(Message, frozen=True):
    """A notification that replaces `Admission.verifiers`."""

    verifiers: dict[str, str]


class MeasureLink(Message, frozen=True):
    """Request a `LinkSample` of `size` bytes, from which the verifier estimates the uplink."""

    size: int
    padding: bytes = b""
    """A sample of the downlink."""


class LinkSample(Message, frozen=True):
    """The reply to `MeasureLink`."""

    padding: bytes


class StrikeNotice(Message, frozen=True):
    """The worker's unexpired strikes, for all later requests. A connection starts with none.

    Only a request after this one can give the next strike. While `strike_count` is not 0, the
    honest program computes each result twice.
    """

    strike_count: int
    reason: str
    """Of the last strike."""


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
    """

    base_hash: str
    replica_hash: str
    delta: memoryview
    retained_count: int
    offset: int = 0
    """The bytes before this one came as `DeltaPart` requests, and `delta` holds the rest."""

    def get_payload_size(self) -> int:
        return len(self.delta)


class ResultFormat(enum.IntEnum):
    """How `Tensors` carries each result."""

    PAYLOAD = 0
    RESIDUAL = 1
    """Its residual code, given the request's hand-off. An empty result stays empty."""
    DIGEST = 2


class Forward(Message, Generic[Operand], frozen=True):
    """Run the forward pass. Each input is a hand-off, or token IDs at the first stage."""

    attempt: AttemptId
    replica_hash: str
    microbatches: list[int]
    inputs: list[Operand]
    labels: list[bytes]
    """See `codecs.tokens.encode_labels`."""
    result_format: ResultFormat = ResultFormat.PAYLOAD
    oldest_attempt_number: int = 0
    """All earlier attempts have ended, and the worker releases them."""
    limits: bytes | None = b""
    """Of the features of a usual result, if they are known. See `detection.gross.limits`. With
    None, no result counts as gross: verifying it may be what made a peer late."""
    operand_digests: list[bytes] = msgspec.field(default_factory=list)
    """Empty, or that of each microbatch. The worker withholds the results of changed operands."""

    def get_hand_offs(self) -> list[Operand]:
        return self.inputs

    def get_payload_size(self) -> int:
        return sum(map(len, self.inputs))


class Backward(Message, Generic[Operand], frozen=True):
    """Compute the input gradients of microbatches that this worker ran forward."""

    attempt: AttemptId
    microbatches: list[int]
    output_gradients: list[Operand]
    result_format: ResultFormat = ResultFormat.PAYLOAD
    limits: bytes | None = b""
    operand_digests: list[bytes] = msgspec.field(default_factory=list)

    def get_hand_offs(self) -> list[Operand]:
        return self.output_gradients

    def get_payload_size(self) -> int:
        return sum(map(len, self.output_gradients))


class Tensors(Message, frozen=True):
    """The reply to `Forward` and `Backward`: one result for each microbatch."""

    payloads: Annotated[list[bytes], msgspec.Meta(max_length=MAX_PAYLOAD_COUNT)]
    checksum: bytes = b""
    """Empty, or computed before the worker's test of the results. If they have changed since, the
    reply is malformed: it is never used, and gives only an ordinary strike."""

    def get_payload_size(self) -> int:
        return sum(map(len, self.payloads))


class Operands(msgspec.Struct, Generic[Operand], frozen=True, array_like=True):
    """What another worker received for some microbatches."""

    inputs: list[Operand]
    labels: list[bytes]
    output_gradients: list[Operand] | None
    """None if they have had only the forward pass."""

    def get_payload_size(self) -> int:
        return sum(map(len, (*self.inputs, *(self.output_gradients or ()))))


class TakeOver(Message, Generic[Operand], frozen=True):
    """Repeat a peer's passes, to continue with `Backward` or `Upload`. The reply is `Done`."""

    attempt: AttemptId
    replica_hash: str
    microbatches: list[int]
    operands: Operands[Operand]
    oldest_attempt_number: int

    def get_payload_size(self) -> int:
        return self.operands.get_payload_size()


class AddGradient(Message, frozen=True):
    """Add the weight gradients of `microbatches`, in this order, to the sum of the next `Upload`.

    A large stage sums its weight gradient during the backward passes. These requests are needed
    only if the upload names other microbatches than those passes did. They change no result.
    """

    attempt: AttemptId
    microbatches: list[int]
    is_first: bool = False
    """Discard the sum so far."""


class UploadFormat(msgspec.Struct, frozen=True, array_like=True):
    """The arguments of the weight gradient's encoder."""

    codec: str
    seed: int


class Upload(Message, frozen=True):
    """Encode the sum of the weight gradients of exactly `microbatches`, added in this order."""

    attempt: AttemptId
    microbatches: list[int]
    upload_format: UploadFormat
    max_size: int
    """Reply with the digest, and at most this many bytes. `FetchUpload` requests the others. With
    0, none will be requested."""
    test_digest: bytes = b""
    """Empty, or the verifier's `UploadTest.compute_test_digest`. If the worker's differs, or if the
    upload is gross, the reply has no bytes. They are requested once peers confirm the digest."""


class FetchUpload(Message, frozen=True):
    """Send more bytes of the upload with this codec `seed`. A `size` of 0 releases the upload."""

    attempt: AttemptId
    seed: int
    offset: int
    size: int
    is_audited: bool = False
    """The upload is a peer's. The reply is empty if the worker no longer holds it."""


class WeightGradient(Message, frozen=True):
    """The reply to `Upload` and `FetchUpload`."""

    payload: memoryview
    digest: bytes = b""
    """Of the whole upload, in the reply to `Upload`."""

    def get_payload_size(self) -> int:
        return len(self.payload)


class Audit(Message, Generic[Operand], frozen=True):
    """Repeat a peer's passes. The reply is `Digests`.

    The audit of a share is a sequence of these requests, so that the worker computes while it
    downloads, and stores no operand. It holds one sum of audited weight gradients at a time.
    """

    attempt: AttemptId
    replica_hash: str
    operands: Operands[Operand]
    summed_count: int | None = None
    """If set, add the weight gradients to the sum, which must have this many microbatches so far.
    0 starts a new sum."""
    upload_format: UploadFormat | None = None
    """If set, encode the sum, and release it."""
    requests_hand_off: bool = False
    """If set, the reply has the bytes of the last output or input gradient, and no digests."""

    def get_payload_size(self) -> int:
        return self.operands.get_payload_size()


class Digests(Message, frozen=True):
    """The reply to `Audit`."""

    content: bytes
    """The digest of each output, then of each input gradient if the operands have output
    gradients, and then of the upload if the request has an `upload_format`. See also
    `Audit.requests_hand_off`."""


class OpenChannel(Message, frozen=True):
    """A notification: dial a relay of the stage, and send it `JoinChannel`."""

    token: bytes
    relay_name: str
    address: str


class JoinChannel(Message, frozen=True):
    """The first notification on a channel. `download_rate` is as in `Join`."""

    token: bytes
    download_rate: Annotated[int, msgspec.Meta(gt=0, le=MAX_DOWNLOAD_RATE)] | None


class CloseChannel(Message, frozen=True):
    """A notification that ends an `OpenChannel`."""

    token: bytes


class PingChannel(Message, frozen=True):
    """A relay's request, which the worker answers at once with `Done`."""


class ExpectRequest(Message, frozen=True):
    """A notification that stands for request `number` in the order. Numbers increase."""

    number: int


class BeginRequest(Message, frozen=True):
    """A notification that the next request on this connection is `number`."""

    number: int


class SkipRequest(Message, frozen=True):
    """A notification that request `number` may never arrive."""

    number: int


WORKER_MESSAGES = (
    JoinChannel,
    Hello,
    Join,
    Reserve,
    Ready,
    ShareLimit,
    DeviceSpeed,
    DownlinkRate,
    Drain,
    LinkSample,
    Tensors,
    WeightGradient,
    Digests,
)
"""All that a worker may send. None has an unbounded list, which is slow and large when decoded."""
