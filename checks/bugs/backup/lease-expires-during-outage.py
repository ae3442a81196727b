# resources: cpus=1 memory_gb=2.5 seconds=60 tmpfs

"""A running continuous backup waits for a cluster that is down.

All servers are killed and restart with wall clocks 2 h later, as after an outage of that length. The control uses 30 min.
It needs libfaketime.
"""
import glob
import signal, time

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection
from checks.harness.script import IS_CONTROL, run_script


def check_promise():
    environment = {"LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0], "FAKETIME": "+30m" if IS_CONTROL else "+2h",
                   "FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0"}
    with LocalCluster() as source, LocalCluster("--servers", 1, port_offset=100) as target:
        path = source.root + "/backup"
        backup = source.start_continuous_backup(path)
        Connection(source.ports[0]).call_until_success("SET", "before", 1)
        for index in range(3):
            source.send_signal(index, signal.SIGKILL)
        time.sleep(1)
        source.start_servers(environment=environment)
        Connection(source.ports[0]).call_until_success("SET", "after", 1)
        time.sleep(10)
        exit_code, last_line = backup.poll(), backup.read_output().splitlines()[-1]
        backup.terminate()
        backup.wait(30)
        target.run_command("restore", "--connect", target.addresses, path)
        keys = sorted(Connection(target.ports[0]).scan_keys())
        return keys != ["after", "before"], f"restored keys: {keys}; the backup's exit code was {exit_code}, after: {last_line}"


run_script(check_promise)
