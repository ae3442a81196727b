# resources: cpus=3 memory_gb=1 seconds=50 tmpfs

"""A commit must survive one old disk, although the leader counted that disk's acknowledgement before its own sync.

--control restarts the follower on its current disk, after a reboot.
"""

import shutil
import signal
import subprocess
import time
from pathlib import Path

from checks.harness.process_cluster import ProcessCluster, wait_for_reply
from checks.harness.script import IS_CONTROL, log_event, require_setup, run_script, wait_until


def run_scenario():
    with ProcessCluster("abc", 1, "--no-balancing") as cluster:
        library, stall_file, image = (cluster.root / name for name in ("stalled_sync.so", "stall", "image"))
        subprocess.run(
            ["gcc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("stalled_sync.c"), "-ldl"], check=True
        )
        for server in cluster.servers.values():
            server.stop(signal.SIGTERM)
        for number in cluster.servers:
            shutil.copytree(cluster[number].data_directory, image / str(number))
            cluster[number].start(LD_PRELOAD=str(library), STALL_FILE=f"{stall_file}-{number}")
        for server in cluster.servers.values():
            server.wait_until_ready()
        for server in cluster.servers.values():
            require_setup(
                wait_for_reply(server, 20, "TXN.EXEC", f"warm-up:{server.number}", "SET", "key", "old") == "OK",
                "no commit",
            )
        leader = cluster[cluster.get_status()["shards"][1]["leader_id"]]
        restored, other = (server for server in cluster.servers.values() if server is not leader)

        # The leader stalls in the sync of one entry, so the next stays in its memory. Only `restored` receives that.
        connection = leader.connect(60)
        Path(f"{stall_file}-{leader.number}").touch()
        require_setup(connection.call("SET", "first", "value") == "OK", "the followers did not commit alone")
        leader.block_peers([other.number])
        time.sleep(0.2)
        connection.send_command("TXN.EXEC", "payment", "TIMEOUT", 50_000, "SET", "key", "new")
        time.sleep(0.12)
        leader.process.send_signal(signal.SIGSTOP)

        # `other` answers the recovery before it has the entry.
        restored.stop()
        restored.delete_sync_counter()
        if not IS_CONTROL:
            shutil.rmtree(restored.data_directory)
            shutil.copytree(image / str(restored.number), restored.data_directory)
        restored.block_peers([leader.number])
        restored.start()
        awaited_text = f"servers [{leader.number}] have not answered"
        require_setup(
            wait_until(lambda: awaited_text in restored.fetch_page("/ready")[1], 30), "no recovery has started"
        )
        time.sleep(1.5)
        restored.block_peers([leader.number, other.number])
        other.block_peers([restored.number])
        time.sleep(0.5)
        leader.block_peers([])
        leader.process.send_signal(signal.SIGCONT)
        reply = connection.read_reply()
        leader.stop()
        log_event(f"TXN.EXEC returned {reply!r}")
        require_setup(reply == "OK", f"the commit was not acknowledged: {reply}")

        other.block_peers([leader.number, restored.number])
        leader.block_peers([other.number])
        restored.block_peers([other.number])
        leader.start()
        log_event(f"GET without server {other.number} returned {wait_for_reply(leader, 25, 'GET', 'key')!r}")
        for server in cluster.servers.values():
            server.block_peers([])
        cluster.wait_until_healthy()
        values = [wait_for_reply(server, 20, "GET", "key") for server in cluster.servers.values()]
        return values != ["new"] * 3, f"after the acknowledged write of 'new', a healthy cluster returns {values}"


run_script(run_scenario)
