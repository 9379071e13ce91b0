"""The guest of the episodes in `features.py`. Its first argument names its part, and it prints all that it sees."""

import contextlib
import hashlib
import os
import random
import socket
import sys
import time
from pathlib import Path

PORT = 7000


def say(*words: object) -> None:
    os.write(1, (" ".join(map(str, words)) + "\n").encode())


def candidate() -> None:
    """It claims the lead at random times, so only the run's own output says who leads."""
    say("booted")
    while True:
        time.sleep(random.SystemRandom().uniform(0.1, 0.9))
        say("leads")


def server() -> None:
    """Keeps a set on its disk, for one client at a time. It answers each line with all of the set."""
    say("booted")
    with open("/set", "a+b", buffering=0) as items, socket.create_server(("", PORT)) as listener:
        os.sync()
        while True:
            with contextlib.suppress(OSError), listener.accept()[0] as stream:
                for line in stream.makefile("rb"):
                    items.write(line.strip() and line)
                    if line.strip() and os.environ.get("FLUSH") == "yes":
                        os.fsync(items.fileno())
                    stream.sendall(b" ".join(Path("/set").read_bytes().split()) + b"\n")


def resolver() -> None:
    for _ in range(60):
        time.sleep(0.1)
        try:
            say("found", socket.gethostbyname("server"))
        except socket.gaierror:
            say("found nothing")


def idler() -> None:
    """Keeps an idle connection open."""
    time.sleep(0.5)
    while True:
        with socket.create_connection(("server", PORT)) as stream:
            say("connected")
            try:
                stream.recv(1)
            except ConnectionResetError:
                say("reset")


def adder() -> None:
    """Records a history, and prints the same facts for the rule that judges Lockstep's checker."""
    sys.path.append("/run/lockstep")
    history = __import__("lockstep_guest").History("items", model="set")

    def ask(text: str) -> list[int]:
        with socket.create_connection(("server", PORT), timeout=0.5) as stream:
            stream.sendall(f"{text}\n".encode())
            if not (answer := stream.makefile().readline()):
                raise ConnectionError
            return [int(word) for word in answer.split()]

    def add(item: int) -> None:
        with contextlib.suppress(OSError):
            history.perform("add", item, lambda: ask(str(item)) and None)
            say("added", item)

    for item in range(1, 41):
        time.sleep(0.1)
        say("adding", item)
        add(item)
    say("read", *history.perform("read", None, lambda: ask("")))


def chain() -> None:
    """Each line depends on the one before, on its disk and on new random bytes, so a lost or repeated stretch shows."""
    link = Path("/link")
    link.write_text("")
    for number in range(int(sys.argv[2])):
        time.sleep(0.25)
        salt = os.urandom(4).hex()
        link.write_text(hashlib.sha256((link.read_text() + salt).encode()).hexdigest()[:16])
        say(number, salt, link.read_text())


if __name__ == "__main__":
    {part.__name__: part for part in (candidate, server, resolver, idler, adder, chain)}[sys.argv[1]]()
