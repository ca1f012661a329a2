import json
import urllib.request

import pytest
from msgspec.structs import replace

from stagewise.config import ClusterConfig
from stagewise.coordinator.public_text import create_public_status, hide_private_text
from stagewise.protocol.records import OPERATOR_CHECK
from tests.dashboard.statuses import EVIDENCE, create_status
from tests.deployment.machines import Machines, wait_until

CLUSTER = ClusterConfig(
    verifiers=("v0.example.org:7410", "verifier-1:7410"),
    etcd_endpoints=("http://user:password@ledger.example.org:2379",),
)


@pytest.mark.parametrize(
    "secret",
    [
        *CLUSTER.etcd_endpoints,
        *("ledger.example.org", "V0.example.org", "added.example.org:7410"),
        *("192.0.2.7", "192.0.2.7:7410", "[2001:db8::7]:7410", "2001:db8::7", "/srv/run/blobs"),
    ],
)
def test_secret_is_hidden(secret):
    assert hide_private_text(f"verifier-1 at {secret} failed", CLUSTER) == (
        "verifier-1 at [hidden] failed"
    )


@pytest.mark.parametrize(
    "secret",
    [
        "192.0.2.7",
        "2001:db8::7",
        "/srv/log",
        "~/log",
        "runs/log",
        "C:\\log",
        "a@b",
        "pc.example.com",
    ],
)
def test_reason_of_an_eviction_is_filtered(secret):
    status = create_status()
    evidence = replace(EVIDENCE, check=OPERATOR_CHECK, detail=f"2.5 times slower, see {secret}")
    status = replace(status, workers=(replace(status.workers[0], evidence=evidence),))
    (worker,) = create_public_status(status, CLUSTER).workers
    assert worker.evidence.detail == "2.5 times slower, see [hidden]"


def test_ordinary_cause_is_unchanged():
    cause = "stage 3: 2 of 6 at 1.5 Mbit/s since 12:30:05. Lower verification.min_live_workers"
    assert hide_private_text(cause, CLUSTER) == cause


def test_dashboard_names_a_stopped_verifier_without_its_address(tmp_path):
    settings = "monitoring.dashboard=true", "monitoring.dashboard_address=127.0.0.1:0"
    with Machines(tmp_path, 2, *settings) as machines:
        machines.start_nodes("coordinator-0")
        url_file = tmp_path / "coordinator-0/logs/coordinator-0/dashboard.url"
        wait_until(url_file.exists)
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

        def fetch_stalled_status():
            with opener.open(url_file.read_text().strip() + "api/status") as response:
                text = json.dumps(json.load(response))
            return "cannot connect to verifier-1" in text and text

        assert machines.verifier_addresses[1] not in wait_until(fetch_stalled_status)


@pytest.mark.parametrize("reason", ["GPU and/or driver, e.g. on 9/1", "I/O errors (5 Mbit/s)."])
def test_ordinary_words_of_an_eviction_reason_stay_visible(reason):
    status = create_status()
    evidence = replace(EVIDENCE, check=OPERATOR_CHECK, detail=reason)
    status = replace(status, workers=(replace(status.workers[0], evidence=evidence),))
    (worker,) = create_public_status(status, CLUSTER).workers
    assert worker.evidence.detail == reason
