"""A controller that has stalled, or is another farm's."""

import contextlib
import select
import socket
import ssl
import subprocess
import threading
from collections.abc import Iterator
from pathlib import Path

import pytest

from lockstep import Farm, LockstepError
from lockstep.connection import Connection


@pytest.fixture
def stalled() -> Iterator[socket.socket]:
    """Like a stopped process, it takes connections and says nothing."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        yield listener


def connect(first: socket.socket, farm: Farm) -> Connection:
    env = farm._connection.env
    return Connection(f"http://127.0.0.1:{first.getsockname()[1]},{env['LOCKSTEP_SERVER']}", env["LOCKSTEP_TOKEN"])


def test_no_request_is_handed_to_it(stalled: socket.socket, lockstep_farm: Farm) -> None:
    connection = connect(stalled, lockstep_farm)
    assert connection.call("PUT", "owners/someone") is None
    while select.select([stalled], [], [], 0)[0]:
        with stalled.accept()[0] as asked:
            assert asked.recv(100).startswith(b"GET /v1/ping")


def test_a_read_that_it_has_taken_goes_to_another(stalled: socket.socket, lockstep_farm: Farm) -> None:
    connection = connect(stalled, lockstep_farm)
    # As if it had stalled just after it was chosen.
    connection._controllers._trusted_until = threading.TIMEOUT_MAX
    assert connection.call("GET", "hosts")
    with stalled.accept()[0] as asked:
        assert asked.recv(100).startswith(b"GET /v1/hosts")


def test_another_farms_certificate_shows_a_wrong_token(stalled: socket.socket, tmp_path: Path) -> None:
    make = "openssl req -x509 -newkey ed25519 -nodes -subj /CN=lockstep.invalid -keyout key -out certificate"
    subprocess.run(make.split(), cwd=tmp_path, check=True)
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(tmp_path / "certificate", tmp_path / "key")

    def serve() -> None:
        while True:
            try:
                caller = stalled.accept()[0]
            except OSError:
                return
            with contextlib.suppress(OSError), tls.wrap_socket(caller, server_side=True):
                pass

    threading.Thread(target=serve, daemon=True).start()
    with Farm(f"https://127.0.0.1:{stalled.getsockname()[1]}", "0123456789abcdef" * 2) as farm:
        assert pytest.raises(LockstepError, farm.hosts).value.kind == "unauthorized"
