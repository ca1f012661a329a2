import random
from collections import Counter

import pytest

from stagewise.verifier.scheduling.routing import (
    MAX_SHARE_RATIO,
    Router,
    choose_gradient_codec,
)


def draw_workers(router, count):
    return [router.draw_worker() for _ in range(count)]


def test_shares_follow_capacity_up_to_the_cap():
    router = Router({0: 1.0, 1: 2.0, 2: 2.0, 3: 1000.0}, random.Random(0))
    capped = 2 * MAX_SHARE_RATIO
    counts = Counter(draw_workers(router, int(100 * (5 + capped))))
    assert [counts[worker] for worker in range(4)] == pytest.approx(
        [100, 200, 200, 100 * capped], abs=2
    )


def test_arrival_position_does_not_select_a_worker():
    generator = random.Random(1)
    orders = [
        draw_workers(Router(dict.fromkeys(range(4), 1.0), generator), 12) for _ in range(2000)
    ]
    for position in (0, 5, 11):
        counts = Counter(order[position] for order in orders)
        assert list(counts.values()) == pytest.approx([500] * 4, abs=70)
    repeat_count = sum(order[1] == order[5] for order in orders)
    assert repeat_count == pytest.approx(500, abs=70)


def test_removed_worker_is_never_drawn():
    router = Router({0: 1.0, 1: 1.0}, random.Random(0))
    router.remove_worker(0)
    assert set(draw_workers(router, 10)) == {1}
    router.remove_worker(1)
    assert router.draw_worker() is None


def test_codec_has_the_nearest_size():
    sizes = {"int1": 100, "int2": 200, "int4": 400}
    chosen = [choose_gradient_codec(sizes, size) for size in (10, 160, 290, 9999)]
    assert chosen == ["int1", "int2", "int2", "int4"]


def test_complete_share_gets_no_further_task():
    complete_count = 0
    for seed in range(50):
        router = Router({0: 0.1, **dict.fromkeys(range(1, 16), 1.0)}, random.Random(seed))
        for _ in range(200):
            router.draw_worker()
        if router.is_share_complete(0, task_count=256):
            complete_count += 1
            assert 0 not in [router.draw_worker() for _ in range(56)]
    assert complete_count > 10
