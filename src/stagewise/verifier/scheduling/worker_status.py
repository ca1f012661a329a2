"""Translates the scheduler's view of a worker into the terms of the run's status."""

from stagewise.detection.worker_states import State, has_recent_strike
from stagewise.protocol.status import WorkerState
from stagewise.verifier.scheduling.link import WorkerLink
from stagewise.verifier.scheduling.pool import WorkerPool


def describe_worker(
    link: WorkerLink, pool: WorkerPool, replica_hash: str
) -> tuple[WorkerState, int, str]:
    """Return the `state`, `strike_count` and `idle_reason` of a `WorkerReport`.

    The dashboard shows the reason to anyone, so it contains no text from the worker.
    """
    record, number = pool.detector.get_record(link.worker_id), pool.detector.attempt_number
    state, count = (
        pool.detector.get_state(link.worker_id),
        pool.detector.count_strikes(link.worker_id),
    )
    if link.is_silent:
        return "offline", count, f"It has not answered for {link.waited_seconds:.0f} s."
    if replica_hash not in link.replica_hashes:
        return "downloading", count, "It does not have the current weights yet."
    if link.worker_id in pool.selection.links:
        return "active", count, ""
    if link.is_draining:
        return "shadow", count, "It is leaving the run."
    if link.is_overdue:
        return "unverified", count, "It has not finished a task whose deadline has passed."
    cause = (
        "A result was wrong" if has_recent_strike(record, number) else "A task failed or was late"
    )
    if state is State.UNVERIFIED:
        return "unverified", count, f"{cause}, so it must first pass a test task."
    if state is State.BACKOFF:
        wait_count = record.backoff_end - number
        return (
            "unverified",
            count,
            f"After a failed or late task, it waits for {wait_count} more attempts.",
        )
    return (
        "shadow",
        count,
        "The step needs no more workers, and those with faster links come first.",
    )
