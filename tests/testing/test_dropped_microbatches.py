"""An upload cannot keep a dropped microbatch, even without routine audits."""

from stagewise.detection.hand_offs.inspector import Inspector
from stagewise.detection.hand_offs.observation import Flag
from stagewise.detection.uploads.checksum import UploadChecksum
from stagewise.model.executor import StageExecutor
from stagewise.verifier.attempt.share_check import ShareCheck, Verdict
from stagewise.worker.attempt import WorkerAttempt
from tests.testing.harness_runs import create_harness


def test_upload_with_a_dropped_microbatch_is_refuted_without_routine_audits(monkeypatch):
    compute_upload, verify_upload = WorkerAttempt.compute_upload, ShareCheck.verify_upload
    compute_gradient, stale_seeds, verdicts = StageExecutor.compute_weight_gradient, [], []

    def drop_first_microbatch(inspector, cohort, is_forward):
        is_dropping = inspector._layout.stage_index == 1 and not is_forward
        return {0: Flag(True, "unusual")} if is_dropping else {}

    def keep_first_microbatch(attempt, request):
        executor = attempt.executor
        is_excluded = 0 in executor._saved_keys and 0 not in request.microbatches
        with monkeypatch.context() as patch:
            if executor.layout.is_last and is_excluded and not stale_seeds:
                stale_seeds.append(request.upload_format.seed)
                gradient = compute_gradient(executor, [0, *request.microbatches])
                patch.setattr(StageExecutor, "compute_weight_gradient", lambda *_: gradient)
            return compute_upload(attempt, request)

    async def record_verdict(audit):
        verdict = await verify_upload(audit)
        if audit.upload.upload_format.seed in stale_seeds:
            verdicts.append(verdict)
        return verdict

    monkeypatch.setattr(Inspector, "find_flags", drop_first_microbatch)
    monkeypatch.setattr(WorkerAttempt, "compute_upload", keep_first_microbatch)
    monkeypatch.setattr(ShareCheck, "verify_upload", record_verdict)
    # The codec's noise can hide one microbatch from the checksum.
    monkeypatch.setattr(UploadChecksum, "evaluate_upload", lambda *_: None)
    with create_harness("verification.audit_fraction=0") as harness:
        harness.run_steps(3)
    assert verdicts == [Verdict.REDO_UPLOAD]
