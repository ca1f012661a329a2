"""Explains an eviction to a volunteer: one sentence, the time, and the statistics behind it."""

from datetime import UTC, datetime

from stagewise.protocol.records import OPERATOR_CHECK, Evidence

_EXPLANATIONS = {
    "audit": "Other workers repeatedly recomputed its work and got different results.",
    "gross": "It sent a wrong result that an unchanged worker detects and withholds.",
    "review": "Its checks of other workers' results repeatedly differed from everyone else's.",
    "known_losses": "Its losses for a test input repeatedly differed from everyone else's.",
    "violation": "Its results were repeatedly far from what a correct computation gives.",
    "malformed": "It repeatedly sent results that were malformed or contradicted their digests.",
    OPERATOR_CHECK: "The operator of the run removed it.",
}
_DEFAULT_EXPLANATION = "Its results repeatedly failed the checks of the run."


def explain_eviction(evidence: Evidence) -> str:
    """Return one sentence that needs no knowledge of the detector."""
    return _EXPLANATIONS.get(evidence.check, _DEFAULT_EXPLANATION)


def describe_eviction(subject: str, evidence: Evidence) -> tuple[str, str]:
    """Return two lines: `subject` with the time and the explanation, and the evidence."""
    time = "" if evidence.unix_time is None else f" on {format_time(evidence.unix_time)}"
    return f"{subject}{time}: {explain_eviction(evidence)}", describe_evidence(evidence)


def describe_evidence(evidence: Evidence) -> str:
    if evidence.check == OPERATOR_CHECK:
        return f"Reason: {evidence.detail}"
    # In records without a time, `score` is not a count.
    score_name = "score" if evidence.unix_time is None else "strike count"
    # With overlapped attempts, the last strike can be for an earlier step than the first.
    min_step, max_step = sorted((evidence.first_step, evidence.last_step))
    return (
        f"Statistics: check {evidence.check!r}, steps {min_step} to "
        f"{max_step}, {score_name} {evidence.score:.3g} (over "
        f"{evidence.threshold:.3g} evicts); {evidence.detail}"
    )


def format_time(unix_time: float) -> str:
    """Format in UTC, so that a volunteer and the operator read the same time."""
    return f"{datetime.fromtimestamp(unix_time, UTC):%Y-%m-%d %H:%M:%S} UTC"
