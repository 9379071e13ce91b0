"""Just enough of a Kubernetes client for the nodes and the driver."""

import base64
import datetime
import http.client
import json
import ssl
import subprocess
import tempfile
import time
from typing import Any
from urllib.parse import urlsplit

FAILURES = (OSError, http.client.HTTPException)
PODS = "/api/v1/namespaces/default/pods"

_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
_context.check_hostname = False
_context.verify_mode = ssl.CERT_NONE
_connection = http.client.HTTPSConnection("api", 6443, timeout=10, context=_context)


def use_kubeconfig() -> None:
    """Turns from the API server of `control.sh` to the one that kubectl uses, with kubectl's certificate."""
    config = json.loads(subprocess.check_output(["kubectl", "config", "view", "--raw", "--output=json"]))
    _connection.host = str(urlsplit(config["clusters"][0]["cluster"]["server"]).hostname)
    with tempfile.NamedTemporaryFile(buffering=0) as file:
        for part in ("certificate", "key"):
            file.write(base64.b64decode(config["users"][0]["user"][f"client-{part}-data"]))
        _context.load_cert_chain(file.name)


def call(method: str, path: str, body: Any = None) -> Any:
    """Makes one request over a kept-alive connection. A PATCH is a merge patch."""
    kind = "application/merge-patch+json" if method == "PATCH" else "application/json"
    headers = {"Authorization": "Bearer example", "Content-Type": kind}
    try:
        _connection.request(method, path, None if body is None else json.dumps(body).encode(), headers)
        reply = _connection.getresponse()
        text = reply.read()
    except FAILURES:
        _connection.close()
        raise
    if reply.status >= 300:
        raise http.client.HTTPException(f"{method} {path}: {reply.status} {text.decode()}")
    return json.loads(text) if text.startswith(b"{") else text.decode()


def wait_for_api() -> None:
    while True:
        try:
            call("GET", "/readyz")
            return
        except FAILURES:
            time.sleep(1)


def sleep_until(uptime_seconds: float) -> None:
    """The API server drops a connection that is idle for 90 s, so this closes it first."""
    _connection.close()
    time.sleep(max(0, uptime_seconds - time.monotonic()))


def timestamp() -> str:
    return datetime.datetime.now(datetime.UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
