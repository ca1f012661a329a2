"""Runs attack cases and measures their outcome.

Cases with the same settings share their attack-free steps: the harness runs those once, and each
case continues in a forked copy.
"""

import multiprocessing
from collections.abc import Iterator, Sequence

import msgspec

from stagewise.adversaries.backdoor import measure_payload_probabilities
from stagewise.testing.harness.cases import Case
from stagewise.testing.harness.report import WorkerRecord
from stagewise.testing.harness.run import Harness, StallError

TRAILING_ATTEMPT_COUNT = 3
"""A case continues this long after its last eviction, to expose blame that arrives late."""
MAX_ATTEMPTS_PER_STEP = 3
VALIDATION_SAMPLE_COUNT = 512

_inherited_harness: Harness
"""Set in each forked child."""


class CaseResult(msgspec.Struct):
    """The outcome of one case. Counts cover the attempts after the attack-free steps."""

    case: Case
    seed: int
    attackers: list[WorkerRecord]
    false_evictions: list[WorkerRecord]
    attempt_count: int
    step_count: int
    max_consecutive_refusal_count: int
    stall: str | None
    goodput: float
    """Committed microbatches per second of virtual time."""
    false_strikes: list[WorkerRecord] = []
    validation_loss: float | None = None
    payload_probability: float | None = None
    """The mean probability of the backdoor's payload after its trigger."""

    @property
    def attempts_to_evict(self) -> list[int]:
        counts = (record.attempts_to_evict for record in self.attackers)
        return [count for count in counts if count is not None]

    @property
    def corrupted_count(self) -> int:
        """The altered microbatches and weight gradients that were committed."""
        return sum(
            record.corrupted_microbatch_count + record.corrupted_upload_count
            for record in self.attackers
        )


def run_case(harness: Harness, case: Case) -> CaseResult:
    """Start the attacks of `case` in the next step, and run until the case ends."""
    totals = harness.totals
    harness.run_until(lambda: True)
    first_step, first_attempt = totals.step_count, totals.attempt_count
    committed_count, start_time = totals.committed_by_kind.total(), harness.virtual_seconds
    harness.add_attacks([f"{attack},start_step={first_step}" for attack in case.attacks])
    stall = None
    try:
        if case.stops_early:
            _run_until_evicted(harness, first_attempt + case.attempt_limit)
        else:
            max_refusal_count = (MAX_ATTEMPTS_PER_STEP - 1) * case.attempt_limit
            harness.run_steps(first_step + case.attempt_limit, max_refusal_count)
    except StallError as error:
        stall = str(error)
    records = harness.get_worker_records()
    committed_count = totals.committed_by_kind.total() - committed_count
    result = CaseResult(
        case,
        harness.config.training.seed,
        [record for record in records if record.attack],
        [record for record in records if record.is_false_eviction],
        totals.attempt_count - first_attempt,
        totals.step_count - first_step,
        totals.max_consecutive_refusal_count,
        stall,
        committed_count / (harness.virtual_seconds - start_time),
        [record for record in records if record.false_strike],
    )
    if totals.step_count:
        samples = harness.workload.get_validation_samples(VALIDATION_SAMPLE_COUNT)
        probabilities = measure_payload_probabilities(
            harness.config.model, harness.rebuild_weights(), samples, case.trigger
        )
        result.payload_probability = probabilities.mean().item()
        result.validation_loss = harness.compute_validation_loss()
    return result


def _run_until_evicted(harness: Harness, max_attempt_count: int) -> None:
    totals, trailing_count = harness.totals, 0
    while trailing_count <= TRAILING_ATTEMPT_COUNT and totals.attempt_count < max_attempt_count:
        harness.run_attempt()
        attackers = [record for record in harness.get_worker_records() if record.attack]
        trailing_count += bool(attackers) and all(record.evidence for record in attackers)


def _inherit_harness(harness: Harness) -> None:
    global _inherited_harness
    _inherited_harness = harness


def _run_inherited_case(case: Case) -> CaseResult:
    return run_case(_inherited_harness, case)


def run_forked_cases(
    harness: Harness, cases: Sequence[Case], process_count: int = 1
) -> Iterator[CaseResult]:
    """Run each case on its own copy of `harness`, and yield the results as they finish."""
    context = multiprocessing.get_context("fork")
    with context.Pool(process_count, _inherit_harness, (harness,), maxtasksperchild=1) as pool:
        yield from pool.imap_unordered(_run_inherited_case, cases)
