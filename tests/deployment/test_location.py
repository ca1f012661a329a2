"""Real nodes identify their machine, and no name or directory serves two processes."""

import asyncio
import shutil
import socket

import pytest

from stagewise.deployment.nodes import location
from stagewise.deployment.nodes.location import SystemLocator, locate_node
from stagewise.launcher.resources import reserve_addresses
from tests.cluster import invoke_command
from tests.deployment.machines import Machines, wait_until


@pytest.mark.parametrize(
    ("first_host", "second_host", "is_shared"),
    [
        ("127.0.0.10", "127.0.10", True),
        ("127.0.0.10", "[::ffff:127.0.0.10]", True),
        ("localhost", "127.0.0.1", True),
        ("127.0.0.1", "[::1]", True),
        ("192.0.2.1", "198.51.100.1", True),
        ("192.0.2.1", "localhost", True),
        ("127.0.0.10", "127.0.0.11", False),
        ("127.0.0.1", "127.0.0.11", False),
    ],
)
def test_spellings_of_one_host_are_one_machine(first_host, second_host, is_shared):
    first, second = locate_node(f"{first_host}:7400"), locate_node(f"{second_host}:7410")
    assert first.shares_machine(second) == is_shared and first != second


def test_network_namespaces_are_one_machine_only_with_one_address(monkeypatch):
    first = locate_node("192.0.2.1:7410")
    monkeypatch.setattr(location, "_read_namespace_id", lambda: "net:[1]")
    assert first.shares_machine(locate_node("192.0.2.1:7411"))
    assert not first.shares_machine(locate_node("192.0.2.2:7410"))


def test_loopback_address_of_the_hostname_is_no_machine_of_its_own(monkeypatch):
    monkeypatch.setattr(socket, "gethostname", lambda: "127.0.1.1")
    assert locate_node("127.0.1.1:7400").shares_machine(locate_node("192.0.2.1:7410"))


def test_etcd_members_behind_an_endpoint_are_located():
    class ProxiedEtcd:
        endpoints = ("http://user:password@127.0.0.20:2379",)

        async def list_member_urls(self):
            return ["http://127.0.11:2380", "http://localhost:2380"]

    locator = SystemLocator(locate_node("127.0.0.30:7400"), ProxiedEtcd())
    addresses = set(asyncio.run(locator.resolve_etcd_addresses()))
    for index, is_shared in ((20, True), (11, True), (12, False), (1, False)):
        assert addresses.isdisjoint(locate_node(f"127.0.0.{index}:1").ip_addresses) != is_shared


def test_etcd_member_whose_name_stops_resolving_keeps_its_addresses(monkeypatch):
    class NamedEtcd:
        endpoints = ("http://first:2379",)

        async def list_member_urls(self):
            return ["http://first:2380", "http://second:2380"]

    async def resolve_host(host, port):
        if host not in records:
            raise socket.gaierror(host)
        return [(socket.AF_INET, (records[host], port))]

    records = {"first": "192.0.2.1"}
    monkeypatch.setattr(location, "resolve_host", resolve_host)
    locator = SystemLocator(locate_node("127.0.0.30:7400"), NamedEtcd())
    with pytest.raises(OSError, match="second"):
        asyncio.run(locator.resolve_etcd_addresses())
    records["second"] = "192.0.2.2"
    asyncio.run(locator.resolve_etcd_addresses())
    del records["second"]
    assert asyncio.run(locator.resolve_etcd_addresses()) == ("192.0.2.1", "192.0.2.2")


def test_second_processes_do_not_disturb_the_run(tmp_path):
    with Machines(tmp_path, 1) as machines:
        machines.start_run()
        epoch = machines.wait_for_status(lambda status: status["settings"])["epoch"]
        assert "all verifiers are on one machine" in invoke_command("status", machines.operator)
        listen_address, *added_addresses = reserve_addresses([], 3, machines)
        options = ("--listen", listen_address)

        (tmp_path / "coordinator-link").symlink_to(tmp_path / "coordinator-0")
        machines.start_nodes("coordinator-link", options=options)
        assert machines.processes["coordinator-link"].wait(120) == 1
        assert "another process already runs" in machines.read_output("coordinator-link")

        machines.replace_disk("coordinator-copy", machines.operator / "bundles" / "coordinator-0")
        machines.start_nodes("coordinator-copy", options=options)
        wait_until(lambda: "two copies" in machines.read_output("coordinator-copy"))
        assert machines.get_status()["epoch"] == epoch
        machines.kill_nodes("coordinator-copy")

        directories = machines.operator, shutil.copytree(machines.operator, tmp_path / "second")
        for directory, address in zip(directories, added_addresses, strict=True):
            invoke_command("init", directory, "--add-verifier", address)
        machines.replace_disk("verifier-1", machines.operator / "bundles" / "verifier-1")
        shutil.copy(machines.operator / "run.toml", tmp_path / "coordinator-0")
        machines.kill_nodes("coordinator-0")
        machines.start_nodes("coordinator-0", "verifier-1")
        machines.wait_for_status(lambda s: s["epoch"] > epoch + 1 and s["leader_unix_time"])
        output = invoke_command("configure", directories[1], expected_status=1)
        assert f"the run has verifier-1 at {added_addresses[0]}" in " ".join(output.split())
