# resources: cpus=1 memory_gb=2 seconds=80 tmpfs

"""A dead server must be rebuilt although the link between a shard's leader and the zone's only other server is broken.

--control leaves the link intact.
"""
from checks.harness.process_cluster import ProcessCluster, write_keys
from checks.harness.script import IS_CONTROL, run_script, wait_until


def run_scenario():
    with ProcessCluster("abc", 3, "--no-balancing", "--rebuild-delay-ms", "5000") as cluster:
        cluster.join_server("c")
        write_keys(cluster[1], "committed")
        leader_id = 1
        cluster.choose_leader(0, 2)
        cluster.choose_leader(1, leader_id)
        if not IS_CONTROL:
            cluster[leader_id].block_peers([4])
            cluster[4].block_peers([leader_id])
        cluster[3].stop()
        if wait_until(lambda: cluster.run_command("status", "--check-shards")[0] == 0, 130, 5):
            return False, "every replica of server 3 was rebuilt"
        return True, f"not rebuilt after 130 s without the link {leader_id}-4: {cluster.list_unhealthy_shards()}"


run_script(run_scenario)
