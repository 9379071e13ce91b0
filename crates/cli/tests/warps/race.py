"""Sends stamped datagrams between timers 10 s apart, and fails if one comes early or late.

A warp that passed a datagram would make it late by over a second, since members' timers are that far apart.
"""

import random
import select
import socket
import struct
import sys
import time

MEMBERS = 8
PERIOD_NS = 10_000_000_000
# Well above the bound on lag and a turn's lease together.
LATE_NS = 100_000_000
HOPS = 3
DATAGRAM = struct.Struct("qi")

index, rounds = int(sys.argv[1]), int(sys.argv[2])
dice = random.Random(index)
port = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
port.bind(("0.0.0.0", 7000))
sent = received = 0


def send(hops_left: int) -> None:
    global sent
    peer = (index + dice.randrange(1, MEMBERS)) % MEMBERS
    port.sendto(DATAGRAM.pack(time.time_ns(), hops_left), (f"10.0.0.{peer + 1}", 7000))
    sent += 1


def serve_until(deadline_ns: int) -> None:
    global received
    while (left_ns := deadline_ns - time.monotonic_ns()) > 0:
        if select.select([port], [], [], left_ns / 1e9)[0]:
            stamp_ns, hops_left = DATAGRAM.unpack(port.recv(64))
            age_ns = time.time_ns() - stamp_ns
            assert 0 <= age_ns < LATE_NS, f"a datagram was {age_ns} ns old"
            received += 1
            if hops_left:
                send(hops_left - 1)
    assert -left_ns < LATE_NS, f"a timer was {-left_ns} ns late"


for turn in range(1, rounds + 1):
    serve_until(turn * PERIOD_NS + index * PERIOD_NS // MEMBERS)
    send(dice.randrange(HOPS))
serve_until((rounds + 2) * PERIOD_NS)
print(sent, received)
