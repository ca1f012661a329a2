"""Garbage collection keeps a step until every stage has a successor. Real disks and connections."""

import pytest

from stagewise.protocol.records import Assignment, Placement
from stagewise.protocol.storage import GetIntactStages
from stagewise.storage.successors import SuccessorGuard
from tests.storage.records import create_first_records, create_state, generate_history
from tests.storage.test_blobs import run_with_nodes  # noqa: F401

MOVED = Assignment((Placement("verifier-1", "verifier-2"),) * 2)


def create_step(step_count, *records):
    return create_state([*generate_history(create_first_records(), step_count), *records])


def start_guard(node, state):
    """Restart the verifier with the ledger `state`."""

    async def handle_request(message):
        assert message == GetIntactStages()
        return node.guard.get_intact_stages()

    node.state, node.store = state, node.create_store()
    node.guard = SuccessorGuard(node.directory.name, node.peers, node.store, lambda: node.state)
    node.store.handle_request = handle_request


async def store_stages(node, *stage_indices):
    blob_ids = {key for index in stage_indices for key in node.state.get_current_blobs(index)}
    await node.store.replicate_blobs(dict.fromkeys(blob_ids, b""), [], None)
    return blob_ids


async def collect_garbage(node, lacks_disk_space=False):
    """Return the remaining blobs."""
    for _ in range(2):
        await node.guard.release_replaced_blobs(lambda: lacks_disk_space)
        await node.store.collect_garbage(node.state, node.guard.protect_blobs)
    return {path.name for path in node.directory.glob("blobs/*")}


@pytest.mark.parametrize("is_restarted", [False, True])
def test_stage_with_a_successor_is_kept_while_another_has_none(run_with_nodes, is_restarted):  # noqa: F811
    async def run_test(node, outdated, latest):
        for item in (outdated, node):
            start_guard(item, create_step(3))
            old_ids = await store_stages(item, 0, 1)
        assert await collect_garbage(node) == old_ids
        node.state = create_step(4)
        old_ids = await store_stages(node, 0, 1)
        assert await collect_garbage(node) == old_ids

        start_guard(latest, create_step(40, MOVED))
        await store_stages(latest, 0)
        node.state = latest.state
        if is_restarted:
            start_guard(node, latest.state)
        assert await collect_garbage(node, lacks_disk_space=True) == old_ids
        await store_stages(latest, 1)
        assert await collect_garbage(node) == set()

    run_with_nodes(run_test)


def test_download_between_two_collections_hides_no_gap(run_with_nodes):  # noqa: F811
    async def run_test(node, *_):
        start_guard(node, create_step(3))
        await collect_garbage(node)
        old_ids = await store_stages(node, 0)
        await collect_garbage(node)
        node.state = create_step(40, MOVED)
        node.guard.follow_ledger()
        new_ids = await store_stages(node, 0)
        assert await collect_garbage(node) == old_ids | new_ids

    run_with_nodes(run_test)


@pytest.mark.parametrize("lacks_disk_space", [False, True])
def test_holder_with_disk_space_waits_for_its_own_copy(run_with_nodes, lacks_disk_space):  # noqa: F811
    async def run_test(node, latest, _):
        start_guard(node, create_step(3))
        old_ids = await store_stages(node, 0, 1)
        for item in (node, latest):
            start_guard(item, create_step(40))
        await store_stages(latest, 0, 1)
        expected_ids = set() if lacks_disk_space else old_ids
        assert await collect_garbage(node, lacks_disk_space) == expected_ids
        new_ids = await store_stages(node, 0, 1)
        assert await collect_garbage(node) == new_ids

    run_with_nodes(run_test)


def test_verifier_without_a_gap_needs_no_other_verifier(run_with_nodes):  # noqa: F811
    async def run_test(node, *others):
        start_guard(node, create_step(0))
        await collect_garbage(node)
        for step_count in range(1, 4):
            node.state = create_step(step_count)
            expected_ids = await store_stages(node, 0, 1)
            assert await collect_garbage(node) == expected_ids
        assert not any(other.requests for other in others)

    run_with_nodes(run_test)
