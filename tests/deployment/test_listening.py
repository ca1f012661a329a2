import errno
import socket

import pytest

from stagewise.deployment.errors import DeploymentError
from stagewise.deployment.listening import choose_listen_address


@pytest.mark.parametrize(
    ("address", "host_name", "expected_address"),
    [
        ("v0.example.org:7410", "V0", "0.0.0.0:7410"),
        ("alias:7410", "v0", "alias:7410"),
        ("localhost:7410", "localhost", "localhost:7410"),
        ("127.0.0.1:7410", "v0", "127.0.0.1:7410"),
    ],
)
def test_own_name_on_loopback_binds_all_interfaces(
    monkeypatch, address, host_name, expected_address
):
    bind_socket = socket.socket.bind
    monkeypatch.setattr(socket.socket, "bind", lambda self, _: bind_socket(self, ("127.0.0.1", 0)))
    monkeypatch.setattr(socket, "gethostname", lambda: host_name)
    assert choose_listen_address(address) == expected_address


def test_foreign_address_is_refused_with_the_remedy(monkeypatch):
    def refuse_address(self, address):
        raise OSError(errno.EADDRNOTAVAIL, "Cannot assign requested address")

    monkeypatch.setattr(socket.socket, "bind", refuse_address)
    with pytest.raises(DeploymentError, match=r"--listen 0\.0\.0\.0:7410"):
        choose_listen_address("192.0.2.1:7410")
