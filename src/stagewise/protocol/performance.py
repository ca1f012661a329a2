"""What a verifier has measured about its own machine."""

from typing import NamedTuple

import msgspec


class ProcessUsage(NamedTuple):
    """The totals since the start of a process, and one sample of its processor's speed."""

    thread_cpu_seconds: dict[int, float]
    """By ID, for the threads that can hold the interpreter lock."""
    core_cpu_seconds: float
    """Of all threads, divided by the number of cores."""
    sent_bytes: int
    received_bytes: int
    benchmark_seconds: float
    """The uninterrupted duration of a computation that is the same on every machine."""


class ResourceSample(msgspec.Struct, frozen=True, array_like=True):
    """One resource of a verifier in one period."""

    speed: float
    """Comparable between verifiers. The verifier's own load does not lower it."""
    utilization: float
    """The fraction of the period in which the verifier used the resource or waited for it."""
    probe_seconds: float = 0.0
    """The duration of a fixed operation, which a standby measures too. 0 if there is none."""


class TrafficSample(NamedTuple):
    """One direction of all connections in one period, in bytes per second."""

    mean_rate: float
    peak_rate: float


class Performance(msgspec.Struct, frozen=True):
    """The measurements of one period, which lasts about one step."""

    period_number: int
    late_fraction: float
    """The time in which the event loop was late, beyond what the process's own work explains."""
    paused_fraction: float
    """The time in which the whole process did not run for longer than a scheduler's turn."""
    processor: ResourceSample
    disk: ResourceSample
    sent: TrafficSample
    received: TrafficSample
    delayed_probe_fractions: dict[str, float]
    """By linked verifier, the fraction of the period in which probes to it waited in a queue."""
