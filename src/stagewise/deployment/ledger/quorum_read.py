"""Reads the ledger for a command, and decides whether it has every record that was reported.

    with open_ledger(run_directory) as ledger:
        print(ledger.get_current_state().committed_step_count)

A record is reported after a quorum of the verifiers and the leader have stored it. The copies
that a command reaches must include one of those holders, even if one machine's disks are old or
empty; see `storage.completeness`. A verifier learns of a confirmation later, and forgets it in a
power loss, so the entries beyond its confirmed length count too, if no election can discard them.
A leader with a lease omits the entry that it awaits, so that counts only once the lease has ended.
"""

import asyncio
import logging
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import replace
from itertools import pairwise

from stagewise.config import ClusterConfig
from stagewise.deployment.errors import DeploymentError
from stagewise.deployment.ledger.ledger_copies import (
    LedgerCopy,
    collect_copies,
    request_coordinator_statuses,
    request_leader_status,
)
from stagewise.deployment.ledger.reported_position import (
    read_reported_position,
    store_reported_position,
)
from stagewise.deployment.run_directory import RunDirectory
from stagewise.protocol.records import Record
from stagewise.protocol.storage import CoordinatorStatus, LedgerPosition
from stagewise.storage.completeness import (
    OutsideEvidence,
    describe_missing_evidence,
    has_complete_copy,
    has_current_copy,
)
from stagewise.storage.entry import Entry, parse_entries
from stagewise.storage.ledger_state import LedgerState
from stagewise.storage.quorum import Quorum, has_moved
from stagewise.storage.receipts import get_operator_position, is_other_restore, is_position_required
from stagewise.transport.peers import (
    Peers,
    get_coordinator_addresses,
    get_verifier_addresses,
    select_members,
)
from stagewise.transport.system import create_host

READ_ATTEMPT_COUNT = 5
RETRY_SECONDS = 0.05
OUTDATED_ALTERNATIVE = (
    "Or pass --allow-outdated to use this ledger, whose steps a later rollback may have deleted."
)

logger = logging.getLogger(__name__)


class LedgerView:
    """The longest history that `copies` show to be confirmed."""

    def __init__(
        self,
        runner: asyncio.Runner,
        cluster: ClusterConfig,
        copies: list[LedgerCopy],
        errors: dict[str, str],
        leader: CoordinatorStatus | None = None,
        reported_position: LedgerPosition | None = None,
        needs_receipts: bool = True,
    ) -> None:
        """`reported_position` is one that an earlier command has seen."""
        self._reported_position = reported_position
        self._needs_receipts = needs_receipts
        self._leader = leader
        self.coordinators: Sequence[CoordinatorStatus] = ()
        """Those that were asked, and answered."""
        self._runner = runner
        self._cluster = cluster
        self._coordinator_names = set(get_coordinator_addresses(cluster))
        self._copies = sorted(copies, key=lambda copy: (-copy.state.length, copy.is_running))
        self._errors = errors
        self._confirmed_tail: list[Entry] = []
        self.running_names = [copy.name for copy in self._copies if copy.is_running]
        """The verifiers that answered, the most recent first."""
        self.has_live_leader = any(copy.has_live_leader for copy in copies)
        self.state = self._copies[0].state if copies else LedgerState()
        """Confirmed, but possibly old. See `get_current_state`."""
        self.conflict = self._find_conflict()
        receipts = [receipt for copy in copies for receipt in copy.receipts]
        self._reported_hashes = {item.head_hash for item in (*receipts, reported_position) if item}
        self.awaits_lease_end = False
        """Whether an entry is undecided only because a leader may still omit it."""
        self.is_tail_decided = self.conflict is not None or self._apply_tail()
        if reported_position and not is_other_restore(reported_position, self.state):
            receipts.append(reported_position)
        self._lacks_receipt = any(map(self._lacks_position, receipts))

    @property
    def _quorum(self) -> Quorum:
        members = select_members(self._cluster, self.state.verifiers)
        return Quorum(members, self.state.topology.locations)

    def describe_uncertainty(self) -> str | None:
        """Return why `state` may lack a reported record, or None if it cannot."""
        is_outdated = self._lacks_receipt or self.is_behind_coordinator()
        if self.conflict or (self.is_tail_decided and self._include_holder(self._copies)):
            if cause := self.conflict or self._describe_copied_sources():
                return cause
            if not is_outdated:
                return self._describe_replacement() or self._describe_missing_evidence()
        names = ", ".join(sorted(copy.name for copy in self._copies if copy.state.length))
        finding = (
            f"the ledger on {names} has {self.state.committed_step_count:,} committed steps, but "
            + (
                "the run is known to have confirmed later records"
                if is_outdated
                else "these copies are too few to rule out later ones"
            )
            if names
            else "no reachable node has a ledger"
        )
        if self.running_names and names and not is_outdated and self._describe_replacement():
            finding += ", and the run may have replaced a verifier"
        causes = "; ".join(f"{name}: {cause}" for name, cause in self._errors.items())
        return f"the last committed step is unknown: {finding}" + (causes and f" ({causes})")

    def get_reported_length_bound(self) -> int | None:
        """Return a length that includes each record that was reported before this read."""
        if not self._include_holder([copy for copy in self._copies if not copy.is_copied]):
            return None
        return max(self.state.length, *(copy.get_position()[1] for copy in self._copies))

    def _describe_missing_evidence(self) -> str | None:
        mirrors = self._select_mirrors(self._copies)
        if not self._needs_receipts or has_current_copy(self._quorum, mirrors):
            return None
        positions = [item for copy in self._copies for item in copy.worker_positions]
        evidence = OutsideEvidence(self._reported_position, positions, self.coordinators)
        return describe_missing_evidence(self.state, evidence)

    def _describe_copied_sources(self) -> str | None:
        """Nothing in a copy of a node's directory shows whether the run has continued since."""
        if self._include_holder([copy for copy in self._copies if not copy.is_copied]):
            return None
        names = ", ".join(sorted(copy.name for copy in self._copies if copy.is_copied))
        return (
            f"the run had {self.state.committed_step_count:,} committed steps when the directories "
            f"of {names} were copied into nodes/, and has more if it has continued since"
        )

    def has_quorum(self) -> bool:
        """Return whether the nodes' own copies are a quorum, which no replacement can bypass."""
        return self._quorum.can_confirm([copy.name for copy in self._list_own_copies()])

    def _list_own_copies(self) -> list[LedgerCopy]:
        return [copy for copy in self._copies if copy.state.length and not copy.is_copied]

    def _describe_replacement(self) -> str | None:
        """A replaced machine keeps running at the address in an outdated run file."""
        copies = self._list_own_copies()
        names = {copy.name for copy in copies} - self._coordinator_names
        colocated = [status.colocated_verifiers for status in self.coordinators]
        colocated += [copy.colocated_verifiers for copy in copies if copy.name not in names]
        if self.has_quorum() or any(
            item is not None and names.isdisjoint(item) for item in colocated
        ):
            return None
        return (
            f"the last committed step is unknown: the ledger on {', '.join(sorted(names))} has "
            f"{self.state.committed_step_count:,} committed steps, but neither a quorum nor a "
            "coordinator on another machine answers, so the run may have replaced a verifier"
        )

    def is_behind_coordinator(self) -> bool:
        return not self.state.needs_unused_epoch and any(
            (self.state.epoch, self.state.length) < (item.confirmed_epoch, item.confirmed_length)
            for item in self.coordinators
        )

    def get_current_state(
        self, alternative: str = "", allows_outdated: bool = False
    ) -> LedgerState:
        """Return `state` if it is certain. Otherwise raise an error that ends in `alternative`.

        With `allows_outdated`, an uncertain state that has records causes only a warning.
        """
        if self.conflict is not None:
            raise DeploymentError(self.conflict)
        uncertainty = self.describe_uncertainty()
        if uncertainty is not None and not (allows_outdated and self.state.length):
            roles = "verifiers" if self.is_tail_decided else "verifiers and the coordinators"
            remedy = f"Start the {roles}, or copy their nodes/ directories into the run directory."
            if any(copy.is_copied for copy in self._copies):
                remedy = f"Start the {roles}."
            alternative = alternative if self.state.length else ""
            raise DeploymentError(f"{uncertainty}. {remedy} {alternative}".rstrip())
        if uncertainty is not None:
            logger.warning("Warning: %s.", uncertainty)
        return self.state

    def list_pending_records(self) -> list[Record]:
        """Return the records after `state` that a leader may still confirm."""
        return [
            entry.decode_record()
            for copy in self._copies
            for entry in copy.tail
            if entry.index >= self.state.length and entry.epoch >= self.state.epoch
        ]

    def iterate_entries(self) -> Iterator[Entry]:
        """Yield every entry of `state`."""
        start, stop = 0, self.state.length - len(self._confirmed_tail)
        while start < stop:
            entries = self._read_entries(start)[: stop - start]
            yield from entries
            start += len(entries)
        yield from self._confirmed_tail

    def _read_entries(self, start: int) -> list[Entry]:
        async def read_batch() -> Sequence[bytes]:
            return await self._copies[0].read_batch(start)

        if not (entries := parse_entries(start, self._runner.run(read_batch()))):
            raise DeploymentError(f"{self._copies[0].name} is refilling its ledger. Try again.")
        return entries

    def _lacks_position(self, position: LedgerPosition) -> bool:
        if not position.length or not is_position_required(position, self.state):
            return False
        if position.length > self.state.length:
            return True
        index = position.length - 1
        entries = [entry for entry in self._confirmed_tail if entry.index == index]
        return (entries or self._read_entries(index))[0].hash != position.head_hash

    def _find_conflict(self) -> str | None:
        hashes = {0: "", self.state.length: self.state.head_hash}
        for copy in self._copies:
            if (length := copy.state.length) not in hashes:
                hashes[length] = self._read_entries(length - 1)[0].hash
            if hashes[length] != copy.state.head_hash:
                copied = [
                    f" {item.name} is the copy in this directory's nodes/{item.name}."
                    for item in (self._copies[0], copy)
                    if item.is_copied
                ]
                return (
                    f"the ledgers of {self._copies[0].name} ({self.state.length:,} "
                    f"records) and {copy.name} ({length:,} records) are in "
                    "conflict. Stop the node with the wrong one, and move its nodes/ away."
                ) + "".join(copied)
        return None

    def _apply_tail(self) -> bool:
        """Apply the confirmed entries after `state`. Return False if one cannot be decided."""
        tail = max(self._copies, key=LedgerCopy.get_position).tail if self._copies else []
        # A leader appends an entry only after it has confirmed its previous one.
        inferred_length = max((b.index for a, b in pairwise(tail) if a.epoch == b.epoch), default=0)
        for offset, entry in enumerate(tail):
            if entry.previous_hash != self.state.head_hash:
                continue
            if self._is_awaited_by_leader(entry):
                return True
            # An applied `Epoch` can change the quorum that decides the later entries.
            if entry.index >= inferred_length and not any(map(self._is_final, tail[offset:])):
                return self._is_unreported(entry)
            self.state.apply(entry.decode_record(), entry.hash)
            self._confirmed_tail.append(entry)
        return True

    def _is_final(self, entry: Entry) -> bool:
        """Return whether a quorum holds `entry`, and every later leader must adopt it.

        A mirror with a later promise may have got it from a later leader. If there is an epoch in
        between, a silent node can have a log that outranks it.

        With a witness, any quorum elects a leader, even if one machine's disks are old (see
        `storage.witnesses`). So the witnesses must have `entry`, or each quorum must include a
        holder on another machine.
        """
        names = {copy.name for copy in self._copies}
        has_all_logs = names >= self._coordinator_names.union(self._quorum.names)
        holders = [
            copy
            for copy in self._copies
            if entry in copy.tail and (has_all_logs or copy.promised_epoch <= entry.epoch + 1)
        ]
        quorum, holder_names = self._quorum, {copy.name for copy in holders}
        if not quorum.can_confirm(holder_names):
            return False
        is_confirmed = entry.hash in self._reported_hashes or self._is_confirmed_by_leader(entry)
        if is_confirmed:
            return True
        # No run survives the loss of a sole verifier's disk.
        is_durable = len(quorum.names) == 1 or all(
            self._include_leader(holders, domain)
            for domain in quorum.list_failure_domains()
            if quorum.can_confirm((set(quorum.names) - holder_names) | domain)
        )
        if is_durable and not quorum.can_confirm(
            [copy.name for copy in holders if not copy.may_give_lease]
        ):
            self.awaits_lease_end = True
            return False
        return is_durable

    def _is_confirmed_by_leader(self, entry: Entry) -> bool:
        """A leader of another epoch may have confirmed a different entry at `entry.index`."""
        leader = self._leader
        return (
            leader is not None
            and leader.confirmed_epoch == entry.epoch
            and leader.confirmed_length > entry.index
        )

    def _is_awaited_by_leader(self, entry: Entry) -> bool:
        """A quorum can hold the last entry while its leader still waits for etcd or its disk."""
        leader, position = self._leader, (entry.epoch, entry.index + 1)
        return (
            leader is not None
            and leader.is_current
            and not leader.lacks_lease
            and (leader.confirmed_epoch, leader.confirmed_length) == (entry.epoch, entry.index)
            and leader.candidacy_epoch >= entry.epoch
            and all(copy.get_position() <= position for copy in self._copies)
        )

    def _is_unreported(self, entry: Entry) -> bool:
        """Return whether no leader has confirmed `entry`, and no command has found it final.

        A coordinator stores a confirmation before it reports it, but does not learn what commands
        have reported. Those of a local run all read the same files.
        """
        witnesses = [
            copy
            for copy in self._copies
            if entry not in copy.tail
            or (copy.name in self._coordinator_names and not self._needs_receipts)
        ]
        return self._include_holder(witnesses)

    def _select_mirrors(self, copies: list[LedgerCopy]) -> dict[str, LedgerCopy]:
        """Return the members that have records, by name. One that has moved is not current."""
        quorum = self._quorum
        return {
            copy.name: replace(copy, is_current=False)
            if has_moved([quorum], copy.name, copy.location)
            else copy
            for copy in copies
            if copy.name in quorum.names and copy.is_voter
        }

    def _include_holder(self, copies: list[LedgerCopy]) -> bool:
        return has_complete_copy(
            self._quorum,
            self._select_mirrors(copies),
            lambda failed_names: self._include_leader(copies, failed_names),
        )

    def _include_leader(self, copies: list[LedgerCopy], failed_names: set[str]) -> bool:
        """Return whether `copies` have each coordinator's log, unaffected by `failed_names`."""

        def is_independent(copy: LedgerCopy) -> bool:
            colocated = copy.colocated_verifiers
            return not self._quorum.spans_machines or (
                colocated is not None and failed_names.isdisjoint(colocated)
            )

        names = {copy.name for copy in copies if copy.state.length and is_independent(copy)}
        return self._coordinator_names <= names and len(self._coordinator_names) >= len(
            self.state.topology.coordinator_hosts
        )


def _truncate_tail(copy: LedgerCopy, max_length: int) -> LedgerCopy:
    return replace(copy, tail=[entry for entry in copy.tail if entry.index < max_length])


def read_current_state(run_directory: RunDirectory, allows_outdated: bool = False) -> LedgerState:
    with open_ledger(run_directory) as ledger:
        return ledger.get_current_state(allows_outdated=allows_outdated)


@contextmanager
def open_ledger(run_directory: RunDirectory, accepts_backup: bool = False) -> Iterator[LedgerView]:
    """Read the running verifiers, and the files in `run_directory` of all other nodes."""
    if not accepts_backup:
        run_directory.refuse_backup()
    cluster, coordinators, max_length = run_directory.read_config().cluster, None, None
    reported_position = read_reported_position(run_directory)
    needs_receipts = not run_directory.is_local_run()
    peers = Peers(create_host(run_directory.path, run_directory.load_any_credentials()), cluster)

    async def close_peers() -> None:
        peers.close()

    with asyncio.Runner() as runner:
        try:
            # In a live run, an undecided entry is on its way to the other verifiers.
            for remaining_count in reversed(range(READ_ATTEMPT_COUNT)):
                names = Quorum(peers.cluster).names
                copies, errors = runner.run(collect_copies(run_directory, peers, names))
                if max_length is not None:  # A busy leader has a new undecided entry each time.
                    copies = [_truncate_tail(copy, max_length) for copy in copies]
                leader = runner.run(request_leader_status(peers, copies))
                try:
                    ledger = LedgerView(
                        runner, cluster, copies, errors, leader, reported_position, needs_receipts
                    )
                except ConnectionError:  # The verifier with the longest ledger has failed since.
                    if remaining_count == 0:
                        raise
                    continue
                ledger.coordinators = coordinators or ()
                # A running verifier without a leader may have been replaced, or have an old disk.
                needs_witness = not (ledger.has_live_leader and ledger.has_quorum())
                if coordinators is None and ledger.running_names and needs_witness:
                    coordinators = runner.run(request_coordinator_statuses(peers))
                    ledger.coordinators = coordinators
                    if ledger.is_behind_coordinator():
                        continue
                members = get_verifier_addresses(select_members(cluster, ledger.state.verifiers))
                if not members.keys() <= set(names):
                    peers.add_verifiers(ledger.state.verifiers)
                elif ledger.is_tail_decided or not ledger.running_names:
                    break
                delay_seconds = RETRY_SECONDS
                if ledger.awaits_lease_end and remaining_count:
                    max_length = max_length or ledger.get_reported_length_bound()
                    # The last delay outlasts the lease of a leader that has failed.
                    delay_seconds = cluster.failover_seconds / 4 ** (remaining_count - 1)
                runner.run(asyncio.sleep(delay_seconds))
            if not ledger.state.needs_unused_epoch and ledger.describe_uncertainty() is None:
                store_reported_position(run_directory, get_operator_position(ledger.state))
            yield ledger
        finally:
            runner.run(close_peers())
