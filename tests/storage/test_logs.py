"""One conformance suite for SQLite and etcd, then the faults that are specific to each."""

import asyncio
import ipaddress
import os
import ssl
import uuid
from contextlib import aclosing, closing
from datetime import UTC, datetime, timedelta

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from stagewise.config import ClusterConfig
from stagewise.storage.errors import LogDamagedError, StorageError
from stagewise.storage.etcd_log import EtcdLog
from stagewise.storage.log import MAX_BATCH_BYTES, MAX_BATCH_COUNT
from stagewise.storage.sqlite_log import LEDGER_FILE_NAME, SqliteLog
from tests.etcd import EtcdCluster, etcd_cluster, requires_etcd  # noqa: F401


class RetryingLog:
    """Retries after an `OSError`, as the interface requires of a caller."""

    def __init__(self, log):
        self._log = log
        self.aclose = log.close

    def __getattr__(self, name):
        async def retry_operation(*args):
            async with asyncio.timeout(60):
                while True:
                    try:
                        return await getattr(self._log, name)(*args)
                    except ConnectionError:
                        await asyncio.sleep(0.1)

        return retry_operation


def create_opener(endpoints, **settings):
    cluster, run_id = ClusterConfig(etcd_endpoints=endpoints, **settings), uuid.uuid4().hex
    return lambda: aclosing(RetryingLog(EtcdLog(cluster, run_id)))


@pytest.fixture(params=["sqlite", "etcd"])
def open_log(request, tmp_path):
    """Each call opens a new client of the same, initially empty log."""
    if request.param == "sqlite":
        return lambda: aclosing(RetryingLog(SqliteLog(tmp_path)))
    return create_opener(request.getfixturevalue("etcd_cluster").endpoints)


def test_append_needs_the_first_free_index_and_is_idempotent(open_log):
    async def run_test():
        async with open_log() as log:
            assert (await log.get_length(), await log.read(0, 5)) == (0, [])
            assert not await log.append(1, [b"gap"])
            assert await log.append(0, [b"a", b"\x00\xff"])
            assert await log.append(0, [b"a", b"\x00\xff"])
            assert not await log.append(1, [b"other", b"c"])
            assert not await log.append(1, [b"\x00\xff", b"c"])
        async with open_log() as log:
            assert (await log.get_length(), await log.read(0, 5)) == (2, [b"a", b"\x00\xff"])
            assert await log.read(0, 1) == [b"a"]

    asyncio.run(run_test())


def test_exactly_one_concurrent_writer_gets_an_index(open_log):
    async def run_test():
        async with open_log() as first, open_log() as second:
            assert await first.get_length() == 0
            for index in range(12):
                results = await asyncio.gather(
                    first.append(index, [b"first"]), second.append(index, [b"second"])
                )
                assert sum(results) == 1
                assert await second.read(index, 1) == [b"first" if results[0] else b"second"]

    asyncio.run(run_test())


def test_delayed_truncation_keeps_the_replacement(open_log):
    async def run_test():
        async with open_log() as log:
            await log.append(0, [b"a", b"b", b"c"])
            await log.truncate(1, b"b")
            assert await log.get_length() == 1
            assert await log.append(1, [b"new"])
            await log.truncate(1, b"b")
            assert await log.read(0, 5) == [b"a", b"new"]

    asyncio.run(run_test())


def test_largest_batch_is_accepted(open_log):
    size = MAX_BATCH_BYTES // MAX_BATCH_COUNT
    entries = [bytes([index]) * size for index in range(MAX_BATCH_COUNT)]

    async def run_test():
        async with open_log() as log:
            assert await log.append(0, entries)
            assert await log.append(MAX_BATCH_COUNT, [bytes(MAX_BATCH_BYTES)])
            assert await log.read(0, MAX_BATCH_COUNT) == entries

    asyncio.run(run_test())


@pytest.mark.parametrize("fault", ["kill_member", "pause_member"])
def test_etcd_fails_over_and_needs_a_majority(etcd_cluster, fault):  # noqa: F811
    open_log = create_opener(etcd_cluster.endpoints, failover_seconds=1.0)

    async def run_test():
        async with open_log() as log:
            assert await log.append(0, [b"a"])
            getattr(etcd_cluster, fault)(0)
            assert await log.append(1, [b"b"])
            getattr(etcd_cluster, fault)(1)
            with pytest.raises(ConnectionError, match="no etcd endpoint"):
                await log._log.append(2, [b"c"])
            etcd_cluster.start()
            assert await log.append(2, [b"c"])
            assert await log.read(0, 5) == [b"a", b"b", b"c"]

    try:
        asyncio.run(run_test())
    finally:
        etcd_cluster.start()


def write_certificate_chain(path, key_path):
    """Writes a certificate and its authority, which lacks the key usage extension."""
    authority_key, key = (ec.generate_private_key(ec.SECP256R1()) for _ in range(2))
    authority_name, name = (x509.Name.from_rfc4514_string(f"O={text}") for text in ("a", "b"))
    address, now = x509.IPAddress(ipaddress.ip_address("127.0.0.1")), datetime.now(UTC)
    certificates = [
        x509.CertificateBuilder(authority_name, subject, subject_key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(now - timedelta(days=1))
        .not_valid_after(now + timedelta(days=1))
        .add_extension(x509.SubjectAlternativeName([address]), critical=False)
        .add_extension(x509.BasicConstraints(subject is authority_name, None), critical=True)
        .sign(authority_key, hashes.SHA256())
        for subject, subject_key in [(name, key), (authority_name, authority_key)]
    ]
    encoding, key_format = serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8
    key_data = key.private_bytes(encoding, key_format, serialization.NoEncryption())
    path.write_bytes(b"".join(certificate.public_bytes(encoding) for certificate in certificates))
    key_path.write_bytes(key_data)


def create_strict_context(create_context=ssl.create_default_context, **options):
    """Returns the default context of Python 3.13."""
    context = create_context(**options)
    context.verify_flags |= ssl.VERIFY_X509_STRICT
    return context


@requires_etcd
def test_etcd_with_tls_needs_the_client_certificate(tmp_path, monkeypatch):
    monkeypatch.setattr(ssl, "create_default_context", create_strict_context)
    path, key_path = tmp_path / "certificate.pem", tmp_path / "key.pem"
    write_certificate_chain(path, key_path)
    arguments = [f"--cert-file={path}", f"--key-file={key_path}", f"--trusted-ca-file={path}"]

    async def run_test(endpoints):
        files = {"etcd_authority_file": str(path), "etcd_certificate_file": str(path)}
        files["etcd_key_file"] = str(key_path)
        async with create_opener(endpoints, **files)() as log:
            assert await log.append(0, [b"a"])
        for omitted in ("etcd_authority_file", "etcd_certificate_file"):
            async with create_opener(endpoints, **files | {omitted: None})() as log:
                with pytest.raises(ConnectionError):
                    await log._log.get_length()

    with closing(EtcdCluster(tmp_path, 1, [*arguments, "--client-cert-auth"])) as cluster:
        cluster.start()
        asyncio.run(run_test(cluster.endpoints))


def test_missing_tls_file_names_the_setting(tmp_path):
    with pytest.raises(StorageError, match="etcd_authority_file"):
        EtcdLog(ClusterConfig(etcd_authority_file=str(tmp_path / "missing.pem")), "run")


def test_damaged_sqlite_file_is_quarantine_file(tmp_path):
    (tmp_path / LEDGER_FILE_NAME).write_bytes(b"damaged" * 1000)

    async def run_test():
        log = SqliteLog(tmp_path)
        with pytest.raises(LogDamagedError):
            await log.get_length()
        await log.quarantine_file()
        assert await log.append(0, [b"a"])
        await log.close()

    asyncio.run(run_test())
    assert (tmp_path / f"{LEDGER_FILE_NAME}.damaged").read_bytes() == b"damaged" * 1000


def test_write_to_a_deleted_sqlite_file_is_not_acknowledged(tmp_path):
    async def run_test():
        log = SqliteLog(tmp_path)
        await log.append(0, [b"a"])
        os.unlink(tmp_path / LEDGER_FILE_NAME)
        with pytest.raises(LogDamagedError, match="deleted"):
            await log.append(1, [b"b"])
        await log.quarantine_file()
        assert await log.get_length() == 0
        await log.close()

    asyncio.run(run_test())


def test_etcd_without_its_gateway_is_reported_with_the_remedy():
    async def run_test():
        async with TestServer(web.Application()) as server:
            cluster = ClusterConfig(etcd_endpoints=(str(server.make_url("")),), failover_seconds=60)
            log = EtcdLog(cluster, "run")
            with pytest.raises(ConnectionError, match="enable-grpc-gateway"):
                await log.get_length()
            await log.close()

    asyncio.run(run_test())
