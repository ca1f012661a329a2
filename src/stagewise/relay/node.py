"""The relay node: adds its machine's link and cores to one stage, and stores nothing."""

import asyncio
import contextlib
import functools
import logging

from stagewise import __version__
from stagewise.config import RunConfig
from stagewise.protocol.base import Message, RequestError
from stagewise.protocol.relay import FetchPayload, FindOwner, JoinRelay, RelayAdmission
from stagewise.protocol.worker import JoinChannel
from stagewise.relay.session import RelaySession
from stagewise.relay.store import RelayError
from stagewise.transport.connection import Connection, refuse_message
from stagewise.transport.heartbeat import start_heartbeat
from stagewise.transport.host import Host
from stagewise.transport.peers import get_relay_addresses, get_verifier_addresses

logger = logging.getLogger(__name__)

RETRY_SECONDS = 0.5
MAX_SILENCE_RATIO = 8
"""A silent verifier that keeps its stage may be busy, and gets this many timeouts."""


async def run_relay(
    host: Host, config: RunConfig, name: str, listen_address: str | None = None
) -> None:
    """Run until cancelled. `listen_address` defaults to the address in `config.cluster`."""
    await _Relay(host, config, name).run(listen_address)


class _Relay:
    def __init__(self, host: Host, config: RunConfig, name: str) -> None:
        self._host = host
        self._name = name
        self._timeout_seconds = config.cluster.failover_seconds
        self._verifiers = get_verifier_addresses(config.cluster)
        addresses = get_relay_addresses(config.cluster)
        stage_index = list(addresses).index(name) % config.model.stage_count
        self._identity = JoinRelay(__version__, stage_index, addresses[name])
        self._session: RelaySession | None = None
        self._logged_errors: dict[str, str] = {}

    async def run(self, listen_address: str | None) -> None:
        address = listen_address or self._identity.address
        listener = await self._host.network.listen(address, self._accept_connection)
        try:
            owner: str | None = None
            while True:
                # After a restore, the owner can be a verifier that has been removed since.
                names = list(self._verifiers)
                verifier = owner if owner in names else self._host.random.choice(names)
                is_referred, owner = verifier == owner, await self._run_session(verifier)
                if is_referred or owner not in self._verifiers:
                    await asyncio.sleep(RETRY_SECONDS)
        finally:
            listener.close()

    async def _run_session(self, verifier: str) -> str | None:
        """Serve `verifier` for as long as possible, and return any other owner that is known."""
        try:
            async with asyncio.timeout(2 * self._timeout_seconds):
                connection = await self._host.network.connect(self._verifiers[verifier], verifier)
                # The verifier's first requests can arrive together with its reply.
                self._session = RelaySession(
                    self._host, self._name, self._identity, connection, self._timeout_seconds
                )
                admission = await connection.call(self._identity, RelayAdmission)
            self._verifiers = admission.verifiers
            if admission.owner != verifier:
                return admission.owner
            logger.info("serving stage %d for %s", self._identity.stage_index, verifier)
            self._logged_errors.clear()
            watching = asyncio.create_task(self._watch_owner(admission, connection, self._session))
            connection.closed.add_done_callback(lambda _: watching.cancel())
            await self._session.run(MAX_SILENCE_RATIO * admission.timeout_seconds)
            logger.info("the connection to %s closed: %s", verifier, connection.close_reason)
            if watching.done() and not watching.cancelled():
                return watching.result()
        except (ConnectionError, TimeoutError, RequestError) as error:
            if self._logged_errors.get(verifier) != (cause := str(error) or "it does not answer"):
                logger.info("cannot join through %s: %s", verifier, cause)
            self._logged_errors[verifier] = cause
        finally:
            if self._session is not None:
                self._session.close()
            self._session = None
        return None

    async def _watch_owner(
        self, admission: RelayAdmission, connection: Connection, session: RelaySession
    ) -> str | None:
        """While the verifier is silent or leaderless, ask the others, and return a new owner."""
        others = [name for name in admission.verifiers if name != admission.owner]
        while others:
            byte_count = connection.received_byte_count
            await asyncio.sleep(admission.timeout_seconds / 4)
            if session.is_owner_check_due or connection.received_byte_count == byte_count:
                session.is_owner_check_due = False
                with contextlib.suppress(ConnectionError, TimeoutError, RequestError):
                    async with asyncio.timeout(admission.timeout_seconds / 2):
                        owner = await self._find_owner(self._host.random.choice(others))
                    if owner != admission.owner:
                        connection.abort(f"its stage has moved to {owner}")
                        return owner
        return None

    async def _find_owner(self, verifier: str) -> str:
        connection = await self._host.network.connect(self._verifiers[verifier], verifier)
        try:
            request = FindOwner(self._identity.stage_index)
            return (await connection.call(request, RelayAdmission)).owner
        finally:
            connection.close("the relay has its answer")

    def _accept_connection(self, connection: Connection) -> None:
        connection.handler = functools.partial(self._handle_message, connection)
        if connection.peer_name is not None:
            start_heartbeat(connection, self._timeout_seconds)

    def _handle_message(self, connection: Connection, message: Message) -> Message | None:
        if self._session is None:
            raise RelayError(f"{self._name} has no verifier")
        if isinstance(message, FetchPayload):  # A worker's connection cannot decode it.
            return self._session.get_content(message)
        if isinstance(message, JoinChannel):
            self._session.open_channel(connection, message)
        else:
            refuse_message(message)
        return None
