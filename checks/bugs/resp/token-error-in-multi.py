# resources: cpus=1 memory_gb=2 seconds=15 tmpfs

"""Any error of a command with a token ends its transaction."""
from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection, get_outcome
from checks.harness.script import IS_CONTROL, run_script


def check():
    with LocalCluster(heap_mb=768) as cluster:
        connection = Connection(cluster.ports[0])
        token = connection.call("TXN.BEGIN", "GETFORUPDATE", "payer")[0]
        if IS_CONTROL:
            error = connection.call("TXN.GETFORUPDATE", token)
        else:
            error = connection.call_pipeline([["MULTI"], ["TXN.GETFORUPDATE", token, "payee"], ["EXEC"]])[1]
        if get_outcome(error) != "ERR":
            raise RuntimeError(f"the read got {error!r}, expected ERR")
        retry = Connection(cluster.ports[0]).call("TXN.BEGIN", "LOCKTIMEOUT", 1000, "GETFORUPDATE", "payer")
        commit = connection.call("TXN.COMMIT", token, "SET", "payee", "500")
        value = connection.call("GET", "payee")
        return (commit == "OK" or get_outcome(retry) != "OK",
                f"after {error!r}: a new transaction got {get_outcome(retry)}, the commit got {get_outcome(commit)}, payee is {value}")


run_script(check)
