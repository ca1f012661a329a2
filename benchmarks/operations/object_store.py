"""Time `backup`, `restore` and `export` with a directory, and with an S3 server on loopback.

    python -m benchmarks.operations.object_store RUN_DIRECTORY --rounds 3

Prints one JSON line for each command. The server is the tests' SeaweedFS, on the same cores and
disk. `raw_upload` and `raw_download` move the backup's files with the client library alone.
"""

import argparse
import json
import os
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

from tests.cluster import STAGEWISE_COMMAND
from tests.object_store import BUCKET, open_store, run_object_store


def time_command(name: str, *arguments: object) -> None:
    start = time.monotonic()
    with subprocess.Popen(
        [*STAGEWISE_COMMAND, *map(str, arguments)], stdout=subprocess.DEVNULL
    ) as process:
        _, status, usage = os.wait4(process.pid, 0)
    assert status == 0, arguments
    print_time(name, start, peak_megabytes=usage.ru_maxrss // 1000)


def print_time(name: str, start: float, **fields: float) -> None:
    seconds = round(time.monotonic() - start, 1)
    print(json.dumps({"command": name, "seconds": seconds, **fields}), flush=True)


def run_round(run_directory: Path, scratch: Path) -> None:
    backup, url, store = scratch / "backup", f"s3://{BUCKET}", open_store()
    for kind, parent in (("directory", scratch), ("url", url)):
        time_command(f"backup_{kind}", "backup", run_directory, "-o", f"{parent}/backup")
        time_command(f"restore_{kind}", "restore", f"{parent}/backup", scratch / "copy")
        shutil.rmtree(scratch / "copy")
        time_command(f"export_{kind}", "export", run_directory, "-o", f"{parent}/model")
    megabytes = sum(path.stat().st_size for path in backup.rglob("*")) // 10**6
    start = time.monotonic()
    store.put(str(backup), f"{url}/raw", recursive=True)
    print_time("raw_upload", start, megabytes=megabytes)
    shutil.rmtree(backup)
    start = time.monotonic()
    store.get(f"{url}/raw", str(backup), recursive=True)
    print_time("raw_download", start, megabytes=megabytes)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run_directory", type=Path, help="a run with at least one committed step")
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    for _ in range(options.rounds):
        with tempfile.TemporaryDirectory() as name:
            (server_directory := Path(name, "server")).mkdir()
            with run_object_store(server_directory):
                run_round(options.run_directory, Path(name))


if __name__ == "__main__":
    main()
