# resources: cpus=1 memory_gb=2.5 seconds=80 tmpfs

"""A subscription and a continuous backup get every commit of their cluster, although one seed belongs to another cluster.

All servers are killed just after 30 commits, and the other cluster's server restarts first. With --control it restarts last.
"""
import os, signal, time

from checks.harness.feed import list_feed_keys, parse_feed
from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection
from checks.harness.script import IS_CONTROL, run_script, wait_or_fail

KEYS = [f"own:{index}" for index in range(30)]


def check_promise():
    with LocalCluster("--shards", 3) as own, LocalCluster("--servers", 1, "--shards", 3, port_offset=100) as other:
        for cluster in (own, other):
            cluster.run_command("feed", "--connect", cluster.addresses, "--retention", "1h")
        seeds, path = f"{own.addresses},{other.addresses}", own.root + "/backup"
        consumer = own.start_command("changes", "--connect", seeds)
        backup = own.start_command("backup", "--connect", seeds, "--continuous", path)
        wait_or_fail(lambda: "restorable from" in backup.read_output() and parse_feed(consumer), 90, "the backup and the subscription")
        connection, process_ids = Connection(own.ports[0]), [server["pid"] for server in own.servers]
        connection.call_until_success("SET", "first", 1)
        other.send_signal(0, signal.SIGKILL)
        time.sleep(1)
        assert all(connection.call("SET", key, 1) == "OK" for key in KEYS)
        for process_id in process_ids:
            os.kill(process_id, signal.SIGKILL)
        time.sleep(1)
        for cluster in (own, other) if IS_CONTROL else (other, own):
            cluster.start_servers()
            time.sleep(3)
        connection = Connection(own.ports[0])
        connection.call_until_success("SET", "last", 1)
        assert connection.call_until_success("MGET", *KEYS) == ["1"] * len(KEYS)
        time.sleep(3)
        print(f"the subscription has the later commit while the other cluster runs: {'last' in list_feed_keys(consumer)}")
        # A reader that still follows the other cluster returns to its own once that one is gone.
        other.send_signal(0, signal.SIGKILL)
        time.sleep(5)
        exit_codes = [consumer.poll(), backup.poll()]
        backup.terminate()
        backup.wait(30)
        print(f"exit codes before SIGTERM: {exit_codes}; verify-backup: {own.run_command('verify-backup', path, check=False)}")
        with LocalCluster("--servers", 1, port_offset=150) as target:
            target.run_command("restore", "--connect", target.addresses, path)
            restored_keys = set(Connection(target.ports[0]).scan_keys())
        results = {"feed": set(list_feed_keys(consumer)), "restored backup": restored_keys}
        return (any("last" in keys and not keys >= set(KEYS) for keys in results.values()),
                "; ".join(f"the {name} lacks {len(set(KEYS) - keys)} of {len(KEYS)} acknowledged commits, and has the later one: {'last' in keys}"
                          for name, keys in results.items()))


run_script(check_promise)
