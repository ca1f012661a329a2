from tests.programs import CHROMIUM, ETCD


def pytest_terminal_summary(terminalreporter):
    missing_names = [name for name, path in (("etcd", ETCD), ("chromium", CHROMIUM)) if not path]
    if missing_names and "skipped" in terminalreporter.stats:
        terminalreporter.section("INCOMPLETE TEST RUN", red=True, bold=True)
        terminalreporter.line(
            f"The tests that need {' or '.join(missing_names)} were skipped. Install the missing "
            "programs on PATH, and run the tests again."
        )
