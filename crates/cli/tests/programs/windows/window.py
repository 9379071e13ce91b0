"""Two workers read a balance, compute for some 30 microseconds, and write it back. It prints the updates lost.

usage: window.py threads|processes
"""

import mmap
import multiprocessing
import sys
import threading
import time

ROUNDS = 3000
balance = memoryview(mmap.mmap(-1, 8)).cast("q")


def deposit() -> None:
    for _ in range(ROUNDS):
        old = balance[0]
        for _ in range(2000):
            pass
        balance[0] = old + 1
        time.monotonic()


worker = threading.Thread if sys.argv[1] == "threads" else multiprocessing.get_context("fork").Process
other = worker(target=deposit)
other.start()
deposit()
other.join()
print(2 * ROUNDS - balance[0])
