# resources: cpus=1 memory_gb=1.5 seconds=25 tmpfs

"""A user who was removed from users.txt is disconnected.

The server's tls.crt is replaced by a renewed one without its tls.key, which the server refuses. Then the user "writer" is removed.
With --last-user, tls.crt is unchanged and every user is removed. With --control, tls.crt is unchanged and only "writer" is removed.
"""
import shutil, ssl, subprocess, sys, tempfile, time
from pathlib import Path

from checks.harness.java import create_environment
from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection, get_outcome
from checks.harness.script import IS_CONTROL, run_script

REMOVES_ALL_USERS = "--last-user" in sys.argv


def try_write(get_connection):
    try:
        return get_outcome(get_connection().call("SET", "balance", 0))
    except OSError:
        return "CLOSED"


def check_promise():
    with tempfile.TemporaryDirectory() as directory:
        certificates = Path(directory, "certs")
        subprocess.run([sys.argv[1], "certs", "create", "--dir", certificates, "--hosts", "127.0.0.1"],
                       check=True, capture_output=True, env=create_environment("-Xmx256m"))
        server_directory = shutil.copytree(certificates / "server", Path(directory, "deployed"))
        context = ssl.create_default_context(cafile=server_directory / "ca.crt")
        context.load_cert_chain(certificates / "users/writer/tls.crt", certificates / "users/writer/tls.key")
        with LocalCluster("--servers", 1, "--server-option", f"tls-dir={server_directory}") as cluster:
            connection = Connection(cluster.ports[0], 10, context)
            connection.call_until_success("SET", "balance", 1000)
            if not IS_CONTROL and not REMOVES_ALL_USERS:
                cluster.run_command("certs", "renew-server", "--dir", certificates, "--hosts", "127.0.0.1")
                shutil.copy(certificates / "server/tls.crt", server_directory)
                time.sleep(4)
            user_file = server_directory / "users.txt"
            user_file.write_text("".join(line for line in user_file.read_text().splitlines(True)
                                         if not REMOVES_ALL_USERS and not line.startswith("writer ")))
            time.sleep(15)
            outcomes = [try_write(lambda: connection), try_write(lambda: Connection(cluster.ports[0], 10, context))]
            print("\n".join(line for line in cluster.read_log(0).splitlines() if "credentials" in line))
            return "OK" in outcomes, f"15 s after the removal, the user's SET got {outcomes[0]} on the old connection and {outcomes[1]} on a new one"


run_script(check_promise)
