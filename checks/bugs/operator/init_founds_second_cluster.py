# resources: cpus=1 memory_gb=1.5 seconds=35 tmpfs

"""`init` founds no cluster while a seed is unreachable or already in one.

Three empty servers have each other as seeds. Server 3 hangs, `init` runs for server 1, and after its exit for server 2.
With --concurrent there is no fault, and both run at once. The control has no fault, and 3 s between the two.
"""
import signal, sys, time

from checks.harness.process_cluster import ProcessCluster
from checks.harness.script import IS_CONTROL, log_event, require_setup, run_script, wait_until


def check_case():
    with ProcessCluster("abc", 0) as cluster:
        for server in cluster.servers.values():
            require_setup(wait_until(lambda: server.fetch_page("/health")[0] == 200, 60), f"server {server.number} does not listen")
        time.sleep(4)
        is_concurrent = "--concurrent" in sys.argv
        if not IS_CONTROL and not is_concurrent:
            cluster[3].process.send_signal(signal.SIGSTOP)
            time.sleep(1)
        commands = []
        for number in (1, 2):
            commands.append(cluster.start_command("init", "--timeout-seconds", 5, connect=cluster[number].address))
            if not is_concurrent:
                commands[-1].wait(60)
                time.sleep(3 if IS_CONTROL else 0)
        for command in commands:
            log_event(f"exit code {command.wait(60)}: {command.stdout.readline().strip()}")
        cluster[3].process.send_signal(signal.SIGCONT)
        time.sleep(5)
        results = [cluster.run_command("status", connect=cluster[number].address) for number in (1, 2)]
        cluster_ids = {output.split()[1] for exit_code, output in results if exit_code == 0}
        replies = [cluster[number].connect().call("SET", "payment:1", number, "NX") for number in (1, 2)]
        return len(cluster_ids) > 1, f"clusters {sorted(cluster_ids)}; SET NX of one key through servers 1 and 2: {replies}"


run_script(check_case)
