"""For 15 s, sends a heartbeat to the next of eight members every 0.1 to 0.2 s."""

import contextlib
import random
import socket
import sys
import time

beats = socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
beats.bind(("", 7))
while time.monotonic() < 15:
    time.sleep(random.uniform(0.1, 0.2))
    beats.sendto(b"x", (f"10.0.0.{(int(sys.argv[1]) + 1) % 8 + 1}", 7))
    with contextlib.suppress(OSError):
        beats.recv(9)
