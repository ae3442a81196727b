# resources: cpus=1.5 memory_gb=1.5 seconds=75 tmpfs

"""A call that races with ProbeKvClient.close() must end, with a result or an error.

64 threads read while their client is closed, repeatedly for up to 60 s. --control stops the threads before each close.
"""
from checks.harness.java import JavaProgram
from checks.harness.local_cluster import LocalCluster
from checks.harness.script import IS_CONTROL, run_script


def check():
    with LocalCluster("--servers", 1) as cluster, JavaProgram("CloseRace.java", cluster.addresses, IS_CONTROL) as program:
        result = program.read_until("RESULT")
        return result.startswith("blocked"), result


run_script(check)
