"""Decides which verifiers the next epoch may count in its quorum."""

import asyncio
from collections.abc import Sequence
from contextlib import closing
from itertools import starmap
from typing import NamedTuple

from msgspec.structs import replace

from stagewise.config import REMOVED_ADDRESS, ClusterConfig
from stagewise.protocol.base import RequestError
from stagewise.protocol.storage import GetMirrorStatus, MirrorStatus
from stagewise.protocol.topology import NodeLocation
from stagewise.storage.machines import Membership, infer_location
from stagewise.storage.quorum import LEDGER_CHANNEL, Quorum
from stagewise.transport.host import Host
from stagewise.transport.peers import Peers, get_verifier_addresses, merge_members, select_members


class Addition(NamedTuple):
    """The members of the next epoch."""

    members: tuple[str, ...]
    locations: dict[str, NodeLocation]
    """Those that the new members reported, by name."""
    refusal: str | None = None
    """Why `members` lacks a requested verifier, and the remedy."""


def apply_member_changes(
    cluster: ClusterConfig,
    latest: Membership,
    recorded: tuple[str, ...],
    unconfirmed: Sequence[str],
) -> tuple[str, ...]:
    """Return the members of a restored ledger, which has `recorded`. `latest` is of any ledger.

    No ledger shows the further changes of `unconfirmed`. Its removals apply only if a leader could
    have accepted them: two verifiers remain, on two machines unless all shared one.
    """
    confirmed = merge_members(recorded, latest.verifiers)
    extended = (*confirmed, *unconfirmed[len(confirmed) :])
    reduced = merge_members(extended, unconfirmed)
    previous = get_verifier_addresses(replace(cluster, verifiers=latest.verifiers))
    current = get_verifier_addresses(select_members(cluster, extended))
    reported = {
        name: location
        for name, location in zip(previous, latest.topology.locations, strict=False)
        if previous[name] == current.get(name)
    }
    inferred = {infer_location(current[name]) for name in current.keys() - reported.keys()}

    def locate_verifier(name: str, address: str) -> NodeLocation:
        """A host identifies a machine only if a verifier at that host has reported no IDs."""
        host = infer_location(address)
        machine_ids = reported[name].machine_ids if name in reported else ()
        return NodeLocation(machine_ids + host.machine_ids if host in inferred else machine_ids)

    def create_quorum(members: tuple[str, ...]) -> Quorum:
        addresses = get_verifier_addresses(selected := select_members(cluster, members))
        return Quorum(selected, list(starmap(locate_verifier, addresses.items())))

    before, after = create_quorum(extended), create_quorum(reduced)
    is_acceptable = len(after.names) > 1 and after.spans_machines >= before.spans_machines
    return reduced if is_acceptable else extended


async def find_new_members(
    host: Host, peers: Peers, members: tuple[str, ...], verifiers: Sequence[str]
) -> Addition:
    """Extend `members` with the further addresses of `verifiers`, up to the first silent one.

    As a member, that one would count as a failed verifier.
    """
    peers.add_verifiers((*members, *verifiers[len(members) :]))
    if refusal := await _find_address_conflict(host, peers, verifiers):
        return Addition(members, {}, refusal)
    locations: dict[str, NodeLocation] = {}
    for index in range(len(members), len(verifiers)):
        name, address = f"verifier-{index}", peers.cluster.verifiers[index]
        if REMOVED_ADDRESS in (address, verifiers[index]):  # It was withdrawn before it joined.
            members = (*members, REMOVED_ADDRESS)
            continue
        try:
            status = await request_mirror_status(peers, name)
        except (OSError, RequestError) as error:
            cause = f"{name} does not answer at {address}: {str(error) or 'timeout'}"
            return Addition(members, locations, f"{cause}. Start it, and repeat the command.")
        members = (*members, address)
        if status.location is not None:
            locations[name] = status.location
    return Addition(members, locations)


async def _find_address_conflict(host: Host, peers: Peers, verifiers: Sequence[str]) -> str | None:
    """Describe an address of `verifiers` that does not lead to the same process as the leader's."""
    requested = replace(peers.cluster, verifiers=tuple(verifiers))
    own_addresses = get_verifier_addresses(peers.cluster)
    for name, address in get_verifier_addresses(requested).items():
        if address == own_addresses.get(name, address):
            continue
        with closing(Peers(host, requested)) as requested_peers:
            if not await _is_same_process(name, peers, requested_peers):
                return (
                    f"the run has {name} at {own_addresses[name]}, and cluster.verifiers in this "
                    f"run file has it at {address}. Correct the run file, and append a further "
                    "verifier with `stagewise init --add-verifier`. To change the address instead, "
                    f"stop {name}, copy the run files, and restart the nodes."
                )
    return None


async def _is_same_process(name: str, first: Peers, second: Peers) -> bool:
    try:
        statuses = [await request_mirror_status(peers, name) for peers in (first, second)]
    except (OSError, RequestError):
        return False
    return statuses[0].incarnation == statuses[1].incarnation


async def request_mirror_status(peers: Peers, name: str) -> MirrorStatus:
    async with asyncio.timeout(peers.cluster.failover_seconds):
        return await peers.call(name, GetMirrorStatus(), MirrorStatus, LEDGER_CHANNEL)
