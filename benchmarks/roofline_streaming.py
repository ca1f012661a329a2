"""The queue model of `roofline.py`, with token chunks that pass through the workers too.

python benchmarks/roofline_streaming.py [section.key=value]...
"""

import argparse
import heapq
import random
import statistics
import sys

from roofline import StageModel, simulate_step

from stagewise.deployment.run_file import load_config


def simulate_chunk_step(
    stages: list[StageModel], microbatch_count: int, generator: random.Random, chunk_count: int
) -> float:
    """`stages` must have the sizes of one chunk. The last stage turns after the last chunk."""
    commit_time = max(stage.prepare_seconds for stage in stages)
    path, end_times, first_times = [*stages, *reversed(stages)], dict.fromkeys(stages, 0.0), {}
    for stage in stages:
        stage.begin_step(generator)
    events = [(commit_time, 0, key) for key in range(microbatch_count * chunk_count)]
    turned_counts = [0] * microbatch_count
    while events:
        time, hop_index, key = heapq.heappop(events)
        stage, microbatch = path[hop_index], key // chunk_count
        first_times.setdefault(stage, time)
        has_input = hop_index not in (0, len(stages))
        has_result = hop_index not in (len(stages) - 1, len(path) - 1)
        time = stage.run_task(microbatch, (time, time), has_input, has_result)[1]
        end_times[stage] = max(end_times[stage], time)
        keys = [key] if hop_index + 1 < len(path) else []
        if hop_index == len(stages) - 1:
            turned_counts[microbatch] += 1
            keys = [key] * chunk_count if turned_counts[microbatch] == chunk_count else []
        for next_key in keys:
            heapq.heappush(events, (time, hop_index + 1, next_key))
    seconds = max(stage.compute_upload_end_time(end) for stage, end in end_times.items())
    for stage, end_time in end_times.items():
        stage.capacity.lead_times.append(first_times[stage])
        stage.capacity.spare_times.append(end_times[stages[0]] - end_time)
    return seconds


def compute_step_seconds(seed: int, chunk_count: int, is_pipelined: bool) -> float:
    config = load_config(preset="home", overrides=[*sys.argv[1:], f"training.seed={seed}"])
    options = argparse.Namespace(
        evicted_fraction=0.1, compression_ratio=0.65, chunks=1 if is_pipelined else chunk_count
    )
    stages = [StageModel(config, index, options) for index in range(config.model.stage_count)]
    arguments = (stages, config.training.microbatch_count, random.Random(0))
    if not is_pipelined:
        return statistics.median([simulate_step(*arguments) for _ in range(12)][5:])
    for stage in stages:
        stage.input_size /= chunk_count
        stage.result_size /= chunk_count
    return statistics.median([simulate_chunk_step(*arguments, chunk_count) for _ in range(12)][5:])


if __name__ == "__main__":
    for variant in ((1, False), (8, False), (2, True), (4, True), (8, True)):
        steps = [compute_step_seconds(seed, *variant) for seed in range(3)]
        print(variant, [round(step, 2) for step in steps], f"{statistics.mean(steps):.3f}")
