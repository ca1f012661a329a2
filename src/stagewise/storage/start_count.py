"""The number of workers that each stage needs before a run's first attempt. Pure."""

from collections import Counter

from stagewise.config import RunConfig
from stagewise.protocol.invitation_ids import is_chain_id
from stagewise.storage.ledger_contents import LedgerContents

MAX_AUTO_START_COUNT = 15
"""If a tenth of a run is hostile, fewer than 4 in 100,000 stages of this size have a hostile
majority. Of the stages that start with two workers, 1 in 100 has only attackers."""


def compute_start_count(config: RunConfig, ledger: LedgerContents, unix_time: float) -> int:
    """Apply `scheduling.min_workers_per_stage`.

    "auto" adds no wait in a later phase, which has its predecessor's members, or if the operator
    trusts a number of workers with `verification.min_live_workers`.
    """
    scheduling = config.scheduling
    values = {scheduling.min_workers_per_stage, config.verification.min_live_workers}
    if values != {"auto"} or ledger.inherited_members:
        return scheduling.min_worker_count
    if _lacks_batch(ledger):
        return MAX_AUTO_START_COUNT
    counts, stage_count = _count_invitations(ledger, unix_time), config.model.stage_count
    min_count = counts[None] // stage_count + min(counts[index] for index in range(stage_count))
    return max(1, min(min_count // 2, MAX_AUTO_START_COUNT))


def _lacks_batch(ledger: LedgerContents) -> bool:
    """An `invite` that reached no leader leaves a batch of unknown size outside `ledger`."""
    unlisted_ids = {worker.invitation_id for worker in ledger.workers.values()}.difference(
        *(batch.invitation_ids for batch in ledger.invitation_batches.values())
    )
    return any(map(is_chain_id, unlisted_ids))


def _count_invitations(ledger: LedgerContents, unix_time: float) -> Counter[int | None]:
    """Count those that are used or can still be used, by the stage that they name.

    A rotation has replaced every ticket key but that of the newest batch.
    """
    batches = sorted(ledger.invitation_batches.values(), key=lambda batch: batch.unix_time)
    counts = Counter[int | None]()
    for batch in batches:
        is_expired = batch.expiry_unix_time is not None and unix_time >= batch.expiry_unix_time
        is_rotated = batch.ticket_key not in (b"", batches[-1].ticket_key)
        invitation_ids = set(batch.invitation_ids) - ledger.revoked_invitation_ids
        if is_expired or is_rotated:
            invitation_ids &= ledger.used_invitation_ids
        counts[batch.stage_index] += len(invitation_ids)
    return counts
