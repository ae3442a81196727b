"""An in-memory S3 store on the loopback address, whose uploads a script can refuse. It checks no signature."""

import os
import threading
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Self
from urllib.parse import parse_qs, unquote, urlsplit
from xml.sax.saxutils import escape

from checks.harness.object_store import ENVIRONMENT
from checks.harness.script import get_base_port


def decode_aws_chunks(body: bytes) -> bytes:
    chunks: list[bytes] = []
    offset = 0
    while True:
        line_end = body.index(b"\r\n", offset)
        size = int(body[offset:line_end].split(b";")[0], 16)
        if size == 0:
            return b"".join(chunks)
        chunks.append(body[line_end + 2 : line_end + 2 + size])
        offset = line_end + size + 4


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: "MockS3"

    def log_message(self, *_: object) -> None:
        pass

    def send_reply(self, status: int, body: bytes) -> None:
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def send_error_code(self, status: int, code: str) -> None:
        self.send_reply(status, f"<Error><Code>{code}</Code><Message>{code}</Message></Error>".encode())

    def get_name(self) -> str:
        return unquote(urlsplit(self.path).path).lstrip("/").partition("/")[2]

    def do_PUT(self) -> None:
        body = self.rfile.read(int(self.headers["Content-Length"]))
        if self.headers.get("x-amz-content-sha256", "").startswith("STREAMING"):
            body = decode_aws_chunks(body)
        with self.server.lock:
            if self.server.is_upload_denied(self.get_name()):
                self.send_error_code(403, "AccessDenied")
            elif self.headers.get("If-None-Match") == "*" and self.get_name() in self.server.objects:
                self.send_error_code(412, "PreconditionFailed")
            else:
                self.server.objects[self.get_name()] = body
                self.send_reply(200, b"")

    def do_GET(self) -> None:
        query = parse_qs(urlsplit(self.path).query)
        if "list-type" in query:
            with self.server.lock:
                names = sorted(name for name in self.server.objects if name.startswith(query["prefix"][0]))
            contents = "".join(f"<Contents><Key>{escape(name)}</Key></Contents>" for name in names)
            self.send_reply(
                200, f"<ListBucketResult><IsTruncated>false</IsTruncated>{contents}</ListBucketResult>".encode()
            )
        elif (body := self.server.objects.get(self.get_name())) is not None:
            self.send_reply(200, body)
        else:
            self.send_error_code(404, "NoSuchKey")


class MockS3(ThreadingHTTPServer):
    """Runs for the length of a with block. Processes that start inside the block get static credentials."""

    request_queue_size = 1024

    def __init__(self, port_offset: int) -> None:
        port = get_base_port() + port_offset
        super().__init__(("127.0.0.1", port), Handler)
        self.objects: dict[str, bytes] = {}
        self.lock = threading.Lock()
        self.is_upload_denied: Callable[[str], bool] = lambda _: False
        self.server_options = ("--server-option", f"s3-endpoint=http://127.0.0.1:{port}")

    def __enter__(self) -> Self:
        os.environ.update(ENVIRONMENT)
        threading.Thread(target=self.serve_forever, daemon=True).start()
        return self

    def __exit__(self, *_: object) -> None:
        self.shutdown()
        self.socket.close()

    def handle_error(self, *_: object) -> None:
        """A server that is stopped resets its connections."""
