"""Decides which uploads must be sent again in the finest codec. Pure.

A quorum's audit excuses an outlier, and a coarse codec's noise makes an outlier of many violations.
So a stage without an honest worker would only have to retry. Escalation removes that noise, at
the cost of traffic. See journal/earlier-gradients-were-committed.md.
"""

from collections.abc import Hashable, Sequence
from typing import Generic, TypeVar

from stagewise.detection.hand_offs.observation import Flag
from stagewise.detection.state import DetectorState

ESCALATION_ATTEMPT_COUNT = 20
"""For this many attempts after a quorum has confirmed a violation, all uploads are escalated."""

Upload = TypeVar("Upload", bound=Hashable)


class Escalation(Generic[Upload]):
    """The checksum's results in one attempt."""

    def __init__(self, state: DetectorState, attempt_number: int) -> None:
        self._state = state
        self._attempt_number = attempt_number
        self._flags: dict[Upload, Flag | None] = {}
        self._precise: set[Upload] = set()
        """The checked uploads that have the finest codec."""
        self._has_repetition = False

    @property
    def is_quorum_refuted(self) -> bool:
        """Whether a quorum has recently confirmed an upload that violates the checksum."""
        number = self._state.confirmed_violation_attempt
        return number is not None and self._attempt_number <= number + ESCALATION_ATTEMPT_COUNT

    @property
    def is_active(self) -> bool:
        """Whether each further upload needs the finest codec, and the checksum."""
        return self._has_repetition or self.is_quorum_refuted

    def record_flag(self, upload: Upload, flag: Flag | None, is_precise: bool) -> None:
        self._flags[upload] = flag
        if is_precise:
            self._precise.add(upload)

    def record_confirmation(self, upload: Upload) -> None:
        """Record that an audit has confirmed `upload` and all hand-offs of its share."""
        if (flag := self._flags.get(upload)) and flag.is_violation:
            number = self._state.confirmed_violation_attempt or 0
            self._state.confirmed_violation_attempt = max(number, self._attempt_number)

    def is_rejected(self, upload: Upload) -> bool:
        """A refuted quorum excuses no outlier. That blames nobody, and extends no escalation."""
        flag = self._flags.get(upload) if upload in self._precise else None
        return self.is_quorum_refuted and flag is not None and not flag.is_advisory

    def select_repetitions(self, accepted: Sequence[Upload]) -> list[Upload]:
        """Return those of the `accepted` uploads that must be replaced before a commit."""
        coarse = [upload for upload in accepted if upload not in self._precise]
        if self.is_quorum_refuted:
            return coarse
        if self._has_repetition:
            return []
        # If that one is a violation, the others follow. Otherwise the attempt has cost one upload.
        selected = [upload for upload in coarse if self._flags.get(upload)][:1]
        self._has_repetition = bool(selected)
        return selected
