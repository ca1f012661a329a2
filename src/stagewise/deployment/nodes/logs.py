"""The log format of all nodes."""

import logging
import os

LOG_LEVEL_VARIABLE = "STAGEWISE_LOG_LEVEL"


def configure_logging(handler: logging.Handler | None = None) -> None:
    """Log to `handler`, by default standard error, at the level of `STAGEWISE_LOG_LEVEL`."""
    logging.basicConfig(
        format="%(asctime)s %(levelname)s %(name)s: %(message)s",
        handlers=[handler or logging.StreamHandler()],
        force=True,
    )
    logging.getLogger("stagewise").setLevel(os.environ.get(LOG_LEVEL_VARIABLE, "INFO").upper())
