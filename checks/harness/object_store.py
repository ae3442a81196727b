"""An S3 store for scripts: SeaweedFS on the loopback address, with static credentials."""

import json
import os
import shutil
import subprocess
import tempfile
import urllib.request
from pathlib import Path
from typing import Self

from checks.harness.script import get_base_port, require_setup, wait_or_fail

BUCKET = "backups"
ENVIRONMENT = {
    "AWS_ACCESS_KEY_ID": "test-access-key",
    "AWS_SECRET_ACCESS_KEY": "test-secret-key",
    "AWS_REGION": "us-east-1",
    "AWS_EC2_METADATA_DISABLED": "true",
}
PORT_OPTIONS = [
    f"-{service}.port{suffix}" for suffix in ("", ".grpc") for service in ("s3", "filer", "master", "volume")
]


def find_program() -> str:
    """Returns the weed of PROBEKV_WEED, of the directory into which .ci/run installs it, or of PATH."""
    installed = Path(__file__).parents[2] / "target/seaweedfs/bin/weed"
    program = os.environ.get("PROBEKV_WEED") or (str(installed) if installed.exists() else shutil.which("weed"))
    return require_setup(program or "", "SeaweedFS, from conda-forge's package seaweedfs")


class ObjectStore:
    """Runs for the length of a with block, on 8 ports. Processes that start inside the block get its credentials."""

    def __init__(self, port_offset: int) -> None:
        self.base_port = get_base_port() + port_offset
        self.endpoint = f"http://127.0.0.1:{self.base_port}"
        self.opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def __enter__(self) -> Self:
        self.root = Path(tempfile.mkdtemp(prefix="probekv-s3-"))
        credentials = {"accessKey": ENVIRONMENT["AWS_ACCESS_KEY_ID"], "secretKey": ENVIRONMENT["AWS_SECRET_ACCESS_KEY"]}
        identity = {"name": "test", "credentials": [credentials], "actions": ["Admin", "Read", "Write", "List"]}
        (self.root / "s3.json").write_text(json.dumps({"identities": [identity]}))
        os.environ.update(ENVIRONMENT)
        self.start_process()
        return self

    def __exit__(self, *_: object) -> None:
        self.kill_process()
        shutil.rmtree(self.root, ignore_errors=True)

    def start_process(self) -> None:
        """Returns before the store is ready; see wait_until_ready."""
        ports = [f"{option}={self.base_port + index}" for index, option in enumerate(PORT_OPTIONS)]
        options = ["-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-s3.ip.bind=127.0.0.1", "-master.telemetry=false"]
        options += ["-s3", f"-s3.config={self.root}/s3.json", "-s3.port.iceberg=0", f"-dir={self.root}"]
        options += ["-volume.max=100", "-master.volumeSizeLimitMB=1024", "-master.electionTimeout=1s"]
        with (self.root / "weed.log").open("ab") as log:
            command = [find_program(), "server", *options, *ports]
            self.process = subprocess.Popen(command, cwd=self.root, stdout=log, stderr=log)

    def kill_process(self) -> None:
        self.process.kill()
        self.process.wait()

    def wait_until_ready(self) -> None:
        """Also creates the bucket."""

        def try_write() -> bool:
            try:
                self.write_object("ready", b"1")
            except OSError:
                return False
            return True

        wait_or_fail(try_write, 90, "a writable object store")

    def list_objects(self, directory: str) -> list[str]:
        """Returns the names directly under directory, with it."""
        entries = json.loads(self.send_request("GET", directory + "/?limit=10000"))["Entries"] or []
        return [entry["FullPath"].removeprefix(f"/buckets/{BUCKET}/") for entry in entries]

    def read_object(self, name: str) -> bytes:
        return self.send_request("GET", name)

    def write_object(self, name: str, contents: bytes) -> None:
        self.send_request("PUT", name, contents)

    def delete_object(self, name: str) -> None:
        self.send_request("DELETE", name)

    def send_request(self, method: str, name: str, body: bytes | None = None) -> bytes:
        """Uses the filer's port, which needs no signature."""
        url = f"http://127.0.0.1:{self.base_port + 1}/buckets/{BUCKET}/{name}"
        headers = {"Accept": "application/json", "Content-Type": "application/octet-stream"}
        with self.opener.open(urllib.request.Request(url, body, headers, method=method), timeout=30) as response:
            return bytes(response.read())
