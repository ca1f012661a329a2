"""The result of an audit."""

from dataclasses import dataclass, field


@dataclass
class AuditReport:
    """One line of text for each finding."""

    checks: list[str] = field(default_factory=list)
    """What was examined."""
    warnings: list[str] = field(default_factory=list)
    """What could not be examined, and lost redundancy."""
    violations: list[str] = field(default_factory=list)
