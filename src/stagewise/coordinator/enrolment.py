"""Turns applications into identities, and draws each worker's stage. Pure."""

import random
from collections.abc import Iterable

from stagewise.protocol.records import WorkerIdentity
from stagewise.protocol.trusted import Application
from stagewise.storage.ledger_state import LedgerState

MAX_ENROLMENT_SIZE = 1024
DRAW_KEY_BITS = 32


def create_identities(
    applications: Iterable[Application],
    ledger: LedgerState,
    generator: random.Random,
) -> tuple[WorkerIdentity, ...]:
    """Return identities for the applications whose key and invitation are both unused.

    A worker cannot choose its stage. It gets the one that its invitation names, or else a random
    one of those at which the fewest have enrolled. Slow, absent, moved and evicted workers count
    too, or they could direct their allies to a stage.
    """
    sizes = [ledger.enrolment_counts.get(index, 0) for index in range(len(ledger.stages))]
    identities: dict[bytes, WorkerIdentity] = {}
    invitation_ids = set()
    # A restored run has an epoch that no lost history used, as an epoch or as a worker ID.
    last_id = max((*ledger.workers, *ledger.carried_evictions), default=-1)
    first_id = max(last_id + 1, ledger.epoch if ledger.is_restored else 0)
    for application in applications:
        key, invitation_id = application.public_key, application.invitation_id
        if key in ledger.workers_by_key or key in ledger.revoked_keys or key in identities:
            continue
        if invitation_id in ledger.used_invitation_ids or invitation_id in invitation_ids:
            continue
        stage_index = application.stage_index
        if stage_index is None or not 0 <= stage_index < len(sizes):
            smallest = min(sizes)
            stage_index = generator.choice([i for i, size in enumerate(sizes) if size == smallest])
        is_pinned = stage_index == application.stage_index
        sizes[stage_index] += 1
        invitation_ids.add(invitation_id)
        worker_id = first_id + len(identities)
        draw_key = 0 if is_pinned else generator.getrandbits(DRAW_KEY_BITS)
        identities[key] = WorkerIdentity(
            worker_id, stage_index, key, invitation_id, application.name, is_pinned, draw_key
        )
        if len(identities) == MAX_ENROLMENT_SIZE:
            break
    return tuple(identities.values())


def list_unpinned_workers(
    applications: Iterable[Application], ledger: LedgerState
) -> tuple[int, ...]:
    """Return the ID of each pinned worker whose own invitation turns out to name no stage."""
    return tuple(
        worker.worker_id
        for application in applications
        if (worker := ledger.workers_by_key.get(application.public_key))
        and worker.needs_unpinning(application.invitation_id, application.stage_index)
    )


def bind_invitations(applications: Iterable[Application], ledger: LedgerState) -> dict[str, int]:
    """Return the worker ID for each unused invitation that an eligible key has presented."""
    return {
        application.invitation_id: worker.worker_id
        for application in applications
        if (worker := ledger.workers_by_key.get(application.public_key))
        and worker.worker_id not in ledger.evictions
        and application.invitation_id not in ledger.used_invitation_ids
    }
