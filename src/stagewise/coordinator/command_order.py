"""Refuses the operator's requests that the network has delayed beyond their command. Pure.

A command goes to every coordinator, and ends with the first confirmation. Its other copies can
arrive at any later time. So it sends a change only after a reply on the same connection. The first
reply on a connection is thus sent while the command runs, and determines its order.
"""

from stagewise.protocol.base import Message, RequestError
from stagewise.protocol.status import ChangeRequest, RequestRollback, SetPaused, SetPinned


class CommandOrder:
    """The sequence numbers of the operator's connections to one coordinator."""

    def __init__(self) -> None:
        self._next_number = self._first_number_of_term = 0
        self._last_numbers: dict[object, int] = {}

    def begin_term(self) -> None:
        self._first_number_of_term = self._next_number

    def assign_number(self) -> int:
        self._next_number += 1
        return self._next_number - 1

    def admit_request(self, number: int, request: Message) -> None:
        """Raise `RequestError` if `request`, on the connection with `number`, is outdated."""
        if isinstance(request, ChangeRequest) and number < self._first_number_of_term:
            raise RequestError("not_leader", "it took the lead after the command had started")
        # Evictions and revocations commute, and settings have a revision.
        if isinstance(request, SetPaused | RequestRollback | SetPinned):
            subject = request.step_count if isinstance(request, SetPinned) else type(request)
            if number < self._last_numbers.get(subject, number):
                raise RequestError("refused", "a later command has superseded this one")
            self._last_numbers[subject] = number
