"""What a worker shows to its volunteer."""

from dataclasses import dataclass


@dataclass
class WorkerProgress:
    """The current state of a worker. `run_worker` updates it in place."""

    worker_id: int | None = None
    stage_index: int | None = None
    verifier: str | None = None
    activity: str = "connecting"
    step: int | None = None
    accepted_count: int = 0
    """Microbatches of this worker in the committed steps of the whole run."""
    audited_count: int = 0
    """Microbatches of its peers that it repeated for those steps."""
    task_count: int = 0
    """Increases whenever this process finishes a task."""
    backoff_attempt_count: int = 0
    is_run_finished: bool = False
    """As the last verifier with a leader reported. The run's nodes may have stopped since."""
    is_newcomer: bool = False
    """No verifier has admitted this state directory, so its invitation needs a reservation."""
    reservation_error: str | None = None
    """Why a new worker that started in a pause has not reserved its invitation."""
    downloaded_bytes: int = 0
    download_total_bytes: int = 0
    transferred_bytes: int = 0
    device_name: str = ""
    gpu_uuid: str = ""
    """Only `stagewise worker` sets the last three."""
