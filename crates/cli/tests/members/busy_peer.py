"""Does all that any fault could meet, with the members that are named, and at the end says whether all works again."""

import mmap
import os
import socket
import sys
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

PEERS, PORT, SIZE = [name for name in sys.argv[1:] if name != socket.gethostname()], 7000, 3000
connections: dict[str, socket.socket] = {}
worked: dict[str, float] = {}


def serve(peer: socket.socket) -> None:
    with suppress(OSError), peer:
        while data := peer.recv(SIZE):
            peer.sendall(data)


def listen() -> None:
    listener = socket.create_server(("", PORT))
    while True:
        with suppress(OSError):
            threading.Thread(target=serve, args=(listener.accept()[0],)).start()


def answer_datagrams() -> None:
    own = socket.socket(type=socket.SOCK_DGRAM)
    own.bind(("", PORT))
    while True:
        with suppress(OSError):
            own.sendto(*own.recvfrom(9))


def talk(name: str) -> None:
    peer = connections.pop(name, None) or socket.create_connection((name, PORT), timeout=1)
    peer.sendall(bytes(SIZE))
    left = SIZE
    while left:
        left -= len(peer.recv(left) or socket.socket().recv(1))
    connections[name] = peer


def ask(name: str) -> None:
    with socket.socket(type=socket.SOCK_DGRAM) as own:
        own.settimeout(1)
        own.sendto(b"?", (name, PORT))
        own.recv(9)


def store(_: str) -> None:
    os.makedirs("/data", exist_ok=True)
    with open("/data/log", "ab", buffering=0) as log:
        log.write(b"x" * 4096)
        os.fsync(log.fileno())
    with open(os.open("/data/log", os.O_DIRECT), "rb", buffering=0) as log:
        log.readinto(mmap.mmap(-1, 4096))


def repeat(work: Callable[[str], None], name: str) -> None:
    """It notes when it last worked at full speed."""
    key = f"{work.__name__} {name}"
    while True:
        worked.setdefault(key, -99)
        began = time.monotonic()
        with suppress(OSError):
            work(name)
            if time.monotonic() - began < 0.01:
                worked[key] = began
        time.sleep(0.5)


for server in (listen, answer_datagrams):
    threading.Thread(target=server).start()
for work, name in [(store, "disk"), *((work, name) for work in (talk, ask) for name in PEERS)]:
    threading.Thread(target=repeat, args=(work, name)).start()
while True:
    time.sleep(5)
    broken = [key for key, at in worked.items() if at < time.monotonic() - 2]
    print("broken:", *broken, *["hosts"] * ("#" in Path("/etc/hosts").read_text()), flush=True)
