"""The episode's two clients: `own` holds an ephemeral node, and `drive` causes faults and checks the outcome."""

import socket
import sys
import time
from typing import Any

from kazoo.client import KazooClient  # type: ignore[import-not-found]
from kazoo.handlers.threading import SequentialThreadingHandler  # type: ignore[import-not-found]
from kazoo.retry import KazooRetry  # type: ignore[import-not-found]

from lockstep_guest import branch, fault, wait_for

SERVERS = ["zk0", "zk1", "zk2"]
SESSION_SECONDS = 30
TICK_SECONDS = 2


class Handler(SequentialThreadingHandler):  # type: ignore[misc]
    """Kazoo waits a whole session for a silent server to accept, so dialling a dead one can cost it the session."""

    def create_connection(self, *args: Any, **options: Any) -> Any:
        return super().create_connection(*args, **options | {"timeout": TICK_SECONDS})


def connect(servers: list[str]) -> KazooClient:
    retry = KazooRetry(max_tries=-1, max_delay=1)
    client = KazooClient(
        ",".join(servers), timeout=SESSION_SECONDS, handler=Handler(), connection_retry=retry, command_retry=retry
    )
    client.start(timeout=120)
    return client


def has_mode(server: str, mode: str) -> bool:
    try:
        with socket.create_connection((server, 2181), timeout=1) as connection:
            connection.sendall(b"srvr")
            return f"Mode: {mode}" in connection.makefile().read()
    except OSError:
        return False


def leader_among(servers: list[str]) -> str:
    return wait_for("a leader", lambda: next((server for server in servers if has_mode(server, "leader")), None))


def write(client: KazooClient, keys: range) -> None:
    for key in keys:
        client.retry(client.ensure_path, f"/keys/{key}")


def lose_leader(client: KazooClient, session: int) -> None:
    leader = leader_among(SERVERS)
    fault(kill=leader)
    leader_among([server for server in SERVERS if server != leader])
    write(client, range(50, 100))
    fault(restart=leader)
    wait_for("the old leader follows", lambda: has_mode(leader, "follower"))
    rejoined = connect([leader])
    rejoined.sync("/keys")
    assert sorted(map(int, rejoined.get_children("/keys"))) == list(range(100)), "an acknowledged write was lost"
    assert rejoined.exists("/owner").ephemeralOwner == session, "a live session did not survive the election"


def expire_session(client: KazooClient, session: int) -> None:
    fault(partition=[["owner"], SERVERS])
    cut = time.monotonic()
    wait_for("the ephemeral node is gone", lambda: not client.exists("/owner"), every=0.25)
    lasted = time.monotonic() - cut
    # The owner was last heard at most a second before the network partition, and expiry is rounded up to a tick.
    assert SESSION_SECONDS - 2 <= lasted <= SESSION_SECONDS + 2 * TICK_SECONDS, f"the session lasted {lasted} s"
    fault(heal=True)
    assert wait_for("the owner is back", lambda: client.exists("/owner")).ephemeralOwner != session


def drive() -> None:
    client = connect(SERVERS)
    write(client, range(50))
    session = wait_for("the owner's node", lambda: client.retry(client.exists, "/owner")).ephemeralOwner
    name = wait_for("the fork", branch)
    {"leader-loss": lose_leader, "session-expiry": expire_session}[name](client, session)
    print("ok")


def own() -> None:
    client = connect(SERVERS)
    while True:
        client.retry(lambda: client.exists("/owner") or client.create("/owner", ephemeral=True))
        time.sleep(1)


if __name__ == "__main__":
    {"own": own, "drive": drive}[sys.argv[1]]()
