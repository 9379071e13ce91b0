"""TCP under faults. The same cases run in a cluster and on plain Linux, which is the judge.

In a cluster, the member `server` runs `tcp_faults.py serve` and the member `client` runs
`tcp_faults.py guest CASE...`. On Linux, `tcp_faults.py linux CASE...` gives each case a network
namespace of its own, where nftables drops the packets. `all` and `quick` stand for lists of cases.

Each case prints its outcome and how long it took, and is checked against what Linux 7.3 did.
"""

import errno
import socket
import struct
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

PORT = 7000
BULK = bytes(range(256)) * 65536
Option = tuple[int, int, int | bytes]
KEEP_ALIVE: list[Option] = [
    (socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1),
    (socket.SOL_TCP, socket.TCP_KEEPIDLE, 2),
    (socket.SOL_TCP, socket.TCP_KEEPINTVL, 1),
    (socket.SOL_TCP, socket.TCP_KEEPCNT, 3),
]


def user_timeout(seconds: float) -> Option:
    return socket.SOL_TCP, socket.TCP_USER_TIMEOUT, int(seconds * 1000)


def linger(seconds: int) -> Option:
    return socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, seconds)


def read_all(peer: socket.socket) -> bytes:
    return b"".join(iter(lambda: peer.recv(1 << 20), b""))


def serve_one(peer: socket.socket) -> None:
    """Does what the client's first message names, after a delay."""
    with peer:
        service, delay = peer.recv(100).decode().split()
        peer.sendall(b"!")
        if service == "backlog":
            with socket.create_server(("", 0), backlog=1) as listener:
                peer.sendall(str(listener.getsockname()[1]).encode())
                time.sleep(float(delay))
                for _ in range(3):
                    listener.accept()
            return
        time.sleep(float(delay))
        if service == "reset":
            peer.setsockopt(*linger(0))
        elif service == "check":
            peer.sendall(b"whole" if read_all(peer) == BULK else b"damaged")
        elif service == "echo":
            while data := peer.recv(65536):
                peer.sendall(data)


def serve(listener: socket.socket) -> None:
    def tolerate(peer: socket.socket) -> None:
        # The client judges each case.
        with suppress(OSError, ValueError):
            serve_one(peer)

    while True:
        threading.Thread(target=tolerate, args=(listener.accept()[0],), daemon=True).start()


class Client:
    """One case's connection, its stopwatch and the link."""

    def __init__(self, host: str, set_link: Callable[[bool], object]) -> None:
        self.host = socket.gethostbyname(host)
        self.set_link = set_link
        self.peer = socket.socket()
        self.started = time.monotonic()

    def set(self, *options: Option) -> None:
        for option in options:
            self.peer.setsockopt(*option)

    def open(self, service: str, delay: float = 0) -> None:
        self.peer.connect((self.host, PORT))
        self.started = time.monotonic()
        self.peer.sendall(f"{service} {delay}".encode())
        assert self.peer.recv(1) == b"!"

    def cut(self, heal_after: float | None = None) -> None:
        self.set_link(False)
        self.started = time.monotonic()
        if heal_after is not None:
            threading.Timer(heal_after, self.set_link, [True]).start()

    def echo(self) -> None:
        self.peer.sendall(b"x")
        assert self.peer.recv(1) == b"x"

    def send_bulk(self) -> None:
        self.peer.sendall(BULK)
        self.peer.shutdown(socket.SHUT_WR)
        assert read_all(self.peer) == b"whole"


def connect(client: Client, *options: Option, heal_after: float | None = None) -> None:
    client.set(*options)
    client.cut(heal_after)
    client.peer.connect((client.host, PORT))


def retransmit(client: Client, *options: Option, heal_after: float | None = None) -> None:
    client.set(*options)
    client.open("echo")
    client.cut(heal_after)
    client.echo()


def keep_alive(client: Client, *options: Option) -> None:
    client.open("echo")
    started = client.started
    client.set(*KEEP_ALIVE, *options)
    client.cut()
    client.started = started
    client.peer.recv(1)


def keep_alive_healthy(client: Client) -> None:
    client.set(*KEEP_ALIVE)
    client.open("echo", delay=6)
    client.echo()


def keep_alive_finds_reset(client: Client) -> None:
    client.set(*KEEP_ALIVE)
    client.open("reset", delay=1)
    started = client.started
    client.cut(heal_after=2.3)
    client.started = started
    client.peer.recv(1)


def zero_window(client: Client, delay: float, *options: Option) -> None:
    client.set(*options)
    client.open("check", delay)
    client.send_bulk()


def zero_window_cut(client: Client) -> None:
    client.open("check", delay=5000)
    threading.Timer(1.2, client.set_link, [False]).start()
    client.send_bulk()


def lost_window_update(client: Client) -> None:
    client.open("check", delay=3)
    threading.Timer(2.2, client.set_link, [False]).start()
    threading.Timer(4.5, client.set_link, [True]).start()
    client.send_bulk()


def full_backlog(client: Client) -> None:
    client.open("backlog", delay=2.5)
    address = (client.host, int(client.peer.recv(100)))
    queued = [socket.create_connection(address, timeout=0.9) for _ in range(2)]
    socket.create_connection(address).close()
    for peer in queued:
        peer.close()


def reset(client: Client) -> None:
    client.open("reset", delay=1)
    client.peer.recv(1)


def write_to_closed(client: Client) -> None:
    client.open("close")
    assert client.peer.recv(1) == b""
    client.peer.sendall(b"x")
    time.sleep(1)
    client.peer.sendall(b"x")


def half_close_across_cut(client: Client) -> None:
    client.open("check")
    client.peer.sendall(BULK)
    time.sleep(0.5)
    client.cut(heal_after=2)
    client.peer.shutdown(socket.SHUT_WR)
    assert read_all(client.peer) == b"whole"


def lingering_close(client: Client) -> None:
    client.set(linger(2))
    client.open("echo")
    client.cut()
    client.peer.sendall(b"x")
    client.peer.close()


@dataclass
class Case:
    run: Callable[[Client], None]
    outcome: str
    seconds: float


CASES = {
    "connect_times_out": Case(connect, "ETIMEDOUT", 133.99),
    "connect_syn_count": Case(lambda c: connect(c, (socket.SOL_TCP, socket.TCP_SYNCNT, 2)), "ETIMEDOUT", 7.12),
    "connect_user_timeout": Case(lambda c: connect(c, user_timeout(2.5)), "ETIMEDOUT", 2.53),
    "connect_heals": Case(lambda c: connect(c, heal_after=5.5), "ok", 7.12),
    "data_heals_soon": Case(lambda c: retransmit(c, heal_after=2), "ok", 3.35),
    "data_heals_late": Case(lambda c: retransmit(c, heal_after=60), "ok", 107.36),
    "data_times_out": Case(retransmit, "ETIMEDOUT", 938.87),
    "data_user_timeout": Case(lambda c: retransmit(c, user_timeout(2)), "ETIMEDOUT", 2.42),
    "keep_alive_times_out": Case(keep_alive, "ETIMEDOUT", 5.08),
    "keep_alive_user_timeout": Case(lambda c: keep_alive(c, user_timeout(6.5)), "ETIMEDOUT", 7.12),
    "keep_alive_healthy": Case(keep_alive_healthy, "ok", 6.00),
    "keep_alive_finds_reset": Case(keep_alive_finds_reset, "ECONNRESET", 3.04),
    "zero_window_reopens": Case(lambda c: zero_window(c, 3), "ok", 3.03),
    "zero_window_outlasts_retries": Case(lambda c: zero_window(c, 1000), "ok", 1000.03),
    "zero_window_user_timeout": Case(lambda c: zero_window(c, 60, user_timeout(3)), "ETIMEDOUT", 3.31),
    "zero_window_times_out": Case(zero_window_cut, "ETIMEDOUT", 1067.89),
    "lost_window_update": Case(lost_window_update, "ok", 6.78),
    "full_backlog": Case(full_backlog, "ok", 3.06),
    "reset": Case(reset, "ECONNRESET", 1.00),
    "write_to_closed": Case(write_to_closed, "EPIPE", 1.00),
    "half_close_across_cut": Case(half_close_across_cut, "ok", 3.36),
    "lingering_close": Case(lingering_close, "ok", 2.03),
}


def judge(name: str, client: Client, bounded: bool) -> bool:
    """A loaded host may be late by any amount, so only a cluster's time is `bounded` from above."""
    case, outcome = CASES[name], "ok"
    try:
        case.run(client)
    except OSError as error:
        outcome = errno.errorcode.get(error.errno or 0, repr(error))
    seconds = time.monotonic() - client.started
    right = outcome == case.outcome and seconds >= case.seconds * 0.93
    right &= not bounded or seconds <= case.seconds * 1.07 + 0.2
    sys.stdout.write(
        f"{name} {outcome} {seconds:.2f}" + ("\n" if right else f" WRONG, not {case.outcome}, {case.seconds}\n")
    )
    return right


def set_cluster_link(up: bool) -> None:
    Path("/run/lockstep/fault").write_text("heal = true\n" if up else 'partition = [["client"], ["server"]]\n')


def set_loopback_link(up: bool) -> None:
    drop = "table inet cut { chain input { type filter hook input priority 0; policy drop; }; }"
    subprocess.run(["nft", "delete table inet cut" if up else drop], check=True)


def main(mode: str, *names: str) -> bool:
    if names in (("all",), ("quick",)):
        names = tuple(name for name, case in CASES.items() if names == ("all",) or case.seconds < 10)
    if mode == "serve":
        serve(socket.create_server(("", PORT)))
    if mode == "linux":
        apart = ["unshare", "--map-root-user", "--net", sys.executable, __file__, "namespace"]
        return not any([child.wait() for child in [subprocess.Popen([*apart, name]) for name in names]])
    if mode == "namespace":
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        threading.Thread(target=serve, args=(socket.create_server(("", PORT)),), daemon=True).start()
        return judge(names[0], Client("127.0.0.1", set_loopback_link), bounded=False)
    verdicts = []
    for name in names:
        verdicts.append(judge(name, Client("server", set_cluster_link), bounded=True))
        set_cluster_link(True)
    return all(verdicts)


if __name__ == "__main__":
    sys.exit(0 if main(*sys.argv[1:]) else 1)
