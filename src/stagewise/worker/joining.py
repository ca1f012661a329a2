"""Finds the verifier that owns the worker's stage, through any entry point of the run."""

import asyncio
import logging
import math
from collections.abc import Callable, Mapping

from stagewise.protocol.base import RequestError
from stagewise.protocol.worker import (
    MAX_DOWNLOAD_RATE,
    MAX_NAME_LENGTH,
    MAX_OWNER_WAIT_SECONDS,
    PROTOCOL_VERSION,
    Admission,
    Challenge,
    Hello,
    Join,
    Reservation,
    Reserve,
    create_join_statement,
)
from stagewise.transport.connection import Connection
from stagewise.transport.host import Host
from stagewise.transport.identity import WorkerKey
from stagewise.transport.invitation import Invitation
from stagewise.worker.addresses import AddressBook
from stagewise.worker.errors import EvictedError, RefusedInvitationError, WorkerError

logger = logging.getLogger(__name__)

PERMANENT_REFUSALS = {
    "version_mismatch": WorkerError,
    "invalid_invitation": RefusedInvitationError,
    "invitation_used": RefusedInvitationError,
}
MIN_RETRY_SECONDS = 0.1
MIN_JOIN_TIMEOUT_SECONDS = 1.5
MAX_JOIN_TIMEOUT_SECONDS = 30.0
RESERVATION_TIMEOUT_SECONDS = 10.0
JOIN_TIMEOUT_RATIO = 3
"""Relative to the last handshake, which is three of a join's four round trips."""


class Joiner:
    """Dials verifiers until one admits the worker to its stage."""

    def __init__(
        self,
        host: Host,
        invitation: Invitation,
        key: WorkerKey,
        name: str,
        download_rate: float,
        known_verifiers: Mapping[str, str],
    ) -> None:
        self._host = host
        self._ticket = invitation.ticket
        self._addresses = AddressBook(known_verifiers, invitation.entry_points)
        self._is_enrolled = bool(known_verifiers)
        self._key = key
        self._name = name[:MAX_NAME_LENGTH]
        self.download_rate = math.ceil(download_rate) if download_rate < MAX_DOWNLOAD_RATE else None
        self._timeout_seconds = MIN_JOIN_TIMEOUT_SECONDS
        self._handshake_seconds = 0.0
        self._lost_owner: str | None = None
        self._owner_address: str | None = None
        self.last_error: str | None = None
        self.replaced_session_count = 0
        """The consecutive sessions that another connection with this key has ended."""
        self.oversized_stages: tuple[int, ...] = ()
        self.receipt = b""
        """The content of the latest `LedgerReceipt`."""
        self.reservation = b""
        """The content of the invitation's `Reservation`."""
        self.on_receipt: Callable[[bytes], None] | None = None
        self.on_verifiers: Callable[[dict[str, str]], None] | None = None

    def set_receipt(self, receipt: bytes) -> None:
        self.receipt = receipt
        if self.on_receipt is not None:
            self.on_receipt(receipt)

    def set_verifiers(self, addresses: dict[str, str]) -> None:
        self._addresses = AddressBook(addresses)
        if self.on_verifiers is not None:
            self.on_verifiers(addresses)

    async def join_owner(self, first_choice: str | None) -> tuple[Connection, Admission]:
        """Retry until the owner admits the worker. Raise `WorkerError` on a permanent refusal.

        While the owner is down, the retry delay passes at another verifier, which ends it as soon
        as the stage moves.
        """
        verifier = first_choice or self._draw_verifier(excluded=None)
        delay_seconds = MIN_RETRY_SECONDS
        self._reset_timeout()
        is_redirected, loop = False, asyncio.get_running_loop()
        while True:
            if not is_redirected:
                wait_seconds = delay_seconds * self._host.random.uniform(0.5, 1.0)
                retry_time = loop.time() + wait_seconds
            try:
                connection, admission = await self._request_admission(verifier, wait_seconds)
            except TimeoutError:
                self._addresses.report_failure(verifier)
                self.last_error = f"{verifier} did not answer"
            except (ConnectionError, RequestError) as error:
                self._addresses.report_failure(verifier)
                self.last_error = f"{verifier}: {error}"
            else:
                if admission.owner == verifier:
                    self.last_error = self._lost_owner = None
                    self._owner_address = admission.verifiers.get(verifier)
                    self._reset_timeout()
                    return connection, admission
                connection.close("redirected")
                if not is_redirected:
                    verifier, is_redirected = admission.owner, True
                    continue
                self.last_error = f"the verifiers disagree on whether {verifier} owns the stage"
            logger.debug("join failed: %s", self.last_error)
            if is_redirected:
                self._lost_owner, is_redirected = verifier, False
            verifier = self._draw_verifier(excluded=verifier)
            await asyncio.sleep(retry_time - loop.time())
            delay_seconds = min(1.5 * delay_seconds, MAX_OWNER_WAIT_SECONDS)

    async def reserve_invitation(self) -> None:
        """Ask each verifier once. Set `reservation` or `last_error`, or raise `WorkerError`."""
        names = self._addresses.list_names()
        requests = [asyncio.create_task(self._request_reservation(name)) for name in names]
        try:
            for request in asyncio.as_completed(requests, timeout=RESERVATION_TIMEOUT_SECONDS):
                try:
                    self.reservation, self.last_error = await request, None
                    return
                except (TimeoutError, ConnectionError, RequestError) as error:
                    if isinstance(error, RequestError) and error.code in PERMANENT_REFUSALS:
                        raise PERMANENT_REFUSALS[error.code](error.detail) from error
                    self.last_error = str(error) or "no verifier answered"
        finally:
            for task in requests:
                task.cancel()
            await asyncio.gather(*requests, return_exceptions=True)

    async def _request_reservation(self, verifier: str) -> bytes:
        connection, _ = await self._dial_verifier(verifier)
        try:
            request = Reserve(self._key.public_key, self._ticket, self.reservation)
            return (await connection.call(request, Reservation)).content
        finally:
            connection.close("the reservation ended")

    async def find_owner(self, silent_owner: str) -> str | None:
        """Ask one other verifier for the stage's owner. Return it if its name or address is new."""
        verifier, self._lost_owner = self._draw_verifier(excluded=silent_owner), silent_owner
        try:
            connection, admission = await self._request_admission(verifier, MAX_OWNER_WAIT_SECONDS)
        except (TimeoutError, ConnectionError, RequestError):
            return None
        except WorkerError:
            return verifier  # Joining there raises the refusal.
        connection.close("located the owner")
        self._reset_timeout()
        address = admission.verifiers.get(admission.owner)
        is_same = (admission.owner, address) == (silent_owner, self._owner_address)
        return None if is_same else admission.owner

    async def is_reachable(self, verifier: str) -> bool:
        """Return whether it answers on a new connection. That does not affect the session."""
        try:
            connection, _ = await self._dial_verifier(verifier)
        except (ConnectionError, RequestError):
            return False
        connection.close("the verifier is reachable")
        return True

    def _reset_timeout(self) -> None:
        self._timeout_seconds = self._compute_initial_timeout()

    def _compute_initial_timeout(self) -> float:
        return max(MIN_JOIN_TIMEOUT_SECONDS, JOIN_TIMEOUT_RATIO * self._handshake_seconds)

    def _draw_verifier(self, excluded: str | None) -> str:
        names = self._addresses.list_names()
        others = [name for name in names if name != excluded]
        return self._host.random.choice(others or names)

    async def _request_admission(
        self, verifier: str, wait_seconds: float
    ) -> tuple[Connection, Admission]:
        if self._lost_owner in (None, verifier):
            wait_seconds = 0.0
        try:
            async with asyncio.timeout(self._timeout_seconds + wait_seconds) as timeout:
                connection, challenge = await self._dial_verifier(verifier)
                # After an outage, one verifier with a broken disk must not hold up the return.
                if self._is_enrolled:
                    seconds = JOIN_TIMEOUT_RATIO * self._compute_initial_timeout() + wait_seconds
                    deadline = asyncio.get_running_loop().time() + seconds
                    timeout.reschedule(min(deadline, timeout.when() or math.inf))
                return await self._send_join(verifier, connection, challenge, wait_seconds)
        except TimeoutError:
            self._timeout_seconds = min(2 * self._timeout_seconds, MAX_JOIN_TIMEOUT_SECONDS)
            raise
        except RequestError as error:
            if error.code in PERMANENT_REFUSALS:
                raise PERMANENT_REFUSALS[error.code](error.detail) from error
            raise

    async def _dial_verifier(self, verifier: str) -> tuple[Connection, Challenge]:
        if verifier not in self._addresses.list_names():  # A concurrent join replaced the list.
            raise ConnectionError(f"{verifier} has left the run")
        address, loop = self._addresses.get_address(verifier), asyncio.get_running_loop()
        start_time = loop.time()
        connection = await self._host.network.connect(address, verifier)
        try:
            challenge = await connection.call(Hello(PROTOCOL_VERSION), Challenge)
        except BaseException:
            connection.close("the join ended")
            raise
        self._handshake_seconds = loop.time() - start_time
        return connection, challenge

    async def _send_join(
        self, verifier: str, connection: Connection, challenge: Challenge, wait_seconds: float
    ) -> tuple[Connection, Admission]:
        try:
            signature = self._key.sign(create_join_statement(verifier, challenge.nonce))
            request = Join(
                self._key.public_key,
                signature,
                self._ticket,
                self._name,
                self.download_rate,
                self._lost_owner,
                wait_seconds,
                self._is_enrolled,
                receipt=self.receipt,
                oversized_stages=self.oversized_stages,
                reservation=self.reservation,
            )
            admission = await connection.call(request, Admission)
            if admission.eviction is not None:
                raise EvictedError(admission.eviction)
            if admission.has_ended:
                self._addresses.add_addresses(admission.verifiers)
                raise RequestError("unavailable", "the run has ended; waiting for its next phase")
        except BaseException:
            connection.close("the join ended")
            raise
        self._is_enrolled = True
        self.set_verifiers(admission.verifiers)
        self._host.network.trust_authority(admission.authority_certificate)
        return connection, admission
