# resources: cpus=1.5 memory_gb=2 seconds=70

"""The data directories and backups of 5931ab18 open whole. There is no control."""

from checks.fixtures.cluster import check_fixture
from checks.harness.script import run_script

run_script(lambda: check_fixture("5931ab18", cluster_version=3))
