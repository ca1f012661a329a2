"""Every small combination of replies, with one failed disk, gives the reported record or fails."""

import asyncio
import dataclasses
import itertools

import pytest

from stagewise.config import ClusterConfig, ModelConfig
from stagewise.deployment.ledger.ledger_copies import LedgerCopy
from stagewise.deployment.ledger.quorum_read import LedgerView
from stagewise.protocol.records import Epoch, Genesis, Pause
from stagewise.protocol.storage import CoordinatorStatus
from stagewise.protocol.topology import NodeLocation
from stagewise.storage.entry import create_entry
from stagewise.storage.ledger_state import LedgerState

RECORDS = [Genesis("run", ModelConfig()), Epoch(1, "coordinator-0"), *[Pause(True)] * 3]
# (confirmed length, length) of a node, after the last record was reported.
CONFIRMED, UNCONFIRMED, LAGGING, OLD, EMPTY = (5, 5), (3, 5), (4, 4), (2, 2), (0, 0)


def create_copy(records, name, confirmed_length, length):
    state, entries = LedgerState(), []
    for index, record in enumerate(records[:length]):
        previous_hash = entries[-1].hash if entries else ""
        epoch = sum(isinstance(item, Epoch) for item in records[: index + 1])
        entries.append(create_entry(index, epoch, previous_hash, record))
        if index < confirmed_length:
            state.apply(record, entries[-1].hash)

    async def read_batch(start):
        return [entry.data for entry in entries[start:]]

    return LedgerCopy(name, state, entries[confirmed_length:], read_batch)


def read_length(runner, disks, records=RECORDS, configured_count=None):
    """`disks` has the coordinator first, and None for a missing node. None means a failure."""
    names = ["coordinator-0", *(f"verifier-{index}" for index in range(len(disks) - 1))]
    coordinator, *verifiers = (f"{name}.invalid:1" for name in names)
    cluster = ClusterConfig(coordinators=(coordinator,), verifiers=(*verifiers[:configured_count],))
    copies = [
        create_copy(records, name, *disk) for name, disk in zip(names, disks, strict=True) if disk
    ]
    ledger = LedgerView(runner, cluster, copies, {})
    return None if ledger.describe_uncertainty() else ledger.state.length


@pytest.mark.parametrize("verifier_count", range(1, 6))
def test_reported_record_is_never_missing(verifier_count):
    majority = verifier_count // 2 + 1
    intact = [CONFIRMED, *[UNCONFIRMED] * majority, *[LAGGING] * (verifier_count - majority)]
    with asyncio.Runner() as runner:
        for index, failed in itertools.product(range(len(intact)), (LAGGING, OLD, EMPTY)):
            disks = [*intact[:index], failed, *intact[index + 1 :]]
            # Without the coordinator's copy, a bare majority looks like that of a failed append.
            is_unwitnessed = index == 0 and verifier_count in (3, 5)
            expected_length = None if is_unwitnessed else len(RECORDS)
            assert verifier_count == 1 or read_length(runner, disks) == expected_length
            for reachable in itertools.product(*((disk, None) for disk in disks)):
                assert read_length(runner, reachable) in (None, len(RECORDS)), reachable


@pytest.mark.parametrize(
    ("is_current", "needs_receipts", "is_certain"),
    [(True, True, True), (False, False, True), (False, True, False)],
)
def test_entry_that_reached_only_a_minority_is_left_out(is_current, needs_receipts, is_certain):
    """In a deployment, a restarted verifier may have had the entry when a command read it."""
    cluster = ClusterConfig(coordinators=("z:1",), verifiers=("a:1", "b:1", "c:1"))
    copies = [create_copy(RECORDS, name, 4, 5) for name in ("coordinator-0", "verifier-0")]
    copies += [
        dataclasses.replace(create_copy(RECORDS, name, *LAGGING), is_current=is_current)
        for name in ("verifier-1", "verifier-2")
    ]
    with asyncio.Runner() as runner:
        ledger = LedgerView(runner, cluster, copies, {}, needs_receipts=needs_receipts)
        assert (ledger.state.length, ledger.describe_uncertainty() is None) == (4, is_certain)


@pytest.mark.parametrize(("old_count", "new_count"), [(1, 3), (2, 3), (3, 4), (2, 5), (3, 5)])
def test_run_file_without_the_added_verifiers_misses_no_reported_record(old_count, new_count):
    addresses = tuple(f"verifier-{index}.invalid:1" for index in range(new_count))
    epochs = [
        Epoch(epoch, "coordinator-0", verifiers=addresses[:count])
        for epoch, count in enumerate((old_count, new_count), 1)
    ]
    records = [RECORDS[0], *epochs, *RECORDS[3:]]
    # The last verifiers of each membership form its majority, so the two overlap least.
    intact = [CONFIRMED] + [
        UNCONFIRMED if index >= (new_count - 1) // 2 else (2, 2 + (index >= (old_count - 1) // 2))
        for index in range(new_count)
    ]
    with asyncio.Runner() as runner:
        assert read_length(runner, intact, records, old_count) == len(records)
        for index, failed in itertools.product(range(len(intact)), (OLD, EMPTY)):
            disks = [*intact[:index], failed, *intact[index + 1 :]]
            for reachable in itertools.product(*((disk, None) for disk in disks)):
                length = read_length(runner, reachable, records, old_count)
                assert length in (None, len(records)), reachable


@pytest.mark.parametrize("hosts", ["ab", "aab", "abb", "aabb", "aabcd"])
def test_old_disks_of_one_machine_hide_no_reported_record(hosts):
    """The coordinator is on machine `a`."""
    verifiers = tuple(f"{host}:{port}" for port, host in enumerate(hosts, 7410))
    cluster = ClusterConfig(coordinators=("a:7400",), verifiers=verifiers)
    names = [f"verifier-{index}" for index in range(len(hosts))]
    old_names = tuple(name for name, host in zip(names, hosts, strict=True) if host == "a")
    holders = {*names[: len(names) // 2], names[-1]}
    coordinator = create_copy(RECORDS, "coordinator-0", *OLD)
    copies = [dataclasses.replace(coordinator, colocated_verifiers=old_names)]
    for name in names:
        disk = OLD if name in old_names else CONFIRMED if name in holders else LAGGING
        copies.append(create_copy(RECORDS, name, *disk))
    with asyncio.Runner() as runner:
        assert LedgerView(runner, cluster, copies, {}).get_current_state().length == len(RECORDS)
        for reachable in itertools.product(*((copy, None) for copy in copies)):
            ledger = LedgerView(runner, cluster, list(filter(None, reachable)), {})
            assert ledger.describe_uncertainty() or ledger.state.length == len(RECORDS)


@pytest.mark.parametrize(("promised_epoch", "is_certain"), [(2, True), (3, False)])
def test_entry_that_a_silent_log_can_outrank_is_not_read_as_confirmed(promised_epoch, is_certain):
    """verifier-4 may have epoch 2 in place of the entry, which the leader of epoch 3 copied."""
    verifiers = tuple(f"{host}:1" for host in "abcde")
    cluster = ClusterConfig(coordinators=("f:1", "g:1"), verifiers=verifiers)
    fields = {"promised_epoch": promised_epoch, "is_current": True}
    copies = [
        dataclasses.replace(create_copy(RECORDS, f"verifier-{index}", 4, 5), **fields)
        for index in range(4)
    ]
    with asyncio.Runner() as runner:
        ledger = LedgerView(runner, cluster, copies, {})
        assert ledger.state.length == 4 + is_certain
        assert (ledger.describe_uncertainty() is None) == is_certain


def test_replaced_verifier_of_two_does_not_answer_alone():
    """The run file still has its address, and its successor holds the later records."""
    cluster = ClusterConfig(coordinators=("a:1",), verifiers=("a:2", "b:1"))
    copy = dataclasses.replace(create_copy(RECORDS, "verifier-1", *OLD), is_current=True)
    with asyncio.Runner() as runner:
        assert LedgerView(runner, cluster, [copy], {}).describe_uncertainty()


@pytest.mark.parametrize(("hosts", "indices"), [("ab", [1]), ("abcd", [0, 1]), ("abaa", [1])])
@pytest.mark.parametrize(
    ("colocated", "is_certain"), [((), True), (("verifier-1",), False), (None, False)]
)
def test_verifiers_below_a_quorum_need_a_coordinator_on_another_machine(
    hosts, indices, colocated, is_certain
):
    verifiers = tuple(f"{host}:{port}" for port, host in enumerate(hosts, 7410))
    cluster = ClusterConfig(coordinators=("e:1",), verifiers=verifiers)
    copies = [
        dataclasses.replace(create_copy(RECORDS, f"verifier-{index}", *CONFIRMED), is_current=True)
        for index in indices
    ]
    with asyncio.Runner() as runner:
        ledger = LedgerView(runner, cluster, copies, {})
        ledger.coordinators = [
            CoordinatorStatus(NodeLocation(()), True, True, colocated, 1, 1, 5, "")
        ]
        assert (ledger.describe_uncertainty() is None) == is_certain
