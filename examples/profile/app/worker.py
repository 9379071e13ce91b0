"""One of a ring of workers that pass a job round, each waiting on a timer and then computing.

usage: worker.py INDEX WORKERS SECONDS

The waits and bursts are uneven, drawn from a seed that travels with the job. A worker fails if
the job skips a step, arrives before it was sent, or if its own timer fires early.
"""

import hashlib
import random
import socket
import struct
import sys
import time

PORT = 7000
MEAN_BURST_SECONDS = 0.015
MEAN_WAIT_SECONDS = 0.035
# The step, the schedule's seed, when the ring started and when this was sent, and the digest so far.
JOB = struct.Struct("<qqdd32s")


def connect(host: str) -> socket.socket:
    while True:
        try:
            return socket.create_connection((host, PORT))
        except ConnectionRefusedError:
            time.sleep(0.05)


def work(step: int, seed: int, digest: bytes) -> bytes:
    schedule = random.Random(seed + step)
    wait = MEAN_WAIT_SECONDS * schedule.uniform(0.2, 1.8)
    due = time.monotonic() + wait
    time.sleep(wait)
    if time.monotonic() < due:
        sys.exit(f"FAIL: the timer of step {step} fired early")
    due += MEAN_BURST_SECONDS * schedule.uniform(0.2, 1.8)
    while time.monotonic() < due:
        for _ in range(50):
            digest = hashlib.sha256(digest).digest()
    return digest


def main() -> None:
    index, workers, seconds = map(int, sys.argv[1:])
    listener = socket.create_server(("0.0.0.0", PORT))
    onward = connect(f"worker{(index + 1) % workers}")
    incoming = listener.accept()[0].makefile("rb")
    job = JOB.pack(0, random.getrandbits(32), time.time(), 0, b"") if index == 0 else incoming.read(JOB.size)
    done = 0
    while job:
        step, seed, started, sent, digest = JOB.unpack(job)
        if step != index + done * workers or time.time() < sent:
            sys.exit(f"FAIL: step {step} came out of turn, or before it was sent")
        if time.time() - started >= seconds:
            break
        digest = work(step, seed, digest)
        onward.sendall(JOB.pack(step + 1, seed, started, time.time(), digest))
        done += 1
        job = incoming.read(JOB.size)
    expected = seconds / (MEAN_BURST_SECONDS + MEAN_WAIT_SECONDS) / workers
    if not 0.9 * expected - 2 <= done <= 1.1 * expected + 2:
        sys.exit(f"FAIL: {done} steps, where {expected:.0f} were expected")
    print(f"PASS {done} steps")


main()
