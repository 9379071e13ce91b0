"""A controller that has stalled, in front of a real farm."""

import select
import socket
import threading
from collections.abc import Iterator

import pytest

from lockstep import Farm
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
