"""The state machine that decides which workers get admitted work, and which are evicted. Pure.

    State       Event    Next state
    any         Strike   UNVERIFIED, or EVICTED by the third unexpired strike or a final one
    verified    Failure  UNVERIFIED, with a longer backoff
    UNVERIFIED  Pause    UNVERIFIED, with the shortest backoff, unless it has paused recently
    UNVERIFIED  Slowdown The same, but a few may follow each other
    any         Excuse   The same, with the shortest backoff
    any         Outage   The same, with the backoff that it had before that failure
    UNVERIFIED  Pass     PROBATION after a recent strike, else BACKOFF until it ends, else ACTIVE

A `Pass` erases no strike, so an attacker gains nothing by alternating. Three strikes suffice,
because the honest program computes each result twice after its first. See journal/worker-states.md.
"""

import enum
from typing import NamedTuple

from msgspec.structs import replace

from stagewise.detection.worker_record import WorkerRecord
from stagewise.protocol.records import AttemptId, EvictionDecision, Evidence

MAX_STRIKE_COUNT = 2
STRIKE_LIFETIME_ATTEMPTS = 10_000
MIN_STRIKE_INTERVAL_ATTEMPTS = 2
"""With it, even a fault that the worker cannot detect must last five attempts to evict."""
PROBATION_ATTEMPTS = 20
MIN_BACKOFF_ATTEMPTS, MAX_BACKOFF_ATTEMPTS = 4, 512
BACKOFF_FACTOR = 8
"""A failure multiplies the backoff by this. `MAX_BACKOFF_ATTEMPTS` without one divide it again."""
MIN_PAUSE_INTERVAL_ATTEMPTS = 48
"""A hostile tenth of 480 workers can thus afford one pause in each attempt."""
MAX_SLOWDOWN_BURST = 4
"""Slowdowns share that mean interval, but an honest link can change this often in a row."""


class State(enum.Enum):
    """What a worker may do."""

    ACTIVE = enum.auto()
    PROBATION = enum.auto()
    """Like `ACTIVE`, but tested in every attempt, by an admitted share or a probe."""
    BACKOFF = enum.auto()
    """Gets admitted work only if its stage needs it."""
    UNVERIFIED = enum.auto()
    """Gets a probe in every attempt, and admitted work only if no peer can do it."""
    EVICTED = enum.auto()


class Origin(NamedTuple):
    """When a result was requested."""

    attempt: AttemptId
    strike_count: int
    """The strikes of which the worker had been told, including the expired ones."""


class Strike(NamedTuple):
    """A result is shown to be wrong."""

    origin: Origin
    check: str
    detail: str
    last_task_attempt: int
    """The newest attempt that has sent the worker a task."""
    is_final: bool = False
    """The result is gross, so no fault explains it. It counts as all remaining strikes."""


class SharedOutage(NamedTuple):
    """Most of the stage was lost together with the worker, so its failure was not its own."""

    previous: WorkerRecord
    """The record before that failure."""
    backoff_end: int
    """As that failure has set it. The backoff of a later one stays."""


class Outcome(enum.Enum):
    """The events without arguments."""

    FAILURE = enum.auto()
    """A missed deadline, a task error or a disconnection. It cost time, and never evicts."""
    PASS = enum.auto()
    """A probe or a share that began after the last strike or failure has passed."""
    PAUSE = enum.auto()
    """The reply behind the last failure has arrived within `scheduling.task_timeout_seconds`."""
    SLOWDOWN = enum.auto()
    """The replies behind the last failure have shown that the worker's link has become slower."""
    EXCUSE = enum.auto()
    """That reply has a right result that the worker had to compute again, because it is gross."""


Event = Strike | SharedOutage | Outcome


def get_state(record: WorkerRecord, attempt_number: int) -> State:
    if is_eviction_decided(record):
        return State.EVICTED
    if not record.is_verified:
        return State.UNVERIFIED
    if has_recent_strike(record, attempt_number):
        return State.PROBATION
    return State.BACKOFF if attempt_number < record.backoff_end else State.ACTIVE


def apply_event(record: WorkerRecord, event: Event, attempt_number: int) -> WorkerRecord:
    """Return `record` itself if `event` changes nothing. `attempt_number` is the newest."""
    match get_state(record, attempt_number), event:
        case State.EVICTED, _:
            return record
        case _, Strike() as strike if strike.is_final or can_give_strike(record, strike.origin):
            return _add_strike(record, strike, attempt_number)
        case _, SharedOutage(previous, backoff_end) if backoff_end == record.backoff_end:
            return replace(
                record, backoff_end=previous.backoff_end, backoff_length=previous.backoff_length
            )
        case State.UNVERIFIED, Outcome.PASS:
            return replace(record, is_verified=True)
        case State.UNVERIFIED, Outcome.PAUSE if attempt_number >= record.next_pause_attempt:
            return _shorten_backoff(record, attempt_number)
        case State.UNVERIFIED, Outcome.SLOWDOWN:
            end = max(record.next_pause_attempt, attempt_number) + MIN_PAUSE_INTERVAL_ATTEMPTS
            if end <= attempt_number + MAX_SLOWDOWN_BURST * MIN_PAUSE_INTERVAL_ATTEMPTS:
                return replace(_shorten_backoff(record, attempt_number), next_pause_attempt=end)
        case _, Outcome.EXCUSE if record.backoff_end > attempt_number:
            shortened = _shorten_backoff(record, attempt_number)
            return replace(shortened, next_pause_attempt=record.next_pause_attempt)
        case State.ACTIVE | State.PROBATION | State.BACKOFF, Outcome.FAILURE:
            return _start_backoff(record, attempt_number)
    return record


def can_give_strike(record: WorkerRecord, origin: Origin) -> bool:
    """A result that was requested before the worker knew of its last strike has the same cause."""
    attempts = record.strike_attempts
    return origin.strike_count == len(attempts) and not (
        attempts and origin.attempt.number < attempts[-1] + MIN_STRIKE_INTERVAL_ATTEMPTS
    )


def has_recent_strike(record: WorkerRecord, attempt_number: int) -> bool:
    return any(attempt_number < item + PROBATION_ATTEMPTS for item in record.strike_attempts)


def count_strikes(record: WorkerRecord, attempt_number: int) -> int:
    """Return the number of unexpired strikes."""
    return sum(attempt_number < item + STRIKE_LIFETIME_ATTEMPTS for item in record.strike_attempts)


def is_eviction_decided(record: WorkerRecord) -> bool:
    return record.evidence is not None and record.evidence.score > record.evidence.threshold


def decide_eviction(worker_id: int, record: WorkerRecord) -> EvictionDecision | None:
    if record.evidence is None or not is_eviction_decided(record):
        return None
    return EvictionDecision(worker_id, record.evidence)


def _add_strike(record: WorkerRecord, strike: Strike, attempt_number: int) -> WorkerRecord:
    attempt, earlier_count = strike.origin.attempt, count_strikes(record, attempt_number)
    evidence = Evidence(
        strike.check,
        record.evidence.first_step if record.evidence and earlier_count else attempt.step,
        attempt.step,
        score=1.0 + (MAX_STRIKE_COUNT if strike.is_final else earlier_count),
        threshold=float(MAX_STRIKE_COUNT),
        detail=strike.detail,
        attempt_number=max(attempt.number, strike.last_task_attempt),
    )
    attempts = (*record.strike_attempts, attempt.number)
    return replace(record, strike_attempts=attempts, evidence=evidence, is_verified=False)


def _start_backoff(record: WorkerRecord, attempt_number: int) -> WorkerRecord:
    decay = max(0, attempt_number - record.backoff_end) / MAX_BACKOFF_ATTEMPTS
    length = round(record.backoff_length * BACKOFF_FACTOR ** (1 - decay))
    length = min(max(length, MIN_BACKOFF_ATTEMPTS), MAX_BACKOFF_ATTEMPTS)
    return replace(
        record, is_verified=False, backoff_end=attempt_number + length, backoff_length=length
    )


def _shorten_backoff(record: WorkerRecord, attempt_number: int) -> WorkerRecord:
    return replace(
        record,
        backoff_end=min(record.backoff_end, attempt_number + MIN_BACKOFF_ATTEMPTS),
        backoff_length=record.backoff_length // BACKOFF_FACTOR,
        next_pause_attempt=attempt_number + MIN_PAUSE_INTERVAL_ATTEMPTS,
    )
