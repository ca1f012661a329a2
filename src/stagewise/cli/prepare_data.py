"""`stagewise prepare-data`: tokenizes a corpus into a token file."""

import codecs
import json
import time
from collections.abc import Iterator
from pathlib import Path
from typing import TYPE_CHECKING

import click

from stagewise.cli.options import OUTPUT_FILE, LocalPath
from stagewise.data.directory_contents import check_mixed_splits, check_omitted_directories
from stagewise.data.documents import ReadOptions, find_document_files

if TYPE_CHECKING:
    from stagewise.data.conversation_lengths import LengthLimit
    from stagewise.data.preparation import TokenFileMetadata
    from stagewise.data.tokenizer import Tokenizer


def _parse_encoding(context: click.Context, parameter: click.Parameter, value: str) -> str:
    try:
        "".encode(value)
    except LookupError as error:
        raise click.BadParameter(str(error)) from error
    return "utf-8-sig" if codecs.lookup(value).name == "utf-8" else value


@click.command()
@click.argument(
    "inputs", metavar="INPUT...", nargs=-1, required=True, type=LocalPath(readable=False)
)
@click.option(
    "-o",
    "--output",
    required=True,
    metavar="NAME.bin",
    type=OUTPUT_FILE,
    help="The token file. NAME.idx and NAME.meta.json are written beside it.",
)
@click.option(
    "--tokenizer",
    "tokenizer_name",
    type=LocalPath(readable=False),
    metavar="NAME",
    default="bytes",
    show_default=True,
    help="A Hugging Face model name or directory, or `bytes`.",
)
@click.option(
    "--format",
    "format_name",
    type=click.Choice(["text", "jsonl", "parquet", "chat"], case_sensitive=False),
    help="The format of every input. Default: by suffix. `chat` reads conversations from JSON "
    "Lines or Parquet, and counts only the assistant's tokens in the loss.",
)
@click.option(
    "--field", help="The JSON key or Parquet column. Default: text, or messages for chat."
)
@click.option(
    "--encoding",
    default="utf-8",
    show_default=True,
    callback=_parse_encoding,
    help="The encoding of text and JSON Lines.",
)
@click.option("--end-token", help="The token after each document. Default: the tokenizer's own.")
@click.option(
    "--parse-special-tokens",
    is_flag=True,
    help="Encode strings such as <|endoftext|> in the input as special tokens, not as text.",
)
@click.option(
    "--sequence-length",
    type=click.IntRange(min=1),
    help="End each conversation with its last reply that fits this model.sequence_length, and omit "
    "it if none does. A run refuses conversations that do not fit.",
)
@click.option("--overwrite", is_flag=True, help="Replace an existing token file.")
def command(
    inputs: tuple[str, ...],
    output: Path,
    tokenizer_name: str,
    format_name: str | None,
    field: str | None,
    encoding: str,
    end_token: str | None,
    parse_special_tokens: bool,
    sequence_length: int | None,
    overwrite: bool,
) -> None:
    """Tokenize text, JSON Lines or Parquet files into a token file.

    Each INPUT is a file, a directory or a quoted glob pattern. Text and JSON Lines may be
    compressed (.gz, .bz2, .xz, .zst).
    """
    from stagewise.data.conversation_lengths import LengthLimit
    from stagewise.data.preparation import TOKEN_FILE_SUFFIXES
    from stagewise.data.tokenizer import load_tokenizer

    output_file = output if output.suffix == ".bin" else output.with_name(f"{output.name}.bin")
    for path in map(output_file.with_suffix, TOKEN_FILE_SUFFIXES[::-1]):
        if path.exists() and not overwrite:
            raise click.ClickException(f"{path} exists. Give --overwrite to replace it.")
    if (is_chat := format_name == "chat") and end_token is not None:
        raise click.UsageError("The chat template ends each conversation. Omit --end-token.")
    if sequence_length and not is_chat:
        raise click.UsageError("--sequence-length applies only to --format chat.")
    options = ReadOptions(format_name, field or ("messages" if is_chat else "text"), encoding)
    files = _find_input_files(inputs, options)
    tokenizer = load_tokenizer(tokenizer_name, end_token, parse_special_tokens)
    start_time, limit = time.monotonic(), LengthLimit(sequence_length)
    metadata = _prepare_with_progress(files, options, tokenizer, output_file, limit)
    if sequence_length:
        click.echo(
            f"Conversations without their last replies: {limit.shortened_count:,}. "
            f"Omitted, because no reply fits: {limit.omitted_count:,}."
        )
    if longest := metadata.longest_conversation:
        click.echo(f"model.sequence_length must be at least {longest.sequence_length}.")
    if count := metadata.counted_token_count:
        click.echo(f"{count:,} tokens are the assistant's, and count in the loss.")
    click.echo(
        f"Wrote {metadata.token_count:,} tokens from {metadata.document_count:,} documents to "
        f"{output_file} in {time.monotonic() - start_time:.1f} s. In the run file:\n\n"
        f"[model]\nvocabulary_size = {tokenizer.vocabulary_size}  # Omit with model.checkpoint.\n\n"
        f"[[data.sources]]\npath = {json.dumps(str(output_file.resolve()), ensure_ascii=False)}"
    )
    if is_chat:
        click.echo('\n[data]\nmask_documents = "auto"  # The default of a new run.')


def _find_input_files(inputs: tuple[str, ...], options: ReadOptions) -> list[Path]:
    """Returns each input file once, so that overlapping inputs do not duplicate documents."""
    files: dict[Path, Path] = {}
    for path in inputs:
        selected, skipped = find_document_files(path, options)
        check_mixed_splits(path, selected)
        check_omitted_directories(path, selected)
        files |= {file.resolve(): file for file in selected}
        if skipped:
            click.echo(
                f"Skipped {len(skipped)} files with an unknown suffix, such as {skipped[0]}. "
                "Give --format to read them.",
                err=True,
            )
    return list(files.values())


def _prepare_with_progress(
    files: list[Path],
    options: ReadOptions,
    tokenizer: "Tokenizer",
    output_file: Path,
    limit: "LengthLimit",
) -> "TokenFileMetadata":
    from rich.console import Console
    from rich.progress import Progress, SpinnerColumn, TextColumn, TimeElapsedColumn

    from stagewise.data.preparation import prepare_token_file

    console = Console(stderr=True)
    summary = "file {task.fields[file_number]:,} of {task.fields[file_count]:,}"
    columns = SpinnerColumn(), TextColumn(summary + ", {task.completed:,} tokens")
    with Progress(
        *columns, TimeElapsedColumn(), console=console, disable=not console.is_terminal
    ) as progress:
        task = progress.add_task("", total=None, file_number=1, file_count=len(files))

        def iterate_files() -> Iterator[Path]:
            for file_number, file in enumerate(files, 1):
                progress.update(task, file_number=file_number)
                yield file

        return prepare_token_file(
            iterate_files(),
            options,
            tokenizer,
            output_file,
            lambda token_count: progress.update(task, completed=token_count),
            limit,
        )
