"""Selects the workers of an attempt, by their states and their measured speeds."""

import math
import statistics
from collections import deque
from collections.abc import Set
from typing import NamedTuple

from stagewise.codecs.stage import StageCodecs
from stagewise.config import RunConfig
from stagewise.detection.detector import StageDetector
from stagewise.detection.quorum import SAFE_QUORUM_SIZE
from stagewise.detection.worker_states import MIN_BACKOFF_ATTEMPTS, State
from stagewise.verifier.scheduling.link import WorkerLink
from stagewise.verifier.scheduling.timing import SHARE_KINDS, RequestKind

# A duration below this, or below these fractions of the flow, excludes no worker.
FREE_SECONDS = 0.05
FREE_UPLOAD_FLOW_FRACTION, FREE_DOWNLOAD_FLOW_FRACTION = 0.1, 0.5
FLOW_SAMPLE_COUNT = 64
MAX_DURATION_RATIO = 8
"""No step waits for a worker that takes this many times as long as its peers, unless it must."""
LAST_RESORT_DURATION_RATIO = 32
"""Replaces it for a vote that the other workers leave undecided. Slower ones are asked last."""
# In each step, a worker downloads a delta, and about this many operands to audit.
AUDIT_OPERAND_COUNT = 16
# A worker whose share takes at most this multiple of the slowest selected one's is selected too,
# unless steps overlap: the uplinks are then full, and each further upload lengthens the step.
SELECTION_SLACK = 1.05
MAX_SHARE_GROWTH = 2
"""Unverified workers contribute if the shares of the verified ones would grow by more."""
# With overlapped steps, this fraction of the selected workers alternates with as many slower ones.
ROTATION_FRACTION = 0.2
# The last attempts of each period also select the slow workers and those in backoff. All stages use
# the same attempts, so that the delays of these workers coincide.
FAIRNESS_PERIOD_ATTEMPTS, FAIRNESS_ATTEMPT_COUNT = 256, 4
FAIRNESS_DURATION_RATIOS = (8, 8, 8, 32)
"""For consecutive periods, the replacement of `MAX_DURATION_RATIO`."""


class Selection(NamedTuple):
    """The workers that get admitted work in one attempt."""

    links: dict[int, WorkerLink]
    starved_ids: Set[int] = frozenset()
    """Those that get one microbatch, only so that no worker goes without for good."""
    substitute_ids: Set[int] = frozenset()
    """The unverified ones that get an ordinary share, because too few workers are verified."""


class Selector:
    """Each method takes live workers: they have the weights, and are not evicted."""

    def __init__(
        self, config: RunConfig, codecs: StageCodecs, upload_size: int, detector: StageDetector
    ) -> None:
        """`upload_size` is that of the smallest codec."""
        self._config = config
        self._detector = detector
        self._upload_size = upload_size
        self._result_size = 2 * codecs.hand_off_size
        self._download_size = codecs.replica.delta_size + AUDIT_OPERAND_COUNT * codecs.hand_off_size
        self.flow_times = deque[float](maxlen=FLOW_SAMPLE_COUNT)

    def compute_free_seconds(self, flow_fraction: float = FREE_UPLOAD_FLOW_FRACTION) -> float:
        """A slow worker lengthens the flow, so one long flow must not admit it for good."""
        return max(FREE_SECONDS, flow_fraction * min(self.flow_times, default=0.0))

    def select_prompt_links(
        self, live: list[WorkerLink], member_count: int, max_ratio: float = MAX_DURATION_RATIO
    ) -> list[WorkerLink]:
        """Return the workers that can start a task without delaying a step."""
        seconds = {link: self._predict_audit_seconds(link) for link in live if not link.is_overdue}
        if not seconds:
            return []
        # More than a third of the members, and a majority of a small stage. Otherwise fast
        # colluders could exclude all honest workers.
        size = min(len(seconds), member_count or len(seconds))
        count = max(len(seconds) // 3, size // 3 + 1, min(size // 2 + 1, SAFE_QUORUM_SIZE))
        reference = sorted(seconds.values())[
            : max(count, self._config.verification.min_worker_count)
        ]
        free_seconds = self.compute_free_seconds(FREE_DOWNLOAD_FLOW_FRACTION)
        limit = max(max_ratio * reference[-1], free_seconds)
        sample_limit = limit + self._config.scheduling.task_timeout_seconds
        return [
            link
            for link in seconds
            if seconds[link] <= limit and link.timing.link_sample_seconds <= sample_limit
        ]

    def select_reliable_links(self, links: list[WorkerLink]) -> list[WorkerLink]:
        """Return the verified workers, without as many of those in backoff as can be hostile."""
        detector = self._detector
        states = {link: detector.get_state(link.worker_id) for link in links}
        in_backoff = [link for link in links if states[link] is State.BACKOFF]
        in_backoff.sort(key=lambda link: -detector.get_record(link.worker_id).backoff_end)
        excluded = in_backoff[: (len(links) + 1) // 3]
        return [
            link for link in links if states[link] is not State.UNVERIFIED and link not in excluded
        ]

    def select_contributors(
        self, live: list[WorkerLink], prompt: list[WorkerLink], depth: int
    ) -> Selection:
        """`depth` is the number of open attempts, with the next one."""
        get_state, participation = self._detector.get_state, self._config.scheduling.participation
        without_strike = [
            link for link in prompt if not self._detector.count_strikes(link.worker_id)
        ]
        reliable, substitutes = self.select_reliable_links(prompt), []
        # After an outage, a few workers must not get whole steps. All results are checked alike.
        if MAX_SHARE_GROWTH * len(reliable) < participation * len(prompt):
            substitutes = [
                link for link in without_strike if get_state(link.worker_id) is State.UNVERIFIED
            ]
        if not (candidates := [*reliable, *substitutes] or without_strike or prompt):
            return Selection({})
        candidates = self._select_within_ratio(candidates, live, MAX_DURATION_RATIO) or candidates
        # A long backoff must cost no more than an absence, so no slower worker replaces it.
        end_number = self._detector.attempt_number + MIN_BACKOFF_ATTEMPTS
        records = (self._detector.get_record(link.worker_id) for link in prompt)
        worker_count = sum(record.backoff_end <= end_number for record in records)
        worker_count = max(worker_count, len(candidates)) + sum(link.is_overdue for link in live)
        min_count = math.ceil(participation * worker_count)
        selected = self._select_fastest_links(candidates, min_count, depth)
        selected = self._cover_microbatches(selected, candidates, prompt)
        starved = [link for link in self._select_starved_links(live) if link not in selected]
        links = {link.worker_id: link for link in (*selected, *starved)}
        substitute_ids = {link.worker_id for link in substitutes if link in selected}
        return Selection(links, {link.worker_id for link in starved}, substitute_ids)

    def _predict_audit_seconds(self, link: WorkerLink) -> float:
        """Its deadlines follow from the planned speed, so a later, higher one does not count."""
        return max(
            self._download_size / speed.downlink + max(speed.slowness.values(), default=0.0)
            for speed in filter(None, (link.timing.speed, link.timing.planned_speed))
        )

    def _predict_share_seconds(self, link: WorkerLink) -> float:
        """Return the time that a share of any size costs, from its weights to its upload."""
        speed = link.timing.speed
        seconds = self._upload_size / speed.uplink + self._download_size / speed.downlink
        return seconds + speed.sum_slowness(SHARE_KINDS)

    def _predict_blocked_seconds(self, link: WorkerLink) -> float:
        """Return its slowness in the requests of one step that a smaller share does not shorten.

        Replies are in order, so the hand-offs of every open attempt wait for these.
        """
        timing, size = link.timing, self._upload_size
        part_count = math.ceil(size / timing.compute_part_size(timing.uplink, size))
        seconds = part_count * timing.speed.sum_slowness([RequestKind.TRANSFER])
        seconds += timing.speed.sum_slowness([RequestKind.UPLOAD])
        return seconds + timing.predict_delta_slowness()

    def _select_within_ratio(
        self, links: list[WorkerLink], live: list[WorkerLink], max_ratio: float
    ) -> list[WorkerLink]:
        """Compare the durations of a share of one microbatch with their median over `live`."""
        seconds = {
            link: self._predict_share_seconds(link) + self._result_size / link.timing.uplink
            for link in live
        }
        latency = statistics.median_low(link.timing.latency_seconds for link in live)
        median = statistics.median_low(seconds.values()) + len(SHARE_KINDS) * latency
        limit = max_ratio * median + self._config.scheduling.task_timeout_seconds
        return [link for link in links if seconds[link] <= limit]

    def _select_fastest_links(
        self, links: list[WorkerLink], min_count: int, depth: int
    ) -> list[WorkerLink]:
        """Slow uplinks cannot carry an upload in each of several open attempts, and alternate."""
        seconds = {
            link: self._predict_share_seconds(link) + depth * self._predict_blocked_seconds(link)
            for link in links
        }
        links, alternates = sorted(links, key=seconds.__getitem__), depth > 1
        slowest_seconds = seconds[links[: max(1, min_count)][-1]]
        slack = 1 if alternates else SELECTION_SLACK
        limit = max(slack * slowest_seconds, self.compute_free_seconds())
        count = sum(item <= limit for item in seconds.values())
        margin = round(ROTATION_FRACTION * count) * alternates
        # Alternation halves the load.
        usable = [link for link in links if seconds[link] <= 2 * seconds[links[count - 1]]]
        alternating = usable[count - margin : count + margin]
        alternating.sort(key=lambda link: link.last_admitted_attempt)
        # A worker can recognize a probe, so only admitted work tests it fully.
        get_state = self._detector.get_state
        tested = [link for link in usable if get_state(link.worker_id) is State.PROBATION]
        return list(dict.fromkeys([*links[: count - margin], *alternating[:margin], *tested]))

    def _cover_microbatches(
        self, selected: list[WorkerLink], reliable: list[WorkerLink], prompt: list[WorkerLink]
    ) -> list[WorkerLink]:
        """Add slower and then less reliable workers, until their memory limits fit a step."""
        # A hostile tenth can declare any limit, and lower it after the selection.
        selected, hostile_count = list(selected), len(prompt) // 10
        others = [link for link in prompt if link not in selected]
        for link in sorted(others, key=lambda link: (link not in reliable, -link.timing.uplink)):
            limits = sorted((item.max_share_size for item in selected), reverse=True)
            if sum(limits[hostile_count:]) >= self._config.training.microbatch_count:
                break
            selected.append(link)
        return selected

    def _select_starved_links(self, live: list[WorkerLink]) -> list[WorkerLink]:
        number = self._detector.attempt_number
        period_index, offset = divmod(number, FAIRNESS_PERIOD_ATTEMPTS)
        if offset < FAIRNESS_PERIOD_ATTEMPTS - FAIRNESS_ATTEMPT_COUNT:
            return []
        max_ratio = FAIRNESS_DURATION_RATIOS[period_index % len(FAIRNESS_DURATION_RATIOS)]
        starved = [
            link
            for link in self._select_within_ratio(live, live, max_ratio)
            if link.last_admitted_attempt < number - FAIRNESS_ATTEMPT_COUNT
            and self._detector.get_state(link.worker_id) is not State.UNVERIFIED
            and not link.is_overdue
        ]
        starved.sort(key=lambda link: link.last_admitted_attempt)
        return starved[: self._config.training.microbatch_count]
