"""Clients of etcd. The arguments are the workload, `puts`, `locks` or `leases`, and then one server for each client."""

import base64
import http.client
import json
import sys
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import partial
from typing import Any

import workload

LEASE_S = 2
HOLD_S = 1
LONG_LEASE_S = 10


def call(server: str, path: str, **request: object) -> Any:
    connection = http.client.HTTPConnection(server, 2379, timeout=5)
    try:
        connection.request("POST", f"/v3/{path}", json.dumps(request).encode())
        response = connection.getresponse()
        if response.status != 200:
            raise OSError(f"status {response.status}")
        return json.loads(response.readline())
    except http.client.HTTPException as error:
        raise OSError(error) from error
    finally:
        connection.close()


def encode(text: str) -> str:
    return base64.b64encode(text.encode()).decode()


def put(server: str, item: str) -> None:
    call(server, "kv/put", key=encode(item))


def keys(server: str) -> set[str]:
    found = call(server, "kv/range", key=encode("\0"), range_end=encode("\0"))
    return {base64.b64decode(pair["key"]).decode() for pair in found.get("kvs", [])}


@contextmanager
def session(server: str) -> Iterator[str]:
    """A lease that is kept alive as etcd's own client does it. Revoking it frees its locks."""
    lease = call(server, "lease/grant", TTL=LEASE_S)["ID"]
    ended = threading.Event()

    def keep_alive() -> None:
        while not ended.wait(LEASE_S / 3):
            with suppress(OSError):
                call(server, "lease/keepalive", ID=lease)

    threading.Thread(target=keep_alive, daemon=True).start()
    try:
        yield lease
    finally:
        ended.set()
        call(server, "lease/revoke", ID=lease)


class Guarded:
    """A set outside etcd, as a file would be, that is read and written back under etcd's lock."""

    def __init__(self) -> None:
        self.items: set[str] = set()

    def add(self, server: str, item: str) -> None:
        with session(server) as lease:
            call(server, "lock/lock", name=encode("items"), lease=lease)
            seen = self.items
            time.sleep(HOLD_S)
            self.items = seen | {item}


def keep_a_lease(servers: list[str]) -> None:
    """Renews one lease through every server. It must not end while the time that a renewal granted still runs."""
    lease = call(servers[0], "lease/grant", TTL=LONG_LEASE_S)["ID"]
    granted_until: list[float] = []

    def renew(server: str) -> None:
        while True:
            with suppress(OSError, KeyError):
                asked = time.monotonic()
                granted_until.append(asked + int(call(server, "lease/keepalive", ID=lease)["result"]["TTL"]))
            time.sleep(1)

    for server in servers:
        threading.Thread(target=renew, args=[server], daemon=True).start()
    while time.monotonic() < workload.CHECK_FROM_S:
        time.sleep(1)
        with suppress(OSError):
            put(servers[0], "tick")
            if call(servers[0], "lease/timetolive", ID=lease).get("TTL") == "-1":
                if (left := max(granted_until) - time.monotonic()) > 0:
                    sys.exit(f"a lease was revoked with {left:.0f} s left")
                return


if __name__ == "__main__":
    kind, *servers = sys.argv[1:]
    if kind == "locks":
        guarded = Guarded()
        workload.run([partial(guarded.add, server) for server in servers], lambda: guarded.items)
    elif kind == "leases":
        time.sleep(5)
        keep_a_lease(servers)
    else:
        workload.run([partial(put, server) for server in servers], partial(keys, servers[0]))
