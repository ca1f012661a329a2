"""The error that all decoders raise for a malformed payload."""


class CodecError(ValueError):
    """A payload does not have the size or the structure that its codec requires."""


def check_payload_size(description: str, actual_size: int, expected_size: int) -> None:
    """Raise `CodecError` unless a payload has exactly `expected_size` bytes."""
    if actual_size != expected_size:
        raise CodecError(f"{description} has {actual_size} bytes, expected {expected_size}")
