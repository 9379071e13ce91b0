"""Sends its date to the members named in its arguments ten times a second, and prints all that happens to it."""

import os
import select
import socket
import sys
import time

PORT = 7000
PERIOD_NS = 100_000_000


def main() -> None:
    with open("/boots", "a") as boots:
        boots.write("x")
    os.sync()
    print("boot", time.time_ns(), time.monotonic_ns(), os.path.getsize("/boots"), flush=True)
    line = socket.socket(type=socket.SOCK_DGRAM)
    line.bind(("", PORT))
    # Half a period off, so that nothing is sent just as a fault comes.
    next_ns = time.monotonic_ns() // PERIOD_NS * PERIOD_NS + PERIOD_NS * 3 // 2
    while True:
        if select.select([line], [], [], max(0, next_ns - time.monotonic_ns()) / 1e9)[0]:
            sender, sent_ns = line.recv(100).decode().split()
            print(f"from-{sender}", sent_ns, time.time_ns(), flush=True)
            continue
        now_ns = time.time_ns()
        for peer in sys.argv[1:]:
            line.sendto(f"{socket.gethostname()} {now_ns}".encode(), (peer, PORT))
        print("sent", now_ns, flush=True)
        while next_ns <= time.monotonic_ns():
            next_ns += PERIOD_NS


main()
