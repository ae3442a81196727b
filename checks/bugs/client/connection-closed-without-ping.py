# resources: cpus=3 memory_gb=1.5 seconds=20

"""The client closes a connection only if its server leaves pings unanswered."""
from checks.harness.java import JavaProgram
from checks.harness.local_cluster import LocalCluster
from checks.harness.script import IS_CONTROL, run_script


def check():
    failover_timeout_seconds = 1 if IS_CONTROL else 30
    with LocalCluster() as cluster, JavaProgram("LongFailoverTimeout.java", cluster.addresses, failover_timeout_seconds) as program:
        closed_count = int(program.read_until("RESULT"))
        return closed_count > 0, (f"failoverTimeout {failover_timeout_seconds} s: {closed_count} clients closed "
                                  "their connection to a healthy server, expected 0")


run_script(check)
