"""Finds the verifiers that limit the run because their own machine is slow. Pure.

Speeds do not depend on load, so neither a larger stage nor hostile workers make a verifier slow.
journal/slow-verifier.md has the rejected designs.
"""

import math
import operator
import statistics
from collections import Counter
from collections.abc import Collection, Mapping, Sequence
from typing import Literal, NamedTuple

from stagewise.protocol.performance import Performance
from stagewise.protocol.records import Placement

Resource = Literal["pauses", "processor", "disk", "link"]

MIN_UTILIZATIONS: dict[Resource, float] = {
    "pauses": 0.2,  # Each round trip of a step waits for one.
    "processor": 0.6,
    "disk": 0.3,  # Each commit waits for it.
    "link": 0.6,
}
"""From these on, a resource delays the steps."""
MIN_SLOWDOWNS: dict[Resource, float] = {"processor": 3, "disk": 3, "link": 2}
"""Against the median owner. Equal processors differ by up to 2, through SMT and clock scaling."""
MIN_GAIN = 2
"""Of the verifier that takes over, in speed and in utilization."""
PERMANENT_CONGESTION = 0.9
"""Only a direction with a steady rate can cause it, so the bursts of the other do not count."""
MIN_TOTAL_WEIGHT, RESOURCE_WEIGHT = 1.2, 0.6
"""A period is about one step, and one can be noise, so the weights of consecutive periods must add
up to the first. That of pauses is their fraction."""


class Slowness(NamedTuple):
    """Why a verifier is slow."""

    name: str
    resource: Resource
    relative_speed: float
    max_probe_seconds: float
    """A verifier whose probe of `resource` takes longer would be no faster."""

    @property
    def weight(self) -> float:
        return 1 - self.relative_speed if self.resource == "pauses" else RESOURCE_WEIGHT

    def describe_cause(self) -> str:
        if self.resource == "pauses":
            return f"its process was paused for {1 - self.relative_speed:.0%} of the time"
        return f"its {self.resource} had {self.relative_speed:.0%} of the other verifiers' speed"

    def describe(self) -> str:
        return f"{self.name} is slow: {self.describe_cause()}"


class _Sample(NamedTuple):
    """Like `ResourceSample`."""

    speeds: tuple[float, ...]
    """A link has two. Either direction can cause its queue, so both must be low."""
    utilization: float
    probe_seconds: float


class SlownessMonitor:
    """Compares each verifier with the median of the other owners."""

    def __init__(self) -> None:
        self._performances: dict[str, Performance] = {}
        self._known: dict[str, Performance] = {}
        """Also of the verifiers that are unhealthy now."""
        self._samples: dict[str, dict[Resource, _Sample]] = {}
        self._utilizations: dict[str, float] = {}
        self._max_rates: dict[str, tuple[float, ...]] = {}
        """The highest sent and received rates that each verifier has shown."""
        self._findings: dict[str, tuple[Slowness, float]] = {}
        """Of the last period, with the total weight of the consecutive slow periods."""

    def update(
        self,
        performances: Mapping[str, Performance],
        placements: Sequence[Placement],
        idle_names: Collection[str] = (),
    ) -> None:
        """`performances` has the last period of each healthy verifier.

        A very slow verifier also misses polls, so its findings outlast a gap. The rates of
        `idle_names` are low for lack of work, and do not measure their links.
        """
        names = [name for name, item in performances.items() if item != self._known.get(name)]
        self._performances = dict(performances)
        self._known |= performances
        for name in names:
            self._samples[name] = self._create_samples(name)
        for name in names:
            slowness = self._compare_verifier(name, placements, name in idle_names)
            if slowness is None:
                self._findings.pop(name, None)
            else:
                self._findings[name] = slowness, self._get_total_weight(name) + slowness.weight

    def get_slowness(self, name: str) -> Slowness | None:
        """One period suffices for a verifier that has since become too slow to answer."""
        min_weight = MIN_TOTAL_WEIGHT if name in self._performances else RESOURCE_WEIGHT
        return self._findings[name][0] if self._get_total_weight(name) >= min_weight else None

    def get_last_finding(self, name: str) -> Slowness | None:
        return self._findings[name][0] if name in self._findings else None

    def was_slow(self, name: str) -> bool:
        """Return whether it was slow in the last period."""
        return name in self._findings

    def get_running_fraction(self, name: str) -> float:
        """Return the fraction of the last period in which its process could run."""
        item = self._known.get(name)
        return 1 - max(item.late_fraction, item.paused_fraction) if item else 1.0

    def delays_workers(self, name: str) -> bool:
        """Return whether anything but its disk was slow in the last period."""
        return self.was_slow(name) and self._findings[name][0].resource != "disk"

    def get_utilization(self, name: str) -> float:
        """Return that of the processor or the link, including a queue that may be a peer's."""
        return self._utilizations.get(name, 0.0)

    def is_faster(self, name: str, slowness: Slowness) -> bool:
        """Return whether `name` has been measured, and shows no sign of the same slowness."""
        samples = self._samples.get(name)
        return bool(
            samples and samples[slowness.resource].probe_seconds <= slowness.max_probe_seconds
        )

    def is_improvement(
        self,
        slowness: Slowness,
        current: Sequence[Placement],
        planned: Sequence[Placement],
        slow_names: Collection[str],
    ) -> bool:
        """Return whether `planned` gives all stages of the slow verifier to faster ones.

        `slow_names` were slow when they last held a stage.
        """
        old_loads, new_loads = (Counter(item.owner for item in x) for x in (current, planned))
        successors: set[str] = set()
        for old, new in zip(current, planned, strict=True):
            if slowness.name in new.holders:
                return False
            successors |= {*new.holders} - {*old.holders}
            if old.owner == slowness.name:
                successors.add(new.owner)
                # An owner divides its speed among its stages.
                speed = slowness.relative_speed / old_loads[old.owner]
                if new_loads[new.owner] > 1 and MIN_GAIN * speed > 1 / new_loads[new.owner]:
                    return False
        if any(name in slow_names or self.get_slowness(name) for name in successors):
            return False
        # The load of an owner delays its probes, and has shown more than they would.
        return all(self.is_faster(name, slowness) for name in successors.difference(old_loads))

    def _get_total_weight(self, name: str) -> float:
        return self._findings[name][1] if name in self._findings else 0.0

    def _create_samples(self, name: str) -> dict[Resource, _Sample]:
        performance = self._performances[name]
        congestion = self._compute_congestion(name)
        self._utilizations[name] = max(performance.processor.utilization, congestion)
        if len(performance.delayed_probe_fractions) == 1:  # The queue may be the peer's.
            [peer] = performance.delayed_probe_fractions
            congestion = max(0.0, congestion - self._compute_congestion(peer))
        directions = performance.sent, performance.received
        rates = tuple(direction.peak_rate for direction in directions)
        max_rates = self._max_rates[name] = tuple(map(max, rates, self._max_rates.get(name, rates)))
        # Without a queue, a rate is only a lower bound on the link's capacity.
        speeds = rates if congestion >= MIN_UTILIZATIONS["link"] else max_rates
        are_steady = [mean >= MIN_UTILIZATIONS["link"] * peak for mean, peak in directions]
        if congestion >= PERMANENT_CONGESTION and any(are_steady):
            speeds = tuple(map(operator.mul, rates, are_steady))
        processor, disk = performance.processor, performance.disk
        paused_fraction = performance.paused_fraction
        # On a saturated machine all verifiers are late, and the busiest one also seems to pause.
        late_fraction = max(paused_fraction, performance.late_fraction)
        return {
            "pauses": _Sample((1 - paused_fraction,), late_fraction, paused_fraction),
            "processor": _Sample(
                (processor.speed,), processor.utilization, processor.probe_seconds
            ),
            "disk": _Sample((disk.speed,), disk.utilization, disk.probe_seconds),
            "link": _Sample(speeds, congestion, 0.0),
        }

    def _compute_congestion(self, name: str) -> float:
        """Return the time fraction in which all probes from `name`, or all to it, waited.

        A busy processor at either end delays a probe too, and so does not count.
        """
        outgoing, incoming = list[float](), list[float]()
        for sender, performance in self._performances.items():
            for peer, fraction in performance.delayed_probe_fractions.items():
                if name in (sender, peer) and peer in self._performances:
                    ends = (performance, self._performances[peer])
                    fraction -= max(end.processor.utilization for end in ends)
                    (outgoing if name == sender else incoming).append(fraction)
        return max(0.0, min(outgoing, default=0.0), min(incoming, default=0.0))

    def _compare_verifier(
        self, name: str, placements: Sequence[Placement], is_idle: bool
    ) -> Slowness | None:
        holders = {holder for placement in placements for holder in placement.holders}
        owners = {placement.owner for placement in placements}
        others = ((owners - {name}) or (holders - {name})) & self._performances.keys()
        if not others:
            return None
        findings = (
            _compare_samples(name, key, own, [self._samples[other][key] for other in others])
            for key, own in self._samples[name].items()
            if not (is_idle and key == "link")
        )
        # Pauses and a slow processor also delay the later resources, and the first wins a tie.
        return max(filter(None, findings), key=lambda slowness: slowness.weight, default=None)


def _compare_samples(
    name: str, resource: Resource, own: _Sample, others: Sequence[_Sample]
) -> Slowness | None:
    # If the others are about as busy, they would limit the steps after the move.
    utilization = statistics.median_high(sample.utilization for sample in others)
    if own.utilization < max(MIN_UTILIZATIONS[resource], MIN_GAIN * utilization):
        return None
    probe_seconds = statistics.median_high(sample.probe_seconds for sample in others)
    max_probe_seconds = max(own.probe_seconds / MIN_GAIN, MIN_GAIN * probe_seconds)
    if resource == "pauses":
        slowness = Slowness(name, resource, own.speeds[0], max_probe_seconds)
        return slowness if slowness.weight >= MIN_UTILIZATIONS[resource] else None
    speeds = map(statistics.median_low, zip(*(sample.speeds for sample in others), strict=True))
    relative_speed = max(
        own_speed / speed if 0 < speed < math.inf else 1.0
        for own_speed, speed in zip(own.speeds, speeds, strict=True)
    )
    if MIN_SLOWDOWNS[resource] * relative_speed >= 1:
        return None
    return Slowness(name, resource, relative_speed, max_probe_seconds)
