"""Decides whether the best reachable ledger has every record that was reported. Pure.

Elections and commands both ask two questions. `has_complete_copy` rules out the loss of one
machine's disks, from the copies alone. `describe_missing_evidence` covers the loss of a whole
quorum, which is two machines, or the only machine of a run that has grown since. Such disks are,
byte for byte, those of a power loss, so the evidence must come from outside them.
"""

from collections.abc import Callable, Collection, Mapping, Sequence
from typing import NamedTuple

from stagewise.protocol.storage import CoordinatorStatus, LedgerPosition
from stagewise.storage.ledger_state import LedgerState
from stagewise.storage.quorum import DiskReport, Quorum
from stagewise.storage.receipts import is_position_required

MISSING_EVIDENCE_PREFIX = "the verifiers have restarted, perhaps with old disks"


class OutsideEvidence(NamedTuple):
    """The caller checks that the ledger includes each of these positions."""

    operator_position: LedgerPosition | None = None
    worker_positions: Collection[tuple[str, LedgerPosition]] = ()
    """Each with the ID of its worker's invitation."""
    coordinators: Sequence[CoordinatorStatus] = ()
    has_independent_etcd: bool = False
    """An etcd on other machines than the nodes has the last confirmed record."""


def has_complete_copy(
    quorum: Quorum, replies: Mapping[str, DiskReport], has_witness: Callable[[set[str]], bool]
) -> bool:
    """Return whether `replies` or a witness has each record, even if one machine's disks are old.

    `has_witness` returns whether a further copy is independent of the given mirrors.
    """
    return not quorum.can_confirm(set(quorum.names).difference(replies)) and all(
        map(has_witness, quorum.list_critical_sets(replies))
    )


def has_current_copy(quorum: Quorum, replies: Mapping[str, DiskReport]) -> bool:
    """Return whether each quorum includes a mirror that has kept running, and was not replaced."""
    current_names = {name for name, reply in replies.items() if reply.is_current}
    is_bypassed = quorum.can_confirm(set(quorum.names) - current_names)
    return not (is_bypassed or quorum.may_hide_replacement(replies))


def has_receipts(state: LedgerState, evidence: OutsideEvidence) -> bool:
    """Return whether the operator or most recent workers have presented a receipt.

    A majority includes an honest worker, and hostile ones cannot withhold it.
    """
    position = evidence.operator_position
    # Records of a later restore say nothing about this ledger. An abandoned restore has none.
    if position is not None and (position.history_id <= state.history_id or not position.length):
        return True
    presented_count, required_count = _count_workers(state, evidence)
    return presented_count >= required_count


def describe_missing_evidence(state: LedgerState, evidence: OutsideEvidence) -> str | None:
    """Return why `state` may be outdated, given that `has_current_copy` is false."""
    # Nobody has a receipt of a new or restored ledger, or of one from before release 0.5.0.
    if not state.topology.locations or state.needs_unused_epoch:
        return None
    is_remembered = len(evidence.coordinators) >= max(1, len(state.topology.coordinator_hosts))
    is_remembered &= all(status.is_current for status in evidence.coordinators)
    if is_remembered or evidence.has_independent_etcd or has_receipts(state, evidence):
        return None
    presented_count, required_count = _count_workers(state, evidence)
    return (
        f"{MISSING_EVIDENCE_PREFIX}. Their {state.committed_step_count:,} committed steps count "
        f"as the last ones once {required_count:,} of the recent workers have presented a receipt "
        f"({presented_count:,} have), or the directory of `stagewise init` has"
    )


def _count_workers(state: LedgerState, evidence: OutsideEvidence) -> tuple[int, int]:
    """Return how many recent workers have presented a receipt, and how many must."""
    recent_ids = set(state.last_worker_ids or state.workers).difference(state.evictions)
    worker_ids = state.get_invitation_workers()
    presented_ids = {
        worker_ids.get(invitation_id)
        for invitation_id, position in evidence.worker_positions
        if is_position_required(position, state)
    }
    return len(recent_ids & presented_ids), len(recent_ids) // 2 + 1
