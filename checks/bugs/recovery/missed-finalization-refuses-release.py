"""A server that stopped before it learned of a finalization must start with a release that needs the new cluster version.

Version 0 in its membership files emulates a version that this release no longer supports. --control leaves the files unchanged.
"""
from common import *


def run_scenario():
    with Cluster("abc", 1) as cluster:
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


run_case(run_scenario)
