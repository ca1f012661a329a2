"""Measures the throughput and peak memory of `stagewise prepare-data` in each input format.

    python benchmarks/operations/data_preparation.py --megabytes 2000
    python benchmarks/operations/data_preparation.py --tokenizer HuggingFaceTB/SmolLM2-135M

The corpus repeats the interpreter's standard library in documents of 4,000 characters. Its files
are in the page cache when they are read. Each result is checked against the expected token count.
"""

import argparse
import itertools
import json
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import psutil
import pyarrow
import pyarrow.parquet

from stagewise.config import DataConfig, DataSource, ModelConfig, RunConfig
from stagewise.data.documents import Fragment
from stagewise.data.preparation import read_metadata
from stagewise.data.sampler import Sampler
from stagewise.data.tokenizer import Tokenizer, load_tokenizer

DOCUMENT_LENGTH = 4000
SUFFIXES = {"text": ".txt", "jsonl": ".jsonl", "parquet": ".parquet"}


def load_documents() -> list[str]:
    content = bytes(Sampler(RunConfig()).sources[0].shards[0].tokens)
    text = content.decode(errors="ignore").replace("\r", "")
    starts = range(0, len(text), DOCUMENT_LENGTH)
    return [text[start : start + DOCUMENT_LENGTH] for start in starts]


def write_corpus(path: Path, documents: list[str], repeat_count: int) -> None:
    if path.suffix == ".parquet":
        table = pyarrow.table({"text": documents})
        with pyarrow.parquet.ParquetWriter(path, table.schema, use_dictionary=False) as writer:
            for _ in range(repeat_count):
                writer.write_table(table)
        return
    lines = (json.dumps({"text": text}) + "\n" for text in documents)
    block = "".join(lines if path.suffix == ".jsonl" else documents).encode()
    with path.open("wb") as file:
        file.writelines(itertools.repeat(block, repeat_count))


def count_tokens(tokenizer: Tokenizer, documents: list[str]) -> int:
    return len(tokenizer.encode_fragments([Fragment(text, True, True) for text in documents])[0])


def count_expected_tokens(
    tokenizer: Tokenizer, format_name: str, documents: list[str], repeat_count: int
) -> int:
    if format_name != "text":
        return count_tokens(tokenizer, documents) * repeat_count
    # The file is one document, and every repetition after the first adds the same count.
    once, twice = (count_tokens(tokenizer, ["".join(documents) * count]) for count in (1, 2))
    return once + (twice - once) * (repeat_count - 1)


def sample_resident_bytes(process: psutil.Popen) -> Iterator[int]:
    while process.poll() is None:
        yield process.memory_info().rss
        time.sleep(0.02)
    if process.returncode:
        sys.exit(f"prepare-data exited with status {process.returncode}")


def measure_sampler(token_file: Path, vocabulary_size: int) -> dict[str, float]:
    config = RunConfig(
        model=ModelConfig(vocabulary_size=vocabulary_size, sequence_length=512),
        data=DataConfig(sources=(DataSource(path=str(token_file)),)),
    )
    start_time = time.perf_counter()
    sampler = Sampler(config)
    open_time = time.perf_counter()
    for step in range(100):
        sampler.get_samples(range(256 * step, 256 * (step + 1)))
    return {
        "sampler_open_ms": round(1000 * (open_time - start_time), 2),
        "sampler_step_ms": round(10 * (time.perf_counter() - open_time), 2),
    }


def measure_format(format_name: str, tokenizer_name: str, megabytes: int) -> dict[str, object]:
    documents, tokenizer = load_documents(), load_tokenizer(tokenizer_name)
    block_megabytes = sum(len(text.encode()) for text in documents) / 1e6
    repeat_count = max(1, round(megabytes / block_megabytes))
    with tempfile.TemporaryDirectory() as directory:
        corpus, output = Path(directory, f"in{SUFFIXES[format_name]}"), Path(directory, "out.bin")
        write_corpus(corpus, documents, repeat_count)
        arguments = ["prepare-data", corpus, "-o", output, "--tokenizer", tokenizer_name]
        start_time = time.perf_counter()
        process = psutil.Popen(
            [sys.executable, "-m", "stagewise", *arguments], stdout=subprocess.DEVNULL
        )
        peak_bytes = max(sample_resident_bytes(process))
        seconds = time.perf_counter() - start_time
        token_count = read_metadata(output).token_count
        expected_count = count_expected_tokens(tokenizer, format_name, documents, repeat_count)
        if token_count != expected_count:
            sys.exit(f"{format_name}: {token_count} tokens, expected {expected_count}")
        return {
            "format": format_name,
            "megabytes": round(block_megabytes * repeat_count),
            "seconds": round(seconds, 2),
            "megabytes_per_second": round(block_megabytes * repeat_count / seconds, 1),
            "peak_resident_megabytes": round(peak_bytes / 1e6),
            **measure_sampler(output, tokenizer.vocabulary_size),
        }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--megabytes", type=int, default=2000)
    parser.add_argument("--tokenizer", default="bytes")
    parser.add_argument("--formats", nargs="+", choices=SUFFIXES, default=list(SUFFIXES))
    arguments = parser.parse_args()
    for format_name in arguments.formats:
        result = measure_format(format_name, arguments.tokenizer, arguments.megabytes)
        print(json.dumps(result), flush=True)


if __name__ == "__main__":
    main()
