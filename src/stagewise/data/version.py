"""Decides whether a coordinator's data may continue a run.

The ledger stores only sample IDs, so it also stores the `DataVersion` that gives them a meaning.
"""

from collections.abc import Iterable

from stagewise.data.errors import DataError
from stagewise.protocol.records import PASSAGE_SAMPLE_SIZE, DataVersion

MAX_MOVED_FRACTION = 0.1
MIN_MOVED_PASSAGE_COUNT = 3
"""Fewer moved passages than these two limits are the duplicates that unrelated corpora share."""


def check_data_version(recorded: DataVersion | None, local: DataVersion | None) -> None:
    """Raises `DataError` unless `local` equals `recorded`, or has a higher revision."""
    if recorded is None or local is None or local.is_same_data(recorded):
        return
    if local.revision > recorded.revision:
        check_tokenizer(recorded, local)
        check_held_out_part(recorded, local)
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


def check_held_out_part(recorded: DataVersion, local: DataVersion) -> None:
    """Raises `DataError` if `local` holds out training data of `recorded`."""
    keeps_data = not set(local.prefix_hashes).isdisjoint(recorded.prefix_hashes)
    if keeps_data and local.validation_fraction > recorded.validation_fraction:
        raise DataError(
            f"data.validation_fraction cannot rise above {recorded.validation_fraction} while "
            "some data stays, because the run may have trained on the additional part."
        )
    kept_ids = dict(local.sources).keys() & dict(recorded.sources).keys()
    if local.validation_fraction and kept_ids & ({*local.text_sources} ^ {*recorded.text_sources}):
        raise DataError(
            "a source has the same tokens as before, but another held-out part, on which the "
            "run may have trained. Keep its earlier files and data.reader_version."
        )
    for passages in local.held_out_passages:
        _check_held_out_passages(recorded.trained_passages, set(passages))


def _check_held_out_passages(trained: tuple[int, ...], held_out: set[int]) -> None:
    if len(trained) == PASSAGE_SAMPLE_SIZE:
        held_out = {passage for passage in held_out if passage <= trained[-1]}
    moved_count = len(held_out.intersection(trained))
    if moved_count >= max(MIN_MOVED_PASSAGE_COUNT, MAX_MOVED_FRACTION * len(held_out)):
        raise DataError(
            f"about {moved_count / len(held_out):.0%} of a held-out part was training data "
            "before. Keep the earlier sources and add new text as another one, end each token "
            "file with new text, or set data.validation_fraction = 0."
        )


def _describe_version(version: DataVersion) -> str:
    fingerprint = version.fingerprint[:12] + version.content_hash[:12]
    return f"{version.token_count:,} tokens with fingerprint {fingerprint}"
