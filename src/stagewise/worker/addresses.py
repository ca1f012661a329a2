"""The addresses at which a worker looks for each verifier."""

from collections import deque
from collections.abc import Mapping


class AddressBook:
    """Any source may be the most recent one, so a failed address gives way to the next."""

    def __init__(self, *sources: Mapping[str, str]) -> None:
        self._candidates: dict[str, deque[str]] = {}
        for source in sources:
            self.add_addresses(source)

    def add_addresses(self, source: Mapping[str, str]) -> None:
        for name, address in source.items():
            if address not in (candidates := self._candidates.setdefault(name, deque())):
                candidates.append(address)

    def list_names(self) -> list[str]:
        return list(self._candidates)

    def get_address(self, name: str) -> str:
        return self._candidates[name][0]

    def report_failure(self, name: str) -> None:
        """`name` may be a removed verifier that an earlier admission or placement still names."""
        self._candidates.get(name, deque()).rotate(-1)
