"""Reads the samples of a corpus on which a run is evaluated, but not trained."""

import tempfile
from collections.abc import Callable, Sequence
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from stagewise.config import DataConfig, DataSource, RunConfig, TrainingConfig
from stagewise.data.checks import (
    check_conversation_lengths,
    check_indices,
    check_source_files,
    check_tokenizers,
    has_conversations,
)
from stagewise.data.directory_contents import check_mixed_splits
from stagewise.data.documents import ReadOptions, find_document_files
from stagewise.data.errors import DataError
from stagewise.data.preparation import prepare_token_file
from stagewise.data.sampler import Sampler
from stagewise.data.sources import find_token_files
from stagewise.data.tokenizer import Tokenizer
from stagewise.data.version import check_tokenizer
from stagewise.protocol.data_records import DataVersion


def read_evaluation_samples(
    path: str,
    max_count: int,
    config: RunConfig,
    recorded: DataVersion | None,
    find_tokenizer: Callable[[], Tokenizer | None],
    trained: Sequence[DataVersion] = (),
) -> np.ndarray:
    """Returns distinct samples from all of `path`. They do not depend on `training.seed`.

    `trained` has the revisions on which the weights have trained.
    """
    sources, reader_version = (DataSource(path=path),), DataConfig().reader_version
    data = replace(
        config.data, sources=sources, validation_fraction=0, reader_version=reader_version
    )
    # The run's sources decide, and not the corpus.
    is_masked = data.mask_documents is True or (
        data.mask_documents == "auto"
        and (bool(recorded and recorded.masks_documents) or has_conversations(config))
    )
    if trained and trained[-1].is_complete and trained[-1].revision != data.revision:
        is_masked, data = trained[-1].masks_documents, replace(data, mask_documents="auto")
    config, token_files = replace(config, data=data, training=TrainingConfig()), {}
    check_mixed_splits(path, check_source_files(path, config))
    with tempfile.TemporaryDirectory() as directory:
        if not find_token_files(path):
            if (tokenizer := find_tokenizer()) is None:
                raise DataError(
                    f"the run's token files name no tokenizer for the text of {path}. Tokenize it "
                    "with `stagewise prepare-data --tokenizer`."
                )
            token_files[path] = Path(directory, "text.bin")
            files = find_document_files(path, ReadOptions())[0]
            prepare_token_file(files, ReadOptions(), tokenizer, token_files[path])
        sampler = Sampler(config, token_files)
        sampler.version = replace(sampler.version, masks_documents=is_masked)
        check_indices(sampler.sources[0].shards)
        check_tokenizers(config, sampler.sources[0].shards)
        check_conversation_lengths(config, sampler.sources[0].shards)
        if recorded is not None:
            check_tokenizer(recorded, sampler.version)
        _check_chat_templates(path, sampler.version, [*trained, *filter(None, [recorded])])
        return sampler.get_samples(range(min(max_count, *sampler.count_training_samples())))


def _check_chat_templates(path: str, corpus: DataVersion, versions: Sequence[DataVersion]) -> None:
    hashes = {key for version in versions for key in version.chat_template_hashes}
    if hashes and not hashes.issuperset(corpus.chat_template_hashes):
        raise DataError(
            f"{path} was prepared with another chat template than the run's conversations. Repeat "
            "`stagewise prepare-data` with their --tokenizer, or with an export of the run."
        )
