# resources: cpus=1.5 memory_gb=2 seconds=70

"""The data directories and backups of d019e2ef open whole. There is no control."""

from checks.fixtures.cluster import check_fixture
from checks.harness.script import run_script

run_script(lambda: check_fixture("d019e2ef"))
