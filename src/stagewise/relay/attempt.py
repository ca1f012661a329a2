"""All that a relay holds for one attempt: hand-offs, and what it needs to measure them."""

from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from stagewise.codecs.stage import StageCodecs
from stagewise.detection.hand_offs.inspector import Inspector
from stagewise.detection.hand_offs.observation import Observation
from stagewise.protocol.parts import Buffer
from stagewise.protocol.payloads import Payload, PayloadReference, get_content
from stagewise.protocol.relay import (
    JoinRelay,
    LoadInspector,
    Observations,
    Observe,
    Passes,
    PayloadContent,
    Results,
)
from stagewise.protocol.trusted import Direction
from stagewise.protocol.worker import Backward, Forward, compute_digest, get_digest
from stagewise.relay.observations import (
    decode_inspector,
    encode_observations,
    observe_backward,
    observe_forward,
)
from stagewise.relay.results import select_hand_off_host
from stagewise.relay.store import PayloadStore, RelayError
from stagewise.transport.host import Host


class RelayAttempt:
    """Its methods raise `RelayError` if a payload is lost."""

    def __init__(
        self,
        host: Host,
        name: str,
        identity: JoinRelay,
        codecs: StageCodecs,
        fetch_content: Callable[[PayloadReference], Awaitable[bytes]],
    ) -> None:
        self.codecs = codecs
        self.store = PayloadStore(fetch_content)
        self._host = select_hand_off_host(host, codecs)
        self._location = name, identity.address, identity.stage_index
        self._inspector: Inspector | None = None
        self._forward_observations: dict[Passes, Observation] = {}

    def get_content(self, reference: PayloadReference) -> PayloadContent:
        if reference.digest not in self.store.contents:
            raise RelayError("the relay has restarted")
        return PayloadContent(self.store.contents[reference.digest])

    async def store_content(self, content: Buffer) -> PayloadReference:
        digest = await self._host.run_blocking(compute_digest, content)
        return self._add_content(digest, bytes(content))

    def store_results(
        self, request: Forward[Payload] | Backward[Payload], results: Results
    ) -> Results:
        """Return `results` with references in place of hand-offs. Tokens and losses stay."""
        layout, is_forward = self.codecs.layout, isinstance(request, Forward)
        operands, payloads = results.operands, results.payloads
        if not (is_forward and layout.is_first):
            operands = self._add_contents(list(map(get_digest, request.get_hand_offs())), operands)
        if not (is_forward and layout.is_last):
            payloads = self._add_contents(results.digests, payloads)
        return replace(results, operands=operands, payloads=payloads)

    async def load_inspector(self, request: LoadInspector) -> None:
        parts = list(map(get_content, await self.store.resolve_references(request.parts)))
        self._inspector = await self._host.run_blocking(decode_inspector, self.codecs, parts)

    async def observe_results(self, request: Observe) -> Observations:
        if self._inspector is None:
            raise RelayError("a part of the inspector was lost")
        passes = await self.store.resolve_references(request.passes)
        arguments = self._inspector, self.codecs, request.worker_ids, passes
        keys = [replace(item, output_gradient=b"", input_gradient=b"") for item in request.passes]
        known = self._forward_observations
        if not all(key in known for key in keys):  # Also after a takeover from another relay.
            forward = await self._host.run_blocking(observe_forward, *arguments)
            known.update(zip(keys, forward, strict=True))
        observations = [known[key] for key in keys]
        if request.direction is Direction.BACKWARD:
            observations = await self._host.run_blocking(observe_backward, *arguments, observations)
        return Observations(encode_observations(observations, request.needs_rows))

    def _add_contents(self, digests: list[bytes], payloads: list[Payload]) -> list[Payload]:
        pairs = zip(digests, payloads, strict=False)  # A malformed reply has no payloads.
        return [item and self._add_content(digest, get_content(item)) for digest, item in pairs]

    def _add_content(self, digest: bytes, content: bytes) -> PayloadReference:
        self.store.contents[digest] = content
        return PayloadReference(digest, len(content), *self._location)
