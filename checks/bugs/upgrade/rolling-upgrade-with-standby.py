# resources: cpus=3 memory_gb=4 seconds=200

"""A primary of 1.2.0 and its standby upgrade, roll back, upgrade again and finalize, and keep every payment.

Payments run throughout, and a named snapshot is created after each restart of a primary's server. Every snapshot
must keep its values, and the promoted standby must have exactly the acknowledged payments. The commands are those of
OLD_LAUNCHER. The control restarts the servers on 1.2.0 only.
"""

import itertools
import os
import signal
import sys
import threading
import time
from contextlib import closing, suppress

from checks.fixtures.workload import (
    CLIENT_COUNT,
    list_differences,
    read_named_snapshot,
    send_payment,
    write_constants,
)
from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection, get_outcome
from checks.harness.script import IS_CONTROL, Result, log_event, require_setup, run_script, wait_or_fail

OLD_LAUNCHER = os.environ["OLD_LAUNCHER"]
NEW_LAUNCHER = OLD_LAUNCHER if IS_CONTROL else sys.argv[1]
PHASES = [
    ("upgrade", NEW_LAUNCHER, signal.SIGTERM),
    ("rollback", OLD_LAUNCHER, signal.SIGKILL),
    ("second-upgrade", NEW_LAUNCHER, signal.SIGKILL),
    ("finalization", NEW_LAUNCHER, signal.SIGKILL),
]


def run_client(client: int, ports: list[int], counts: list[int], stop_event: threading.Event) -> None:
    """Repeats each payment until it is acknowledged."""
    for port in itertools.cycle(ports[client % 3 :] + ports[: client % 3]):
        time.sleep(0.1)
        with suppress(OSError), closing(Connection(port)) as connection:
            while get_outcome(send_payment(connection, client, counts[client], True)) == "OK":
                counts[client] += 1
                if stop_event.wait(0.04):
                    return


def restart_server(cluster: LocalCluster, index: int, launcher: str, stop_signal: int) -> None:
    cluster.stop_server(index, stop_signal)
    cluster.launcher = launcher
    cluster.start_servers("--server", index + 1)
    cluster.launcher = OLD_LAUNCHER
    arguments = "status", "--connect", cluster.addresses, "--check-shards"
    wait_or_fail(lambda: cluster.run_command(*arguments, check=False)[0] == 0, 60, "healthy shards")


def check_promise() -> Result:
    with (
        LocalCluster("--shards", 4, launcher=OLD_LAUNCHER) as primary,
        LocalCluster("--shards", 3, launcher=OLD_LAUNCHER, port_offset=100) as standby,
    ):
        write_constants(Connection(primary.ports[0]))
        standby.run_command("standby", "start", "--connect", standby.addresses, "--source", primary.addresses)
        counts, stop_event = [0] * CLIENT_COUNT, threading.Event()
        threads = [
            threading.Thread(target=run_client, args=(client, primary.ports, counts, stop_event), daemon=True)
            for client in range(CLIENT_COUNT)
        ]
        for thread in threads:
            thread.start()
        values_by_snapshot: dict[str, dict[str, object]] = {}
        for phase, launcher, stop_signal in PHASES:
            if phase == "finalization":
                for cluster in primary, standby:
                    cluster.launcher = launcher
                    log_event(cluster.run_command("upgrade", "finalize", "--connect", cluster.addresses)[1])
            for index in range(3):
                payment_count = sum(counts)
                restart_server(primary, index, launcher, stop_signal)
                restart_server(standby, index, launcher, stop_signal)
                require_setup(sum(counts) > payment_count, f"no payment committed during the {phase}")
                name = f"{phase}-{index}"
                primary.run_command("snapshot", "create", "--connect", primary.addresses, "--name", name)
                connection = Connection(primary.ports[index])
                values_by_snapshot[name] = read_named_snapshot(connection, name)
                for name, expected in values_by_snapshot.items():
                    values = read_named_snapshot(connection, name)
                    total = sum(int(str(value)) for key, value in values.items() if not key.startswith("last:"))
                    if values != expected or total != 0:
                        return True, f"after the {phase} of server {index + 1}, {name} has {values}, not {expected}"
        stop_event.set()
        for thread in threads:
            thread.join()
        differences = list_differences(Connection(primary.ports[0]), counts, counts, True)
        standby.run_command("standby", "promote", "--connect", standby.addresses)
        differences += list_differences(Connection(standby.ports[0]), counts, counts, True)
        return differences, f"{sum(counts)} payments, {len(values_by_snapshot)} snapshots: {differences[:5]}"


run_script(check_promise)
