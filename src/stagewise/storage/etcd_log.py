"""The shared log: one etcd key for each entry, through the JSON gateway of etcd 3.4 and later.

Keys are `stagewise/RUN_ID/ledger/INDEX`. They are never overwritten, so etcd's history does not
grow beyond the ledger. The gateway omits false, zero and empty fields, and sends integers as
strings.
"""

import asyncio
import base64
import logging
import os
import re
import ssl
from collections.abc import Sequence
from typing import Any, TypeVar

import aiohttp
import msgspec

from stagewise.config import ClusterConfig
from stagewise.storage.errors import StorageError
from stagewise.storage.log import MAX_BATCH_COUNT
from stagewise.transport.http_resolver import HttpResolver

MAX_TIMEOUT_DOUBLINGS = 3
MIN_UPLOAD_BYTES_PER_SECOND = 32_000
"""Extends the timeout of a large request. Socket buffers hide the progress of an upload."""
# A member without a leader then fails a request at once, instead of holding it until the timeout.
_HEADERS = {"Grpc-Metadata-Hasleader": "true"}

Reply = TypeVar("Reply")

logger = logging.getLogger(__name__)


class _StatusError(ConnectionError):
    """An endpoint replied with an HTTP error. The message contains no address."""


class _KeyValue(msgspec.Struct):
    value: bytes = b""


class _RangeReply(msgspec.Struct):
    header: dict[str, Any]
    kvs: list[_KeyValue] = []
    count: int = 0


class _OperationReply(msgspec.Struct):
    response_range: _RangeReply | None = None


class _TransactionReply(msgspec.Struct):
    header: dict[str, Any]
    succeeded: bool = False
    responses: list[_OperationReply] = []


class _Member(msgspec.Struct):
    peer_urls: list[str] = msgspec.field(default_factory=list, name="peerURLs")
    client_urls: list[str] = msgspec.field(default_factory=list, name="clientURLs")


class _MemberListReply(msgspec.Struct):
    members: list[_Member]


def open_shared_log(cluster: ClusterConfig, run_id: str) -> "EtcdLog | None":
    """Return the etcd log of the run, or None without `cluster.etcd_endpoints`."""
    return EtcdLog(cluster, run_id) if cluster.etcd_endpoints else None


class EtcdLog:
    """A `Log`. An operation tries each endpoint once, starting with the last one that replied."""

    def __init__(self, cluster: ClusterConfig, run_id: str) -> None:
        self.endpoints = [endpoint.rstrip("/") for endpoint in cluster.etcd_endpoints]
        self._prefix = f"stagewise/{run_id}/ledger/"
        self._ssl_context = _create_ssl_context(cluster)
        self._base_timeout_seconds = cluster.failover_seconds / 2
        self._timeout_doublings = 0
        self._page_count = MAX_BATCH_COUNT
        """The entries in one reply. Some versions of etcd refuse a reply above 4 MiB."""
        self._logged_causes: dict[int, str] = {}
        self._endpoint_index = 0
        self._session: aiohttp.ClientSession | None = None

    async def get_length(self) -> int:
        # Sorting for the last key would make etcd load every value.
        request = {**self._create_range(0), "count_only": True}
        return (await self._post_request("kv/range", request, _RangeReply)).count

    async def read(self, start: int, count: int) -> list[bytes]:
        entries: list[bytes] = []
        while len(entries) < count:
            index, page_count = start + len(entries), min(count - len(entries), self._page_count)
            request = self._create_range(index, index + page_count)
            try:
                reply = await self._post_request("kv/range", request, _RangeReply)
            except ConnectionError as error:
                if page_count > 1:
                    self._page_count = page_count // 2
                if page_count == 1 or not isinstance(error, _StatusError):
                    raise
                continue
            entries += (item.value for item in reply.kvs)
            if len(reply.kvs) < page_count:
                break
            if page_count == self._page_count < MAX_BATCH_COUNT:
                self._page_count += 1
        return entries

    async def append(self, index: int, entries: Sequence[bytes]) -> bool:
        conditions = [self._compare_creation(index, "EQUAL")]
        if index > 0:
            conditions.append(self._compare_creation(index - 1, "GREATER"))
        request = {
            "compare": conditions,
            "success": [
                {"request_put": {"key": self._encode_key(key_index), "value": entry}}
                for key_index, entry in enumerate(entries, index)
            ],
            "failure": [{"request_range": self._create_range(index, index + len(entries))}],
        }
        reply = await self._post_request("kv/txn", request, _TransactionReply)
        ranges = [item.response_range for item in reply.responses if item.response_range]
        return reply.succeeded or [item.value for part in ranges for item in part.kvs] == [*entries]

    async def truncate(self, index: int, entry: bytes) -> None:
        key = self._encode_key(index)
        request = {
            "compare": [{"key": key, "target": "VALUE", "result": "EQUAL", "value": entry}],
            "success": [{"request_delete_range": self._create_range(index)}],
        }
        await self._post_request("kv/txn", request, _TransactionReply)

    async def list_member_urls(self) -> list[str]:
        """Return the URLs that the members of the cluster advertise."""
        reply = await self._post_request("cluster/member/list", {}, _MemberListReply)
        return [url for member in reply.members for url in (*member.peer_urls, *member.client_urls)]

    async def close(self) -> None:
        if self._session is not None:
            await self._session.close()

    def _encode_key(self, index: int) -> str:
        return base64.b64encode(f"{self._prefix}{index:012d}".encode()).decode()

    def _create_range(self, start: int, stop: int = 10**12 - 1) -> dict[str, str]:
        return {"key": self._encode_key(start), "range_end": self._encode_key(stop)}

    def _compare_creation(self, index: int, result: str) -> dict[str, str]:
        """Compare the creation revision with 0, which is that of a key that does not exist."""
        key = self._encode_key(index)
        return {"key": key, "target": "CREATE", "result": result, "create_revision": "0"}

    async def _post_request(self, method: str, request: object, reply_type: type[Reply]) -> Reply:
        """Volunteers see the message of an error, so it identifies endpoints only by index."""
        body, errors = msgspec.json.encode(request), dict[int, Exception]()
        first_index = self._endpoint_index
        for offset in range(len(self.endpoints)):
            index = (first_index + offset) % len(self.endpoints)
            try:
                data = await self._post_to_endpoint(f"{self.endpoints[index]}/v3/{method}", body)
                reply = msgspec.json.decode(data, type=reply_type, strict=False)
            except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
                errors[index] = error
                self._log_failure(index, error)
                self._endpoint_index = (index + 1) % len(self.endpoints)
            else:
                self._timeout_doublings = 0
                self._logged_causes.pop(index, None)
                return reply
        if any(isinstance(error, TimeoutError) for error in errors.values()):
            self._timeout_doublings = min(self._timeout_doublings + 1, MAX_TIMEOUT_DOUBLINGS)
        causes = (f"cluster.etcd_endpoints[{i}]: {_describe_error(errors[i])}" for i in errors)
        has_status = any(isinstance(error, _StatusError) for error in errors.values())
        error_type = _StatusError if has_status else ConnectionError
        raise error_type(f"no etcd endpoint accepts requests ({'; '.join(causes)})")

    def _log_failure(self, index: int, error: Exception) -> None:
        """The node's own log has the details, except for the credentials in a URL."""
        if (cause := _describe_error(error)) != self._logged_causes.get(index):
            self._logged_causes[index] = cause
            detail = re.sub(r"://\S*@", "://", str(error)) or cause
            logger.warning("cluster.etcd_endpoints[%d] fails: %s", index, detail)

    async def _post_to_endpoint(self, url: str, body: bytes) -> bytes:
        if self._session is None:
            self._session = aiohttp.ClientSession(
                connector=aiohttp.TCPConnector(resolver=HttpResolver()),
                headers=_HEADERS,
                timeout=aiohttp.ClientTimeout(),
            )
        seconds, chunks = self._base_timeout_seconds * 2**self._timeout_doublings, []
        async with (
            asyncio.timeout(seconds + len(body) / MIN_UPLOAD_BYTES_PER_SECOND) as timeout,
            self._session.post(
                url, data=body, ssl=self._ssl_context, allow_redirects=False
            ) as response,
        ):
            async for chunk in response.content.iter_any():
                chunks.append(chunk)
                timeout.reschedule(asyncio.get_running_loop().time() + seconds)
        data = b"".join(chunks)
        if response.status == 404:
            # etcd 3.4 disables the gateway by default if it is started with `--config-file`.
            raise _StatusError("HTTP 404; set enable-grpc-gateway: true in etcd's configuration")
        if response.status != 200:
            # The page of a proxy, and a transport error of the gateway, can contain addresses.
            message = re.search(rb"(etcdserver|grpc): [A-Za-z :,]+(?=[\"(])", data)
            raise _StatusError(
                f"HTTP {response.status} {message[0].decode() if message else ''}".strip()
            )
        return data


def _describe_error(error: Exception) -> str:
    """Return the kind of `error`. Its own text can contain the endpoint's host or whole URL."""
    if isinstance(error, _StatusError):
        return str(error)
    if isinstance(error, TimeoutError):
        return "timeout"
    if isinstance(error, aiohttp.ClientSSLError) or isinstance(error.__cause__, ssl.SSLError):
        return "TLS failed; see the coordinator's log"
    if isinstance(error, OSError) and error.errno is not None and error.errno > 0:
        return os.strerror(error.errno)
    return type(error).__name__


def _create_ssl_context(cluster: ClusterConfig) -> ssl.SSLContext:
    try:
        context = ssl.create_default_context(cafile=cluster.etcd_authority_file)
        # Python 3.13 sets this flag, which refuses the authorities of `openssl req -x509` for their
        # missing key usage extension. etcd and etcdctl accept them.
        context.verify_flags &= ~ssl.VERIFY_X509_STRICT
        if cluster.etcd_certificate_file is not None:
            context.load_cert_chain(cluster.etcd_certificate_file, cluster.etcd_key_file)
    except OSError as error:
        raise StorageError(
            "cannot load cluster.etcd_authority_file, cluster.etcd_certificate_file or "
            f"cluster.etcd_key_file: {error}"
        ) from None
    return context
