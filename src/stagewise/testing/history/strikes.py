"""P7 and P8: compares the strikes that workers were told of with the attacks and the ledger."""

import itertools
from collections import defaultdict
from collections.abc import Iterator

from stagewise.detection.worker_record import WorkerRecord, decode_record
from stagewise.protocol.records import Strikes
from stagewise.testing.history.events import (
    DetectorLoaded,
    Digest,
    ResultSent,
    StrikeReceived,
    TaskReceived,
    TrueResultsComputed,
)
from stagewise.testing.history.history import History, is_delivery_attack
from stagewise.verifier.audits.gross_results import GROSS_UPLOAD_DETAIL


def check_strikes(history: History) -> Iterator[str]:
    """A worker that sends only honest results gets no strike, whatever the others send."""
    attacking_names, contradicted_names = set(), _collect_contradicted_names(history)
    forgery_indices = _find_first_forged_uploads(history)
    for index, event in enumerate(history.events):
        if isinstance(event, TaskReceived) and (attack := history.attacks.get(event.node)):
            if event.attempt.step >= attack.start_step and not is_delivery_attack(attack):
                attacking_names.add(event.node)
        elif isinstance(event, StrikeReceived):
            # A gross upload needs no vote, so no peer's digest may exist.
            has_forged = forgery_indices.get(event.node, index) < index
            is_gross = event.detail == GROSS_UPLOAD_DETAIL and has_forged
            is_wrong = is_gross or event.node in contradicted_names
            if not (is_wrong and event.node in attacking_names):
                yield f"{event.node} sent only honest results, and got a strike: {event.detail}"


def _find_first_forged_uploads(history: History) -> dict[str, int]:
    """Return by worker the event index of its first upload that is wrong, or whose share is."""
    true_outputs = defaultdict[tuple[str, int], set[Digest]](set)
    forged_shares, indices = set[tuple[str, int]](), dict[str, int]()
    for index, event in enumerate(history.events):
        if isinstance(event, TrueResultsComputed):
            true_outputs[event.node, event.attempt_number].update(event.outputs)
        elif isinstance(event, ResultSent) and event.kind in ("forward", "backward", "upload"):
            share = event.node, event.attempt.number
            if share in true_outputs and not true_outputs[share].issuperset(event.outputs):
                forged_shares.add(share)
            if event.kind == "upload" and share in forged_shares:
                indices.setdefault(event.node, index)
    return indices


def _collect_contradicted_names(history: History) -> set[str]:
    """Return the workers with a digest that differs from an honest worker's, or from their own."""
    return {
        name
        for result_id, votes in history.votes.items()
        for digest, other in itertools.permutations(votes, 2)
        for name in votes[digest]
        if name in votes[other] or history.is_refuted(result_id, digest)
    }


def check_strike_durability(history: History) -> Iterator[str]:
    """A strike that a worker was told of is durable, and its next strike adds to it."""
    records = _collect_worker_records(history)
    durable = {
        (name, item.evidence.detail)
        for name, items in records.items()
        for item in items
        if item.evidence
    }
    # A strike can reach an attempt's stored detector state before it gets a record of its own.
    for load in history.select_events(DetectorLoaded):
        if any(load.state_hash in hashes.values() for hashes in history.timeline.detector_hashes):
            durable.update((history.names[key], detail) for key, detail in load.strikes)
    for event in history.select_events(StrikeReceived):
        if (event.node, event.detail) not in durable:
            yield f"{event.node} was told of a strike that the ledger lacks: {event.detail}"
    for name, items in records.items():
        for old, new in itertools.pairwise(items):
            earlier, later = old.strike_attempts, new.strike_attempts
            is_added = len(later) > len(earlier) or new.evidence == old.evidence
            if later[: len(earlier)] != earlier or not is_added:
                yield f"{name} lost a strike between those of attempts {earlier} and {later}"


def _collect_worker_records(history: History) -> defaultdict[str, list[WorkerRecord]]:
    records = defaultdict(list)
    for record in history.records:
        for worker_id, data in record.records.items() if isinstance(record, Strikes) else ():
            records[history.names[worker_id]].append(decode_record(data))
    return records
