"""The client closes a connection only if its server leaves pings unanswered."""
from common import *


def check():
    failover_timeout_seconds = 1 if IS_CONTROL else 30
    with Cluster() as cluster, JavaProgram("LongFailoverTimeout.java", cluster.addresses, failover_timeout_seconds) as program:
        closed_count = int(program.read_until("RESULT"))
        return closed_count > 0, (f"failoverTimeout {failover_timeout_seconds} s: {closed_count} clients closed "
                                  "their connection to a healthy server, expected 0")


run_main(check)
