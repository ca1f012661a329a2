"""The replicated ledger under faults. All times are virtual."""

import asyncio
import functools

import pytest

from stagewise.protocol.base import RequestError
from stagewise.protocol.records import Enrolment, Epoch, Pause
from stagewise.protocol.storage import ReadEntries, RequestPromise
from stagewise.storage.chain import (
    CHECKPOINT_INTERVAL,
    CONFIRMED_LENGTH_KEY,
    SCRUB_PASS_SECONDS,
    Chain,
)
from stagewise.storage.entry import decode_checked
from stagewise.storage.errors import LeadershipLostError, RecordError
from stagewise.testing.simulator.loop import run_in_virtual_time
from tests.storage.records import GENESIS, create_eviction, create_worker, encode_records
from tests.storage.virtual_cluster import VirtualCluster

both_backends = pytest.mark.parametrize("has_etcd", [False, True])


def use_virtual_time(test):
    @functools.wraps(test)
    def run_test(*args, **kwargs):
        run_in_virtual_time(test(*args, **kwargs))

    return run_test


async def start_cluster(*args, **kwargs) -> VirtualCluster:
    cluster = VirtualCluster(*args, **kwargs)
    cluster.start()
    await cluster.check_convergence()
    return cluster


def get_stall_cause(cluster: VirtualCluster, name: str = "coordinator-0") -> str:
    return cluster.nodes[name].stall_cause


@both_backends
@pytest.mark.parametrize("verifier_count", [1, 2, 3, 16])
@pytest.mark.parametrize("erased", [(), ("coordinator-0",), ("verifier-0",)])
@use_virtual_time
async def test_power_loss_everywhere_with_one_empty_disk(verifier_count, erased, has_etcd):
    cluster = await start_cluster(verifier_count, has_etcd=has_etcd)
    cluster.crash_node()
    if erased:
        cluster.erase(*erased)
    cluster.start()
    await cluster.check_convergence()


@pytest.mark.parametrize("verifier_count", [2, 3, 16])
@use_virtual_time
async def test_machine_with_coordinator_and_verifier_returns_empty(verifier_count):
    cluster = await start_cluster(verifier_count)
    cluster.erase("coordinator-0", "verifier-0")
    cluster.start()
    await cluster.check_convergence()


@both_backends
@pytest.mark.parametrize("verifier_count", [3, 16])
@pytest.mark.parametrize("is_silent", [False, True])
@use_virtual_time
async def test_standby_commits_within_5_seconds(verifier_count, has_etcd, is_silent):
    cluster = await start_cluster(verifier_count, 3, has_etcd)
    for name in (cluster.leader, "verifier-0"):
        cluster.isolate_node(name) if is_silent else cluster.crash_node(name)
    await asyncio.sleep(0.1)
    assert await cluster.wait_for_appends(1) < 4.9


@use_virtual_time
async def test_failover_is_not_delayed_by_a_read_from_the_failed_machine():
    cluster = await start_cluster(3, 2)
    mirror, leader = cluster.nodes["verifier-0"], cluster.leader
    handle_request = mirror.handle_request

    def fail_on_read(request):
        if isinstance(request, ReadEntries):
            cluster.isolate_node(leader)
            cluster.isolate_node("verifier-0")
        return handle_request(request)

    mirror.handle_request = fail_on_read
    await cluster.wait_until(lambda: cluster.cut_links)
    assert await cluster.wait_until(lambda: cluster.leader != leader) < 4.9


@pytest.mark.parametrize("shape", [(3, 1, False), (3, 2, True), (4, 2, False), (5, 2, False)])
@use_virtual_time
async def test_restart_of_all_nodes_with_one_machine_gone_for_good(shape):
    cluster = await start_cluster(*shape)
    cluster.crash_node()
    cluster.start(cluster.coordinators[-1], *cluster.verifiers[1:])
    await cluster.check_convergence()
    cluster.crash_node("verifier-1")
    cluster.start("verifier-1")
    await cluster.check_convergence()


@pytest.mark.parametrize("is_disk_old", [False, True])
@use_virtual_time
async def test_standby_without_etcd_waits_while_one_of_a_bare_majority_could_be_old(is_disk_old):
    cluster = await start_cluster(3, 2)
    (standby,) = set(cluster.coordinators) - {cluster.leader}
    old_disk = cluster.copy_disk("verifier-1")
    cluster.crash_node(standby, "verifier-2")
    await cluster.wait_for_appends()
    cluster.crash_node()
    if is_disk_old:
        cluster.logs["verifier-1"] = old_disk
    else:
        cluster.erase("verifier-0")
    cluster.start(standby, "verifier-1", "verifier-2")
    await cluster.assert_stalled(100)
    assert "verifier-0: connection refused" in get_stall_cause(cluster, standby)
    cluster.start("verifier-0")
    await cluster.check_convergence()


@use_virtual_time
async def test_empty_replacement_ends_the_wait_for_a_mirror_that_restarts_under_a_leader():
    cluster = await start_cluster(3, 2)
    cluster.erase("verifier-0")
    await cluster.check_convergence()
    leader = cluster.leader
    (standby,) = set(cluster.coordinators) - {leader}
    cluster.crash_node(standby, "verifier-1")
    cluster.start("verifier-1")
    await cluster.assert_stalled(100)
    assert "verifier-0: connection refused" in get_stall_cause(cluster, leader)
    cluster.start("verifier-0")
    await cluster.check_convergence()


@use_virtual_time
async def test_standby_that_is_cut_off_does_not_depose_the_leader():
    cluster = await start_cluster(3, 2)
    leader, epoch = cluster.leader, cluster.nodes[cluster.leader].state.epoch
    (standby,) = set(cluster.coordinators) - {leader}
    cluster.isolate_node(standby)
    await asyncio.sleep(30)
    cluster.cut_links = {(leader, "verifier-0"), (standby, "verifier-1")}
    await asyncio.sleep(30)
    cluster.cut_links.clear()
    await cluster.check_convergence()
    assert cluster.nodes[leader].state.epoch == epoch
    assert get_stall_cause(cluster, standby) is None


@both_backends
@use_virtual_time
async def test_paused_leader_is_fenced(has_etcd):
    cluster = await start_cluster(3, 2, has_etcd)
    old_name = cluster.leader
    cluster.processes[old_name].is_paused = True
    await cluster.wait_for_appends()
    cluster.resume(old_name)
    with pytest.raises(LeadershipLostError):
        await cluster.nodes[old_name].append(Pause(True))
    await cluster.check_convergence()
    assert not any(node.state.is_paused for node in cluster.nodes.values())


@use_virtual_time
async def test_single_coordinator_stalls_without_a_majority_and_keeps_its_epoch():
    cluster = await start_cluster(3)
    cluster.isolate_node("verifier-1")
    cluster.crash_node("verifier-2")
    await cluster.assert_stalled(100)
    assert "needs 2 mirrors and has 1" in get_stall_cause(cluster)
    assert "verifier-2: connection refused" in get_stall_cause(cluster)
    state = cluster.nodes["coordinator-0"].state
    assert len(cluster.logs["verifier-0"].entries) == state.length + 1
    assert cluster.nodes["verifier-0"].state.length == state.length
    cluster.cut_links.clear()
    await cluster.check_convergence()
    assert (state.epoch, get_stall_cause(cluster)) == (1, None)


@use_virtual_time
async def test_promise_survives_a_power_loss():
    cluster = await start_cluster(3)
    cluster.crash_node("coordinator-0")
    await asyncio.sleep(3)
    await cluster.nodes["verifier-0"].handle_request(RequestPromise(7, "coordinator-1"))
    cluster.crash_node("verifier-0")
    cluster.start("verifier-0")
    await cluster.wait_until(lambda: "verifier-0" in cluster.nodes)
    with pytest.raises(RequestError, match="epoch 7 is promised to coordinator-1"):
        await cluster.nodes["verifier-0"].handle_request(RequestPromise(7, "coordinator-2"))


async def confirm_without_last_verifier(cluster: VirtualCluster) -> None:
    cluster.crash_node("verifier-2")
    await cluster.wait_for_appends()


@use_virtual_time
async def test_empty_mirror_does_not_vote():
    cluster = await start_cluster(3)
    await confirm_without_last_verifier(cluster)
    cluster.crash_node()
    cluster.erase("coordinator-0", "verifier-0")
    cluster.start("coordinator-0", "verifier-0", "verifier-2")
    await cluster.assert_stalled()
    assert "1 of these hold the ledger (verifier-1:" in get_stall_cause(cluster)
    cluster.start()
    await cluster.check_convergence()


@use_virtual_time
async def test_election_waits_for_a_slow_mirror_in_case_a_disk_is_old():
    cluster = await start_cluster(3)
    old_disks = {name: cluster.copy_disk(name) for name in ("coordinator-0", "verifier-0")}
    await confirm_without_last_verifier(cluster)
    cluster.crash_node()
    cluster.logs |= old_disks
    cluster.start("coordinator-0", "verifier-0", "verifier-2")
    await asyncio.sleep(3)
    cluster.start()
    await cluster.check_convergence()


@use_virtual_time
async def test_stale_leader_cannot_use_a_mirror_that_lost_its_promise():
    cluster = VirtualCluster(3, 2)
    cluster.start("coordinator-0", *cluster.verifiers)
    await cluster.check_convergence()
    cluster.cut_links = {("coordinator-0", "verifier-0"), ("coordinator-0", "verifier-1")}
    cluster.cut_links.add(("coordinator-1", "verifier-2"))
    cluster.start()
    await cluster.wait_until(lambda: cluster.leader == "coordinator-1")
    cluster.crash_node("coordinator-1")
    cluster.erase("verifier-0")
    cluster.start("verifier-0")
    cluster.cut_links.remove(("coordinator-0", "verifier-0"))
    await cluster.assert_stalled()
    cluster.cut_links.clear()
    await cluster.check_convergence()


@use_virtual_time
async def test_diverged_confirmed_history_is_refused():
    cluster = await start_cluster(3)
    cluster.crash_node()
    records = [GENESIS, Epoch(1, "coordinator-0"), *[Pause(True)] * 20]
    cluster.logs["verifier-1"].entries = list(encode_records(records))
    cluster.unchecked_names.add("verifier-1")
    cluster.start()
    await cluster.assert_stalled()
    assert "verifier-1 and coordinator-0: two copies of the ledger differ" in get_stall_cause(
        cluster
    )
    cluster.erase("verifier-1")
    cluster.unchecked_names.clear()
    cluster.start()
    await cluster.check_convergence()


@use_virtual_time
async def test_no_node_creates_a_ledger():
    cluster = VirtualCluster(3)
    cluster.erase("coordinator-0")
    cluster.start()
    await cluster.assert_stalled(5)
    assert "no reachable node has a ledger" in get_stall_cause(cluster)
    assert not any(log.entries for log in cluster.logs.values())


@pytest.mark.parametrize("name", ["coordinator-0", "verifier-0"])
@pytest.mark.parametrize("damage", ["file", "entry", "tail"])
@use_virtual_time
async def test_damaged_log_is_refilled(name, damage):
    cluster = await start_cluster(2)
    if damage != "file":
        cluster.crash_node(name)
    log = cluster.logs[name]
    if damage == "file":
        log.is_damaged = True
    elif damage == "entry":
        log.entries[2] = log.entries[2][:-1] + b"?"
    else:
        del log.entries[2:]
    cluster.start()
    await cluster.check_convergence()
    assert log.entries[:5] == cluster.logs["verifier-1"].entries[:5]


@pytest.mark.parametrize("name", ["coordinator-0", "verifier-0"])
@use_virtual_time
async def test_full_disk_is_a_refusal(name):
    cluster = await start_cluster(2)
    cluster.logs[name].is_full = True
    await cluster.assert_stalled()
    assert "disk is full" in get_stall_cause(cluster)
    cluster.logs[name].is_full = False
    await cluster.check_convergence()


@pytest.mark.parametrize("kept_count", [0, 2])
@use_virtual_time
async def test_empty_or_restored_etcd_is_refilled(kept_count):
    cluster = await start_cluster(3, 2, has_etcd=True)
    del cluster.etcd.entries[kept_count:]
    await cluster.check_convergence()
    length = cluster.nodes[cluster.leader].state.length
    assert cluster.etcd.entries[:length] == cluster.logs[cluster.leader].entries[:length]


@use_virtual_time
async def test_ledger_is_recovered_from_etcd_alone():
    cluster = await start_cluster(3, has_etcd=True)
    cluster.erase(*cluster.names)
    cluster.start()
    await cluster.check_convergence()


@use_virtual_time
async def test_leader_without_etcd_steps_down_for_a_standby():
    cluster = await start_cluster(3, 2, has_etcd=True)
    old_name = cluster.leader
    cluster.cut_links.add(("etcd", old_name))
    await cluster.wait_until(lambda: cluster.leader != old_name, timeout=10)
    cluster.cut_links |= {(name, "etcd") for name in cluster.coordinators}
    await cluster.assert_stalled()
    assert all("etcd" in get_stall_cause(cluster, name) for name in cluster.coordinators)
    cluster.cut_links.clear()
    await cluster.check_convergence()


@use_virtual_time
async def test_invalid_and_cancelled_appends_do_not_end_the_epoch():
    cluster = await start_cluster(3)
    ledger = cluster.nodes["coordinator-0"]
    with pytest.raises(RecordError, match="not enrolled"):
        await ledger.append(create_eviction(10**6))
    with pytest.raises(RecordError, match="exceeds"):
        await ledger.append(Enrolment(tuple(map(create_worker, range(10**6, 10**6 + 10**4)))))
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(ledger.append(Pause(True)), 0.001)
    await cluster.check_convergence()
    assert (ledger.state.epoch, ledger.state.is_paused) == (1, True)


@use_virtual_time
async def test_restart_reads_a_bounded_suffix_and_a_refill_is_batched(monkeypatch):
    monkeypatch.setattr(Chain, "scrub_when_due", lambda _: asyncio.sleep(0))
    cluster = await start_cluster(3)
    for _ in range(3 * CHECKPOINT_INTERVAL):
        await cluster.nodes["coordinator-0"].append(Pause(False))
    cluster.crash_node()
    for log in cluster.logs.values():
        log.read_entry_count = 0
    cluster.start()
    await cluster.check_convergence()
    assert max(log.read_entry_count for log in cluster.logs.values()) < CHECKPOINT_INTERVAL
    cluster.erase("coordinator-0", "verifier-0")
    cluster.start()
    await cluster.wait_for_appends(1)
    await asyncio.wait_for(cluster.nodes["verifier-0"].wait_until_current(), 1)


@pytest.mark.parametrize("role", ["leader", "standby", "mirror"])
@use_virtual_time
async def test_scrub_repairs_an_entry_before_the_checkpoint(role):
    cluster = await start_cluster(3, 2)
    for _ in range(CHECKPOINT_INTERVAL + 10):
        await cluster.nodes[cluster.leader].append(Pause(False))
    await cluster.check_convergence()
    (standby,) = set(cluster.coordinators) - {cluster.leader}
    log = cluster.logs[{"leader": cluster.leader, "standby": standby, "mirror": "verifier-0"}[role]]
    expected, log.entries[200] = log.entries[200], b"damaged"
    await cluster.wait_until(lambda: log.entries[200:201] == [expected], SCRUB_PASS_SECONDS + 10)
    await cluster.check_convergence()


async def inject_random_fault(
    cluster: VirtualCluster, erasable: list[str], rolls_back_etcd: bool = True
) -> None:
    generator = cluster.random
    name, other = generator.choice(cluster.names), generator.choice([*cluster.names, "etcd"])
    match generator.randrange(12):
        case 0:
            cluster.crash_node(name)
        case 1:
            cluster.crash_node()
            cluster.start(*generator.sample(cluster.names, len(cluster.names) - 1))
        case 2:
            cluster.isolate_node(cluster.leader)
        case 3:
            cluster.cut_links.add((name, other))
        case 4 if name in cluster.processes:
            cluster.processes[name].is_paused = True
        case 5:
            cluster.erase(*erasable)
            cluster.start(*erasable)
        case 6:
            cluster.logs[name].is_full = True
        case 7:
            cluster.logs[generator.choice(erasable)].is_damaged = True
        case 8 if cluster.etcd and rolls_back_etcd:
            del cluster.etcd.entries[generator.randint(0, len(cluster.etcd.entries)) :]
        case _:
            heal_cluster(cluster)
    await asyncio.sleep(generator.choice([0.005, 0.3, 2.2, 7]) * generator.uniform(0.8, 1.2))


def heal_cluster(cluster: VirtualCluster) -> None:
    cluster.cut_links.clear()
    cluster.start()
    for name in cluster.names:
        cluster.logs[name].is_full = False
        cluster.resume(name)


@pytest.mark.parametrize("seed", range(36))
@use_virtual_time
async def test_random_faults_never_lose_or_change_a_confirmed_record(seed):
    verifier_count, coordinator_count = [2, 3, 3, 4, 5, 16][seed % 6], seed // 6 % 3 + 1
    cluster = await start_cluster(verifier_count, coordinator_count, seed // 18 % 2 == 1, seed)
    for _ in range(30):
        await inject_random_fault(cluster, [*cluster.coordinators, "verifier-0"])
    heal_cluster(cluster)
    await cluster.check_convergence()


@use_virtual_time
async def test_stopped_leader_knows_every_reported_record_after_a_power_loss():
    cluster = await start_cluster(3)
    await cluster.wait_for_appends()
    reported_length = cluster.nodes["coordinator-0"].state.length
    cluster.crash_node()
    stored = await cluster.copy_disk("coordinator-0").read_metadata(CONFIRMED_LENGTH_KEY)
    assert decode_checked(stored, int, "the confirmed length") >= reported_length


@pytest.mark.parametrize("verifier_count", [3, 5])
@use_virtual_time
async def test_old_disk_of_a_machine_with_the_coordinator_and_a_verifier(verifier_count):
    cluster = await start_cluster(verifier_count, shares_machine=True)
    old_disks = {name: cluster.copy_disk(name) for name in ("coordinator-0", "verifier-0")}
    minority = cluster.verifiers[verifier_count // 2 + 1 :]
    cluster.crash_node(*minority)
    await cluster.wait_for_appends()
    cluster.crash_node()
    cluster.logs |= old_disks
    cluster.start(*old_disks, *minority)
    await cluster.assert_stalled(100)
    repair = {3: "start verifier-1, with an empty", 5: "start one of verifier-1, verifier-2 with"}
    assert f"old copy of a disk: {repair[verifier_count]}" in get_stall_cause(cluster)
    cluster.start()
    await cluster.check_convergence()


async def restart_bare_majority_with_an_old_disk(restarted_names):
    cluster = await start_cluster(3, shares_machine=True)
    old_disk = cluster.copy_disk("verifier-1")
    cluster.crash_node("verifier-2")
    await cluster.wait_for_appends()
    cluster.crash_node(*restarted_names)
    cluster.logs["verifier-1"] = old_disk
    cluster.start(*restarted_names)
    return cluster


@pytest.mark.parametrize("restarted_names", [("verifier-1",), ("verifier-1", "coordinator-0")])
@use_virtual_time
async def test_coordinator_on_a_running_verifiers_machine_refills_an_old_disk(restarted_names):
    cluster = await restart_bare_majority_with_an_old_disk(restarted_names)
    async with cluster.present_receipts(cluster.nodes["verifier-0"].state):
        await cluster.check_convergence()


@pytest.mark.parametrize("restarted_names", [("verifier-1",), ("verifier-1", "coordinator-0")])
@use_virtual_time
async def test_coordinator_beside_the_only_current_mirror_refills_no_old_disk_alone(
    restarted_names,
):
    """Their machine may have been replaced. See `test_replaced_leader_does_not_refill_a_mirror`."""
    cluster = await restart_bare_majority_with_an_old_disk(restarted_names)
    await cluster.assert_stalled()
    assert "start verifier-2" in get_stall_cause(cluster)
    cluster.erase("verifier-2")
    cluster.start()
    await cluster.check_convergence()


@pytest.mark.parametrize("old_names", [("verifier-1",), ("verifier-0", "coordinator-0")])
@use_virtual_time
async def test_coordinator_is_elected_by_the_mirrors_of_the_other_machines(old_names):
    cluster = await start_cluster(3, shares_machine=True)
    old_disks = {name: cluster.copy_disk(name) for name in old_names}
    await confirm_without_last_verifier(cluster)
    cluster.crash_node()
    cluster.logs |= old_disks
    cluster.start("coordinator-0", "verifier-1", "verifier-2")
    await cluster.check_convergence()


@use_virtual_time
async def test_split_vote_does_not_wait_for_a_silent_mirror(monkeypatch):
    cluster = await start_cluster(3, 2)
    mirror = cluster.nodes["verifier-0"]
    handle_request = mirror.handle_request

    async def promise_to_rival_first(message):
        if isinstance(message, RequestPromise):
            monkeypatch.undo()
            await handle_request(RequestPromise(message.epoch, "rival"))
        return await handle_request(message)

    monkeypatch.setattr(mirror, "handle_request", promise_to_rival_first)
    cluster.isolate_node("verifier-2")
    cluster.crash_node(cluster.leader)
    assert await cluster.wait_for_appends() < 6  # Virtual seconds. The request timeout is 10.
