"""Does a little of everything that could differ between runs, for five seconds, and prints what it saw.

Its arguments are the members that it talks to.
"""

import contextlib
import hashlib
import os
import random
import resource
import socket
import socketserver
import subprocess
import sys
import threading
import time
from pathlib import Path

PORT = 7000
DIARY = Path("/var/lib/diary")


class Echo(socketserver.StreamRequestHandler):
    def handle(self) -> None:
        with contextlib.suppress(OSError):
            self.wfile.write(hashlib.sha256(self.rfile.read()).hexdigest().encode())


def talk() -> str:
    with socket.create_connection((random.choice(sys.argv[1:]), PORT), timeout=0.3) as link:
        link.sendall(os.urandom(random.choice([10, 3000, 200_000])))
        link.shutdown(socket.SHUT_WR)
        return link.recv(8).decode()


def compute() -> int:
    return sum(number * number for number in range(random.randrange(100_000)))


def write() -> str:
    with DIARY.open("ab") as diary:
        diary.write(os.urandom(random.randrange(9000)))
        if random.random() < 0.3:
            os.fsync(diary.fileno())
    return hashlib.sha256(DIARY.read_bytes()).hexdigest()[:8]


def spawn() -> bytes:
    return subprocess.run("date +%s%N; ls -il /usr/bin/env | cat", shell=True, capture_output=True, check=False).stdout


def measure() -> object:
    return Path("/proc/self/statm").read_text(), resource.getrusage(resource.RUSAGE_SELF), id(object())


def work() -> None:
    while time.monotonic() < 5:
        job = random.choice([talk, talk, talk, compute, write, spawn, measure])
        try:
            seen = job()
        except OSError as error:
            seen = error
        print(time.time_ns(), job.__name__, seen, flush=True)
        time.sleep(random.random() / 2)


socketserver.ThreadingTCPServer.allow_reuse_address = socketserver.ThreadingTCPServer.daemon_threads = True
threading.Thread(target=socketserver.ThreadingTCPServer(("", PORT), Echo).serve_forever, daemon=True).start()
threading.Thread(target=work, daemon=True).start()
work()
