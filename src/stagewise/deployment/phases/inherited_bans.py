"""The bans that a hand-over has copied to a next phase, and that a restore can have discarded."""

import logging

from msgspec.structs import replace

from stagewise.config import ModelConfig
from stagewise.deployment.access.exclusions import (
    Exclusions,
    collect_stored_bans,
    describe_conflicts,
    get_exclusions,
)
from stagewise.deployment.phases.predecessor import Predecessor
from stagewise.deployment.run_directory import RunDirectory
from stagewise.protocol.inheritance import decode_inheritance
from stagewise.protocol.records import Genesis
from stagewise.storage.ledger_state import LedgerState

logger = logging.getLogger(__name__)


def list_inherited_exclusions(predecessor: Predecessor) -> list[Exclusions]:
    """Return the bans in `predecessor`. They name no run."""
    model, exclusions = ModelConfig(stage_count=predecessor.stage_count), []
    for inheritance in predecessor.list_inheritances():
        (state := LedgerState()).apply(Genesis("", model, inheritance))
        history_id = decode_inheritance(inheritance).history_id
        exclusions.append(replace(get_exclusions(state), history_id=history_id))
    return exclusions


def add_missing_bans(state: LedgerState, source: RunDirectory, predecessor: Predecessor) -> None:
    """Apply the bans of `source` and `predecessor` to `state`, which then matches no ledger.

    The ledger of an ended run accepts no ban, so `repeat_exclusions` cannot add those that its
    restore has missed.
    """
    if not state.is_restored:
        return
    bans = collect_stored_bans(source, state)
    for exclusions in list_inherited_exclusions(predecessor):
        bans.add_exclusions(exclusions)
    succession, state.succession = state.succession, None
    for record in bans.list_missing_records(state):
        state.apply(record)
    state.succession = succession
    for description in describe_conflicts(state.list_conflicting_workers()):
        logger.warning("Warning: %s Do so in the new phase.", description)
