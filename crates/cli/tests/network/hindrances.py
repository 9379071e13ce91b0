"""Resets, refusals, narrow links and lookups. Both members run `hindrances.py NAME`, and the client checks the case."""

import errno
import os
import socket
import subprocess
import sys
import threading
import time
from contextlib import suppress
from pathlib import Path

from cases import IS_SERVER, fails, fault

ECHO, OTHER = 7000, 7001
IP_MTU_DISCOVER, IP_MTU = 10, 14
SIDES = 'partition = [["client"], ["server"]]'


def serve() -> None:
    def echo(peer: socket.socket) -> None:
        try:
            while data := peer.recv(1 << 16):
                peer.sendall(data)
        except ConnectionResetError:
            os.write(1, b"reset\n")

    def listen(port: int) -> None:
        listener = socket.create_server(("::", port), family=socket.AF_INET6, dualstack_ipv6=True)
        while True:
            threading.Thread(target=echo, args=(listener.accept()[0],)).start()

    for port in (ECHO, OTHER):
        threading.Thread(target=listen, args=(port,)).start()
    datagrams = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM)
    datagrams.bind(("::", ECHO))
    while True:
        with suppress(OSError):
            data, sender = datagrams.recvfrom(1 << 16)
            datagrams.sendto(b"%d" % len(data), sender)


def dial(port: int = ECHO, host: str = "server") -> socket.socket:
    return socket.create_connection((host, port), timeout=5)


def aim(host: str = "10.0.0.1") -> socket.socket:
    own = socket.socket(socket.AF_INET6 if ":" in host else socket.AF_INET, socket.SOCK_DGRAM)
    own.settimeout(5)
    own.connect((host, ECHO))
    return own


def echo(peer: socket.socket, size: int = 1) -> None:
    sent, got = os.urandom(size), b""
    peer.sendall(sent)
    while len(got) < size:
        got += peer.recv(size) or sys.exit("it has ended")
    assert got == sent


def ask(own: socket.socket, size: int = 1) -> None:
    own.send(bytes(size))
    assert int(own.recv(9)) == size


def pings() -> bool:
    return subprocess.run(["busybox", "ping", "-c1", "-W1", "server"], check=False).returncode == 0


def a_reset_reaches_idle_connections_of_its_port() -> None:
    listener = socket.create_server(("127.0.0.1", 0))
    inner = socket.create_connection(listener.getsockname())
    hit, spared = dial(), dial(OTHER)
    echo(hit)
    fault(f'reset = "server", port = {ECHO}')
    with fails(errno.ECONNRESET):
        hit.recv(1)
    echo(spared)
    fault('reset = "client"')
    with fails(errno.ECONNRESET):
        spared.recv(1)
    assert inner.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR) == 0
    echo(dial())


def a_partition_of_one_protocol_spares_the_others() -> None:
    fault(f'{SIDES}, protocol = "udp"')
    with fails(None, after=5):
        ask(aim())
    echo(dial())
    fault(f'{SIDES}, protocol = "tcp", replace = true')
    with fails(None, after=5):
        dial()
    ask(aim())
    assert pings()
    fault(f'{SIDES}, protocol = "icmp", replace = true')
    assert not pings()
    echo(dial())


def a_refusal_comes_at_once() -> None:
    busy, idle = dial(), dial()
    echo(busy)
    time.sleep(1)
    fault(f"{SIDES}, refuse = true")
    for host in ("10.0.0.1", "fd00::1"):
        with fails(errno.ECONNREFUSED):
            dial(host=host)
        with fails(errno.ECONNREFUSED):
            ask(aim(host))
    with fails(errno.ECONNRESET):
        echo(busy)
    fault(SIDES)
    with fails(None, after=5):
        dial()
    fault("heal = true")
    echo(idle)


def senders_learn_a_narrow_links_mtu() -> None:
    old = dial()
    echo(old, 50_000)
    fault('link = { from = "client", to = "server", mtu = 1400 }')
    began = time.monotonic()
    for peer, segment in ((old, 1348), (dial(host="fd00::1"), 1328)):
        echo(peer, 50_000)
        assert peer.getsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG) == segment
    assert time.monotonic() - began < 0.1
    assert aim().getsockopt(socket.IPPROTO_IP, IP_MTU) == 1400
    for host in ("10.0.0.1", "fd00::1"):
        ask(aim(host), 1420)
    time.sleep(601)
    own = aim()
    with fails(errno.EMSGSIZE):
        ask(own, 1420)
    ask(own, 1420)


def a_black_hole_stalls_only_what_is_large() -> None:
    fault('link = { from = "client", to = "server", mtu = 1400, black_hole = true }')
    peer, own = dial(), aim()
    echo(peer, 1348)
    ask(own, 1372)
    ask(own, 3000)
    with fails(None, after=5):
        ask(own, 1373)
    own.setsockopt(socket.IPPROTO_IP, IP_MTU_DISCOVER, 0)
    ask(own, 1373)
    with fails(None, after=5):
        echo(peer, 1349)
    fault('link = { from = "client", to = "server" }')
    assert peer.recv(1)


def lookups_are_slow_fail_and_recover() -> None:
    with Path("/etc/hosts").open("a") as hosts:
        hosts.write("10.9.9.9\tmine\n")
    before = Path("/etc/hosts").read_text()
    fault('lookup = { member = "client", delay = "3s" }')
    began = time.monotonic()
    assert [socket.gethostbyname(name) for name in ("mine", "client", "server")] == ["10.9.9.9", "10.0.0.2", "10.0.0.1"]
    assert 3 <= time.monotonic() - began < 3.1
    for error, number, after in (
        ("nxdomain", socket.EAI_NONAME, 0),
        ("servfail", socket.EAI_AGAIN, 0),
        ("timeout", socket.EAI_AGAIN, 10),
    ):
        fault(f'lookup = {{ member = "client", error = "{error}" }}')
        with fails(number, after):
            socket.gethostbyname("server")
    fault('lookup = { member = "client" }')
    assert Path("/etc/hosts").read_text() == before


def a_stale_name_leads_to_the_old_address() -> None:
    fault('lookup = { member = "client", stale = true }')
    fault('readdress = "server"')
    time.sleep(2)
    assert socket.gethostbyname("server") == "10.0.0.1"
    with fails(errno.EHOSTUNREACH, after=3):
        dial()
    fault('lookup = { member = "client" }')
    assert socket.gethostbyaddr(dial().getpeername()[0]) == ("server", [], ["10.0.255.253"])
    fault('readdress = "server"')
    time.sleep(2)
    assert dial().getpeername()[0] == "10.0.255.252"


def a_pods_lookups_at_another_server_meet_the_fault() -> None:
    """The pod asks a server in the member's first namespace, whose every answer has a new address."""
    if sys.argv[2:]:
        own = socket.socket(type=socket.SOCK_DGRAM)
        own.connect(("10.244.0.1", 53))

        def look_up(number: int) -> bytes:
            own.send(bytes([0, number, 1, 0, 0, 1, 0, 0, 0, 0, 0, 0]) + b"\3api\0\0\1\0\1")
            answer = own.recv(99)
            assert answer[1] == number
            return answer

        assert [look_up(number)[-1] for number in (1, 2)] == [1, 2]
        fault('lookup = { member = "client", stale = true, delay = "2s" }')
        began = time.monotonic()
        assert look_up(3)[-1] == 2 and 2 <= time.monotonic() - began < 2.1
        fault('lookup = { member = "client", error = "servfail" }')
        assert look_up(4)[3:8] == bytes([0x82, 0, 1, 0, 0])
        fault('lookup = { member = "client" }')
        assert look_up(5)[-1] == 5
        return

    def answer(own: socket.socket) -> None:
        while True:
            query, sender = own.recvfrom(99)
            record = bytes([0xC0, 12, 0, 1, 0, 1, 0, 0, 0, 5, 0, 4, 10, 96, 0, query[1]])
            own.sendto(query[:2] + bytes([0x81, 0x80, 0, 1, 0, 1, 0, 0, 0, 0]) + query[12:] + record, sender)

    server = socket.socket(type=socket.SOCK_DGRAM)
    server.bind(("", 53))
    threading.Thread(target=answer, args=(server,), daemon=True).start()
    script = """ip netns add pod; ip link add near type veth peer name eth0 netns pod
        ip address add 10.244.0.1/24 dev near; ip link set near up
        ip -n pod address add 10.244.0.2/24 dev eth0; ip -n pod link set eth0 up
        exec ip netns exec pod python3 -B "$@" in-pod"""
    subprocess.run(["sh", "-ec", script, "sh", *sys.argv], check=True)


if __name__ == "__main__":
    serve() if IS_SERVER else globals()[sys.argv[1]]()
