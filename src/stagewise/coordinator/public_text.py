"""Removes addresses, credentials and paths from texts for volunteers and the dashboard. Pure.

Causes and warnings quote the errors of libraries and other nodes, so they are filtered where they
leave the trusted nodes, not where they are written.
"""

import re

from msgspec.structs import replace

from stagewise.config import ClusterConfig
from stagewise.protocol.records import OPERATOR_CHECK
from stagewise.protocol.status import RunStatus, WorkerStatus
from stagewise.transport.peers import get_node_addresses, parse_address

REPLACEMENT = "[hidden]"
_PRIVATE_PATTERNS = (
    r"\w+://\S+",
    r"\b\d{1,3}(\.\d{1,3}){3}(:\d+)?",
    r"\[?(?<![\w:])(?=[0-9a-f:]*::|([0-9a-f]+:){7})[0-9a-f:]{3,}(%\w+)?(\]:\d+|\])?",
    r"\b[a-z][\w.-]*:\d{2,5}\b",
    r"(?<=')/[^']*(?=')",
    r"(?<![\w/])/[^\s,;:)]+",
)
_PRIVATE_WORD_PATTERN = re.compile(r"[/\\@]|\w\.[^\W\d]{2}")
"""In the operator's free text: relative and Windows paths, mail addresses and any domain name."""
_PROSE_SLASH_PATTERN = re.compile(r"\(?(and/or|\d+(/\d+)+|\w+/\w)[).,;:!?]*", re.I)
"""Words with a slash that are no path: dates, fractions, and those like "I/O" and "Mbit/s"."""


def hide_private_text(text: str, cluster: ClusterConfig) -> str:
    hosts = {parse_address(address)[0] for address in get_node_addresses(cluster).values()}
    hosts |= {re.sub(r".*(://|@)|[:/].*", "", endpoint) for endpoint in cluster.etcd_endpoints}
    # A host may have the name of its node, which the text needs.
    names = sorted(hosts - {"", *get_node_addresses(cluster)}, reverse=True)
    host_patterns = [rf"(?<![\w-]){re.escape(name)}(?![\w-])" for name in names]
    return re.sub("|".join((*_PRIVATE_PATTERNS, *host_patterns)), REPLACEMENT, text, flags=re.I)


def _is_private_word(word: str) -> bool:
    return bool(_PRIVATE_WORD_PATTERN.search(word)) and not _PROSE_SLASH_PATTERN.fullmatch(word)


def create_public_status(status: RunStatus, cluster: ClusterConfig) -> RunStatus:
    def hide_text(text: str) -> str:
        return hide_private_text(text, cluster)

    def hide_reason(worker: WorkerStatus) -> WorkerStatus:
        if worker.evidence is None or worker.evidence.check != OPERATOR_CHECK:
            return worker
        words = worker.evidence.detail.split()
        reason = " ".join(REPLACEMENT if _is_private_word(word) else word for word in words)
        return replace(worker, evidence=replace(worker.evidence, detail=hide_text(reason)))

    return replace(
        status,
        workers=tuple(map(hide_reason, status.workers)),
        stalls=tuple(replace(stall, cause=hide_text(stall.cause)) for stall in status.stalls),
        stages=tuple(
            replace(stage, stall_cause=stage.stall_cause and hide_text(stage.stall_cause))
            for stage in status.stages
        ),
        warnings=tuple(map(hide_text, status.warnings)),
    )
