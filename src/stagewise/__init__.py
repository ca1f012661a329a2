"""Pipeline-parallel training on untrusted machines, with every hand-off verified.

Decisions are pure modules. Coroutines sequence them, and reach the network, the disk, threads and
randomness only through a `transport.host.Host`, which the simulator replaces.

    Part of a step        Sequenced by                 Decided by
    Open attempts         coordinator.window           coordinator.seal
    Shares and deadlines  verifier.attempt.shares      verifier.scheduling
    Flow and seal         verifier.attempt.flow        detection.hand_offs
    Reduce                verifier.attempt.reduction   detection.uploads
    Audits and probes     verifier.audits              detection.votes, detection.worker_states
    Prepare and commit    verifier.durability          training, storage.record_rules
"""

from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from stagewise.client import Run, RunError

__all__ = ["Run", "RunError"]
__version__ = "0.7.0"


def __getattr__(name: str) -> Any:
    """Import the client on its first use, so that nodes and commands start without it."""
    if name not in __all__:
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    from stagewise import client

    return getattr(client, name)
