"""A worker that breaks the protocol gets a clear refusal, and harms no one else."""

import asyncio
import contextlib
from collections.abc import Iterator

import pytest
from msgspec.structs import replace

from stagewise.protocol.base import Done
from stagewise.protocol.framing import HEADER, FrameKind, encode_frame
from stagewise.protocol.records import AttemptId
from stagewise.protocol.status import EvictWorker
from stagewise.protocol.storage import RequestPromise
from stagewise.protocol.trusted import Direction, Seal
from stagewise.protocol.worker import PROTOCOL_VERSION, Drain, Forward, Hello, Ready, Tensors
from stagewise.transport.identity import WorkerKey
from tests.promises.recorded_cluster import RecordedCluster, check_history
from tests.promises.worker_client import (
    TASK_ERROR,
    WorkerClient,
    connect_client,
    create_reply,
    invite_worker,
)

STAGE_INDEX = 1
VERIFIER = "verifier-1"
SEAL = Seal(AttemptId(1, 10**6, 10**6), STAGE_INDEX, Direction.FORWARD, [])


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory) -> Iterator[RecordedCluster]:
    # The client dials one verifier, so the stage must not move on a loaded machine.
    overrides = ["cluster.failover_seconds=60"]
    directory = tmp_path_factory.mktemp("run")
    with RecordedCluster(directory, overrides=overrides, microbatch_count=48) as cluster:
        cluster.wait_for_steps(1)
        yield cluster
    check_history(cluster)


@pytest.fixture
def cluster(shared_cluster) -> Iterator[RecordedCluster]:
    yield shared_cluster
    for item in shared_cluster.wait_until(lambda status: True).workers:
        if item.name == "scripted" and item.state != "evicted":
            shared_cluster.evict_worker(item.worker_id)  # Absent members raise the quorum.
    status = shared_cluster.wait_for_more_steps(2)
    assert not [item for item in status.workers if item.evidence and item.name != "scripted"]
    assert not list(shared_cluster.take_exits())
    assert "Traceback" not in shared_cluster.run_directory.get_log_file(VERIFIER).read_text()


def run_client(cluster, script):
    """Return the result of `script(client, invitation)` on a new connection."""

    async def run_script():
        invitation = invite_worker(cluster, STAGE_INDEX)
        async with asyncio.timeout(300), connect_client(invitation, VERIFIER) as client:
            return await script(client, invitation)

    return asyncio.run(run_script())


async def receive_first_task(client: WorkerClient, invitation) -> tuple[int, Forward]:
    await client.start_working(invitation)
    return await client.wait_for_forward()


def encode_reply(call_id: int, payloads: list[bytes]) -> bytearray:
    return encode_frame(FrameKind.REPLY, call_id, Tensors(payloads))


INVALID_REPLIES = {
    "malformed message": lambda call_id, task: HEADER.pack(3, FrameKind.REPLY, call_id) + b"\xc1ab",
    "unknown frame kind": lambda call_id, task: HEADER.pack(0, 99, call_id),
    "exceeds the limit": lambda call_id, task: HEADER.pack(2**30, FrameKind.REPLY, call_id),
    "is a duplicate": lambda call_id, task: 2 * encode_reply(call_id, task.inputs),
    "matches no request": lambda call_id, task: encode_reply(call_id + 10**6, task.inputs),
    "expected Tensors": lambda call_id, task: encode_frame(FrameKind.REPLY, call_id, Done()),
    "may not send Hello": lambda call_id, task: encode_frame(FrameKind.NOTIFICATION, 0, Hello(1)),
    "'Seal'": lambda call_id, task: encode_frame(FrameKind.NOTIFICATION, 0, SEAL),
    "out of sequence": lambda call_id, task: encode_frame(FrameKind.REQUEST, 1, Drain()),
}


@pytest.mark.parametrize("expected_reason", INVALID_REPLIES)
def test_bad_reply_closes_the_connection(cluster, expected_reason):
    async def send_bad_reply(client, invitation):
        client.writer.write(
            INVALID_REPLIES[expected_reason](*await receive_first_task(client, invitation))
        )
        return await client.read_close_reason()

    assert expected_reason in run_client(cluster, send_bad_reply)


@pytest.mark.parametrize("payloads", [[], [b"short"], [b""] * 100], ids=["none", "short", "many"])
def test_wrong_payload_sizes_close_the_connection(cluster, payloads):
    async def send_payloads(client, invitation):
        call_id, _ = await receive_first_task(client, invitation)
        client.writer.write(encode_reply(call_id, payloads))
        return await client.read_close_reason()

    assert "malformed reply" in run_client(cluster, send_payloads)


def test_reply_out_of_order_closes_the_connection(cluster):
    async def skip_request(client, invitation):
        await client.start_working(invitation)
        while True:
            call_id, request = await client.read_message(FrameKind.REQUEST)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(0.01):
                    next_call_id, _ = await client.read_message(FrameKind.REQUEST)
                client.send_frame(FrameKind.REPLY, next_call_id, TASK_ERROR)
                return await client.read_close_reason()
            client.send_frame(FrameKind.REPLY, call_id, create_reply(request))

    assert "out of order" in run_client(cluster, skip_request)


def test_trickled_reply_does_not_keep_the_connection(cluster):
    async def trickle_reply(client, invitation):
        call_id, task = await receive_first_task(client, invitation)
        closing = asyncio.ensure_future(client.read_close_reason())
        for value in encode_reply(call_id, task.inputs):
            client.writer.write(bytes([value]))
            if (await asyncio.wait([closing], timeout=0.05))[0]:
                return closing.result()

    assert "no reply to a task" in run_client(cluster, trickle_reply)


@pytest.mark.parametrize(
    "message",
    [Ready([], None, 0), SEAL, RequestPromise(10**6, "coordinator-0"), EvictWorker(0, "forged")],
    ids=lambda message: type(message).__name__,
)
def test_unauthenticated_peer_cannot_speak_as_a_worker_or_a_trusted_node(cluster, message):
    async def send_message(client, invitation):
        client.send_request(message)
        return await client.read_close_reason()

    assert type(message).__name__ in run_client(cluster, send_message)


def test_join_with_the_public_key_of_another_worker_is_refused(cluster):
    public_key = WorkerKey(cluster.nodes["worker-1-0"].worker.private_key).public_key

    async def join_as_another(client, invitation):
        request = await client.create_join(WorkerKey.generate(), invitation)
        return await client.call_verifier(replace(request, public_key=public_key))

    assert run_client(cluster, join_as_another).code == "invalid_signature"


def test_replayed_join_is_refused(cluster):
    async def replay_join(client, invitation):
        request = await client.create_join(WorkerKey.generate(), invitation)
        await client.call_verifier(request)
        async with connect_client(invitation, VERIFIER) as other:
            await other.call_verifier(Hello(PROTOCOL_VERSION))
            return await other.call_verifier(request)

    assert run_client(cluster, replay_join).code == "invalid_signature"


def test_altered_invitation_is_refused(cluster):
    async def join_with_altered_ticket(client, invitation):
        ticket = invitation.ticket[:-1] + bytes([invitation.ticket[-1] ^ 1])
        return await client.join_run(WorkerKey.generate(), replace(invitation, ticket=ticket))

    assert run_client(cluster, join_with_altered_ticket).code == "invalid_invitation"


def test_invitation_that_three_keys_present_at_once_enrols_one(cluster):
    invitation = invite_worker(cluster, STAGE_INDEX)

    async def join_verifier(verifier):
        async with connect_client(invitation, verifier) as client:
            return await client.join_run(WorkerKey.generate(), invitation)

    async def join_all():
        return await asyncio.gather(*map(join_verifier, invitation.entry_points))

    codes = sorted(getattr(reply, "code", "admitted") for reply in asyncio.run(join_all()))
    assert codes == ["admitted", "invitation_used", "invitation_used"]
