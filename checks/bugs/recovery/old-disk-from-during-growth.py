# resources: cpus=3 memory_gb=4 seconds=30

"""A sole voter's old disk must not serve, although another server of the cluster runs and answers it (R1, B1, T2).

The first server's image is from just after the join of server 2, when it was still the only voter. Servers 3 and 4 then become voters.
The first server reboots on that image while 3 and 4 are down and 2 runs. --control reboots it on its current disk.
"""
import shutil, signal, time

from checks.harness.process_cluster import KEYS, ProcessCluster, try_command, wait_for_reply, write_keys
from checks.harness.recovery_scenarios import count_log_lines
from checks.harness.script import IS_CONTROL, log_event, require_setup, run_script, wait_until


def run_scenario():
    with ProcessCluster("a", 1, "--no-balancing") as cluster:
        first, image = cluster[1], cluster.root / "image"
        write_keys(first, "old")
        second = cluster.create_server("b")
        # Server 2 fails before it gets a replica.
        second.block_peers([1])
        second.start()
        require_setup(wait_until(lambda: count_log_lines(second, "Running as server"), 40), "server 2 did not join")
        second.stop()
        second.block_peers([])
        first.stop(signal.SIGTERM)
        shutil.copytree(first.data_directory, image)
        first.start().wait_until_ready()
        joiners = [cluster.join_server(zone) for zone in "bc"]
        require_setup(wait_until(lambda: all(sorted(shard["replicas"]) == [1, 3, 4] for shard in cluster.get_status()["shards"]), 90),
                      "the groups did not get the voters 1, 3 and 4")
        second.start().wait_until_ready()
        write_keys(first, "current")
        time.sleep(2)
        log_event(cluster.run_command("status")[1])
        first.stop()
        first.delete_sync_counter()
        if not IS_CONTROL:
            first.erase_disk()
            image.rename(first.data_directory)
        for server in joiners:
            server.stop()
        first.start()
        stale_read_count, acknowledged_keys, deadline = 0, [], time.monotonic() + 12
        while time.monotonic() < deadline:
            stale_read_count += try_command(first, "GET", KEYS[0]) == "old"
            key = f"new:{time.monotonic()}"
            if try_command(first, "SET", key, 1) == "OK":
                acknowledged_keys.append(key)
            time.sleep(0.05)
        for server in joiners:
            server.start()
        time.sleep(8)
        if not first.is_running():
            log_event(f"server 1 has exited with {first.process.returncode}")
            first.start()
        time.sleep(8)
        results = {}
        for number, server in cluster.servers.items():
            values = wait_for_reply(server, 3, "MGET", KEYS[0], *acknowledged_keys)
            results[number] = (values[0], values.count(None)) if isinstance(values, list) else values
            log_event(f"server {number}: exit code {server.process.poll()}, /ready {server.fetch_page('/ready')}")
        log_event(cluster.run_command("status")[1])
        return stale_read_count > 0 or set(results.values()) != {("current", 0)}, (
            f"{stale_read_count} stale reads, {len(acknowledged_keys)} acknowledged keys; value and missing keys by server: {results}")


run_script(run_scenario)
