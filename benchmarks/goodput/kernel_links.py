"""Puts each worker behind its drawn link rates with the kernel's traffic control, under real TCP.

`multi_machine.py --kernel-links --spread-workers N` uses this in place of the link emulation. It
requires Linux, root, `ip`, `tc` and `nft` on the N worker machines. On those it enables IPv4
forwarding, and masquerades `SUBNET`. Use disposable machines: both settings outlast the run.

The network must add the delays. Worker machine `i` gets the workers whose round trip is in the
`i`-th of N equal intervals, and prints the middle of that interval.
"""

import ctypes
import ipaddress
import os
import random
import subprocess
from pathlib import Path

from stagewise.config import RunConfig
from stagewise.deployment.run_directory import RunDirectory
from stagewise.launcher.messages import NodeSpec
from stagewise.launcher.topology import draw_worker_link
from stagewise.transport.link import LinkProfile

HOOK = "kernel_links:enter_namespace"
SUBNET = ipaddress.IPv4Network("172.30.0.0/16")
NAMESPACE_DIRECTORY = Path("/run/netns")
CLONE_NEWNET = 0x40000000
BURST_BYTES = 1540
"""One Ethernet frame, the smallest token bucket. An idle link passes it without a delay."""
QUEUE_BYTES = 2**20
"""No packet is dropped: in a scale model, the kernel's retransmission timeout is not to scale."""


def draw_link(config: RunConfig, name: str) -> LinkProfile:
    return draw_worker_link(config.local, random.Random(f"{config.training.seed}/{name}"))


def get_round_trip_range(config: RunConfig) -> tuple[float, float]:
    """Return the shortest round trip in seconds, and the distance to the longest."""
    local, scale = config.local, config.local.delay_scale / 1000
    width_ms = local.max_round_trip_ms - local.min_round_trip_ms
    return local.min_round_trip_ms * scale, width_ms * scale


def get_delay_class(config: RunConfig, name: str, class_count: int) -> int:
    start, width = get_round_trip_range(config)
    offset = draw_link(config, name).round_trip_seconds - start
    return min(int(offset / width * class_count), class_count - 1)


def get_class_round_trip(config: RunConfig, class_index: int, class_count: int) -> float:
    start, width = get_round_trip_range(config)
    return start + (class_index + 0.5) / class_count * width


def run_batch(command: str, *lines: str) -> None:
    subprocess.run(command.split(), input="\n".join(lines) + "\n", text=True, check=True)


def format_rate_limit(device: str, bits_per_second: float) -> str:
    rate = f"rate {bits_per_second:.0f}bit burst {BURST_BYTES} limit {QUEUE_BYTES}"
    return f"qdisc replace dev {device} root tbf {rate}"


def create_namespace(name: str, address_index: int) -> None:
    """Create a namespace and a veth pair, whose end outside the namespace is also called `name`."""
    gateway, address = SUBNET[2 * address_index], SUBNET[2 * address_index + 1]
    run_batch(
        "ip -batch -",
        f"netns add {name}",
        f"link add {name} type veth peer name uplink netns {name}",
        f"address add {gateway}/31 dev {name}",
        f"link set {name} up",
    )
    run_batch(
        f"ip -netns {name} -batch -",
        f"address add {address}/31 dev uplink",
        "link set uplink up",
        f"route add default via {gateway}",
    )


def set_link_rates(name: str, link: LinkProfile) -> None:
    run_batch("tc -batch -", format_rate_limit(name, link.downlink_bits_per_second))
    run_batch(
        f"tc -netns {name} -batch -", format_rate_limit("uplink", link.uplink_bits_per_second)
    )


def create_links(config: RunConfig, names: list[str]) -> None:
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    run_batch(
        "nft -f -",
        "add table ip stagewise",
        "add chain ip stagewise nat { type nat hook postrouting priority srcnat; }",
        "flush chain ip stagewise nat",
        f"add rule ip stagewise nat ip saddr {SUBNET} masquerade",
    )
    for address_index, name in enumerate(names, start=1):
        create_namespace(name, address_index)
        set_link_rates(name, draw_link(config, name))


def delete_links(names: list[str]) -> None:
    """Delete the veth pairs first, because the kernel destroys a namespace asynchronously."""
    existing = [name for name in names if (NAMESPACE_DIRECTORY / name).exists()]
    run_batch(
        "ip -force -batch -",
        *(f"{kind} delete {name}" for kind in ("link", "netns") for name in existing),
    )


def enter_namespace(_: RunDirectory, spec: NodeSpec) -> None:
    if spec.worker is None:
        return
    with (NAMESPACE_DIRECTORY / spec.name).open() as namespace:
        if ctypes.CDLL(None, use_errno=True).setns(namespace.fileno(), CLONE_NEWNET):
            raise OSError(f"setns failed for {spec.name}: {os.strerror(ctypes.get_errno())}")
