"""A hook of `multi_machine.py` that lifts the limit of verifiers' links until the first commit.

At 1 Gbit/s, the workers' first downloads take longer than the measured steps.
"""

import threading
import time
from unittest import mock

from multi_machine import POLL_SECONDS, count_committed_steps

from stagewise.deployment.run_directory import RunDirectory
from stagewise.launcher.messages import NodeSpec
from stagewise.transport.link import Link, LinkProfile

UNLIMITED_PROFILE = LinkProfile(1e9, 1e9)


def lift_link_limit(run_directory: RunDirectory, spec: NodeSpec) -> None:
    create_link = Link.__init__

    def restore_limit(link: Link, profile: LinkProfile) -> None:
        while not count_committed_steps(run_directory):
            time.sleep(POLL_SECONDS)
        link.set_profile(profile)

    def create_unlimited_link(link: Link, profile: LinkProfile, *arguments: object) -> None:
        create_link(link, UNLIMITED_PROFILE, *arguments)
        threading.Thread(target=restore_limit, args=(link, profile), daemon=True).start()

    if spec.role == "verifier":
        mock.patch.object(Link, "__init__", create_unlimited_link).start()
