# resources: cpus=1.5 memory_gb=2 seconds=50

"""The data directories and backups of c272b4d open whole. There is no control."""

from checks.fixtures.cluster import check_fixture
from checks.harness.script import run_script

run_script(lambda: check_fixture("c272b4d", migrates_stripes=True))
