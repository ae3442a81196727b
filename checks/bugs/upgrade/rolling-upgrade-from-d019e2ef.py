# resources: cpus=3 memory_gb=2.5 seconds=130

"""Runs rolling-upgrade.py from release 1.1.0."""

import os
import runpy
from pathlib import Path

os.environ["OLD_LAUNCHER"] = os.environ["LAUNCHER_1_1"]
runpy.run_path(str(Path(__file__).with_name("rolling-upgrade.py")))
