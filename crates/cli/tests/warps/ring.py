"""Wakes in turn with the other members, a second apart, and prints each reading in whole seconds.

With "flush", each wake-up also flushes a file, and prints the readings round the flush in nanoseconds instead.
"""

import os
import sys
import time

index, members, rounds = (int(word) for word in sys.argv[1:4])
for turn in range(1, rounds + 1):
    due = turn * members + index
    time.sleep(due - time.monotonic())
    assert 0 <= time.monotonic() - due < 0.1, f"woke at {time.monotonic()} for {due}"
    if "flush" in sys.argv:
        with open("/tmp/file", "wb", buffering=0) as file:
            file.write(b"x")
            before_ns = time.monotonic_ns()
            os.fsync(file)
            print(before_ns, time.monotonic_ns(), flush=True)
    else:
        print(due, flush=True)
