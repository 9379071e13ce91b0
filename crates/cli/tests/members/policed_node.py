"""Plays a Kubernetes node: applies each of /cases.json's rule sets, and prints which probes get an answer."""

import contextlib
import ctypes
import json
import selectors
import socket
import subprocess
import time
from pathlib import Path

KINDS = {"TCP": socket.SOCK_STREAM, "UDP": socket.SOCK_DGRAM}
given = json.loads(Path("/cases.json").read_text())
libc = ctypes.CDLL(None)


def run(script: str) -> None:
    subprocess.run(["sh", "-ec", script], check=True)


def socket_in(pod: int, address: str, protocol: str) -> socket.socket:
    with Path(f"/run/netns/pod{pod}").open() as namespace, Path("/proc/self/ns/net").open() as own:
        assert libc.setns(namespace.fileno(), 0) == 0
        made = socket.socket(socket.AF_INET6 if ":" in address else socket.AF_INET, KINDS[protocol])
        assert libc.setns(own.fileno(), 0) == 0
    made.setblocking(False)
    return made


def answered(probes: list[tuple[int, int, str, str, int]]) -> str:
    """A probe is a sender, a receiver, its address, a protocol and a port. An answer has crossed the node both ways."""
    answers = ["0"] * len(probes)
    with contextlib.ExitStack() as sockets, selectors.DefaultSelector() as selector:
        for pod, address, protocol, port in sorted({(probe[1], probe[2], probe[3], probe[4]) for probe in probes}):
            server = sockets.enter_context(socket_in(pod, address, protocol))
            server.bind((address, port))
            if protocol == "TCP":
                server.listen()
            else:
                selector.register(server, selectors.EVENT_READ)
        for number, (pod, _, address, protocol, port) in enumerate(probes):
            client = sockets.enter_context(socket_in(pod, address, protocol))
            client.connect_ex((address, port))
            if protocol == "UDP":
                client.send(b"?")
            selector.register(client, selectors.EVENT_READ if protocol == "UDP" else selectors.EVENT_WRITE, number)
        while ready := selector.select(0.5):
            for key, _ in ready:
                assert isinstance(key.fileobj, socket.socket)
                if key.data is None:
                    key.fileobj.sendto(*key.fileobj.recvfrom(1))
                else:
                    assert key.fileobj.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR) == 0
                    answers[key.data] = "1"
                    selector.unregister(key.fileobj)
    return "".join(answers)


run("sysctl -qw net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1")
for pod, link in enumerate(given["links"]):
    run(f"""
        ip netns add pod{pod}
        ip link add {link} type veth peer name eth0 netns pod{pod}
        ip address add 10.244.{pod}.1/24 dev {link}
        ip address add fd44:{pod}::1/64 dev {link} nodad
        ip link set {link} up
        ip -n pod{pod} address add 10.244.{pod}.2/24 dev eth0
        ip -n pod{pod} address add fd44:{pod}::2/64 dev eth0 nodad
        ip -n pod{pod} link set eth0 up
        ip -n pod{pod} route add default via 10.244.{pod}.1
        ip -n pod{pod} route add default via fd44:{pod}::1
    """)
for script in given["scripts"]:
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)
    print(answered(given["probes"]), flush=True)
    # The node forgets these connections, whose ports the next ones may get.
    time.sleep(300)
