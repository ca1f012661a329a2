"""The operator's procedures of docs/deployment.md, and the facts that must outlast them."""

import dataclasses
import json
import shutil
from pathlib import Path

from stagewise.deployment.run_directory import RunDirectory
from stagewise.transport.identity import WorkerKey
from stagewise.transport.invitation import INVITATION_PREFIX
from stagewise.transport.peers import get_verifier_addresses, select_members
from stagewise.worker.errors import EvictedError, RefusedInvitationError
from tests.deployment.interrupted_deployment import COORDINATOR, wait_until

PHASE_EFFECT_COUNT = 200
MAX_VERIFIER_COUNT = 4


@dataclasses.dataclass
class Volunteer:
    invitation: str
    label: str
    key: WorkerKey
    is_enrolled: bool = False
    is_evicted: bool = False
    is_revoked: bool = False
    is_rotated: bool = False
    is_in_ledger: bool = False


@dataclasses.dataclass
class Backup:
    path: Path
    step_count: int
    weights_hash: str | None
    """None if the run was training."""
    pins: dict
    enrolled_labels: set


class OperatorModel:
    """Each public method but `check_facts` is a procedure, and updates the expected facts."""

    def __init__(self, deployment):
        self.deployment, self.generator = deployment, deployment.generator
        self.members, self.pending_removal = ["verifier-0", "verifier-1"], None
        self.is_paused = False
        self.step_count, self.weights_hash = 0, None
        """Of the last step that a command has seen. They are exact during a pause."""
        self.pins = {}
        """By step, the hash of its weights, or None until the run has reached it."""
        self.volunteers, self.backups, self.interrupted_phase = [], [], None
        deployment.create_run(self.members)
        self._start_phase()
        deployment.start_worker(self._create_invitation("worker"))
        self._wait_for_steps()

    @property
    def _directory(self):
        return self.deployment.operator.path

    @property
    def _node_names(self):
        return COORDINATOR, *self.members

    def pause_run(self):
        self._run_command("pause")
        self.deployment.wait_for_status(lambda status: status.state == "paused", "the pause")
        if not self.is_paused:
            state = self.deployment.get_state()
            assert state.committed_step_count >= self.step_count
            self.step_count, self.weights_hash = _describe_last_step(state)
        self.is_paused = True

    def resume_run(self):
        self._run_command("resume")
        self.is_paused = False
        self._wait_for_steps()

    def pin_step(self):
        self.pause_run()
        step = self.step_count + self.generator.choice([0, 0, 2])
        if step not in self.pins:
            self._run_command("checkpoint", "pin", step)
            self.pins[step] = self.weights_hash if step == self.step_count else None

    def unpin_step(self):
        if self.pins:
            step = self.generator.choice(sorted(self.pins))
            self._run_command("checkpoint", "unpin", step, "--yes", refusal="is not pinned")
            del self.pins[step]

    def roll_back(self):
        self.pause_run()
        state = self.deployment.get_state()
        stages = state.checkpoints | ({0: state.initial_stages} if state.initial_stages else {})
        if steps := sorted(item for item in stages if item < self.step_count):
            step = self.generator.choice(steps)
            self._run_command("rollback", f"--step={step}", "--yes", refusal="already has")
            self.step_count, self.weights_hash = step, stages[step][0].weights_hash

    def create_backup(self):
        path = self.deployment.root / "backups" / self.deployment.create_path("backup").name
        self._run_command("backup", "--output", path, refusal="is not empty")
        step_count = json.loads((path / "backup.json").read_text())["committed_step_count"]
        assert step_count == self.step_count if self.is_paused else step_count >= self.step_count
        labels = {item.label for item in self.volunteers if item.is_in_ledger}
        weights_hash = self.weights_hash if self.is_paused else None
        self.backups.append(Backup(path, step_count, weights_hash, dict(self.pins), labels))

    def restore_backup(self):
        """All disks are lost, so only the operator's directory and the backups survive."""
        if not self.backups:
            self.create_backup()
        deployment, backup = self.deployment, self.generator.choice(self.backups)
        disk = self._erase_disks()
        deployment.run_command("restore", backup.path, disk, refusal="has a ledger")
        deployment.start_nodes(*self._node_names)
        deployment.wait_for_status(lambda status: status.state == "paused", "the restored run")
        state = deployment.get_state()
        self.step_count, self.weights_hash = _describe_last_step(state)
        assert self.step_count == backup.step_count
        assert backup.weights_hash in (None, self.weights_hash)
        later_steps = state.pinned_steps - backup.pins.keys()  # A later backup has supplied them.
        assert all(step >= backup.step_count for step in later_steps)
        self.pins = backup.pins | dict.fromkeys(later_steps)
        for volunteer in self.volunteers:
            volunteer.is_in_ledger = volunteer.label in backup.enrolled_labels
        self.resume_run()

    def invite_volunteer(self):
        label = f"volunteer-{len(self.volunteers)}"
        key = WorkerKey(self.generator.randbytes(32))
        self.volunteers.append(Volunteer(self._create_invitation(label), label, key))
        return self.volunteers[-1]

    def enrol_volunteer(self):
        volunteer = self.invite_volunteer()
        worker_id = self._join_run(volunteer)
        assert isinstance(worker_id, int)
        volunteer.is_enrolled = volunteer.is_in_ledger = True
        return volunteer, worker_id

    def evict_worker(self):
        volunteer, worker_id = self.enrol_volunteer()
        self._run_command("evict", worker_id)
        volunteer.is_evicted = True

    def revoke_invitation(self):
        volunteer = self.invite_volunteer()
        self._run_command("revoke", "--label", volunteer.label)
        volunteer.is_revoked = True

    def add_verifier(self):
        if len(self.members) == MAX_VERIFIER_COUNT:
            self.remove_verifier()
        deployment = self.deployment
        name = f"verifier-{len(deployment.operator.read_config().cluster.verifiers)}"
        self._run_command("init", "--add-verifier", deployment.allocate_address(name))
        deployment.install_bundle(name)
        deployment.start_nodes(name)
        self.members.append(name)
        self._configure_members()

    def request_removal(self):
        """Until a `configure` accepts it, the verifier stays a member."""
        if len(self.members) == 2:
            self.add_verifier()
        if self.pending_removal is None:
            name = self.pending_removal = self.generator.choice(self.members)
            argument = self.generator.choice([name, self.deployment.addresses[name]])
            self._run_command("init", "--remove-verifier", argument)

    def remove_verifier(self):
        self.request_removal()
        self._configure_members()

    def rotate_credentials(self):
        deployment = self.deployment
        self._run_command("rotate-credentials")
        for name in self.generator.sample(self._node_names, len(self._node_names)):
            deployment.kill_processes(name)
            deployment.install_credentials(name)
            deployment.start_nodes(name)
        for volunteer in self.volunteers:
            volunteer.is_rotated = True

    def interrupt_next_phase(self):
        """If the run continues, other procedures precede the repetition."""
        self.interrupted_phase = self.interrupted_phase or self.deployment.create_path("phase")
        interruption = self.deployment.draw_interruption(PHASE_EFFECT_COUNT)
        self.deployment.run_once(*self._create_phase_command(), interruption=interruption)
        self.deployment.wait_for_status(lambda status: not status.pending_changes, "the outcome")
        if self.deployment.get_state().succession:
            self.start_next_phase()

    def abandon_next_phase(self):
        """The ended run is restored without the operator's directory, and hands over again."""
        deployment, hidden = self.deployment, self.deployment.create_path("hidden")
        self.pause_run()
        self.create_backup()
        self.evict_worker()
        self.revoke_invitation()
        self.interrupted_phase = deployment.create_path("phase")
        deployment.run_command(*self._create_phase_command(), effect_count=PHASE_EFFECT_COUNT)
        abandoned, self.interrupted_phase = RunDirectory(self.interrupted_phase), None
        disk = self._erase_disks()
        self._directory.rename(hidden)
        options = self.generator.choice([(), ("--evictions-from", abandoned.path)])
        command = "restore", self.backups[-1].path, disk, *options
        deployment.run_command(*command, refusal="has a ledger")
        hidden.rename(self._directory)
        deployment.start_nodes(*self._node_names)
        deployment.wait_for_status(lambda status: True, "the restored run")
        self.start_next_phase("--abandon-phase", abandoned.load_authority().run_id)

    def start_next_phase(self, *options):
        deployment = self.deployment
        if not (self.step_count or deployment.get_state().succession):  # `init` needs a step.
            self.resume_run()
        refusal = self.interrupted_phase and "have changed since"
        self.interrupted_phase = self.interrupted_phase or deployment.create_path("phase")
        command = *self._create_phase_command(), *options
        output = deployment.run_command(*command, refusal=refusal, effect_count=PHASE_EFFECT_COUNT)
        ended, directory, self.interrupted_phase = deployment.get_state(), command[1], None
        if refusal and refusal in output:
            assert ended.succession is None
            return self.start_next_phase(*options)
        assert ended.committed_step_count >= self.step_count
        deployment.kill_processes(*self._node_names)
        deployment.operator = RunDirectory(directory)
        self._start_phase()
        state = wait_until(
            lambda: any((state := deployment.get_state()).stages) and state, "step 0"
        )
        assert state.initial_stages[0].weights_hash == ended.stages[0].weights_hash
        self.is_paused, self.step_count, self.pins, self.backups = False, 0, {}, []
        self.pending_removal = None
        return self._wait_for_steps()

    def check_facts(self):
        deployment = self.deployment
        deployment.wait_for_status(lambda status: not status.pending_changes, "a leader")
        state = deployment.get_state()
        cluster = select_members(deployment.operator.read_config().cluster, state.verifiers)
        assert list(get_verifier_addresses(cluster)) == self.members
        assert state.is_paused == self.is_paused
        if self.is_paused:
            assert _describe_last_step(state) == (self.step_count, self.weights_hash)
        assert state.committed_step_count >= self.step_count
        self.step_count = state.committed_step_count
        assert state.pinned_steps == self.pins.keys()
        for step, expected_hash in self.pins.items():
            if expected_hash or step <= self.step_count:
                self.pins[step] = state.get_retained_stages()[step][0].weights_hash
                assert expected_hash in (None, self.pins[step])
        wait_until(lambda: not self._list_missing_copies(), "two copies of each blob")
        for volunteer in self.volunteers:
            self._check_ban(volunteer)

    def check_admissions(self):
        """It is no part of `check_facts`, because volunteers also stay offline."""
        for volunteer in self.volunteers:
            if not (volunteer.is_evicted or volunteer.is_revoked):
                is_expected = volunteer.is_in_ledger or not volunteer.is_rotated
                assert isinstance(self._join_run(volunteer), int) == is_expected, volunteer.label
                volunteer.is_enrolled |= is_expected
                volunteer.is_in_ledger = is_expected

    def _check_ban(self, volunteer):
        is_unused = not volunteer.is_enrolled and volunteer.is_rotated
        if volunteer.is_evicted or volunteer.is_revoked or is_unused:
            new_key = dataclasses.replace(volunteer, key=WorkerKey.generate(), is_enrolled=False)
            assert self._join_run(new_key) is RefusedInvitationError, volunteer.label
        if volunteer.is_evicted:
            assert self._join_run(volunteer) is EvictedError, volunteer.label

    def _erase_disks(self):
        """Return the directory of a random verifier."""
        self.deployment.kill_processes(*self._node_names)
        for name in self._node_names:
            self.deployment.install_bundle(name)
        return self.deployment.get_disk(self.generator.choice(self.members)).path

    def _configure_members(self):
        self._run_command("configure")
        if name := self.pending_removal:
            self.deployment.kill_processes(name)
            shutil.rmtree(self.deployment.get_disk(name).path)
            self.members.remove(name)
            self.pending_removal = None
            assert not self._list_missing_copies()

    def _list_missing_copies(self):
        """A training run replaces its last step sooner than this can look for the files."""
        state = self.deployment.get_state()
        blob_ids = [item for items in state.get_pinned_blobs().values() for item in items]
        blob_ids += state.get_current_blobs(0) if self.is_paused else []
        return [item for item in blob_ids if self.deployment.count_copies(item, self.members) < 2]

    def _start_phase(self):
        for name in self._node_names:
            self.deployment.install_bundle(name)
        self.deployment.start_nodes(*self._node_names)
        self._run_command("start", refusal="has already started")

    def _wait_for_steps(self):
        count = self.step_count + 3
        self.deployment.wait_for_status(lambda item: item.committed_step_count >= count, "steps")
        self.step_count = count

    def _create_phase_command(self):
        return "init", self.interrupted_phase, "--from-run", self._directory, "--keep-workers"

    def _create_invitation(self, label):
        words = self._run_command("invite", "--label", label).split()
        return next(word for word in words if word.startswith(INVITATION_PREFIX))

    def _join_run(self, volunteer):
        arguments = volunteer.invitation, volunteer.key, self.members, volunteer.is_enrolled
        return self.deployment.join_run(*arguments)

    def _run_command(self, *arguments, refusal=None):
        return self.deployment.run_command(*arguments, self._directory, refusal=refusal)


def _describe_last_step(state):
    return state.committed_step_count, state.stages[0].weights_hash
