"""An etcd that is emptied, slow or failing."""

import asyncio
import base64
import json
from contextlib import asynccontextmanager

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from stagewise.config import ClusterConfig
from stagewise.storage.etcd_log import EtcdLog
from stagewise.storage.log import MAX_BATCH_BYTES
from tests.storage.test_replication import use_virtual_time
from tests.storage.virtual_cluster import VirtualCluster


@asynccontextmanager
async def serve_gateway(handle_request, failover_seconds=60.0, scheme="http"):
    """Yield a log whose only endpoint has a password, and the server behind it."""
    application = web.Application(client_max_size=4 * MAX_BATCH_BYTES)
    application.router.add_post("/v3/kv/{method}", handle_request)
    async with TestServer(application) as server:
        endpoint = f"{scheme}://user:s3cret@{server.host}:{server.port}"
        cluster = ClusterConfig(etcd_endpoints=(endpoint,), failover_seconds=failover_seconds)
        log = EtcdLog(cluster, "run")
        try:
            yield log, server
        finally:
            await log.close()


@use_virtual_time
async def test_emptied_etcd_is_refilled_without_an_append():
    cluster = VirtualCluster(3, has_etcd=True)
    cluster._append_records = lambda ledger: asyncio.sleep(0)
    cluster.start()
    await cluster.wait_until(lambda: cluster.leader)
    expected, cluster.etcd.entries = cluster.etcd.entries, []
    await cluster.wait_until(lambda: cluster.etcd.entries[: len(expected)] == expected)


def test_large_append_may_take_longer_than_a_small_request():
    async def reply_late(request):
        await request.read()
        await asyncio.sleep(0.5)
        return web.json_response({"header": {}, "succeeded": True})

    async def run_test():
        async with serve_gateway(reply_late, failover_seconds=0.1) as (log, _):
            assert await log.append(0, [bytes(MAX_BATCH_BYTES)])

    asyncio.run(run_test())


def test_slow_reply_is_read_for_as_long_as_it_progresses():
    async def reply_slowly(request):
        await (response := web.StreamResponse()).prepare(request)
        for value in json.dumps({"header": {}, "count": "7"}).encode():
            await response.write(bytes([value]))
            await asyncio.sleep(0.15)
        return response

    async def run_test():
        async with serve_gateway(reply_slowly, failover_seconds=8.0) as (log, _):
            assert await log.get_length() == 7

    asyncio.run(run_test())


def test_read_is_split_if_etcd_limits_its_replies():
    async def reply_with_limit(request):
        body = await request.json()
        start, stop = (int(base64.b64decode(body[key])[-12:]) for key in ("key", "range_end"))
        if stop - start > 20:
            return web.json_response(
                {"error": "grpc: received message larger than max"}, status=429
            )
        values = [base64.b64encode(bytes([index])).decode() for index in range(start, stop)]
        return web.json_response({"header": {}, "kvs": [{"value": value} for value in values]})

    async def run_test():
        async with serve_gateway(reply_with_limit) as (log, _):
            assert await log.read(3, 128) == [bytes([index]) for index in range(3, 131)]

    asyncio.run(run_test())


@pytest.mark.parametrize("fault", ["stopped", "error page", "no TLS"])
def test_error_has_no_address_and_no_password(fault, caplog):
    async def reply_with_error_page(request):
        return web.Response(status=502, text=f"cannot reach {request.url} as user:s3cret")

    async def run_test():
        scheme = "https" if fault == "no TLS" else "http"
        async with serve_gateway(reply_with_error_page, scheme=scheme) as (log, server):
            secrets = "s3cret", server.host, str(server.port)
            if fault == "stopped":
                await server.close()
            with pytest.raises(ConnectionError, match=r"etcd_endpoints\[0\]") as raised:
                await log.get_length()
            assert not any(secret in str(raised.value) for secret in secrets)
            assert "s3cret" not in caplog.text

    asyncio.run(run_test())


@use_virtual_time
async def test_etcd_that_refuses_writes_does_not_raise_the_epoch_repeatedly():
    cluster = VirtualCluster(3, coordinator_count=2, has_etcd=True)
    cluster.start()
    await cluster.wait_for_appends()
    epoch, cluster.etcd.is_full = cluster.nodes[cluster.leader].state.epoch, True
    await cluster.assert_stalled(120)
    assert all("is full" in cluster.nodes[name].stall_cause for name in cluster.coordinators)
    cluster.etcd.is_full = False
    await cluster.check_convergence()
    assert cluster.nodes[cluster.leader].state.epoch <= epoch + 4
