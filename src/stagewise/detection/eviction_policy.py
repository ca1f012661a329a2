"""The only rule that evicts a worker, and the only one that keeps it from admitted work.

A *strike* is a result that is shown to be wrong. Strikes evict only across independent events:
work counts if its attempt sent the worker nothing before it was told of its last strike, and so
before it reloaded its weights and tested its device. A *failure* is a strike, or anything else that
cost the run time, such as a timeout. Failures never evict, but each one lengthens the backoff.
Time is counted in attempts, and both scores fall with it. A fault can outlast the test of the
device, so consecutive strikes count as one once a correct share ends them. Further good results
lower no score.
"""

import msgspec

from stagewise.protocol.records import EvictionDecision, Evidence

MAX_STRIKE_SCORE = 4
STRIKE_DECAY_ATTEMPTS = 50
"""Five strikes within 50 attempts evict, or six within 100."""
BACKOFF_ATTEMPTS = (4, 256, 512)
"""By the number of earlier failures."""
FAILURE_DECAY_ATTEMPTS = 500


class DecayingScore(msgspec.Struct, frozen=True, array_like=True):
    """A count that falls linearly from `value`, which it had in attempt `attempt_number`."""

    value: float = 0.0
    attempt_number: int = 0

    def get_value(self, attempt_number: int, decay_attempts: int) -> float:
        return max(0.0, self.value - max(0, attempt_number - self.attempt_number) / decay_attempts)

    def add_one(self, attempt_number: int, decay_attempts: int) -> "DecayingScore":
        return DecayingScore(self.get_value(attempt_number, decay_attempts) + 1, attempt_number)


class WorkerRecord(msgspec.Struct, frozen=True, omit_defaults=True):
    """All that is stored about one worker's conduct."""

    strikes: DecayingScore = DecayingScore()
    evidence: Evidence | None = None
    """Describes the last strike. It is never cleared."""
    failures: DecayingScore = DecayingScore()
    backoff_end: int = 0
    """The first attempt in which the worker may get admitted work again."""
    needs_shadow_share: bool = False
    """Set from a failure until the worker has delivered a later share."""
    consecutive_strike_count: int = 0
    """The strikes since the last confirmed share."""
    needs_retest: bool = False
    """Set from a wrong result on unconfirmed operands until a later share. It is no failure."""

    @property
    def last_strike_attempt(self) -> int:
        """The newest attempt that cannot give another strike, or -1 before the first strike."""
        return -1 if self.evidence is None else self.strikes.attempt_number


def add_strike(
    record: WorkerRecord,
    evidence: Evidence,
    work_attempt: int,
    last_task_attempt: int,
    newest_attempt: int,
) -> WorkerRecord:
    """Count a wrong result of attempt `work_attempt`. The caller then tells the worker."""
    if work_attempt <= record.last_strike_attempt:
        return record
    strikes = record.strikes.add_one(max(work_attempt, last_task_attempt), STRIKE_DECAY_ATTEMPTS)
    first = record.evidence if record.evidence and strikes.value > 1 else evidence
    evidence = msgspec.structs.replace(
        evidence, first_step=first.first_step, score=strikes.value, threshold=MAX_STRIKE_SCORE
    )
    record = add_failure(pass_shadow_share(record), newest_attempt)
    count = record.consecutive_strike_count + 1
    return msgspec.structs.replace(
        record, strikes=strikes, evidence=evidence, consecutive_strike_count=count
    )


def merge_consecutive_strikes(record: WorkerRecord, confirmed_attempt: int) -> WorkerRecord:
    """A share of `confirmed_attempt` was correct. A decision to evict is final."""
    strikes, count = record.strikes, record.consecutive_strike_count
    if not count or confirmed_attempt <= strikes.attempt_number or strikes.value > MAX_STRIKE_SCORE:
        return record
    merged = DecayingScore(max(1.0, strikes.value - (count - 1)), strikes.attempt_number)
    return msgspec.structs.replace(record, strikes=merged, consecutive_strike_count=0)


def extend_strike(record: WorkerRecord, last_task_attempt: int) -> WorkerRecord:
    """The worker can get tasks between a strike and its self-test, and they give no new strike."""
    number = max(record.strikes.attempt_number, last_task_attempt)
    return msgspec.structs.replace(record, strikes=DecayingScore(record.strikes.value, number))


def add_failure(record: WorkerRecord, attempt_number: int) -> WorkerRecord:
    """Failures before the next shadow share have one cause, and count once."""
    if record.needs_shadow_share:
        return record
    failures = record.failures.add_one(attempt_number, FAILURE_DECAY_ATTEMPTS)
    level = min(failures.value, len(BACKOFF_ATTEMPTS))
    return msgspec.structs.replace(
        record,
        failures=DecayingScore(level, attempt_number),
        backoff_end=attempt_number + BACKOFF_ATTEMPTS[round(level) - 1],
        needs_shadow_share=True,
    )


def pass_shadow_share(record: WorkerRecord) -> WorkerRecord:
    return msgspec.structs.replace(record, needs_shadow_share=False, needs_retest=False)


def is_suspect(record: WorkerRecord, attempt_number: int) -> bool:
    """A suspect gets a shadow share in every attempt, and its confirmations do not count."""
    return record.strikes.get_value(attempt_number, STRIKE_DECAY_ATTEMPTS) > 0


def count_extra_auditors(record: WorkerRecord, attempt_number: int) -> int:
    """After its first strike, all of a worker's work is audited, and by more peers."""
    return (record.evidence is not None) + (
        record.needs_retest or is_suspect(record, attempt_number)
    )


def decide_eviction(worker_id: int, record: WorkerRecord) -> EvictionDecision | None:
    if record.evidence is None or record.strikes.value <= MAX_STRIKE_SCORE:
        return None
    return EvictionDecision(worker_id, record.evidence)
