import asyncio
from urllib.parse import urlsplit

import aiohttp
import pytest
from prometheus_client.parser import text_string_to_metric_families

from stagewise.config import MonitoringConfig
from stagewise.dashboard.server import serve_dashboard
from stagewise.protocol.status import Stall
from tests.dashboard.statuses import create_status


def send_request(status, path, method="GET", headers=None):
    async def run_request():
        async with (
            serve_dashboard(lambda: status, "127.0.0.1:0") as url,
            aiohttp.request(method, url + path, headers=headers) as response,
        ):
            return response.status, await response.text()

    return asyncio.run(run_request())


def read_metrics(status):
    families = text_string_to_metric_families(send_request(status, "metrics")[1])
    samples = [sample for family in families for sample in family.samples]
    return {(sample.name, *sample.labels.values()): sample.value for sample in samples}


def test_default_address_is_loopback():
    assert MonitoringConfig().dashboard_address.startswith("127.0.0.1:")


def test_metrics_describe_the_run():
    metrics = read_metrics(create_status(state="stalled", stalls=(Stall(7, "no worker"),)))
    assert metrics["stagewise_committed_steps_total",] == 50
    assert metrics["stagewise_evictions_total",] == 48
    assert metrics["stagewise_run_state", "stalled"] == metrics["stagewise_stage_stalled", "7"] == 1
    assert (
        metrics["stagewise_run_state", "training"] == metrics["stagewise_stage_stalled", "8"] == 0
    )
    assert metrics["stagewise_audits_total", "7"] == 7
    assert metrics["stagewise_validation_loss",] == 2.75
    assert metrics["stagewise_learning_rate",] == 3e-4
    assert metrics["stagewise_remaining_seconds",] == 2850
    assert metrics["stagewise_degraded",] == metrics["stagewise_run_state", "diverged"] == 0
    assert metrics["stagewise_phase_seconds", "reduce"] == 1.0
    assert sum(value for key, value in metrics.items() if key[0] == "stagewise_workers") == 480


def test_metrics_of_a_standby_and_of_a_run_without_steps():
    assert read_metrics(None) == {("stagewise_leader",): 0}
    assert ("stagewise_loss",) not in read_metrics(create_status(step_count=0))


def test_server_is_read_only_and_serves_only_its_own_files():
    assert send_request(create_status(), "api/status", "POST")[0] == 405
    assert send_request(create_status(), "server.py")[0] == 404


def test_loopback_server_accepts_only_loopback_host_headers():
    assert send_request(None, "api/status", headers={"Host": "example.invalid"})[0] == 403
    assert send_request(None, "api/status", headers={"Host": "localhost:9000"})[0] == 200


def test_second_server_on_a_port_uses_a_free_one():
    async def start_both():
        async with serve_dashboard(lambda: None, "127.0.0.1:0") as first_url:
            address = first_url.removeprefix("http://").rstrip("/")
            async with serve_dashboard(lambda: None, address) as second_url:
                assert first_url != second_url

    asyncio.run(start_both())


def test_fallback_port_is_served_again_after_a_restart(tmp_path):
    async def restart_twice():
        async with serve_dashboard(lambda: None, "127.0.0.1:0") as configured_url:
            arguments = (lambda: None, urlsplit(configured_url).netloc)
            options = {"fallback_port_file": tmp_path / "port"}
            async with serve_dashboard(*arguments, **options) as fallback_url:
                pass
            async with serve_dashboard(*arguments, **options) as url:
                assert url == fallback_url
        async with (
            serve_dashboard(*arguments, **options) as url,
            aiohttp.request("GET", fallback_url) as response,
        ):
            assert (url, response.status) == (configured_url, 200)

    asyncio.run(restart_twice())
    assert not (tmp_path / "port").exists()


@pytest.mark.parametrize("sent", [b"", b"GET / HT", b"GET / HTTP/1.1\r\nHost: localhost\r\n\r\n"])
def test_idle_connection_is_closed(monkeypatch, sent):
    monkeypatch.setattr("stagewise.dashboard.server.IDLE_TIMEOUT_SECONDS", 0.1)

    async def read_until_closed():
        async with serve_dashboard(lambda: None, "127.0.0.1:0") as url, asyncio.timeout(60):
            reader, writer = await asyncio.open_connection("127.0.0.1", urlsplit(url).port)
            writer.write(sent)
            await reader.read()
            writer.close()
            return reader.at_eof()

    assert asyncio.run(read_until_closed())


def test_rollback_lowers_no_counter_and_keeps_the_time_of_progress():
    def read_counters(status):
        families = text_string_to_metric_families(send_request(status, "metrics")[1])
        return [family.samples for family in families if family.type == "counter"]

    rolled_back = create_status(step_count=0, discarded_step_count=50, leader_unix_time=7.0)
    assert read_counters(rolled_back) == read_counters(create_status(step_count=50))
    assert read_metrics(rolled_back)["stagewise_last_commit_timestamp_seconds",] == 7


def test_coordinator_that_cannot_be_elected_is_no_leader():
    assert read_metrics(create_status(is_current=False))["stagewise_leader",] == 0
