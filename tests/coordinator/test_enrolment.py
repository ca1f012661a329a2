import random
from collections import Counter

from stagewise.config import ModelConfig
from stagewise.coordinator.enrolment import create_identities
from stagewise.protocol.records import Enrolment, Genesis
from stagewise.protocol.trusted import Application
from stagewise.storage.ledger_state import LedgerState


def create_ledger():
    ledger = LedgerState()
    ledger.apply(Genesis("run", ModelConfig(stage_count=4)))
    return ledger


def enrol_workers(ledger, *applications):
    identities = create_identities(applications, ledger, random.Random(0))
    ledger.apply(Enrolment(identities))
    return identities


def test_drawn_stages_are_balanced():
    applications = [Application(bytes([index]), str(index), None, "") for index in range(40)]
    identities = enrol_workers(create_ledger(), *applications)
    assert Counter(identity.stage_index for identity in identities) == dict.fromkeys(range(4), 10)


def test_invitation_and_key_are_single_use():
    ledger = create_ledger()
    first = enrol_workers(ledger, Application(b"a", "1", 2, ""), Application(b"b", "1", 2, ""))
    assert [(identity.public_key, identity.stage_index) for identity in first] == [(b"a", 2)]
    assert enrol_workers(ledger, Application(b"c", "1", 2, ""), Application(b"a", "2", 2, "")) == ()
