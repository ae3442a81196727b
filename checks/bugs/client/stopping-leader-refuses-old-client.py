# resources: cpus=3 memory_gb=4 seconds=30

"""Runs stopping-leader-refuses-begins.py with the Java client of OLD_LAUNCHER."""
import os
import runpy
from pathlib import Path

from checks.harness import java

java.get_class_path = lambda _: f"{Path(os.environ['OLD_LAUNCHER']).parent.parent}/probekv-cli/target/lib/*"
runpy.run_path(str(Path(__file__).with_name("stopping-leader-refuses-begins.py")), run_name="__main__")
