"""Decides whether a coordinator's data may continue a run.

The ledger stores only sample IDs, so it also stores the `DataVersion` that gives them a meaning.
"""

from collections.abc import Iterable

from stagewise.data.errors import DataError
from stagewise.protocol.data_records import DataVersion


def check_data_version(recorded: DataVersion | None, local: DataVersion | None) -> None:
    """Raises `DataError` unless `local` equals `recorded`, or has a higher revision."""
    if recorded is None or local is None or local.is_same_data(recorded):
        return
    if local.revision > recorded.revision:
        check_tokenizer(recorded, local)
        return
    if local.revision < recorded.revision:
        raise DataError(
            f"data.revision = {local.revision}, but the run has changed to the data of revision "
            f"{recorded.revision}. Copy the current run file and data to this machine."
        )
    raise DataError(
        f"the training data differs from the run's: {_describe_version(local)} here, but "
        f"{_describe_version(recorded)} in the ledger. The fingerprint covers the tokens, [data] "
        "and training.seed, and the default corpus depends on the Python release. Restore the "
        f"data, or set data.revision = {recorded.revision + 1} to continue with the new data."
    )


def has_changed_token(recorded: DataVersion, token_hashes: Iterable[tuple[int, int]]) -> bool:
    """Returns whether an ID in `token_hashes` is another added token in `recorded`."""
    meanings = dict(recorded.added_token_hashes)
    return any(meanings.get(key, text_hash) != text_hash for key, text_hash in token_hashes)


def check_tokenizer(recorded: DataVersion, local: DataVersion) -> None:
    """Raises `DataError` if the token IDs of `local` are known to have other meanings."""
    becomes_bytes = recorded.has_foreign_tokens and local.tokenizer_fingerprint == "bytes"
    fingerprints = {local.tokenizer_fingerprint, recorded.known_tokenizer_fingerprint} - {""}
    encoding_hashes = {local.encoding_hash, recorded.encoding_hash} - {""}
    has_changes = has_changed_token(recorded, local.added_token_hashes)
    if becomes_bytes or len(fingerprints) > 1 or len(encoding_hashes) > 1 or has_changes:
        raise DataError(
            "the new data has another tokenizer than the run's. Tokenize it with "
            "`stagewise prepare-data --tokenizer`, or start a new run without these weights."
        )


def _describe_version(version: DataVersion) -> str:
    fingerprint = version.fingerprint[:12] + version.content_hash[:12]
    return f"{version.token_count:,} tokens with fingerprint {fingerprint}"
