"""How many channels of the residual stream a stage's checks read, and copy of its weights."""

from stagewise.model.layout import StageLayout

CHECKSUM_CHANNEL_COUNT, HAND_OFF_CHANNEL_COUNT = 64, 128


def count_checksum_channels(layout: StageLayout) -> int:
    """The count doubles in a wide model, whose codecs are coarser, and again at the last stage."""
    hidden_size = layout.model.hidden_size
    exponent = (hidden_size >= 4 * CHECKSUM_CHANNEL_COUNT) + layout.is_last
    return min(CHECKSUM_CHANNEL_COUNT * 2**exponent, hidden_size)


def count_hand_off_channels(layout: StageLayout) -> int:
    """Return those of the embedding and the head in the test for gross hand-offs."""
    return min(HAND_OFF_CHANNEL_COUNT, layout.model.hidden_size)
