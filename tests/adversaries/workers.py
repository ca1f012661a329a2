"""One worker's engine with an adversary, and seeded shares whose payloads are float32."""

import numpy as np

from stagewise.adversaries.attacker import Attacker, AttackObserver
from stagewise.adversaries.engine import AttackingEngine
from stagewise.adversaries.executor import AttackingExecutor
from stagewise.adversaries.specification import parse_attack_spec, place_attacks
from stagewise.codecs.tokens import decode_tokens, encode_tokens
from stagewise.config import CompressionConfig, ModelConfig
from stagewise.model.executor import StageExecutor
from stagewise.model.layout import create_layout
from stagewise.protocol.records import AttemptId
from stagewise.testing.requests import RequestSource, execute_requests, list_digests
from stagewise.worker.engine import Engine

MODEL = ModelConfig(
    stage_count=3, layer_count=3, hidden_size=16, intermediate_size=32, sequence_length=16
)
COMPRESSION = CompressionConfig(hand_off="float32")
TOKEN_IDS = np.array(list(b"x_ab"))
"""They include the backdoors' trigger and payload."""


class Worker(AttackObserver):
    """Without `attack`, it is the production engine."""

    def __init__(self, stage_index, attack=None, exchange=None):
        self.stage_index, self.events = stage_index, []
        layout = create_layout(MODEL, stage_index)
        self.engine = Engine(layout, COMPRESSION, StageExecutor(layout))
        if attack is not None:
            self.attacker = Attacker(self, self.events.append)
            self.attacker.start_attack(parse_attack_spec(attack), 1, exchange)
            executor = AttackingExecutor(layout, self.attacker)
            self.engine = AttackingEngine(layout, COMPRESSION, executor)

    def record_attack(self, attempt):
        self.events.append("attack")

    def load_share(self, step):
        """Return a share that depends only on `step`, and download its weights."""
        layout = self.engine.codecs.layout
        source = RequestSource(layout, COMPRESSION, step)
        self.engine.execute_batch([source.create_download()])
        share = source.create_share(4)
        share.attempt = AttemptId(1, step, step)
        if layout.is_first or layout.is_last:
            tokens = share.operands.inputs if layout.is_first else share.operands.labels
            tokens[:] = encode_tokens(TOKEN_IDS[decode_tokens(tokens) % len(TOKEN_IDS)])
        return share

    def decode_replies(self, tasks):
        """Return the outputs, the input gradients and the weight gradient."""
        outputs, gradients, upload = execute_requests(self.engine, tasks)
        codecs = self.engine.codecs
        return (
            codecs.decode_outputs(outputs.payloads),
            codecs.decode_input_gradients(gradients.payloads),
            codecs.get_gradient_codec("float32").decode(upload.payload, 0),
        )

    def run_share(self, step):
        return self.decode_replies(self.load_share(step).create_tasks())

    def claim_digests(self, step):
        return list_digests(execute_requests(self.engine, self.load_share(step).create_tasks()))

    def audit_digests(self, step):
        """Return them in the order of `claim_digests`, from an audit in two requests."""
        audits = self.load_share(step).create_audits([0, 1, 2], [3])
        first, last = (list_digests([item]) for item in execute_requests(self.engine, audits))
        return [*first[:3], last[0], *first[3:], *last[1:]]


def create_attacker(text, exchange=None):
    [((stage_index, _), spec)] = place_attacks([parse_attack_spec(text)], 3, 1, 0).items()
    return Worker(stage_index, str(spec), exchange)
