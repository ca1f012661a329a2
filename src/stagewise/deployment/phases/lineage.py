"""What the runs before an `init --from-run` have trained on."""

from pathlib import Path
from typing import Literal

import msgspec
from msgspec.structs import replace

from stagewise.config import RunConfig
from stagewise.data.history import UNKNOWN_MIXTURE, summarize_released_data
from stagewise.deployment.errors import DeploymentError
from stagewise.deployment.run_directory import RunDirectory
from stagewise.files import write_json
from stagewise.protocol.data_records import DataVersion, MixtureSummary

TRAINED_DATA_FILE_NAME = "trained-data.json"
INITIAL_WEIGHTS_NAME = "initial-weights"


class Lineage(msgspec.Struct, frozen=True):
    """The content of `TRAINED_DATA_FILE_NAME`. The first epoch copies `mixtures` to the ledger."""

    mixtures: tuple[MixtureSummary, ...] = ()
    versions: tuple[DataVersion, ...] = ()
    """The last one of each run, which identifies its tokenizer."""
    format_version: Literal[2] = 2

    def add_run(self, mixtures: list[MixtureSummary], version: DataVersion | None) -> "Lineage":
        versions = (
            (replace(version, summaries=(), inherited_mixtures=(), trained_passages=()),)
            if version
            else ()
        )
        return Lineage(tuple(dict.fromkeys((*self.mixtures, *mixtures))), self.versions + versions)


class _FormatOneItem(msgspec.Struct, frozen=True):
    """Release 0.5.0 wrote a list of these."""

    version: DataVersion
    sequence_length: int
    split_length: int = 0

    def create_summary(self) -> MixtureSummary:
        return summarize_released_data(self.version, self.sequence_length, self.split_length)


def read_lineage(run_directory: RunDirectory, config: RunConfig) -> Lineage:
    """`config` must have the `model.checkpoint` of the run file."""
    checkpoint = Path(config.model.checkpoint or "")
    is_derived = checkpoint.name == INITIAL_WEIGHTS_NAME
    path = run_directory.path / TRAINED_DATA_FILE_NAME
    if is_derived and not path.exists():  # A trial of a derived run's file has its own directory.
        path = checkpoint.with_name(TRAINED_DATA_FILE_NAME)
    try:
        stored = msgspec.json.decode(path.read_bytes(), type=Lineage | list[_FormatOneItem])
    except FileNotFoundError:
        return Lineage((UNKNOWN_MIXTURE,) if is_derived else ())
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise DeploymentError(f"{path} is damaged ({error}). Copy it from a bundle.") from None
    if isinstance(stored, list):  # Without a checkpoint, the list repeats the run's own ledger.
        mixtures = tuple(item.create_summary() for item in stored) or (UNKNOWN_MIXTURE,)
        versions = tuple(replace(item.version, trained_passages=()) for item in stored)
        return Lineage(mixtures if config.model.checkpoint else (), versions)
    return stored


def store_lineage(run_directory: RunDirectory, lineage: Lineage) -> None:
    """Every bundle can be the directory of `--from-run` and of `backup` too."""
    if lineage != Lineage():
        for directory in (run_directory.path, *run_directory.bundles_directory.glob("*/")):
            write_json(directory / TRAINED_DATA_FILE_NAME, lineage)
