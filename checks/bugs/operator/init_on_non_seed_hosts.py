# resources: cpus=3 memory_gb=3 seconds=65

"""`init` on each host founds one cluster, also if some hosts are not seeds.

Nine empty servers have the first three as seeds. Each of the other six hosts runs `init` for its own server, at once. A seed
pauses until the commands have started, unless --no-pause is given. The control runs the commands one after another.
The bug needs a random nonce of a non-seed below those of all seeds, so the script tries up to ROUND_COUNT clusters.
"""
import collections, signal, sys, time

from checks.harness.process_cluster import ProcessCluster
from checks.harness.script import IS_CONTROL, log_event, require_setup, run_script, wait_until

ROUND_COUNT = 4


def read_cluster_id(server):
    path = server.data_directory / "identity.properties"
    return path.exists() and path.read_text().split("cluster_id=")[1].split()[0]


def initialize_hosts():
    """Returns the server numbers by cluster id."""
    with ProcessCluster("abcabcabc", 0) as cluster:
        servers = list(cluster.servers.values())
        for server in servers:
            require_setup(wait_until(lambda: server.fetch_page("/health")[0] == 200, 60), f"server {server.number} does not listen")
        has_pause = not IS_CONTROL and "--no-pause" not in sys.argv
        if has_pause:
            cluster[3].process.send_signal(signal.SIGSTOP)
        commands = []
        for server in servers[3:]:
            commands.append(cluster.start_command("init", "--shards", 4, "--timeout-seconds", 12, connect=server.address))
            if IS_CONTROL:
                commands[-1].wait(60)
        if has_pause:
            time.sleep(4)
            cluster[3].process.send_signal(signal.SIGCONT)
        for command in commands:
            log_event(f"exit code {command.wait(60)}: {command.stdout.readline().strip()}")
        require_setup(wait_until(lambda: all(map(read_cluster_id, servers[:3])), 20), "a seed has no cluster")
        wait_until(lambda: all(map(read_cluster_id, servers)), 5)
        numbers_by_cluster = collections.defaultdict(list)
        for server in filter(read_cluster_id, servers):
            numbers_by_cluster[read_cluster_id(server)].append(server.number)
        if len(numbers_by_cluster) > 1:
            log_event(f"a repeat with all servers: {cluster.run_command('init', '--timeout-seconds', 3)}")
        return dict(numbers_by_cluster)


def check_case():
    for _ in range(1 if IS_CONTROL else ROUND_COUNT):
        numbers_by_cluster = initialize_hosts()
        if len(numbers_by_cluster) > 1:
            break
    return len(numbers_by_cluster) > 1, f"servers by cluster: {numbers_by_cluster}"


run_script(check_case)
