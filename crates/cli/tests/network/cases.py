"""Network cases that need two members. Both run `cases.py NAME`, and each plays the side that its host name says."""

import errno
import json
import socket
import struct
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from tcp_faults import BULK, KEEP_ALIVE, PORT, read_all

IS_SERVER = socket.gethostname() == "server"


def fault(line: str) -> None:
    Path("/run/lockstep/fault").write_text(line + "\n")


@contextmanager
def fails(number: int | None, after: float = 0) -> Iterator[None]:
    """The block fails with this error, at this time. A socket's own time-out has no number."""
    start = time.monotonic()
    try:
        yield
    except OSError as error:
        took = time.monotonic() - start
        assert error.errno == number and after - 0.5 < took < after + 0.5, f"{error!r} after {took}"
    else:
        raise AssertionError("it did not fail")


def meet(host: str = "server") -> socket.socket:
    if IS_SERVER:
        return socket.create_server(("::", PORT), family=socket.AF_INET6, dualstack_ipv6=True).accept()[0]
    return socket.create_connection((host, PORT))


def keep_alive_finds_a_dead_peer() -> None:
    peer = meet()
    if not IS_SERVER:
        for option in KEEP_ALIVE:
            peer.setsockopt(*option)
        fault('kill = "server"')
    with fails(errno.ETIMEDOUT, after=5):
        peer.recv(1)


def only_a_live_member_refuses() -> None:
    if IS_SERVER:
        time.sleep(1000)
    for host in ("server", "fd00::1", "client", "127.0.0.1", "::1"):
        with fails(errno.ECONNREFUSED):
            socket.create_connection((host, PORT))
    fault('kill = "server"')
    with fails(errno.ETIMEDOUT, after=131):
        socket.create_connection(("server", PORT))


def data_outlives_its_sender() -> None:
    peer = meet()
    if IS_SERVER:
        peer.sendall(BULK[: 2 << 20])
        return
    time.sleep(20)
    assert read_all(peer) == BULK[: 2 << 20]


def data_crosses_a_lossy_link() -> None:
    with meet("fd00::1") as peer:
        if IS_SERVER:
            assert peer.getpeername()[0] == "fd00::2"
            peer.sendall(read_all(peer))
            peer.shutdown(socket.SHUT_WR)
            time.sleep(3000)
        for sender, receiver in (("client", "server"), ("server", "client")):
            fault(f'link = {{ from = "{sender}", to = "{receiver}", latency = "20ms", loss = 0.05 }}')
        peer.sendall(BULK)
        peer.shutdown(socket.SHUT_WR)
        assert read_all(peer) == BULK


def both_ends_close_at_once() -> None:
    def states() -> list[str]:
        tables = (Path("/proc/net", name).read_text().splitlines()[1:] for name in ("tcp", "tcp6"))
        return [line.split()[3] for lines in tables for line in lines]

    peer = meet()
    # The link is slow enough for the FINs to cross.
    time.sleep(10 - time.time() % 5)
    peer.close()
    time.sleep(10)
    assert states() == ["06"], "not in TIME_WAIT"
    time.sleep(3000)
    assert states() == []


def a_restarted_server_resets_old_connections() -> None:
    peer = socket.socket()
    if IS_SERVER:
        # Without SO_REUSEADDR, this fails if anything is left of the last boot.
        peer.bind(("", PORT))
        peer.listen()
        clients = []
        while True:
            clients.append(peer.accept()[0])
            clients[-1].sendall(b"!")
    peer.connect(("server", PORT))
    assert peer.recv(1) == b"!"
    fault('restart = "server"')
    time.sleep(5)
    peer.sendall(b"x")
    with fails(errno.ECONNRESET):
        peer.recv(1)
    assert meet().recv(1) == b"!"


def a_frozen_peer_is_silent_and_then_goes_on() -> None:
    peer = meet()
    while IS_SERVER:
        peer.sendall(peer.recv(1))
    fault('freeze = "server"')
    peer.sendall(b"x")
    peer.settimeout(30)
    with fails(None, after=30):
        peer.recv(9)
    fault('thaw = "server"')
    assert peer.recv(9) == b"x"


def an_ack_to_a_sleeper_counts_from_its_arrival() -> None:
    peer = meet()
    if IS_SERVER:
        read_all(peer)
        return
    # Each acknowledgement arrives during the sleep.
    for _ in range(30):
        peer.sendall(b"x")
        time.sleep(0.18)
    (round_trip_us,) = struct.unpack_from("I", peer.getsockopt(socket.SOL_TCP, socket.TCP_INFO, 72), 68)
    assert round_trip_us < 90_000, round_trip_us


def the_outside_fails_at_once() -> None:
    with fails(socket.EAI_NONAME):
        socket.getaddrinfo("absent.invalid", 80)
    with fails(errno.ENETUNREACH):
        socket.create_connection(("192.0.2.1", 80))
    probe = socket.socket(type=socket.SOCK_DGRAM)
    probe.connect(("192.0.2.1", 53))
    assert probe.getsockname()[0] == socket.gethostbyname(socket.gethostname())


def an_address_that_nobody_holds_is_asked_for() -> None:
    if IS_SERVER:
        time.sleep(1000)
    with fails(errno.EHOSTUNREACH, after=3):
        socket.create_connection(("10.0.0.3", 80))


def members_have_names_in_dns() -> None:
    if IS_SERVER:
        time.sleep(1000)
    Path("/etc/hosts").write_text("")
    assert [entry[4][0] for entry in socket.getaddrinfo("Server", 80, type=socket.SOCK_STREAM)] == ["10.0.0.1"]


def datagrams_reach_everyone() -> None:
    group = "239.1.2.3"
    peer = socket.socket(type=socket.SOCK_DGRAM)
    if IS_SERVER:
        peer.bind(("", PORT))
        peer.setsockopt(socket.SOL_IP, socket.IP_ADD_MEMBERSHIP, socket.inet_aton(group) + struct.pack("I", 0))
        while True:
            peer.sendto(*peer.recvfrom(100))
    peer.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
    peer.sendto(b"nobody joined this group", ("239.9.9.9", PORT))
    for address in ("10.0.0.1", "10.0.255.255", "255.255.255.255", group):
        peer.sendto(address.encode(), (address, PORT))
        assert peer.recvfrom(100) == (address.encode(), ("10.0.0.1", PORT))


def tools_see_the_interfaces() -> None:
    def ip(*words: str) -> list[dict[str, str]]:
        found = json.loads(subprocess.check_output(["ip", "-json", *words]))
        return [each for entry in found for each in entry.get("addr_info", [entry])]

    if IS_SERVER:
        time.sleep(1000)
    assert [entry["local"] for entry in ip("address")] == ["127.0.0.1", "::1", "10.0.0.2", "fd00::2"]
    assert [entry["dst"] for entry in ip("route")] == ["default", "10.0.0.0/16"]
    assert ip("route", "get", "10.0.0.1")[0]["prefsrc"] == "10.0.0.2"
    assert b"inet addr:10.0.0.2" in subprocess.check_output(["busybox", "ifconfig", "eth0"])
    for host in ("server", "fd00::1"):
        subprocess.run(["busybox", "ping", "-c", "2", host], check=True)


if __name__ == "__main__":
    globals()[sys.argv[1]]()
