"""The only rule that evicts a worker, and the only one that keeps it from admitted work.

A *strike* is a result that is shown to be wrong. It covers the following attempts, at least until
the worker has been told and has tested itself, so that one transient fault gives one strike.
It also starts a *probation*, in which the next strike evicts. The honest program avoids that risk
with a *suspension*: it gives up its work for as long. Strikes evict a suspended worker only if they
are consecutive or frequent. journal/probation-and-suspension.md derives the limits.

A worker can recognize shadow shares. So only an admitted share interrupts the strikes for
admitted shares, and a suspension begins only after one has passed.

A *failure* is anything that cost the run time, such as a timeout. It never evicts. Failures and
strikes lengthen the backoff. Time is counted in attempts, and both scores fall with it.
"""

import msgspec

from stagewise.protocol.records import EvictionDecision, Evidence

MIN_COVERED_ATTEMPT_COUNT = 2
"""The attempt of the wrong result is included."""
RETEST_ATTEMPT_COUNT = 5
"""After the covered attempts. A strike for one of these continues a series, whatever passed."""
MAX_SERIES_STRIKE_COUNT = 5
MIN_TESTED_ATTEMPT_COUNT = 10
"""After a strike, tests continue for as long as five more strikes fit into 20 attempts."""
PROBATION_ATTEMPT_COUNT = 50
MAX_CONSECUTIVE_STRIKE_COUNT = 4
MAX_SERIES_ATTEMPT_COUNT = 18
"""From the first wrong result to the last. Recording the eviction can take two more."""
MAX_STRIKE_SCORE = 12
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
    strike_backoff_end: int = 0
    """The `backoff_end` that the last strike set."""
    total_strike_count: int = 0
    series_strike_count: int = 0
    """The last strikes that each came in the previous retest. Consecutive ones count once."""
    longest_strike_count: int = 0
    """The most consecutive strikes in that series."""
    admitted_strike_attempts: tuple[int, ...] = ()
    """The admitted shares that gave a strike, since the last admitted share that passed."""
    series_start: int = -MAX_SERIES_ATTEMPT_COUNT
    """The attempt of the first result behind those strikes that was wrong, or was discarded."""

    @property
    def last_strike_attempt(self) -> int:
        """The newest attempt that cannot give another strike, or -1 before the first strike."""
        return -1 if self.evidence is None else self.strikes.attempt_number

    @property
    def series_end(self) -> int:
        """A steady attacker must get its last strike for work of an earlier attempt."""
        return self.series_start + MAX_SERIES_ATTEMPT_COUNT

    @property
    def retest_end(self) -> int:
        """A suspension does not begin before this attempt."""
        return self.last_strike_attempt + 1 + RETEST_ATTEMPT_COUNT


def add_strike(
    record: WorkerRecord,
    evidence: Evidence,
    work_attempt: int,
    last_task_attempt: int,
    newest_attempt: int,
    is_admitted: bool = False,
) -> WorkerRecord:
    """Count a wrong result of attempt `work_attempt`. The caller then tells the worker."""
    if work_attempt <= record.last_strike_attempt or is_eviction_decided(record):
        return record
    last_task_attempt = max(work_attempt, last_task_attempt)
    covered_attempt = max(work_attempt + MIN_COVERED_ATTEMPT_COUNT - 1, last_task_attempt)
    strikes = record.strikes.add_one(covered_attempt, STRIKE_DECAY_ATTEMPTS)
    consecutive_count = record.consecutive_strike_count + 1
    admitted_attempts = record.admitted_strike_attempts + (work_attempt,) * is_admitted
    admitted_count = len(admitted_attempts)
    series_count = max(1, record.series_strike_count)
    if consecutive_count == 1:  # Consecutive strikes can have one cause.
        series_count = 1 + record.series_strike_count * (work_attempt < record.retest_end)
    # A worker that repeats its first result passes one share at its start, and at each restart.
    previous_count = record.longest_strike_count * (series_count > 1)
    longest_count = max(consecutive_count, previous_count)
    unbroken_count = max(longest_count + (series_count > 1), admitted_count)
    score, threshold = strikes.value, MAX_STRIKE_SCORE
    if record.probation_end and (work_attempt < record.probation_end or unbroken_count > 1):
        score, threshold = 2, 1
    elif unbroken_count > MAX_CONSECUTIVE_STRIKE_COUNT:
        score, threshold = unbroken_count, MAX_CONSECUTIVE_STRIKE_COUNT
    elif series_count > MAX_SERIES_STRIKE_COUNT:
        score, threshold = series_count, MAX_SERIES_STRIKE_COUNT
    first = record.evidence if record.evidence and max(score, unbroken_count) > 1 else evidence
    probation_end = max(covered_attempt, newest_attempt) + PROBATION_ATTEMPT_COUNT
    had_backoff = _has_earlier_backoff(record, work_attempt, newest_attempt)
    failed = _start_backoff(record, newest_attempt)
    if consecutive_count > 1 and not is_admitted:
        # The same fault has continued into a share for which no step waited.
        failed = msgspec.structs.replace(failed, failures=record.failures)
    is_continued = unbroken_count > 1 or work_attempt < record.series_end
    # If only admitted work is wrong, a shadow share would only delay its next test.
    is_repeated = is_admitted and admitted_count > max(1, previous_count) and not had_backoff
    # Each strike before a backoff costs the steps time, so a series must not share one backoff.
    factor = 1 if had_backoff else max(admitted_count, series_count)
    backoff_count = factor * _get_backoff_count(failed.failures)
    backoff_end = max(record.backoff_end, newest_attempt + backoff_count)
    return msgspec.structs.replace(
        failed,
        backoff_end=backoff_end,
        strike_backoff_end=backoff_end,
        needs_shadow_share=record.needs_shadow_share or not is_repeated,
        needs_retest=False,
        series_strike_count=series_count,
        longest_strike_count=longest_count,
        admitted_strike_attempts=admitted_attempts,
        series_start=record.series_start if is_continued else work_attempt,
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


def _has_earlier_backoff(record: WorkerRecord, work_attempt: int, newest_attempt: int) -> bool:
    """A strike postpones no running backoff, except for a failure that its own work caused."""
    number = work_attempt if work_attempt < record.retest_end else newest_attempt
    if record.backoff_start <= number < record.strike_backoff_end:
        return True
    return record.failures.attempt_number < work_attempt and is_in_backoff(record, work_attempt)


def confirm_share(record: WorkerRecord, confirmed_attempt: int) -> WorkerRecord:
    """A share of `confirmed_attempt` was correct. That lowers no score."""
    if confirmed_attempt <= record.last_strike_attempt:
        return record
    is_over = confirmed_attempt >= record.probation_end and not record.admitted_strike_attempts
    probation_end = 0 if is_over else record.probation_end
    return msgspec.structs.replace(record, consecutive_strike_count=0, probation_end=probation_end)


def confirm_admitted_share(record: WorkerRecord, confirmed_attempt: int) -> WorkerRecord:
    """All admitted work of `confirmed_attempt` was correct, which interrupts its strikes."""
    later = tuple(item for item in record.admitted_strike_attempts if item >= confirmed_attempt)
    record = msgspec.structs.replace(record, admitted_strike_attempts=later)
    return confirm_share(_advance_backoff(record), confirmed_attempt)


def _advance_backoff(record: WorkerRecord) -> WorkerRecord:
    """Let the backoff follow the retest, unless admitted work must be tested for longer."""
    if record.probation_end or record.admitted_strike_attempts:
        return record
    backoff_start = min(record.backoff_start, record.retest_end)
    return msgspec.structs.replace(record, backoff_start=backoff_start)


def suspend_worker(record: WorkerRecord) -> WorkerRecord:
    """Replace the probation with a backoff that is at least as long."""
    if not record.probation_end:
        return record
    suspended = msgspec.structs.replace(
        record,
        probation_end=0,
        suspension_end=record.probation_end,
        backoff_end=max(record.backoff_end, record.probation_end),
    )
    return _advance_backoff(suspended)


def extend_strike(record: WorkerRecord, last_task_attempt: int) -> WorkerRecord:
    """The worker can get tasks between a strike and its self-test, and they give no new strike."""
    number = max(record.strikes.attempt_number, last_task_attempt)
    return msgspec.structs.replace(record, strikes=DecayingScore(record.strikes.value, number))


def record_discarded_work(record: WorkerRecord, work_attempt: int) -> WorkerRecord:
    """Late results are not examined, so they can be the first wrong ones of a series."""
    has_strike = record.consecutive_strike_count or record.admitted_strike_attempts
    if has_strike or work_attempt < record.series_end:
        return record
    return msgspec.structs.replace(record, series_start=work_attempt)


def add_failure(record: WorkerRecord, attempt_number: int) -> WorkerRecord:
    """Failures before the next shadow share have one cause, and count once."""
    if record.needs_shadow_share:
        return record
    if attempt_number == record.failures.attempt_number and attempt_number < record.backoff_start:
        return record  # This is the reassignment of the share that gave the strike.
    failed = _start_backoff(record, attempt_number)
    is_early = attempt_number <= record.last_strike_attempt + MIN_TESTED_ATTEMPT_COUNT
    if not (is_early and needs_admitted_share(record, attempt_number)):
        return failed
    # Otherwise one task error would end the tests of admitted work.
    backoff_end = record.backoff_end + _get_backoff_count(failed.failures)
    return msgspec.structs.replace(
        failed, backoff_start=record.backoff_start, backoff_end=backoff_end
    )


def _start_backoff(record: WorkerRecord, attempt_number: int) -> WorkerRecord:
    failures = record.failures.add_one(attempt_number, FAILURE_DECAY_ATTEMPTS)
    failures = DecayingScore(min(failures.value, len(BACKOFF_ATTEMPTS)), attempt_number)
    return msgspec.structs.replace(
        record,
        failures=failures,
        backoff_start=0,
        backoff_end=max(record.backoff_end, attempt_number + _get_backoff_count(failures)),
        needs_shadow_share=True,
    )


def _get_backoff_count(failures: DecayingScore) -> int:
    return BACKOFF_ATTEMPTS[round(failures.value) - 1]


def pass_shadow_share(record: WorkerRecord) -> WorkerRecord:
    return msgspec.structs.replace(
        record, needs_shadow_share=False, needs_retest=False, consecutive_strike_count=0
    )


def is_in_backoff(record: WorkerRecord, attempt_number: int) -> bool:
    return record.backoff_start <= attempt_number < record.backoff_end


def needs_admitted_share(record: WorkerRecord, attempt_number: int) -> bool:
    """Return whether the backoff waits for a test of the worker's admitted work."""
    return bool(record.admitted_strike_attempts) and attempt_number < record.backoff_start


def find_retest_deadline(record: WorkerRecord, attempt_number: int) -> int | None:
    """Return the last attempt whose strike leaves time for the others that an eviction needs.

    Return None if no retest is outstanding.
    """
    is_open = record.consecutive_strike_count or needs_admitted_share(record, attempt_number)
    if not (is_open and is_suspect(record, attempt_number)):
        return None
    strike_count = max(record.consecutive_strike_count, len(record.admitted_strike_attempts))
    reserved_count = MIN_COVERED_ATTEMPT_COUNT * (MAX_CONSECUTIVE_STRIKE_COUNT - strike_count)
    deadline = record.series_end - 1 - reserved_count
    if not record.consecutive_strike_count:
        return deadline
    # If the retest passes, the next strike must continue the series, or a whole new one must fit.
    # That holds up to the deadline after a first strike, with the two attempts for the recording.
    restart_count = MIN_COVERED_ATTEMPT_COUNT * (MAX_CONSECUTIVE_STRIKE_COUNT - 1)
    return min(deadline, max(record.retest_end, record.series_end - restart_count) - 1)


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
