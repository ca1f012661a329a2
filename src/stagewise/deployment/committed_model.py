"""The model after a committed step, for export and evaluation, one stage in memory at a time.

with open_committed_model(run_directory) as model:
    print(model.step, model.compute_validation_loss())
"""

import asyncio
import contextlib
import functools
import json
import logging
import math
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import torch
from torch import Tensor

from stagewise.config import RunConfig
from stagewise.data.checks import (
    count_known_tokens,
    describe_missing_part,
    find_missing_token,
    find_run_tokenizer,
    find_text_end_token,
    match_data_tokenizer,
    predates_declared_tokens,
)
from stagewise.data.errors import DataError, NoHeldOutDataError
from stagewise.data.evaluation import read_evaluation_samples
from stagewise.data.sampler import Sampler
from stagewise.data.text_sources import read_text_token_files
from stagewise.data.tokenizer import Tokenizer, load_tokenizer, omit_declared_tokens
from stagewise.deployment.errors import DeploymentError
from stagewise.deployment.exports.checkpoint_metadata import (
    METADATA_DIRECTORY_NAME,
    fetch_checkpoint_metadata,
    resolve_checkpoint,
)
from stagewise.deployment.exports.export_tokenizer import add_end_tokens, create_tokenizer_files
from stagewise.deployment.ledger.quorum_read import OUTDATED_ALTERNATIVE, open_ledger
from stagewise.deployment.phases.lineage import read_lineage
from stagewise.deployment.run_directory import RunDirectory
from stagewise.deployment.transfers.staging import create_scratch_directory
from stagewise.deployment.transfers.weight_sources import (
    StagedWeights,
    StageUnavailableError,
    download_weights,
    link_weights,
)
from stagewise.model.errors import CheckpointError
from stagewise.model.export import export_model, read_inherited_config
from stagewise.model.growth import apply_shape_changes, grow_stage
from stagewise.model.labels import mark_counted
from stagewise.model.layout import create_layout
from stagewise.model.metadata import write_checkpoint_metadata
from stagewise.model.reference import VALIDATION_BATCH_TOKENS, run_stage
from stagewise.protocol.data_records import DataVersion
from stagewise.storage.errors import BlobUnavailableError
from stagewise.storage.ledger_state import LedgerState

DEFAULT_SAMPLE_COUNT = 256
STAGING_ATTEMPT_COUNT = 5
PROVENANCE_FILE_NAME = "stagewise.json"

logger = logging.getLogger(__name__)


class CommittedModel:
    """The master weights after `step` committed steps."""

    def __init__(
        self,
        run_directory: RunDirectory,
        config: RunConfig,
        weights: StagedWeights,
        state: LedgerState,
        requested_step: int | None,
    ) -> None:
        """`requested_step` is None for the last step, whose number a discarded pin can have too."""
        checkpoint = config.model.checkpoint or weights.model.checkpoint
        model = msgspec.structs.replace(weights.model, checkpoint=checkpoint)
        self.config = msgspec.structs.replace(config, model=model)
        self.step = weights.stages[0].version
        self._weights, self._requested_step = weights, requested_step
        self._run_directory, self.state, self._data = run_directory, state, state.data
        self._text_token_files = read_text_token_files(run_directory.path, config)
        cursor = state if requested_step is None else state.cursors.get(requested_step, state)
        # After a rollback, only the last of the periods that start together has samples.
        last_periods = {
            item.first_sample_id: item for item in state.get_data_periods(requested_step)
        }
        periods = [item for start, item in last_periods.items() if start < cursor.next_sample_id]
        self._trained = [item.version for item in periods]
        self._end_token_ids = [key for version in self._trained for key in version.end_token_ids]

    @functools.cached_property
    def sampler(self) -> Sampler:
        lineage = read_lineage(self._run_directory, self._run_directory.read_config())
        sampler = Sampler(self.config, self._text_token_files, lineage.mixtures)
        if self._data and not sampler.version.is_same_data(self._data):
            raise DataError(
                "the data on this machine differs from that of the run, so its held-out part may "
                f"be training data. Copy the files and [data] of revision {self._data.revision}."
            )
        sampler.follow_periods(self.state.plan_data_periods(sampler.version, self._requested_step))
        return sampler

    def load_stage_weights(self, stage_index: int) -> Tensor:
        """Returns the stage's flat float32 weights, checked against the hash in the ledger."""
        weights = self._weights.load_stage(stage_index)
        if not weights.isfinite().all():
            raise DeploymentError(
                f"stage {stage_index} has non-finite weights after {self.step:,} steps: the "
                "training has diverged. Pass --step with an earlier checkpoint."
            )
        return weights

    def read_corpus_samples(self, path: str, max_count: int) -> np.ndarray:
        """Returns samples of another corpus. Text gets the run's tokenizer."""

        def find_tokenizer() -> Tokenizer | None:
            tokenizer = find_run_tokenizer(self.config, self._text_token_files, self._trained)
            if (
                tokenizer
                and (token_id := find_missing_token(self._trained[-1:], tokenizer)) is not None
            ):
                raise DataError(
                    f"the tokenizer {tokenizer.name} lacks the added token with ID {token_id} of "
                    f"the training data. Tokenize {path} with `stagewise prepare-data --tokenizer`."
                )
            lineage = read_lineage(self._run_directory, self._run_directory.read_config())
            versions = [*lineage.versions, *(self._trained or filter(None, [self._data]))]
            if tokenizer is None:
                return None
            if _parses_special_tokens(versions):
                tokenizer = load_tokenizer(tokenizer.name, tokenizer.end_token_id, True)
            trained_ids = {key for item in versions for key, _ in item.added_token_hashes}
            return omit_declared_tokens(tokenizer, trained_ids)

        return read_evaluation_samples(
            path, max_count, self.config, self._data, find_tokenizer, self._trained
        )

    def compute_validation_loss(
        self, sample_count: int = DEFAULT_SAMPLE_COUNT, device: str = "cpu"
    ) -> float:
        """Returns the mean token loss of the first `sample_count` held-out samples, in nats."""
        samples = self.sampler.get_validation_samples(sample_count)
        weights = self.sampler.weigh_validation_samples(sample_count)
        return self.compute_loss(samples[weights > 0], device, weights[weights > 0])

    @torch.no_grad()
    def compute_loss(
        self, tokens: np.ndarray, device: str = "cpu", weights: np.ndarray | float = 1.0
    ) -> float:
        """Returns the mean token loss of the rows of `tokens`, in nats. `weights` are by row."""
        if not (counts := mark_counted(tokens[:, 1:]).sum(1)).any():
            raise NoHeldOutDataError(
                f"no token of the {len(tokens):,} samples counts in the loss, because they contain "
                "no reply. Use more samples or other data."
            )
        batches = torch.from_numpy(tokens).split(max(1, VALIDATION_BATCH_TOKENS // tokens.shape[1]))
        outputs = [batch[:, :-1] for batch in batches]
        for stage_index in range(self.config.model.stage_count):
            layout = create_layout(self.config.model, stage_index)
            parameters = layout.split(self.load_stage_weights(stage_index).to(device))
            for index, batch in enumerate(batches):
                inputs, labels = outputs[index].to(device), batch[:, 1:].to(device)
                outputs[index] = run_stage(layout, parameters, inputs, labels).cpu()
            del parameters  # Frees this stage before the next one is loaded.
        sums = torch.cat(outputs).double().sum(1).numpy()
        loss = float((sums * weights).sum() / (counts * weights).sum())
        if not math.isfinite(loss):
            raise DeploymentError(
                f"the validation loss after {self.step:,} steps is {loss}: the training has "
                "diverged. Pass --step with an earlier checkpoint."
            )
        return loss

    def export(
        self,
        output_directory: Path,
        dtype: torch.dtype = torch.float32,
        tokenizer: Tokenizer | None = None,
        shape_changes: Mapping[str, Any] | None = None,
    ) -> None:
        """Writes a Hugging Face model directory. `tokenizer` defaults to that of the run.

        With `shape_changes`, the export starts a new run, and tokens that `tokenizer` adds are
        initialized. It may have the rotary keys, and a larger `vocabulary_size`.
        """
        model = apply_shape_changes(self.config.model, shape_changes or {})
        if tokenizer is not None and shape_changes is None:
            tokenizer = self._omit_untrained_tokens(tokenizer)
        if tokenizer is not None and tokenizer.vocabulary_size > model.vocabulary_size:
            raise DeploymentError(
                f"the tokenizer {tokenizer.name} has {tokenizer.vocabulary_size} tokens, but "
                f"model.vocabulary_size = {model.vocabulary_size}"
            )
        new_token_ids, is_explicit = range(0), tokenizer is not None
        if tokenizer is not None and shape_changes is not None:
            lineage = read_lineage(self._run_directory, self._run_directory.read_config())
            versions = [*lineage.versions, *filter(None, [self._data])]
            known_count = count_known_tokens(self.config, self._text_token_files, versions)
            new_token_ids = range(
                known_count or tokenizer.vocabulary_size, tokenizer.vocabulary_size
            )
        tokenizer = tokenizer or self._find_tokenizer()
        overrides = add_end_tokens(self._read_inherited_config(), self._end_token_ids)
        files = {}
        if tokenizer is not None:
            end_token_ids = match_data_tokenizer(self.config, self._data, tokenizer)
            self._check_completeness(tokenizer, is_explicit)
            if is_explicit:
                tokenizer.end_token_id = find_text_end_token(
                    self.config, self._text_token_files, self._trained, tokenizer
                )
            end_token_ids = tuple(dict.fromkeys(self._end_token_ids)) or end_token_ids
            overrides.setdefault("bos_token_id", tokenizer.start_token_id)
            overrides = add_end_tokens(overrides, end_token_ids)
            files = create_tokenizer_files(tokenizer, end_token_ids)
        provenance = {
            "format_version": 1,
            "run_id": self._weights.run_id,
            "step": self.step,
            "stage_hashes": [stage.weights_hash for stage in self._weights.stages],
        }
        export_model(
            model,
            (
                grow_stage(
                    self.config.model, model, index, self.load_stage_weights(index), new_token_ids
                )
                for index in range(model.stage_count)
            ),
            output_directory,
            dtype=dtype,
            config_overrides=overrides,
            extra_files={**files, PROVENANCE_FILE_NAME: json.dumps(provenance, indent=2).encode()},
        )

    def _omit_untrained_tokens(self, tokenizer: Tokenizer) -> Tokenizer:
        """Omits the tokens outside `tokenizer.json` if the model cannot have learned them."""
        model = self.config.model
        is_oversized = tokenizer.vocabulary_size > model.vocabulary_size
        if not (is_oversized or predates_declared_tokens(self.config)):
            return tokenizer
        versions = [*self._trained, *filter(None, [self._data])]
        trained_ids = {key for item in versions for key, _ in item.added_token_hashes}
        if model.checkpoint is not None:  # Each of its rows may be pretrained.
            trained_ids.update(range(model.vocabulary_size))
        return omit_declared_tokens(tokenizer, trained_ids)

    def _check_completeness(self, tokenizer: Tokenizer, is_explicit: bool) -> None:
        """The operator may choose another chat template, or omit the tokens of earlier data."""
        if (part := describe_missing_part(self.config, self._trained, tokenizer)) is None:
            return
        problem = f"the tokenizer {tokenizer.name} lacks {part} of the training data."
        if not is_explicit or find_missing_token(self._trained[-1:], tokenizer) is not None:
            raise DataError(f"{problem} Give the one that prepared the data with --tokenizer.")
        logger.warning("The export may not match the training: %s", problem)

    # The weights stay exportable after files outside the run have been deleted.

    def _find_tokenizer(self) -> Tokenizer | None:
        try:
            if tokenizer := find_run_tokenizer(self.config, self._text_token_files, self._trained):
                return self._omit_untrained_tokens(tokenizer)
            cause = "the token files do not name one"
        except (CheckpointError, DataError) as error:
            cause = str(error)
        logger.warning("The export has no tokenizer (%s). Give --tokenizer to include one.", cause)
        return None

    def _read_inherited_config(self) -> dict[str, Any]:
        try:
            return read_inherited_config(self.config.model)
        except CheckpointError as error:
            logger.warning(
                "This run began before release 0.5.0 and has no copy of the config.json of "
                "model.checkpoint (%s). The export is a Llama model for up to "
                "model.sequence_length tokens. To inherit the context length and any sliding "
                "window, set model.checkpoint in run.toml to a directory with that file.",
                error,
            )
            return {}


@contextlib.contextmanager
def open_committed_model(
    run_directory: RunDirectory, step: int | None = None, allows_outdated: bool = False
) -> Iterator[CommittedModel]:
    """Opens the last committed step or a retained checkpoint, of a stopped or a running run."""
    config = run_directory.read_config()
    # Hard links need the file system of the nodes.
    with create_scratch_directory(run_directory.path) as staging:
        # A fast run can delete a step's files between the reading of the ledger and their staging.
        for remaining_count in reversed(range(STAGING_ATTEMPT_COUNT)):
            try:
                weights, state = _fetch_weights(
                    run_directory, config, step, staging, allows_outdated
                )
                break
            except StageUnavailableError:
                if remaining_count == 0:
                    raise
        if step in state.discarded_checkpoints:
            logger.warning("Step %d is the pinned one, from before a rollback.", step)
        # The verifiers' metadata takes precedence over the run directory's.
        for directory in (run_directory, RunDirectory(staging)):
            config = resolve_checkpoint(directory, config)
        yield CommittedModel(run_directory, config, weights, state, step)


def _fetch_weights(
    run_directory: RunDirectory,
    config: RunConfig,
    step: int | None,
    staging: Path,
    allows_outdated: bool,
) -> tuple[StagedWeights, LedgerState]:
    with open_ledger(run_directory) as ledger:
        ledger.get_current_state(OUTDATED_ALTERNATIVE, allows_outdated)
    try:
        weights = link_weights(
            run_directory, ledger.state, step, staging, is_running=bool(ledger.running_names)
        )
    except StageUnavailableError:
        if not ledger.running_names:
            raise
        weights = asyncio.run(download_weights(run_directory, config, ledger, step, staging))
    try:
        files = fetch_checkpoint_metadata(run_directory, ledger)
        write_checkpoint_metadata(staging / METADATA_DIRECTORY_NAME, files)
    except BlobUnavailableError:
        if not (run_directory.path / METADATA_DIRECTORY_NAME).is_dir():
            raise
    return weights, ledger.state


def _parses_special_tokens(versions: Sequence[DataVersion | None]) -> bool:
    """The last version decides, unless it has only conversations."""
    for version in filter(None, reversed(versions)):
        if version.has_text:
            return bool(version.parses_special_tokens)
    return False
