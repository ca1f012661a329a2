"""The encoded weight gradients that a worker holds until the verifier fetches them."""

from stagewise.config import MAX_STEPS_IN_FLIGHT
from stagewise.protocol.records import AttemptId
from stagewise.protocol.worker import FetchUpload, WeightGradient, compute_digest
from stagewise.worker.errors import DeviceFaultError


def read_upload_part(
    upload: WeightGradient, request: FetchUpload, checks_digest: bool
) -> WeightGradient:
    """With `checks_digest`, withhold the last byte if the upload has changed in memory."""
    stop = request.offset + request.size
    is_checked = checks_digest and request.offset < len(upload.payload) <= stop
    if is_checked and compute_digest(upload.payload) != upload.digest:
        raise DeviceFaultError("the stored upload differs from its digest")
    return WeightGradient(upload.payload[request.offset : stop])


class AuditedUploads:
    """The latest uploads of peers that this worker has reproduced, in case a peer fails."""

    def __init__(self, max_size: int) -> None:
        self._max_size = max_size
        self._uploads: dict[tuple[AttemptId, int], WeightGradient] = {}
        self._pinned_keys: set[tuple[AttemptId, int]] = set()
        """Those whose transfer from this worker alone has begun. Its end would give a failure."""

    def add_upload(self, attempt: AttemptId, seed: int, upload: WeightGradient) -> None:
        self._uploads[attempt, seed] = upload
        min_number = attempt.number - MAX_STEPS_IN_FLIGHT
        self._pinned_keys = {key for key in self._pinned_keys if key[0].number >= min_number}
        while sum(len(item.payload) for item in self._uploads.values()) > self._max_size:
            del self._uploads[min(self._uploads, key=self._pinned_keys.__contains__)]

    def fetch_upload(self, request: FetchUpload, checks_digest: bool) -> WeightGradient:
        key = request.attempt, request.seed
        if (upload := self._uploads.get(key)) is None:
            return WeightGradient(memoryview(b""))
        self._uploads[key] = self._uploads.pop(key)  # It is needed, so release it last.
        if request.offset + request.size >= len(upload.payload):
            self._pinned_keys.discard(key)
        elif not request.offset:
            self._pinned_keys.add(key)
        return read_upload_part(upload, request, checks_digest)
