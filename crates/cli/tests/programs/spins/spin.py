"""Two processes take turns by spinning. It prints the nanoseconds of a hand-over."""

import mmap
import os
import time

TURNS = 60
turn = mmap.mmap(-1, 1)


def take(first: int) -> None:
    for mine in range(first, TURNS, 2):
        while turn[0] != mine:
            pass
        turn[0] = mine + 1


began_ns = time.monotonic_ns()
is_parent = os.fork() != 0
take(is_parent)
if is_parent:
    print((time.monotonic_ns() - began_ns) // TURNS)
