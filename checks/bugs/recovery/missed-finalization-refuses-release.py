# resources: cpus=1 memory_gb=1.5 seconds=20 tmpfs

"""A server that stopped before it learned of a finalization must start with a release that needs the new cluster version.

Version 0 in its membership files emulates a version that this release no longer supports. --control leaves the files unchanged.
"""
from checks.harness.process_cluster import ProcessCluster, has_keys, write_keys
from checks.harness.script import IS_CONTROL, run_script, wait_until
from checks.harness.slots import compute_crc32c


def run_scenario():
    with ProcessCluster("abc", 1) as cluster:
        server = cluster[2]
        write_keys(server, "committed")
        server.stop()
        for name in () if IS_CONTROL else ("membership", "membership.copy"):
            path, version = server.data_directory / name, bytes(4)
            body = path.read_bytes()[8:]
            path.write_bytes(version + compute_crc32c(version + body).to_bytes(4, "big") + body)
        server.start()
        wait_until(lambda: not server.is_running() or server.fetch_page("/ready")[0] == 200, 60)
        is_serving = server.is_running() and wait_until(lambda: has_keys(server, "committed"), 20)
        return not is_serving, f"server 2 serves: {is_serving}; its log ends with {server.log_file.read_text()[-150:]!r}"


run_script(run_scenario)
