"""Builds up every kind of state before a fork at 20 s, and checks in each copy that it goes on as if unforked."""

import fcntl
import mmap
import os
import signal
import socket
import sys
import threading
import time
from pathlib import Path


def sleep_until(seconds: float) -> None:
    time.sleep(max(0, seconds - time.monotonic()))


def identity() -> tuple[int, str]:
    return os.getpid(), Path("/proc/self/stat").read_text().split()[21]


def echo() -> None:
    connection, _ = socket.create_server(("", 7000)).accept()
    while data := connection.recv(100):
        connection.sendall(data)


def main() -> None:
    known_as = identity()
    pipe_out, pipe_in = os.pipe()
    os.write(pipe_in, b"unread pipe;")
    near, far = socket.socketpair()
    far.sendall(b"unread socket")
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
    os.kill(os.getpid(), signal.SIGUSR1)
    shared = mmap.mmap(-1, 4096)
    shared.write(b"shared;")
    file = os.open("/half", os.O_RDWR | os.O_CREAT)
    os.write(file, b"first half;".ljust(100, b"."))
    fcntl.flock(file, fcntl.LOCK_EX)
    view = mmap.mmap(file, 100)
    if (child := os.fork()) == 0:
        sleep_until(22)
        name = Path("/run/lockstep/branch").read_bytes().strip()
        shared.seek(shared.find(b"\0", 0))
        shared.write(name)
        os.write(pipe_in, name)
        os._exit(7)
    woke: list[float] = []
    timer = threading.Timer(25 - time.monotonic(), lambda: woke.append(time.monotonic()))
    timer.start()
    sleep_until(10)
    connection = socket.create_connection(("echo", 7000))
    print("before the fork", flush=True)
    # The link takes 100 ms, so this is on its way at the fork.
    sleep_until(19.95)
    connection.sendall(b"on its way")

    sleep_until(21)
    name = Path("/run/lockstep/branch").read_bytes().strip()
    print("random", os.urandom(16).hex())
    os.pwrite(file, name, view.find(b"."))
    assert connection.recv(100) == b"on its way"
    assert os.waitpid(child, 0) == (child, 7 << 8)
    timer.join()
    assert 25 <= woke[0] < 25.5, woke
    assert identity() == known_as
    assert os.read(pipe_out, 100) == b"unread pipe;" + name
    assert near.recv(100) == b"unread socket"
    assert signal.sigpending() == {signal.SIGUSR1}
    assert shared[:].rstrip(b"\0") == b"shared;" + name
    assert view[:].rstrip(b".") == Path("/half").read_bytes().rstrip(b".") == b"first half;" + name
    print("whole in", name.decode())


echo() if sys.argv[1:] == ["echo"] else main()
