# resources: cpus=1 memory_gb=2.5 seconds=55 tmpfs

"""A subscription must never deliver the commits of another cluster that is among its seeds."""
import signal, threading, time

from checks.harness.java import JavaProgram
from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection
from checks.harness.script import IS_CONTROL, run_script

COMMIT_COUNT = 30


def write_keys(cluster, prefix):
    deadline = time.monotonic() + 40
    for index in range(COMMIT_COUNT):
        while True:
            try:
                if Connection(cluster.ports[0]).call("TXN.EXEC", f"record:{prefix}{index}", "SET", f"{prefix}{index}", 1) == "OK":
                    break
            except OSError:
                pass
            assert time.monotonic() < deadline, f"cannot write {prefix}{index}"
            time.sleep(0.2)


def check():
    with LocalCluster("--shards", 3) as own, \
            LocalCluster("--servers", 1, "--shards", 3, port_offset=100) as other:
        for cluster in (own, other):
            cluster.run_command("feed", "--connect", cluster.addresses, "--retention", "1h")
        addresses = f"{own.addresses},{other.addresses}"
        with JavaProgram("ForeignFeed.java", addresses, own.get_status()["cluster_id"]) as program:
            program.read_until("SUBSCRIBED")
            lines = []
            threading.Thread(target=lambda: [lines.append(line.strip()) for line in program.process.stdout], daemon=True).start()
            # All servers fail together, and the other cluster's server is the first to return.
            other.send_signal(0, signal.SIGKILL)
            time.sleep(0.5)
            for index in range(3):
                own.send_signal(index, signal.SIGKILL)
            time.sleep(1)
            steps = [(other, "foreign:"), (own, "own:")]
            for cluster, prefix in reversed(steps) if IS_CONTROL else steps:
                cluster.start_servers()
                write_keys(cluster, prefix)
                time.sleep(4)
            own_count, foreign_count = (sum(line.startswith(prefix) for line in lines) for prefix in ("own:", "foreign:"))
            errors = [line for line in lines if line.startswith("error")]
        return foreign_count > 0 or own_count != COMMIT_COUNT, (
            f"the subscription delivered {foreign_count} commits of the other cluster, and {own_count} of its own {COMMIT_COUNT}; errors {errors}")


run_script(check)
