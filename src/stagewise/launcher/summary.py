"""`summary.json`: the results of a local run, from its ledger and the attackers' own records."""

import itertools
import logging

import msgspec

from stagewise.coordinator.throughput import compute_goodput
from stagewise.data.errors import NoHeldOutDataError
from stagewise.deployment.errors import DeploymentError
from stagewise.deployment.ledger.quorum_read import open_ledger
from stagewise.deployment.run_directory import RunDirectory
from stagewise.launcher.attackers import read_attack_plan, read_first_attack
from stagewise.launcher.traffic import read_traffic_totals
from stagewise.protocol.records import Commit
from stagewise.protocol.status import StepSummary
from stagewise.storage.checkpoints import summarize_steps
from stagewise.storage.ledger_state import LedgerState

logger = logging.getLogger(__name__)

MAX_VALIDATION_THREAD_COUNT = 4


class WorkerSummary(msgspec.Struct, frozen=True):
    """One enrolled worker."""

    id: int
    stage_index: int
    attack: str | None
    first_attack_step: int | None
    evicted_step: int | None
    attempts_to_evict: int | None
    """Includes refused and open attempts. The attempt of the first attack counts as 1."""


class Summary(msgspec.Struct, frozen=True):
    """The whole run, across all its launches."""

    committed_step_count: int
    goodput: float | None
    """Committed microbatches per second, from the first commit to the last."""
    step_seconds: list[float]
    """By step, the time since the previous commit. For step 0, the duration of its attempt."""
    losses: list[float | None]
    """None for a step without a counted token."""
    validation_loss: float | None
    stage_hashes: list[str]
    dropped_microbatch_count: int
    """Microbatches that a committed step planned and did not admit."""
    workers: list[WorkerSummary]
    format_version: int = 1
    verifier_sent_bytes_per_step: float | None = None
    worker_sent_bytes_per_step: float | None = None
    worker_received_bytes_per_step: float | None = None
    verifier_received_bytes_per_step: float | None = None
    relay_sent_bytes_per_step: float | None = None
    """These five are means for one node and one committed step, without the start-up."""


def create_summary(run_directory: RunDirectory) -> Summary:
    """Summarize a run whose nodes have stopped."""
    with open_ledger(run_directory) as ledger:
        state, summaries = (
            ledger.state,
            summarize_steps(ledger.iterate_entries(), _summarize_commit),
        )
    steps = [step for step, _ in summaries]
    step_seconds = [sum(step.phase_seconds.values()) for step in steps[:1]]
    step_seconds += [end.unix_time - start.unix_time for start, end in itertools.pairwise(steps)]
    traffic = read_traffic_totals(run_directory)
    return Summary(
        committed_step_count=state.committed_step_count,
        goodput=compute_goodput(steps),
        step_seconds=step_seconds,
        losses=[step.loss for step in steps],
        validation_loss=_compute_validation_loss(run_directory) if steps else None,
        stage_hashes=[stage.weights_hash for stage in state.stages if stage],
        dropped_microbatch_count=sum(dropped_count for _, dropped_count in summaries),
        workers=_summarize_workers(run_directory, state),
        verifier_sent_bytes_per_step=traffic.compute_bytes_per_step("verifier_sent"),
        verifier_received_bytes_per_step=traffic.compute_bytes_per_step("verifier_received"),
        relay_sent_bytes_per_step=traffic.compute_bytes_per_step("relay_sent"),
        worker_sent_bytes_per_step=traffic.compute_bytes_per_step("worker_sent"),
        worker_received_bytes_per_step=traffic.compute_bytes_per_step("worker_received"),
    )


def _summarize_commit(commit: Commit) -> tuple[StepSummary, int]:
    """Return the step, and the number of microbatches that it did not admit."""
    step = StepSummary(
        commit.attempt.step,
        commit.loss,
        commit.admitted_count,
        commit.unix_time,
        commit.phase_seconds,
    )
    return step, commit.planned_count - commit.admitted_count


def _compute_validation_loss(run_directory: RunDirectory) -> float | None:
    import torch

    from stagewise.deployment.committed_model import open_committed_model

    # On a busy machine, threads that wait for each other are many times slower than a few.
    torch.set_num_threads(min(torch.get_num_threads(), MAX_VALIDATION_THREAD_COUNT))
    if run_directory.read_config().data.validation_fraction == 0:
        return None
    try:
        with open_committed_model(run_directory) as model:
            return model.compute_validation_loss()
    except (DeploymentError, NoHeldOutDataError) as error:
        logger.warning("The summary has no validation loss: %s", error)
        return None


def _summarize_workers(run_directory: RunDirectory, state: LedgerState) -> list[WorkerSummary]:
    attacks = read_attack_plan(run_directory).attacks
    summaries = []
    for worker_id, worker in sorted(state.workers.items()):
        # The launcher uses the name of each of its workers as the invitation ID.
        attack = attacks.get(worker.invitation_id)
        first = read_first_attack(run_directory, worker.invitation_id) if attack else None
        eviction = state.evictions.get(worker_id)
        summaries.append(
            WorkerSummary(
                id=worker_id,
                stage_index=worker.stage_index,
                attack=attack,
                first_attack_step=first.step if first else None,
                evicted_step=eviction.step if eviction else None,
                attempts_to_evict=(
                    eviction.last_attempt_number - first.attempt_number + 1
                    if eviction and first
                    else None
                ),
            )
        )
    return summaries
