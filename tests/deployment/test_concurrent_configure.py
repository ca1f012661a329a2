"""`configure` writes the run files after a wait, during which they can change."""

from stagewise.cli import configure
from stagewise.deployment.run_directory import RunDirectory
from tests.cluster import invoke_command, run_command
from tests.deployment.machines import Machines


def test_configure_keeps_what_init_has_changed_meanwhile(tmp_path, monkeypatch):
    with Machines(tmp_path, 3) as machines:
        operator, request_change = RunDirectory(machines.operator), configure.request_change
        machines.start_run()

        def request_during_init(*arguments):
            options = "--remove-verifier=verifier-2", "--set=optimizer.weight_decay=0.02"
            run_command("init", operator.path, *options)
            return request_change(*arguments)

        with monkeypatch.context() as patch:
            patch.setattr(configure, "request_change", request_during_init)
            command = "configure", operator.path, "--set=optimizer.learning_rate=0.001"
            assert "repeat `stagewise configure`" in invoke_command(*command, expected_status=1)
        assert operator.get_bundle("verifier-0").read_config().cluster.verifiers[2] == "removed"
        assert "Removed verifier-2" in invoke_command("configure", operator.path)
        settings = machines.get_status()["settings"]
        assert settings["optimizer.learning_rate"] == 0.001
        assert settings["optimizer.weight_decay"] == 0.02
