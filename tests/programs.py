"""The paths of the programs that `tests/install-programs` installs. None if one is missing."""

import shutil

ETCD = shutil.which("etcd")
SEAWEEDFS = shutil.which("weed")
CHROMIUM = shutil.which("chromium") or shutil.which("google-chrome")
