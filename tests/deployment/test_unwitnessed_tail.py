"""A command reports an unconfirmed entry only if no election after one disk failure can lose it."""

import asyncio
import dataclasses
import itertools
import json
import shutil
import signal
from contextlib import closing, suppress

import pytest
from msgspec.structs import replace

from stagewise.config import ClusterConfig
from stagewise.deployment.control import NoLeaderError, call_leader, request_leader_state
from stagewise.deployment.errors import DeploymentError
from stagewise.deployment.ledger.quorum_read import LedgerView, read_current_state
from stagewise.deployment.ledger.reported_position import read_reported_position
from stagewise.deployment.run_directory import RunDirectory
from stagewise.protocol.base import Done
from stagewise.protocol.records import Epoch
from stagewise.protocol.status import SetPaused
from stagewise.protocol.storage import CoordinatorStatus
from stagewise.protocol.topology import NodeLocation
from stagewise.storage.files import read_confirmed_length
from stagewise.storage.quorum import Quorum
from stagewise.storage.sqlite_log import LedgerFile
from tests.cluster import invoke_command
from tests.deployment.machines import Machines, wait_until
from tests.deployment.test_quorum_read import RECORDS, create_copy
from tests.etcd import etcd_cluster  # noqa: F401

LAYOUTS = ["ab", "aa", "abc", "aab", "aaa", "abcd", "aabb", "aabc", "abcde", "aabcd", "aaabc"]
"""The machine of each verifier."""


def create_cluster(hosts, coordinator_count=1):
    return ClusterConfig(
        coordinators=tuple(f"z:{7400 + index}" for index in range(coordinator_count)),
        verifiers=tuple(f"{host}:{port}" for port, host in enumerate(hosts, 7410)),
    )


def create_mirror_copies(names, holder_names, records=RECORDS, confirmed_length=4):
    """Only `holder_names` have the entry at index 4."""
    return [
        dataclasses.replace(
            create_copy(records, name, confirmed_length, 4 + (name in holder_names)),
            is_current=True,
        )
        for name in names
    ]


def read_certain_length(cluster, copies, leader=None):
    with asyncio.Runner() as runner:
        ledger = LedgerView(runner, cluster, copies, {}, leader)
        return None if ledger.describe_uncertainty() else ledger.state.length


def list_quorum_sets(quorum):
    return [
        set(names)
        for count in range(len(quorum.names) + 1)
        for names in itertools.combinations(quorum.names, count)
        if quorum.can_confirm(names)
    ]


@pytest.mark.parametrize("hosts", LAYOUTS)
def test_entry_is_reported_exactly_if_each_electing_quorum_keeps_it(hosts):
    """With a witness that lacks the entry, any quorum elects a leader."""
    quorum = Quorum(cluster := create_cluster(hosts))
    quorum_sets = list_quorum_sets(quorum)
    for holder_names in quorum_sets:
        is_durable = all(
            (holder_names - domain) & elector_names
            for domain in quorum.list_failure_domains()
            for elector_names in quorum_sets
        )
        for names in (holder_names, quorum.names):
            length = read_certain_length(cluster, create_mirror_copies(names, holder_names))
            assert length == (5 if is_durable else None), (holder_names, names)


@pytest.mark.parametrize("hosts", ["a", *LAYOUTS])
@pytest.mark.parametrize("confirmed_length", [4, 5, 6])
def test_running_leader_decides_the_entry_on_any_quorum(hosts, confirmed_length):
    quorum = Quorum(cluster := create_cluster(hosts))
    head_hash = create_copy([*RECORDS, RECORDS[-1]], "", *[confirmed_length] * 2).state.head_hash
    leader = CoordinatorStatus(NodeLocation(()), True, True, (), 1, 1, confirmed_length, head_hash)
    for names in list_quorum_sets(quorum):
        copies = create_mirror_copies(names, names)
        assert read_certain_length(cluster, copies, leader) == min(confirmed_length, 5)


@pytest.mark.parametrize("hosts", LAYOUTS)
def test_reported_entry_is_not_omitted_after_one_machine_returns_with_old_disks(hosts):
    quorum = Quorum(cluster := create_cluster(hosts))
    log_lengths = [5] if quorum.needs_leader_first() else [4, 5]
    for holder_names, log_length in itertools.product(list_quorum_sets(quorum), log_lengths):
        coordinator = create_copy(RECORDS, "coordinator-0", 4, log_length)
        copies = create_mirror_copies(quorum.names, holder_names)
        if 5 not in (
            read_certain_length(cluster, [*copies, *item]) for item in ([], [coordinator])
        ):
            continue
        for domain in quorum.list_failure_domains():
            restarted = [
                create_copy(RECORDS, copy.name, 4, 4) if copy.name in domain else copy
                for copy in copies
            ]
            for count in range(1, len(copies) + 1):
                for reachable in itertools.combinations(restarted, count):
                    assert read_certain_length(cluster, [coordinator, *reachable]) in (5, None)


@pytest.mark.parametrize("hosts", ["a", *LAYOUTS])
def test_entry_that_a_silent_leader_still_awaits_is_not_reported_and_then_omitted(hosts):
    """The leader keeps its lease for as long as the mirrors that have not lapsed are a quorum."""
    quorum = Quorum(cluster := create_cluster(hosts))
    leader = CoordinatorStatus(NodeLocation(()), True, True, (), 1, 1, 4, "")
    for count in range(len(quorum.names) + 1):
        for lapsed_names in itertools.combinations(quorum.names, count):
            lacks_lease = not quorum.can_confirm(set(quorum.names).difference(lapsed_names))
            copies = [
                dataclasses.replace(copy, may_give_lease=copy.name not in lapsed_names)
                for copy in create_mirror_copies(quorum.names, quorum.names)
            ]
            if read_certain_length(cluster, copies) == 5:
                copies = create_mirror_copies(quorum.names, quorum.names)
                status = replace(leader, lacks_lease=lacks_lease)
                assert read_certain_length(cluster, copies, status) == 5
            else:
                assert count < len(quorum.names)


def test_leader_of_a_later_epoch_is_no_evidence_for_the_entry():
    cluster, names = create_cluster("abc"), ["verifier-0", "verifier-1"]
    leader = CoordinatorStatus(NodeLocation(()), True, True, (), 2, 2, 6, "")
    assert read_certain_length(cluster, create_mirror_copies(names, names), leader) is None


@pytest.mark.parametrize(
    ("log_lengths", "colocated_names", "expected_length"),
    [
        ([5], (), 5),
        ([5, 5], (), 5),
        ([4], (), None),
        ([5, 4], (), None),
        ([5], ("verifier-0",), None),
    ],
)
def test_bare_quorum_needs_the_entry_in_an_independent_log_of_each_coordinator(
    log_lengths, colocated_names, expected_length
):
    cluster = create_cluster("abc", len(log_lengths))
    copies = create_mirror_copies(Quorum(cluster).names, ["verifier-0", "verifier-1"])
    for index, length in enumerate(log_lengths):
        copy = create_copy(RECORDS, f"coordinator-{index}", 4, length)
        copies.append(dataclasses.replace(copy, colocated_verifiers=colocated_names))
    assert read_certain_length(cluster, copies) == expected_length


def test_entry_after_added_verifiers_is_decided_by_the_new_quorum():
    cluster = create_cluster("abcde")
    epochs = [
        Epoch(epoch, "coordinator-0", verifiers=cluster.verifiers[:count])
        for epoch, count in enumerate((3, 5), 1)
    ]
    records, names = [RECORDS[0], *epochs, *RECORDS[3:]], Quorum(cluster).names
    assert read_certain_length(cluster, create_mirror_copies(names, names[:4], records, 2)) == 5
    assert read_certain_length(cluster, create_mirror_copies(names, names[:3], records, 2)) is None


def has_unconfirmed_entry(node_directory):
    with closing(LedgerFile(node_directory, is_read_only=True)) as file:
        return file.get_length() > read_confirmed_length(file)


def test_record_on_a_bare_quorum_is_not_reported_without_its_leader(tmp_path, etcd_cluster):  # noqa: F811
    setting = f"cluster.etcd_endpoints={json.dumps(etcd_cluster.endpoints[:1])}"
    with Machines(tmp_path, 3, setting) as machines:
        run_directory = RunDirectory(machines.operator)
        machines.start_run()
        machines.wait_for_status(lambda status: status["settings"] and status["stages"][0]["owner"])
        machines.kill_nodes("verifier-2")
        machines.callback(etcd_cluster.start)
        etcd_cluster.kill_member(0)
        with pytest.raises(NoLeaderError, match="may still take effect"):
            call_leader(run_directory, SetPaused(True), Done, timeout_seconds=2)
        directories = [tmp_path / name / "nodes" / name for name in ("verifier-0", "verifier-1")]
        wait_until(lambda: all(map(has_unconfirmed_entry, directories)))
        assert not read_current_state(run_directory).is_paused
        confirmed_position = read_reported_position(run_directory)

        machines.kill_nodes("coordinator-0")
        assert not machines.get_status()["is_current"]
        assert "coordinators" in invoke_command("invitations", machines.operator, expected_status=1)
        assert read_reported_position(run_directory) == confirmed_position

        etcd_cluster.start()
        machines.start_nodes("coordinator-0")
        machines.wait_for_status(lambda status: status["is_current"] and status["leader_unix_time"])
        invoke_command("invitations", machines.operator)


def test_reported_record_outlasts_the_pause_of_its_leader(tmp_path, etcd_cluster):  # noqa: F811
    setting = f"cluster.etcd_endpoints={json.dumps(etcd_cluster.endpoints[:1])}"
    with Machines(tmp_path, 2, setting) as machines:
        machines.start_run()
        machines.wait_for_status(lambda status: status["settings"] and status["stages"][0]["owner"])
        wait_until(lambda: any(request_leader_state(RunDirectory(machines.operator)).stages))
        first = RunDirectory(shutil.copytree(machines.operator, tmp_path / "copy"))
        machines.callback(etcd_cluster.start)
        etcd_cluster.kill_member(0)
        with pytest.raises(NoLeaderError, match="may still take effect"):
            call_leader(first, SetPaused(True), Done, timeout_seconds=2)
        directories = [tmp_path / name / "nodes" / name for name in ("verifier-0", "verifier-1")]
        wait_until(lambda: all(map(has_unconfirmed_entry, directories)))
        machines.processes["coordinator-0"].send_signal(signal.SIGSTOP)
        assert read_current_state(first).is_paused

        machines.processes["coordinator-0"].send_signal(signal.SIGCONT)
        status = machines.wait_for_status(lambda status: status["leader_unix_time"])
        assert not status["is_current"]
        with suppress(DeploymentError):
            assert read_current_state(RunDirectory(machines.operator)).is_paused
        etcd_cluster.start()
        machines.wait_for_status(
            lambda status: status["is_current"] and status["state"] == "paused"
        )
