"""A real S3-compatible server, SeaweedFS, on loopback. Import `bucket_url` to use it as a fixture.

The environment names the endpoint and the credentials, so that no client looks for them elsewhere.
"""

import contextlib
import json
import os
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
import s3fs

from stagewise.launcher.resources import reserve_addresses
from tests.programs import SEAWEEDFS

START_TIMEOUT_SECONDS = 120
ACCESS_KEY, SECRET_KEY, BUCKET = "operator", "test-secret", "runs"
WRITE_ONLY_KEY = "backup-job"


def open_store() -> s3fs.S3FileSystem:
    return s3fs.S3FileSystem(skip_instance_cache=True, use_listings_cache=False)


@contextlib.contextmanager
def run_object_store(directory: Path) -> Iterator[subprocess.Popen]:
    """Yield the server's process once `BUCKET` accepts writes."""
    credentials = [{"accessKey": ACCESS_KEY, "secretKey": SECRET_KEY}]
    identity = {"name": "operator", "credentials": credentials, "actions": ["Admin"]}
    credentials = [{"accessKey": WRITE_ONLY_KEY, "secretKey": SECRET_KEY}]
    writer = {"name": WRITE_ONLY_KEY, "credentials": credentials, "actions": ["List", "Write"]}
    (directory / "s3.json").write_text(json.dumps({"identities": [identity, writer]}))
    services = "s3", "master", "volume", "filer"
    options = [f"-{name}.port{suffix}" for name in services for suffix in ("", ".grpc")]
    with contextlib.ExitStack() as stack:
        addresses = reserve_addresses((), len(options), stack)
        environment = stack.enter_context(pytest.MonkeyPatch.context())
        for name in [name for name in os.environ if name.startswith(("AWS_", "FSSPEC_"))]:
            environment.delenv(name)
        for name, value in {
            "AWS_ENDPOINT_URL": f"http://{addresses[0]}",
            "AWS_ACCESS_KEY_ID": ACCESS_KEY,
            "AWS_SECRET_ACCESS_KEY": SECRET_KEY,
            "AWS_DEFAULT_REGION": "us-east-1",
            "AWS_EC2_METADATA_DISABLED": "true",
            "AWS_CONFIG_FILE": os.devnull,
            "AWS_SHARED_CREDENTIALS_FILE": os.devnull,
            "no_proxy": "127.0.0.1",
        }.items():
            environment.setenv(name, value)
        command = [
            *(SEAWEEDFS, "server", f"-dir={directory}", "-ip=127.0.0.1", "-ip.bind=127.0.0.1"),
            *("-master.telemetry=false", "-master.peers=none", "-master.volumeSizeLimitMB=4096"),
            *("-s3", "-s3.config=s3.json", "-s3.port.iceberg=0", "-volume.max=32"),
            *("-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock"),
            "-volume.minFreeSpace=100MiB",
            *(f"{key}={item.split(':')[1]}" for key, item in zip(options, addresses, strict=True)),
        ]
        log_file = stack.enter_context((directory / "server.log").open("wb"))
        process = stack.enter_context(
            subprocess.Popen(command, cwd=directory, stdout=log_file, stderr=log_file)
        )
        stack.callback(process.kill)
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while not _create_bucket():
            assert process.poll() is None and time.monotonic() < deadline, log_file.name
            time.sleep(0.2)
        yield process


def _create_bucket() -> bool:
    try:
        store = open_store()
        store.makedirs(BUCKET, exist_ok=True)
        store.pipe_file(f"{BUCKET}/ready", b"ready")
    except Exception:
        return False
    return True


@pytest.fixture(scope="module")
def bucket_url(tmp_path_factory) -> Iterator[str]:
    if SEAWEEDFS is None:
        pytest.skip("SeaweedFS is not installed")
    with run_object_store(tmp_path_factory.mktemp("object-store")):
        yield f"s3://{BUCKET}"
