"""The HTTP pages of a server."""

import http.client
import re
import urllib.error
import urllib.request

HTTP_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def fetch_page(address: str, path: str, timeout_seconds: float) -> tuple[int, str]:
    """Returns the HTTP status and the body, or 0 and the error if the server does not answer."""
    try:
        try:
            with HTTP_OPENER.open(f"http://{address}{path}", timeout=timeout_seconds) as response:
                return response.status, response.read().decode().strip()
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode().strip()
    except (OSError, http.client.HTTPException) as error:
        return 0, str(error)


def read_metric(address: str, name: str, timeout_seconds: float) -> float | None:
    """Returns the sum of the series of the metric name, or None if the server does not answer."""
    status, page = fetch_page(address, "/metrics", timeout_seconds)
    return sum(map(float, re.findall(rf"^{name}(?:{{.*}})? (\S+)$", page, re.M))) if status == 200 else None
