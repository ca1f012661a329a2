"""Reduce one machine's files of `hook.py` to a small one. The run may still be going on.

python -m benchmarks.goodput.trace.collect RUN_DIRECTORY OUTPUT.json.xz
"""

import argparse
import collections
import itertools
import lzma
from pathlib import Path

import msgspec

from benchmarks.goodput import timeline
from benchmarks.goodput.trace.hook import SAMPLES_FILE_NAME, Sample

DURATION_ATTEMPT_INTERVAL = 8
"""The requests' durations are kept for every such attempt."""
MERGED_SAMPLE_COUNT = 4
WAIT_CAUSES = {
    "optimizer and disk": {"prepare"},
    "own workers' passes": {"Forward", "Backward", "TakeOver"},
    "other stages' passes": {"flow"},
    "upload parts": {"FetchUpload", "Upload", "AddGradient"},
    "audits alone": {"Audit"},
    "the verifier, in Reduce": {"reduce"},
}
"""The first cause that has a pending event explains why an attempt is still open at a stage."""
OTHER_WAIT_CAUSE = "other stages and earlier steps"


class Group(msgspec.Struct, array_like=True):
    """All events of one kind, attempt and worker."""

    name: str
    stage_index: int
    attempt_number: int
    worker_id: int | None
    start_time: float
    end_time: float
    event_count: int


class MachineTrace(msgspec.Struct):
    groups: list[Group]
    durations: list[tuple[str, int, list[float]]]
    """By the kind of request and the attempt."""
    waits: list[tuple[int, int, dict[str, float]]]
    """By stage and attempt, the seconds of each cause."""
    samples: dict[str, list[Sample]]
    ledger_events: list[dict]


def read_lines(path: Path, line_type: type) -> list:
    lines = []
    for line in path.read_bytes().splitlines():
        try:
            lines.append(msgspec.json.decode(line, type=line_type))
        except msgspec.DecodeError:  # A killed node leaves a partial line.
            continue
    return lines


def measure_waits(events: list[timeline.Event]) -> dict[str, float]:
    changes = [(event.start_time, 1, event.name) for event in events]
    changes += [(event.end_time, -1, event.name) for event in events]
    pending, waits = collections.Counter(), collections.Counter()
    for (start_time, change, name), (end_time, *_) in itertools.pairwise(sorted(changes)):
        pending[name] += change
        causes = (key for key, names in WAIT_CAUSES.items() if any(map(pending.get, names)))
        waits[next(causes, OTHER_WAIT_CAUSE)] += end_time - start_time
    return {cause: round(seconds, 3) for cause, seconds in waits.items()}


def merge_samples(samples: list[Sample]) -> Sample:
    rows = list(map(msgspec.structs.astuple, samples))
    sums = [round(sum(column), 3) for column in zip(*rows, strict=True)]
    return Sample(rows[-1][0], *sums[1:-2], *rows[-1][-2:])


def collect_trace(directory: Path) -> MachineTrace:
    by_worker, by_stage, durations = (collections.defaultdict(list) for _ in range(3))
    for path in directory.glob(f"nodes/*/{timeline.TRACE_FILE_NAME}"):
        for event in read_lines(path, timeline.Event):
            if (number := event.attempt_number) is None:
                continue
            by_worker[event.name, event.stage_index, number, event.worker_id].append(event)
            by_stage[event.stage_index, number].append(event)
            if number % DURATION_ATTEMPT_INTERVAL == 0:
                durations[event.name, number].append(round(event.end_time - event.start_time, 2))
    groups = [
        Group(
            *key,
            round(min(event.start_time for event in events), 2),
            round(max(event.end_time for event in events), 2),
            len(events),
        )
        for key, events in by_worker.items()
    ]
    samples = {}
    for path in directory.glob(f"nodes/*/{SAMPLES_FILE_NAME}"):
        rows = read_lines(path, Sample)
        starts = range(0, len(rows), MERGED_SAMPLE_COUNT)
        samples[path.parent.name] = [
            merge_samples(rows[start : start + MERGED_SAMPLE_COUNT]) for start in starts
        ]
    return MachineTrace(
        groups,
        [(*key, values) for key, values in durations.items()],
        [(*key, measure_waits(events)) for key, events in by_stage.items()],
        samples,
        [row for path in directory.glob("logs/*/events.jsonl") for row in read_lines(path, dict)],
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run_directory", type=Path)
    parser.add_argument("output_path", type=Path)
    options = parser.parse_args()
    content = msgspec.json.encode(collect_trace(options.run_directory))
    options.output_path.write_bytes(lzma.compress(content, preset=2))


if __name__ == "__main__":
    main()
