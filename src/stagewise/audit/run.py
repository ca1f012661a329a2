"""The audit of a run directory. It only reads, and the run may be in progress."""

import json

from stagewise.audit.blobs import BlobAudit
from stagewise.audit.ledger import audit_ledger
from stagewise.audit.report import AuditReport
from stagewise.deployment.errors import DeploymentError
from stagewise.deployment.run_directory import RunDirectory
from stagewise.transport.peers import get_verifier_addresses


def audit_run(run_directory: RunDirectory) -> AuditReport:
    """Check all ledgers and blobs in `run_directory`."""
    cluster, report = run_directory.read_config().cluster, AuditReport()
    if not run_directory.has_ledger():
        run_directory.refuse_backup()
        raise DeploymentError(
            f"{run_directory.path} has no ledger. Audit the directory of `stagewise local`, or "
            "that of a coordinator or a verifier that has run."
        )
    verifiers = run_directory.list_node_directories("verifier")
    directories = [*run_directory.list_node_directories("coordinator"), *verifiers]
    local_count = max(len(verifiers), _count_launched_verifiers(run_directory))
    is_complete = local_count >= len(get_verifier_addresses(cluster))
    replay = audit_ledger(run_directory, directories, cluster, report)
    blobs = BlobAudit(directories, is_complete, report)
    blobs.check_files()
    if replay is not None:
        blobs.check_presence(replay.state)
        blobs.check_routes(replay)
        blobs.check_weights(replay.state)
    elif not report.violations:
        report.violations.append("every ledger file is empty")
    return report


def _count_launched_verifiers(run_directory: RunDirectory) -> int:
    """Count the verifiers that a launcher ran here, including any whose directory is lost."""
    try:
        nodes = json.loads(run_directory.nodes_file.read_bytes())
    except (FileNotFoundError, ValueError):  # It is written without fsync.
        return 0
    return sum(node["role"] == "verifier" for node in nodes)
