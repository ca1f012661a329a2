"""What the launcher and its fork server send to each other, over a private socket pair."""

from typing import Literal

import msgspec

from stagewise.transport.invitation import Invitation
from stagewise.transport.link import LinkProfile

Role = Literal["coordinator", "verifier", "relay", "worker"]


class WorkerSpec(msgspec.Struct, frozen=True):
    """All that a worker process knows when it starts."""

    invitation: Invitation
    private_key: bytes
    uses_reference_backend: bool
    attack: str | None
    seed: int
    niceness: int = 0


class NodeSpec(msgspec.Struct, frozen=True):
    """A request to start one node."""

    name: str
    role: Role
    stage_index: int | None
    link: LinkProfile | None = None
    worker: WorkerSpec | None = None
    hook: str | None = None
    """`module:function`, called with the run directory and this value before the node starts."""
    node_index: int = 0
    """Its index among the nodes of the launch."""


class NodeStarted(msgspec.Struct, tag=True, frozen=True):
    name: str
    pid: int


class NodeExited(msgspec.Struct, tag=True, frozen=True):
    name: str
    exit_code: int
    """The exit status, or the negated number of the signal that ended the process."""


NodeEvent = NodeStarted | NodeExited
