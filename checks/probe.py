"""The guest: it arms timers, pings its peers and flushes its disk, and prints every reading of its clock.

A line is `KIND NOW_NS ...`, with readings of CLOCK_REALTIME. Like a failure detector, it exits with 1 if a ping went
unanswered for too long, so a fault of the farm that showed in a guest would change the verdict.
"""

import ctypes
import os
import random
import select
import socket
import threading
import time
from collections.abc import Callable

PING_PORT = 7000
PING_BYTES = 40
CLOCK_PORT = 7001
SECOND = 10**9
QUIET_NS = 2 * SECOND  # No pings while peers boot, or once they may have left.
ANSWER_WITHIN_NS = SECOND // 2
TFD_TIMER_ABSTIME = 1

NAME = socket.gethostname()
PEERS = [peer for peer in os.environ["PEERS"].split() if peer != NAME]
STREAMS = os.environ["TRANSPORT"] == "tcp"
END_NS = int(os.environ["SECONDS"]) * SECOND
LONGEST_GAP_NS = int(os.environ["LONGEST_GAP_MS"]) * 10**6

libc = ctypes.CDLL(None)


def say(*words: object) -> None:
    os.write(1, (" ".join(map(str, words)) + "\n").encode())


def gap_ns() -> int:
    """Mostly long gaps, which are skipped, and some so short that they race with packets."""
    return random.randrange(1000, random.choice([300_000, 5_000_000, LONGEST_GAP_NS, LONGEST_GAP_NS]))


def sleep_in_many_ways() -> None:
    never = threading.Event()
    epoll = select.epoll()
    ways: list[Callable[[float], object]] = [time.sleep, never.wait, lambda s: select.select([], [], [], s)]
    ways.append(lambda s: epoll.poll(s - 0.0005))  # It rounds up to a millisecond, a float's error too.
    while True:
        milliseconds = 1 + gap_ns() // 10**6
        began_ns = time.time_ns()
        random.choice(ways)(milliseconds / 1000)
        say("slept", time.time_ns(), began_ns + milliseconds * 10**6)


def tell_the_time() -> None:
    """Answers each line from an outside client with a reading."""
    with socket.create_server(("", CLOCK_PORT)) as server:
        while True:
            with server.accept()[0] as client:
                try:
                    while client.recv(1):
                        client.sendall(b"%d\n" % time.time_ns())
                except OSError:
                    pass


def flush() -> None:
    with open("/flushed", "wb", buffering=0) as file:
        file.write(b"data")
        began_ns = time.time_ns()
        os.fsync(file)
        say("flushed", time.time_ns(), began_ns)


def read_other_clocks() -> None:
    before_ns = time.time_ns()
    since_boot = [time.monotonic_ns(), time.clock_gettime_ns(time.CLOCK_BOOTTIME)]
    with open("/proc/uptime") as uptime, open("/stamped", "w") as stamped:
        since_boot.append(int(float(uptime.read().split()[0]) * SECOND))
        stamped.write("data")
    modified_ns = os.stat("/stamped").st_mtime_ns
    say("clocks", time.time_ns(), before_ns, modified_ns, *since_boot)


def connect(peer: str) -> socket.socket:
    while True:
        try:
            stream = socket.create_connection((peer, PING_PORT))
        except ConnectionRefusedError:
            time.sleep(0.01)
        else:
            stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            return stream


class Pinger:
    """Over TCP, each direction has a connection of its own, so that every acknowledgement travels bare."""

    def __init__(self) -> None:
        if STREAMS:
            with socket.create_server(("", PING_PORT)) as server:
                self.outlets = {peer: connect(peer) for peer in PEERS}
                self.inlets = [server.accept()[0] for _ in PEERS]
        else:
            self.inlets = [socket.socket(socket.AF_INET, socket.SOCK_DGRAM)]
            self.inlets[0].bind(("", PING_PORT))
            self.outlets = dict.fromkeys(PEERS, self.inlets[0])
        self.addresses = {peer: (socket.gethostbyname(peer), PING_PORT) for peer in PEERS}
        self.sent = 0
        self.unanswered: dict[str, int] = {}

    def send(self, peer: str, answers: str = "-") -> str:
        self.sent += 1
        packet = f"{NAME}:{self.sent}"
        before_ns = time.time_ns()
        self.outlets[peer].sendto(f"{packet} {answers}".encode().ljust(PING_BYTES), self.addresses[peer])
        say("sent", time.time_ns(), before_ns, packet, peer)
        return packet

    def ping(self) -> None:
        now_ns = time.time_ns()
        self.unanswered[self.send(random.choice(PEERS))] = now_ns

    def receive(self, inlet: socket.socket) -> None:
        if not (ping := inlet.recv(PING_BYTES)):
            self.inlets.remove(inlet)
            return
        if STREAMS:
            inlet.setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 1)
        packet, answers = ping.decode().split()
        now_ns = time.time_ns()
        say("received", now_ns, packet)
        if answers == "-":
            self.send(packet.split(":")[0], packet)
        elif now_ns - self.unanswered[answers] < ANSWER_WITHIN_NS:
            del self.unanswered[answers]


def main() -> int:
    with open("/payload") as payload:
        say("booted", time.time_ns(), payload.read(), ",".join(name for _, name in socket.if_nameindex()))
    pinger = Pinger()
    # Its slow disk is a fault, which must meet a request for the run to pass.
    flush()
    for job in sleep_in_many_ways, tell_the_time:
        threading.Thread(target=job, daemon=True).start()
    timer = libc.timerfd_create(time.CLOCK_REALTIME, 0)
    while time.monotonic_ns() < END_NS:
        due_ns = time.time_ns() + gap_ns()
        libc.timerfd_settime(timer, TFD_TIMER_ABSTIME, (ctypes.c_long * 4)(0, 0, *divmod(due_ns, SECOND)), None)
        while timer not in (ready := select.select([timer, *pinger.inlets], [], [])[0]):
            pinger.receive(random.choice(ready))
        say("fired", time.time_ns(), due_ns)
        if QUIET_NS < time.monotonic_ns() < END_NS - QUIET_NS:
            pinger.ping()
        if random.random() < 0.1:
            random.choice([flush, read_other_clocks])()
    return 1 if pinger.unanswered else 0


if __name__ == "__main__":
    raise SystemExit(main())
