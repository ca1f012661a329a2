"""The only rule that evicts a worker, and the only one that keeps it from admitted work.

A *strike* is a result that is shown to be wrong. It covers the following attempts, at least until
the worker has been told and has tested itself, so that one transient fault gives one strike.
It also starts a *probation*, in which the next strike evicts. The honest program avoids that risk
with a *suspension*: it gives up its work for as long. Strikes evict a suspended worker only if they
are consecutive or frequent. journal/eviction-policy.md derives the limits.

A *failure* is anything that cost the run time, such as a timeout. It never evicts. Each failure and
each strike lengthens the backoff. Time is counted in attempts, and both scores fall with it.
"""

import msgspec

from stagewise.protocol.records import EvictionDecision, Evidence

MIN_COVERED_ATTEMPT_COUNTS = (4, 2)
"""Of a first strike, and of a consecutive one. The attempt of the wrong result is included."""
PROBATION_ATTEMPT_COUNT = 50
MAX_CONSECUTIVE_STRIKE_COUNT = 4
MAX_STRIKE_SCORE = 10
STRIKE_DECAY_ATTEMPTS = 50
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
    """Describes the last strike, which evicts if its score exceeds its threshold. Never cleared."""
    failures: DecayingScore = DecayingScore()
    backoff_end: int = 0
    """The first attempt in which the worker may get admitted work again."""
    needs_shadow_share: bool = False
    """Set from a failure until the worker has delivered a later share."""
    consecutive_strike_count: int = 0
    """The strikes since the last share that passed."""
    needs_retest: bool = False
    """Set from a wrong result on unconfirmed operands until a later share. It is no failure."""
    probation_end: int = 0
    """A strike for work of an earlier attempt evicts, and so does any before a passed share."""
    suspension_end: int = 0
    backoff_start: int = 0
    """A strike's backoff follows the probation, which would otherwise test no admitted work."""
    total_strike_count: int = 0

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
    if work_attempt <= record.last_strike_attempt or is_eviction_decided(record):
        return record
    last_task_attempt = max(work_attempt, last_task_attempt)
    covered_count = MIN_COVERED_ATTEMPT_COUNTS[record.consecutive_strike_count > 0]
    covered_attempt = max(work_attempt + covered_count - 1, last_task_attempt)
    strikes = record.strikes.add_one(covered_attempt, STRIKE_DECAY_ATTEMPTS)
    consecutive_count = record.consecutive_strike_count + 1
    score, threshold = strikes.value, MAX_STRIKE_SCORE
    if record.probation_end and (work_attempt < record.probation_end or consecutive_count > 1):
        score, threshold = 2, 1
    elif consecutive_count > MAX_CONSECUTIVE_STRIKE_COUNT:
        score, threshold = consecutive_count, MAX_CONSECUTIVE_STRIKE_COUNT
    first = record.evidence if record.evidence and max(score, consecutive_count) > 1 else evidence
    probation_end = max(covered_attempt, newest_attempt) + PROBATION_ATTEMPT_COUNT
    # Otherwise a wrong shadow share would interrupt a backoff.
    had_backoff = record.failures.attempt_number < work_attempt and is_in_backoff(
        record, work_attempt
    )
    return msgspec.structs.replace(
        add_failure(pass_shadow_share(record), newest_attempt),
        strikes=strikes,
        evidence=msgspec.structs.replace(
            evidence,
            first_step=first.first_step,
            score=float(score),
            threshold=float(threshold),
            attempt_number=last_task_attempt,
        ),
        consecutive_strike_count=consecutive_count,
        total_strike_count=record.total_strike_count + 1,
        probation_end=probation_end,
        backoff_start=0 if had_backoff else probation_end,
    )


def confirm_share(record: WorkerRecord, confirmed_attempt: int) -> WorkerRecord:
    """A share of `confirmed_attempt` was correct. That lowers no score."""
    if confirmed_attempt <= record.last_strike_attempt:
        return record
    probation_end = record.probation_end if confirmed_attempt < record.probation_end else 0
    return msgspec.structs.replace(record, consecutive_strike_count=0, probation_end=probation_end)


def suspend_worker(record: WorkerRecord) -> WorkerRecord:
    """Replace the probation with a backoff that is at least as long."""
    if not record.probation_end:
        return record
    return msgspec.structs.replace(
        record,
        probation_end=0,
        suspension_end=record.probation_end,
        backoff_start=0,
        backoff_end=max(record.backoff_end, record.probation_end),
    )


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
        backoff_start=0,
        backoff_end=max(record.suspension_end, attempt_number + BACKOFF_ATTEMPTS[round(level) - 1]),
        needs_shadow_share=True,
    )


def pass_shadow_share(record: WorkerRecord) -> WorkerRecord:
    return msgspec.structs.replace(
        record, needs_shadow_share=False, needs_retest=False, consecutive_strike_count=0
    )


def is_in_backoff(record: WorkerRecord, attempt_number: int) -> bool:
    return record.backoff_start <= attempt_number < record.backoff_end


def is_suspect(record: WorkerRecord, attempt_number: int) -> bool:
    """A suspect's confirmations do not count. Unless suspended, it gets a share in each attempt."""
    return record.strikes.get_value(attempt_number, STRIKE_DECAY_ATTEMPTS) > 0


def count_extra_auditors(record: WorkerRecord, attempt_number: int) -> int:
    """After its first strike, all of a worker's work is audited. Each strike adds an auditor."""
    return max(record.total_strike_count, record.evidence is not None) + (
        record.needs_retest or is_suspect(record, attempt_number)
    )


def is_eviction_decided(record: WorkerRecord) -> bool:
    return record.evidence is not None and record.evidence.score > record.evidence.threshold


def decide_eviction(worker_id: int, record: WorkerRecord) -> EvictionDecision | None:
    if record.evidence is None or not is_eviction_decided(record):
        return None
    return EvictionDecision(worker_id, record.evidence)
