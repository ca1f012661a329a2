"""`stagewise audit`."""

import click

from stagewise.cli.options import pass_run_directory
from stagewise.deployment.run_directory import RunDirectory

MAX_PRINTED_VIOLATIONS = 20


@click.command("audit")
@pass_run_directory
def command(run_directory: RunDirectory) -> None:
    """Check the ledger and the stored weights. Exits with status 1 on a violation.

    Replays the ledger and compares its copies, checks the routes of the recent steps and the hash
    of every stored file, and rebuilds the last committed step. The run may be in progress.
    """
    from stagewise.audit.run import audit_run

    report = audit_run(run_directory)
    for check in report.checks:
        click.echo(f"Checked {check}")
    for warning in report.warnings:
        click.echo(f"Warning: {warning}", err=True)
    for violation in report.violations[:MAX_PRINTED_VIOLATIONS]:
        click.echo(f"Violation: {violation}", err=True)
    if report.violations:
        raise click.ClickException(f"the audit failed (violations: {len(report.violations)})")
    click.echo("The audit passed.")
