# resources: cpus=3 memory_gb=1.5 seconds=15

"""Runs stopping-leader-refuses-begins.py with the Java client of LAUNCHER_1_1."""

import os
import runpy
from pathlib import Path

from checks.harness import java

old_class_path = java.get_class_path(os.environ["LAUNCHER_1_1"])
java.get_class_path = lambda _launcher=None: old_class_path
runpy.run_path(str(Path(__file__).with_name("stopping-leader-refuses-begins.py")), run_name="__main__")
