# resources: cpus=1 memory_gb=1 seconds=20 tmpfs

"""A server must load a ca.crt that an editor saved as "UTF-8 with BOM", as the commands do.

The control saves it with CRLF only.
"""
import os, signal, subprocess, sys, tempfile
from pathlib import Path

from checks.harness.process_cluster import ProcessCluster
from checks.harness.script import IS_CONTROL, require_setup, run_script, wait_until


def check_case():
    with tempfile.TemporaryDirectory() as root:
        certificates = Path(root, "certs")
        subprocess.run([sys.argv[1], "certs", "create", "--dir", certificates, "--hosts", "127.0.0.1"], check=True, capture_output=True)
        os.environ["PROBEKV_TLS_DIR"] = str(certificates / "users/admin")
        contents = (b"" if IS_CONTROL else b"\xef\xbb\xbf") + (certificates / "server/ca.crt").read_bytes().replace(b"\n", b"\r\n")
        (certificates / "users/admin/ca.crt").write_bytes(contents)
        with ProcessCluster("a", 1, "--tls-dir", certificates / "server") as cluster:
            server = cluster[1]
            server.stop(signal.SIGTERM)
            (certificates / "server/ca.crt").write_bytes(contents)
            server.start()
            require_setup(wait_until(lambda: not server.is_running() or server.fetch_page("/ready")[0] == 200, 40),
                          "server 1 neither exited nor became ready")
            return not server.is_running(), "the commands accept the file; the server: " + server.log_file.read_text().splitlines()[-1]


run_script(check_case)
