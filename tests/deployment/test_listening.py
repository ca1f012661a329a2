import errno
import socket

import pytest

from stagewise.deployment.errors import DeploymentError
from stagewise.deployment.nodes.listening import choose_listen_address
from tests.resolver import MockResolver, needs_ipv6


@pytest.mark.parametrize(
    ("address", "host_name", "expected_address"),
    [
        (
            "v0.example.org:7410",
            "V0",
            "[::]:7410" if socket.has_dualstack_ipv6() else "0.0.0.0:7410",
        ),
        ("alias:7410", "v0", "alias:7410"),
        ("localhost:7410", "localhost", "localhost:7410"),
        ("127.0.0.1:7410", "v0", "127.0.0.1:7410"),
    ],
)
def test_own_name_on_loopback_binds_all_interfaces(
    monkeypatch, address, host_name, expected_address
):
    MockResolver(monkeypatch, {address.partition(":")[0]: ["127.0.0.1"]})
    monkeypatch.setattr(socket, "gethostname", lambda: host_name)
    assert choose_listen_address(address) == expected_address


def test_foreign_address_is_refused_with_the_remedy(monkeypatch):
    def refuse_address(self, address):
        raise OSError(errno.EADDRNOTAVAIL, "Cannot assign requested address")

    monkeypatch.setattr(socket.socket, "bind", refuse_address)
    with pytest.raises(DeploymentError, match=r"--listen 0\.0\.0\.0:7410"):
        choose_listen_address("192.0.2.1:7410")


@needs_ipv6
def test_name_with_only_an_ipv6_address_is_accepted(monkeypatch):
    MockResolver(monkeypatch, {"node.test": ["::1"]})
    assert choose_listen_address("node.test:7410") == "node.test:7410"


def test_name_whose_ipv4_address_belongs_to_a_router_is_refused(monkeypatch):
    MockResolver(monkeypatch, {"node.test": ["::1", "192.0.2.1"]})
    with pytest.raises(DeploymentError, match="both IPv4 and IPv6"):
        choose_listen_address("node.test:7410")


def test_unknown_name_is_refused_with_that_cause(monkeypatch):
    MockResolver(monkeypatch, {})
    with pytest.raises(DeploymentError, match="cannot be resolved"):
        choose_listen_address("node.test:7410")
