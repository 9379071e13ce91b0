"""See job.c."""

import statistics
import sys
import time


def job(rounds: int, naps: int) -> int:
    for _ in range(naps):
        time.sleep(0.001)
    began_ns, value = time.monotonic_ns(), 1
    for step in range(rounds):
        value = (value * 31 + step) % 1_000_003
    if naps > 1:
        print(flush=True)
    return time.monotonic_ns() - began_ns


rounds, repeats, naps = map(int, sys.argv[1:])
print(statistics.median_high(job(rounds, naps) for _ in range(repeats)))
