"""The workers with a claim that was contradicted, and is not confirmed. Pure."""

import bisect

from stagewise.detection.worker_states import STRIKE_LIFETIME_ATTEMPTS


class OpenDisputes:
    """A dispute without a verdict expires like the strike that it might have given. Not stored."""

    def __init__(self) -> None:
        self._attempt_numbers: dict[int, list[int]] = {}
        """By worker ID, the attempt of each disputed claim, in ascending order."""

    def add_dispute(self, worker_id: int, attempt_number: int) -> None:
        numbers = self._attempt_numbers.setdefault(worker_id, [])
        bisect.insort(numbers, attempt_number)
        del numbers[: bisect.bisect(numbers, attempt_number - STRIKE_LIFETIME_ATTEMPTS)]

    def remove_dispute(self, worker_id: int, attempt_number: int) -> None:
        if attempt_number in (numbers := self._attempt_numbers.get(worker_id, [])):
            numbers.remove(attempt_number)

    def has_dispute(self, worker_id: int, attempt_number: int) -> bool:
        numbers = self._attempt_numbers.get(worker_id, [])
        return bool(numbers) and attempt_number < numbers[-1] + STRIKE_LIFETIME_ATTEMPTS
