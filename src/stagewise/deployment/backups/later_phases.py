"""Identifies the phases that followed a run, from the files of either side of each hand-over."""

import contextlib

from cryptography import x509
from cryptography.exceptions import InvalidSignature

from stagewise.deployment.access.exclusions import Exclusions
from stagewise.deployment.errors import DeploymentError
from stagewise.deployment.phases.inherited_bans import list_inherited_exclusions
from stagewise.deployment.phases.predecessor import read_predecessor
from stagewise.deployment.phases.successor import read_successor, select_latest
from stagewise.deployment.run_directory import RunDirectory
from stagewise.protocol.records import Succession
from stagewise.transport.identity import Credentials


class LaterPhases:
    """The phases after the run that is restored."""

    def __init__(self, run_id: str, copy_id: str, credentials: Credentials | None) -> None:
        self._run_id, self._copy_id, self._credentials = run_id, copy_id, credentials
        self._links: set[tuple[str, str]] = set()
        """The run ID of each earlier phase, with that of a later one."""
        self._stored_successions: list[Succession] = []
        self._generations: dict[str, int] = {}
        """By run ID, of each phase whose authority descends from that of `credentials`."""
        self._completed_ids: set[str] = set()
        """The phases whose directory has the workers. `init` creates credentials before that."""
        self._foreign_ids: set[str] = set()
        """The phases that follow another copy of the run, such as a trial."""
        self._inherited: list[tuple[str, Exclusions]] = []
        """The bans in each `predecessor.json`, with the run ID of its phase."""

    def add_link(self, run_id: str, successor_id: str) -> None:
        self._links.add((run_id, successor_id))

    def read_successor(self, directory: RunDirectory) -> None:
        if (successor := read_successor(directory)) is None:
            return
        run_id = directory.load_any_credentials().run_id
        self.add_link(run_id, successor.run_id)
        if (run_id, directory.read_copy_id()) == (self._run_id, self._copy_id):
            succession = Succession(successor.run_id, (), successor.replacement_count)
            self._stored_successions.append(succession)

    def read_credentials(self, directory: RunDirectory) -> None:
        """Credentials have no bans, so unreadable ones only leave their run unidentified."""
        with contextlib.suppress(DeploymentError, OSError):
            credentials = directory.load_any_credentials()
            if self._credentials and _is_later_phase(credentials, self._credentials):
                self.add_link(self._run_id, credentials.run_id)
                self._generations[credentials.run_id] = credentials.generation
            self.add_link(directory.load_authority().predecessor_id, credentials.run_id)

    def read_predecessor(self, directory: RunDirectory) -> None:
        with contextlib.suppress(DeploymentError, OSError):
            if directory.load_any_credentials().run_id == self._run_id:
                return  # The backup's first record has its content.
        if not ((predecessor := read_predecessor(directory)) and predecessor.list_inheritances()):
            return
        authority = directory.load_authority()
        if predecessor.inheritance:
            self._completed_ids.add(authority.run_id)
        is_other_copy = predecessor.source_copy_id not in (None, self._copy_id)
        if is_other_copy and authority.predecessor_id == self._run_id:
            self._foreign_ids.add(authority.run_id)
        self._inherited += [(authority.run_id, i) for i in list_inherited_exclusions(predecessor)]

    def list_inherited_exclusions(self) -> list[Exclusions]:
        """Return the bans that the later phases were given, even if they never started."""
        later_ids = self.list_phase_ids(self._run_id) - {self._run_id}
        return [exclusions for run_id, exclusions in self._inherited if run_id in later_ids]

    def list_phase_ids(self, first_id: str) -> set[str]:
        """Return `first_id`, and the ID of each later phase that a source has named so far."""
        run_ids = {first_id}
        while later := {new for old, new in self._links if old in run_ids} - run_ids:
            run_ids |= later
        return run_ids

    def find_recorded_succession(self, recorded: Succession | None) -> Succession | None:
        """Return the latest of a ledger's record and the files of the ended run."""
        return select_latest([recorded, *self._stored_successions])

    def infer_succession(
        self, recorded: Succession | None, started_ids: set[str]
    ) -> Succession | None:
        """Correct `recorded`, which may precede the hand-over, by the later phases' own files."""
        foreign_ids = set().union(*map(self.list_phase_ids, self._foreign_ids))
        started_ids, completed_ids = started_ids - foreign_ids, self._completed_ids - foreign_ids
        if recorded is None:
            run_ids = started_ids & self._generations.keys() or completed_ids
        elif started_ids.isdisjoint(self.list_phase_ids(recorded.run_id)):
            run_ids = started_ids
        else:
            return recorded
        if not (candidates := sorted(run_ids & self._generations.keys())):
            return recorded
        run_id = min(candidates, key=self._generations.__getitem__)
        return Succession(run_id, (), recorded.replacement_count + 1 if recorded else 0)


def _is_later_phase(credentials: Credentials, earlier: Credentials) -> bool:
    """Each rotation and each phase has a certificate that the previous authority has signed."""
    if credentials.run_id == earlier.run_id or credentials.generation <= earlier.generation:
        return False
    certificate = credentials.cross_certificates[-1 - earlier.generation].encode()
    try:
        issuer = x509.load_der_x509_certificate(earlier.authority_certificate)
        x509.load_pem_x509_certificate(certificate).verify_directly_issued_by(issuer)
    except (InvalidSignature, ValueError):
        return False
    return True
