"""The number of workers that each stage needs before a run's first attempt. Pure."""

from stagewise.config import RunConfig
from stagewise.storage.ledger_contents import LedgerContents

MAX_AUTO_START_COUNT = 15
"""If a tenth of a run is hostile, fewer than 4 in 100,000 stages of this size have a hostile
majority. Of the stages that start with two workers, 1 in 100 has only attackers."""


def compute_start_count(config: RunConfig, ledger: LedgerContents) -> int:
    """Apply `scheduling.min_workers_per_stage`.

    "auto" adds no wait in a later phase, which has its predecessor's members, or if the operator
    trusts a number of workers with `verification.min_live_workers`.
    """
    scheduling = config.scheduling
    values = {scheduling.min_workers_per_stage, config.verification.min_live_workers}
    if values != {"auto"} or ledger.inherited_members:
        return scheduling.min_worker_count
    invitation_count = sum(
        key not in ledger.revoked_invitation_ids
        for batch in ledger.invitation_batches.values()
        for key in batch.invitation_ids
    )
    return max(1, min(invitation_count // (2 * config.model.stage_count), MAX_AUTO_START_COUNT))
