"""The shared log: one etcd key for each entry, through the JSON gateway of etcd 3.4 and later.

Keys are `stagewise/RUN_ID/ledger/INDEX`. They are never overwritten, so etcd's history does not
grow beyond the ledger. The gateway omits false, zero and empty fields, and sends integers as
strings.
"""

import base64
import ssl
from collections.abc import Sequence
from typing import Any, TypeVar

import aiohttp
import msgspec

from stagewise.config import ClusterConfig
from stagewise.storage.errors import StorageError

MAX_TIMEOUT_DOUBLINGS = 3
# A member without a leader then fails a request at once, instead of holding it until the timeout.
_HEADERS = {"Grpc-Metadata-Hasleader": "true"}

Reply = TypeVar("Reply")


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
        self._endpoint_index = 0
        self._session: aiohttp.ClientSession | None = None

    async def get_length(self) -> int:
        # Sorting for the last key would make etcd load every value.
        request = {**self._create_range(0), "count_only": True}
        return (await self._post_request("kv/range", request, _RangeReply)).count

    async def read(self, start: int, count: int) -> list[bytes]:
        request = self._create_range(start, start + count)
        return [
            item.value for item in (await self._post_request("kv/range", request, _RangeReply)).kvs
        ]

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
        body, errors, has_timed_out = msgspec.json.encode(request), [], False
        for _ in self.endpoints:
            endpoint = self.endpoints[self._endpoint_index]
            try:
                data = await self._post_to_endpoint(f"{endpoint}/v3/{method}", body)
                reply = msgspec.json.decode(data, type=reply_type, strict=False)
            except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
                has_timed_out |= isinstance(error, TimeoutError)
                errors.append(f"{endpoint}: {str(error) or 'timeout'}")
                self._endpoint_index = (self._endpoint_index + 1) % len(self.endpoints)
            else:
                self._timeout_doublings = 0
                return reply
        if has_timed_out:
            self._timeout_doublings = min(self._timeout_doublings + 1, MAX_TIMEOUT_DOUBLINGS)
        raise ConnectionError(f"no etcd endpoint accepts requests ({'; '.join(errors)})")

    async def _post_to_endpoint(self, url: str, body: bytes) -> bytes:
        if self._session is None:
            self._session = aiohttp.ClientSession(headers=_HEADERS)
        timeout = aiohttp.ClientTimeout(self._base_timeout_seconds * 2**self._timeout_doublings)
        async with self._session.post(
            url, data=body, ssl=self._ssl_context, timeout=timeout, allow_redirects=False
        ) as response:
            data = await response.read()
        if response.status == 404:
            # etcd 3.4 disables the gateway by default if it is started with `--config-file`.
            raise ConnectionError("HTTP 404; set enable-grpc-gateway: true in etcd's configuration")
        if response.status != 200:
            raise ConnectionError(f"HTTP {response.status} {data[:200]!r}")
        return data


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
