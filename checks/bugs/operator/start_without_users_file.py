# resources: cpus=1 memory_gb=1.5 seconds=45 tmpfs

"""A server that starts without users.txt must exit, fail /ready or raise ProbeKvCredentialsRefused.

Server 3 gets a copy of the credentials without users.txt, and restarts. The control copies all files.
"""
import os, shutil, signal, subprocess, sys, tempfile, time
from pathlib import Path

from checks.harness.process_cluster import ProcessCluster
from checks.harness.script import IS_CONTROL, run_script, wait_until


def check_case():
    with tempfile.TemporaryDirectory() as root:
        certificates = Path(root, "certs")
        subprocess.run([sys.argv[1], "certs", "create", "--dir", certificates, "--hosts", "127.0.0.1"], check=True, capture_output=True)
        os.environ["PROBEKV_TLS_DIR"] = str(certificates / "users/admin")
        with ProcessCluster("abc", 12, "--tls-dir", certificates / "server") as cluster:
            shutil.copytree(certificates / "server", Path(root, "tls-3"),
                            ignore=None if IS_CONTROL else shutil.ignore_patterns("users.txt"))
            server = cluster[3]
            server.stop(signal.SIGTERM)
            cluster.server_options = ("--tls-dir", Path(root, "tls-3"))
            server.start()
            if not wait_until(lambda: server.fetch_page("/ready")[0] == 200, 20):
                return IS_CONTROL, f"server 3 is not ready: {server.fetch_page('/ready')}"
            time.sleep(12)
            has_alert = "\nprobekv_credentials_refused 1" in server.fetch_page("/metrics")[1]
            ready_status = server.fetch_page("/ready")[0]
            exit_code, output = cluster.run_command("status", connect=server.address)
            return (exit_code != 0 and ready_status == 200 and not has_alert,
                    f"/ready is {ready_status}, alert: {has_alert}; the admin gets: {output.splitlines()[0]}")


run_script(check_case)
