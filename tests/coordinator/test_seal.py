from stagewise.coordinator.seal import AttemptSeal
from stagewise.protocol.records import Hop
from stagewise.protocol.trusted import FlowReport, ReduceReport

STAGE_COUNT = 3
MICROBATCH_COUNT = 4


def get_worker_id(stage_index, microbatch):
    return 10 * stage_index + microbatch % 2


def create_reports():
    def create_hop(stage, index):
        digests = (f"x{stage}", f"x{stage + 1}", f"g{stage + 1}", f"g{stage}")
        return Hop((get_worker_id(stage, index),), *(f"{d}:{index}".encode() for d in digests))

    return [
        FlowReport({index: create_hop(stage, index) for index in range(MICROBATCH_COUNT)}, {}, [])
        for stage in range(STAGE_COUNT)
    ]


def flag_microbatch(reports, stage_index, microbatch):
    del reports[stage_index].hops[microbatch]
    reports[stage_index].flags[microbatch] = get_worker_id(stage_index, microbatch)


def create_round(stage_index, rejected=(), added_workers=None, tainted=()):
    reports = [ReduceReport([], [], {}, 0.0, 0.0, []) for _ in range(STAGE_COUNT)]
    reports[stage_index] = ReduceReport(
        list(rejected), list(tainted), added_workers or {}, 0.0, 0.0, []
    )
    return reports


def test_flag_on_last_backward_hand_off_removes_microbatch_everywhere():
    reports = create_reports()
    flag_microbatch(reports, 0, 2)
    seal = AttemptSeal(MICROBATCH_COUNT, reports)
    assert seal.admitted == [0, 1, 3]
    assert seal.find_worst_stage() == (0, 1)


def test_missing_verdict_is_not_a_pass():
    reports = create_reports()
    del reports[1].hops[3]
    assert AttemptSeal(MICROBATCH_COUNT, reports).admitted == [0, 1, 2]


def test_broken_digest_chain_is_not_admitted():
    reports = create_reports()
    hop = reports[1].hops[0]
    reports[1].hops[0] = Hop(
        hop.workers, b"other", hop.output_digest, hop.output_gradient_digest, b"g1:0"
    )
    assert AttemptSeal(MICROBATCH_COUNT, reports).admitted == [1, 2, 3]


def test_eviction_removes_work_that_had_passed():
    seal = AttemptSeal(MICROBATCH_COUNT, create_reports())
    seal.remove_evicted({get_worker_id(2, 1)})
    assert seal.admitted == [0, 2]


def test_worker_that_redid_a_share_is_on_the_route():
    seal = AttemptSeal(MICROBATCH_COUNT, create_reports())
    seal.apply_round(create_round(1, added_workers={0: [77]}))
    assert seal.routes[0][1].workers == (10, 77)
    seal.remove_evicted({77})
    assert seal.admitted == [1, 2, 3]


def test_only_flags_on_remaining_workers_use_up_retries():
    reports = create_reports()
    flag_microbatch(reports, 1, 0)
    flag_microbatch(reports, 2, 1)
    flag_microbatch(reports, 0, 2)
    seal = AttemptSeal(MICROBATCH_COUNT, reports)
    seal.apply_round(create_round(0, rejected=[3]))
    requeued, dropped = seal.dispose_samples(
        [100, 101, 102, 103], {101: 3, 102: 3}, {get_worker_id(2, 1)}, max_retries=3
    )
    assert requeued == {100: 1, 101: 3, 103: 0}
    assert dropped == (102,)


def test_route_omits_a_worker_whose_redone_upload_was_replaced():
    seal = AttemptSeal(MICROBATCH_COUNT, create_reports())
    for uploader_id in (17, 18):
        seal.apply_round(create_round(1, added_workers={0: [10, uploader_id]}))
    assert seal.routes[0][1].workers == (10, 18)


def test_flag_after_a_refuted_hand_off_uses_up_no_retry():
    reports = create_reports()
    flag_microbatch(reports, 2, 0)
    seal = AttemptSeal(MICROBATCH_COUNT, reports)
    seal.apply_round(create_round(1, tainted=[0]))
    assert seal.dispose_samples([100, 101, 102, 103], {}, (), max_retries=0) == ({100: 0}, ())
