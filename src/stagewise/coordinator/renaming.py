"""Finds the enrolled workers that have joined under another name."""

from collections import defaultdict
from collections.abc import Iterable

from stagewise.protocol.trusted import Application
from stagewise.storage.ledger_state import LedgerState
from stagewise.transport.token_bucket import TokenBucket

# For each worker, because the ledger stores every name for ever.
MAX_RENAME_BURST_COUNT, MAX_RENAMES_PER_SECOND = 5, 1 / 3600


class RenameLimiter:
    """A verifier repeats an application, so a change beyond the limit takes effect later."""

    def __init__(self) -> None:
        self._buckets = defaultdict[int, TokenBucket](
            lambda: TokenBucket(MAX_RENAME_BURST_COUNT, MAX_RENAMES_PER_SECOND)
        )

    def take_names(
        self, applications: Iterable[Application], ledger: LedgerState
    ) -> dict[int, str]:
        """Return the `Renaming.names` to record now."""
        names = {
            ledger.workers_by_key[item.public_key].worker_id: item.name
            for item in applications
            if ledger.is_changed_name(item.public_key, item.name)
        }
        return {key: name for key, name in names.items() if self._buckets[key].take_tokens()}
