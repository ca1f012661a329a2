"""Times the commands that read a corpus, with an empty and with a filled hash cache.

    python benchmarks/operations/data_startup.py --megabytes 1 50 2000

The corpus is JSON Lines of random words, with lognormal document lengths, and is read as bytes from
the page cache. `--baseline SOURCE_DIRECTORY` alternates with another release.
"""

import argparse
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil

LOCAL_OPTIONS = (
    *("--steps=1", "--workers-per-stage=2", "--microbatches=4", "--set=monitoring.dashboard=false"),
    *("--set=model.stage_count=1", "--set=model.layer_count=1"),
)


def write_corpus(path: Path, megabytes: int) -> None:
    generator = np.random.default_rng(megabytes)
    alphabet = np.frombuffer(b"abcdefghijklmnopqrstuvwxyz      ", np.uint8)
    with path.open("wb") as file:
        while file.tell() < megabytes * 10**6:
            indices = generator.integers(32, size=int(generator.lognormal(7.5, 1.2)), dtype="u1")
            file.write(b'{"text": "%b"}\n' % alphabet[indices].tobytes())


def time_command(environment: dict[str, str], *arguments: object) -> tuple[float, int] | None:
    """Return the seconds and the peak megabytes without mapped files, or None for a refusal."""
    command = [sys.executable, "-m", "stagewise", *map(str, arguments)]
    output = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    start_time, peak_bytes = time.perf_counter(), 0
    process = psutil.Popen(command, env=os.environ | environment, **output)
    while process.poll() is None:
        memory = process.memory_info()
        peak_bytes = max(peak_bytes, memory.rss - memory.shared)
        time.sleep(0.02)
    seconds = round(time.perf_counter() - start_time, 1)
    return None if process.returncode else (seconds, peak_bytes // 10**6)


def measure_commands(corpus: Path, environment: dict[str, str]) -> dict[str, object]:
    directory = corpus.with_name("output")
    environment = environment | {"XDG_CACHE_HOME": str(directory / "cache")}
    token_file = directory / "tokens.bin"
    results: dict[str, object] = {
        "prepare-data": time_command(environment, "prepare-data", corpus, "-o", token_file)
    }
    time.sleep(3)  # The hashes of a newer file are not cached.
    for name, path in (("tokens", token_file), ("text", corpus)):
        options = f"--set=data.sources={path}", "--set=model.sequence_length=512"
        for cache_state in ("empty", "filled"):
            result = time_command(environment, "init", directory / name, *options)
            results[f"init {name}, {cache_state}"] = result
        if name == "tokens":
            options += (f"--run-dir={directory / 'local'}", *LOCAL_OPTIONS)
            results["local tokens, filled"] = time_command(environment, "local", *options)
    shutil.rmtree(directory)
    return results


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--megabytes", type=int, nargs="+", default=[1, 50, 2000])
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--baseline")
    arguments = parser.parse_args()
    releases = {"baseline": {"PYTHONPATH": arguments.baseline}} if arguments.baseline else {}
    for megabytes in arguments.megabytes:
        with tempfile.TemporaryDirectory() as directory:
            write_corpus(corpus := Path(directory, "corpus.jsonl"), megabytes)
            for release, environment in [*releases.items(), ("current", {})] * arguments.repeats:
                results = measure_commands(corpus, environment)
                print(
                    json.dumps({"release": release, "megabytes": megabytes} | results), flush=True
                )


if __name__ == "__main__":
    main()
