"""P7 and P8: compares the strikes that workers were told of with the attacks and the ledger."""

import itertools
from collections import defaultdict
from collections.abc import Iterator

import msgspec

from stagewise.detection.eviction_policy import STRIKE_DECAY_ATTEMPTS, WorkerRecord
from stagewise.protocol.records import Strikes
from stagewise.testing.history.events import DetectorLoaded, StrikeReceived, TaskReceived
from stagewise.testing.history.history import History, is_delivery_attack

_SCORE_TOLERANCE = 1e-6


def check_strikes(history: History) -> Iterator[str]:
    """A worker that sends only honest results gets no strike, whatever the others send."""
    attacking_names = set()
    for event in history.events:
        if isinstance(event, TaskReceived) and (attack := history.attacks.get(event.node)):
            if event.attempt.step >= attack.start_step and not is_delivery_attack(attack):
                attacking_names.add(event.node)
        elif isinstance(event, StrikeReceived) and event.node not in attacking_names:
            yield f"{event.node} sent only honest results, and got a strike: {event.detail}"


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
            attempt_count = new.strikes.attempt_number - old.strikes.attempt_number
            is_new = new.evidence != old.evidence
            expected = old.strikes.value + is_new - attempt_count / STRIKE_DECAY_ATTEMPTS
            if new.strikes.value < expected - _SCORE_TOLERANCE:
                yield f"{name} lost a strike between {old.strikes} and {new.strikes}"


def _collect_worker_records(history: History) -> defaultdict[str, list[WorkerRecord]]:
    records = defaultdict(list)
    for record in history.records:
        for worker_id, data in record.records.items() if isinstance(record, Strikes) else ():
            records[history.names[worker_id]].append(
                msgspec.msgpack.decode(data, type=WorkerRecord)
            )
    return records
