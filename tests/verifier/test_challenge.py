"""The groups into which a share is split for its audits."""

import random
from unittest import mock

import pytest

from stagewise.config import VerificationConfig
from stagewise.detection.membership import compute_quorum
from stagewise.verifier.attempt.audit_cases import MAX_GROUP_SIZE
from stagewise.verifier.attempt.challenge import draw_groups
from stagewise.verifier.attempt.work_items import WorkItem


@pytest.mark.parametrize(
    ("member_count", "audit_fraction", "transferable_count", "share_size", "expected_size"),
    [
        (5, 1.0, 32, 100, 32),
        (5, 1.0, 32, 21, 11),
        (6, 1.0, 32, 100, MAX_GROUP_SIZE),
        (5, 0.5, 32, 100, MAX_GROUP_SIZE),
        (5, 1.0, 1, 100, MAX_GROUP_SIZE),
    ],
)
def test_groups_are_large_only_if_an_honest_peer_audits_each(
    member_count, audit_fraction, transferable_count, share_size, expected_size
):
    tasks = mock.Mock(
        host=mock.Mock(random=random.Random(0)),
        pool=mock.Mock(quorum=compute_quorum(member_count, 2, VerificationConfig())),
        verification=mock.Mock(audit_fraction=audit_fraction),
        count_transferable=lambda link: transferable_count,
    )
    share = [WorkItem(index, b"", b"", mock.sentinel.link) for index in range(share_size)]
    groups = draw_groups(tasks, share)
    assert max(map(len, groups)) == expected_size
    assert sorted(work.microbatch for group in groups for work in group) == list(range(share_size))
