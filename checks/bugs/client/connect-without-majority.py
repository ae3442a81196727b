# resources: cpus=1 memory_gb=3.5 seconds=55 tmpfs

"""Connect must follow the majority of the listed addresses, and fail if there is none."""
from checks.harness.java import JavaProgram
from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection
from checks.harness.script import IS_CONTROL, run_script

CONNECT_COUNT = 30


def count_commits(first, second, addresses, key):
    with JavaProgram("ConnectMajority.java", ",".join(addresses), CONNECT_COUNT, key) as program:
        refusal_count = int(program.read_until("RESULT"))
    return [int(Connection(cluster.ports[0]).call("GET", key) or 0) for cluster in (first, second)] + [refusal_count]


def check():
    with LocalCluster("--servers", 4) as first, LocalCluster(port_offset=100) as second:
        first_addresses, second_addresses = first.addresses.split(","), second.addresses.split(",")
        # The control lists at most five addresses.
        count = 2 if IS_CONTROL else 3
        tie = count_commits(first, second, first_addresses[:count] + second_addresses[:count], "tie")
        majority = count_commits(first, second, first_addresses[:count + 1] + second_addresses[:count], "majority")
        return tie[0] + tie[1] + majority[1] > 0, (
            f"[commits in cluster A, commits in cluster B, refusals] of {CONNECT_COUNT} clients: "
            f"{count}+{count} addresses {tie}; {count + 1}+{count} addresses {majority}")


run_script(check)
