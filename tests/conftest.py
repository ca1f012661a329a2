import pytest

from tests.programs import CHROMIUM, ETCD, SEAWEEDFS

pytest.register_assert_rewrite("tests.deployment.operator_model")


def pytest_terminal_summary(terminalreporter):
    paths = {"etcd": ETCD, "chromium": CHROMIUM, "weed": SEAWEEDFS}
    missing_names = [name for name, path in paths.items() if not path]
    if missing_names and "skipped" in terminalreporter.stats:
        terminalreporter.section("INCOMPLETE TEST RUN", red=True, bold=True)
        terminalreporter.line(
            f"The tests that need {' or '.join(missing_names)} were skipped. Install the missing "
            "programs on PATH, and run the tests again."
        )


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    """With `--dist loadgroup`, one process runs each file, so that its fixtures are built once.

    The simulator's seeds share no fixture and take a third of the time, so they are spread.
    """
    for item in items:
        if item.path.parent.name != "simulator":
            item.add_marker(pytest.mark.xdist_group(item.module.__name__))
