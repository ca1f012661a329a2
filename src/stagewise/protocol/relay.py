"""The messages between a verifier and its relays, and between relays.

A relay dials the owner of its stage, and sends `JoinRelay`. That connection is its *session*, and
the relay forgets everything when it closes. The verifier then invites each worker to open a
*channel* to the relay, and sends the requests that have hand-offs through those channels.
"""

import msgspec

from stagewise.config import CompressionConfig, ModelConfig
from stagewise.protocol.base import Done, Failure, Message
from stagewise.protocol.payloads import Payload, PayloadReference
from stagewise.protocol.records import AttemptId
from stagewise.protocol.trusted import Direction, StageMessage
from stagewise.protocol.worker import (
    Audit,
    Backward,
    DeltaPart,
    Digests,
    Forward,
    TakeOver,
    WeightsDelta,
)

RelayedRequest = Forward[Payload] | Backward[Payload] | TakeOver[Payload] | Audit[Payload]


class JoinRelay(Message, frozen=True):
    """`address` is the one that workers and other relays dial."""

    version: str
    stage_index: int
    address: str


class FindOwner(Message, frozen=True):
    """Like `JoinRelay`, but it opens no session, even if the receiver owns the stage."""

    stage_index: int


class CheckOwner(Message, frozen=True):
    """A notification that the verifier follows no leader, so the relay sends `FindOwner`."""


class RelayAdmission(Message, frozen=True):
    """The reply to `JoinRelay`. Unless `owner` is the replying verifier, the relay dials it."""

    owner: str
    verifiers: dict[str, str]
    timeout_seconds: float
    """After this much silence, the verifier closes the session, and the relay sends `FindOwner`."""


class ExpectWorker(Message, frozen=True):
    """Accept one `JoinChannel` with `token`, and pass it on. `CloseChannel` passes both ways."""

    token: bytes
    max_pause_seconds: float


class RelayDelay(Message, frozen=True):
    """A notification that the relay hears nothing from its workers, or from its verifier."""


class BeginAttempt(Message, frozen=True):
    """A notification that precedes every other message of `attempt`."""

    attempt: AttemptId
    model: ModelConfig
    compression: CompressionConfig


class EndAttempt(Message, frozen=True):
    """A notification that releases the payloads of `attempt`."""

    attempt: AttemptId


class CallWorker(Message, frozen=True):
    """Replace the references in `request`, and send it on a channel after `BeginRequest`."""

    token: bytes
    number: int
    request: RelayedRequest
    max_reply_bytes: int


class DeltaId(msgspec.Struct, frozen=True, array_like=True):
    """Names a `WeightsDelta` of `size` bytes."""

    base_hash: str
    replica_hash: str
    size: int


class SendDelta(Message, frozen=True):
    """Like `CallWorker`, for a `request` whose `size` bytes of the delta are left out."""

    token: bytes
    number: int
    request: DeltaPart | WeightsDelta
    delta_id: DeltaId
    size: int


class FetchDelta(Message, frozen=True):
    """A relay's request to its verifier. The reply is `PayloadContent`."""

    delta_id: DeltaId
    offset: int
    size: int


class HoldRequest(Message, frozen=True):
    """A notification that a request has begun or ended a long wait for its payloads."""

    token: bytes
    number: int
    is_held: bool


class Results(Message, frozen=True):
    """A decoded `Tensors`. If `error` is set, that was malformed, and the lists are empty."""

    operands: list[Payload]
    """The hand-offs of the request."""
    payloads: list[Payload]
    digests: list[bytes]
    magnitudes: list[float]
    """Infinite for a result without values."""
    reply_size: int
    error: str | None = None

    def get_payload_size(self) -> int:
        return self.reply_size


class WorkerReply(Message, frozen=True):
    """The reply to `CallWorker` or `SendDelta`. Only a `Failure` in it can blame the worker."""

    reply: Results | Digests | Done | Failure
    rate_samples: list[tuple[int, float]]
    """The arguments of `RateEstimator.add_sample` since the channel's last reply."""


class FetchPayload(StageMessage, frozen=True):
    """The reply is `PayloadContent`. A verifier passes it on toward the relay that has them."""

    reference: PayloadReference


class PayloadContent(Message, frozen=True):
    """The reply to `FetchPayload`."""

    content: bytes

    def get_payload_size(self) -> int:
        return len(self.content)


class StorePayload(Message, frozen=True):
    """The reply is `StoredPayload`."""

    attempt: AttemptId
    content: memoryview

    def get_payload_size(self) -> int:
        return len(self.content)


class StoredPayload(Message, frozen=True):
    """The reply to `StorePayload`."""

    reference: PayloadReference


class LoadInspector(Message, frozen=True):
    """Prepare for `Observe`. `parts` are the result of `encode_inspector`."""

    attempt: AttemptId
    parts: list[PayloadReference]


class Passes(msgspec.Struct, frozen=True, array_like=True):
    """The operands and results of one microbatch at one stage. Those not yet known are empty."""

    microbatch: int
    input: Payload
    labels: bytes
    output: Payload
    output_gradient: Payload
    input_gradient: Payload


class Observe(Message, frozen=True):
    """Measure the results of one direction. The reply is `Observations`."""

    attempt: AttemptId
    direction: Direction
    worker_ids: list[int]
    passes: list[Passes]
    needs_rows: list[bool]
    """Rows are as large as a short hand-off, and a baseline uses only a few."""


class Observations(Message, frozen=True):
    """The reply to `Observe`: the result of `encode_observations`."""

    content: bytes
