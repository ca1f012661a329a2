"""The IDs of one `stagewise invite` form a hash chain, so that a set of them is small. Pure."""

import re
from collections.abc import Iterable, Iterator, Set

from blake3 import blake3

ID_BYTES = 12

IdRange = str | tuple[str, int]
"""One ID, or the first ID and the length of a part of a chain."""


def is_chain_id(invitation_id: str) -> bool:
    """Return False for the invitations of `local`, which have names and belong to no batch."""
    return re.fullmatch(f"[0-9a-f]{{{2 * ID_BYTES}}}", invitation_id) is not None


def iterate_id_chain(first_id: str, count: int) -> Iterator[str]:
    for _ in range(count):
        yield first_id
        first_id = _compute_next_id(first_id)


def compress_ids(invitation_ids: Set[str]) -> tuple[IdRange, ...]:
    next_ids = {item: _compute_next_id(item) for item in invitation_ids}
    ranges: list[IdRange] = []
    for first_id in sorted(next_ids.keys() - next_ids.values()):
        count, last_id = 1, first_id
        while (last_id := next_ids[last_id]) in next_ids:
            count += 1
        ranges.append(first_id if count == 1 else (first_id, count))
    return tuple(ranges)


def expand_ids(ranges: Iterable[IdRange]) -> set[str]:
    chains = ([item] if isinstance(item, str) else iterate_id_chain(*item) for item in ranges)
    return set().union(*chains)


def _compute_next_id(invitation_id: str) -> str:
    return blake3(invitation_id.encode()).hexdigest(ID_BYTES)
