"""A queue that hands jobs to workers, and escalates each time that one falls silent in mid-job.

The escalation at the planted depth gives the job a new token, so the auditor sees it taken twice.
"""

import itertools
import random
import socket
import sys
import time

LADDER = ["dispatching", "retrying", "rerouting", "hedging", "forcing", "adopting", "abandoning"]
PORT = 7000
role, depth, mended = sys.argv[1], int(sys.argv[2]), sys.argv[3] == "true"
udp = socket.socket(type=socket.SOCK_DGRAM)
udp.bind(("", PORT))


def log(text: str) -> None:
    print(f"[{time.monotonic():9.3f}] {text}", flush=True)


def hears(wanted: str, within: float) -> bool:
    deadline = time.monotonic() + within
    while (left := deadline - time.monotonic()) > 0:
        udp.settimeout(left)
        try:
            if udp.recv(99).decode() == wanted:
                return True
        except TimeoutError:
            break
    return False


def queue() -> None:
    requests = itertools.count()
    for job in itertools.count(random.getrandbits(30)):
        level, token = 0, job
        while level < len(LADDER):
            time.sleep(random.uniform(2, 8))
            worker, request = f"node{random.randint(1, 2)}", f"{job} {token} {next(requests)}"
            log(f"{LADDER[level]} job {job} on {worker}")
            udp.sendto(request.encode(), (worker, PORT))
            if not hears(f"taken {request}", 0.05):
                log(f"{worker} is unreachable")
            elif hears(f"done {request}", 0.5):
                log(f"job {job} finished")
                break
            else:
                log(f"{worker} fell silent")
                level += 1
                token += level == depth and not mended


def worker() -> None:
    while True:
        request, sender = udp.recvfrom(99)
        udp.sendto(b"taken " + request, sender)
        udp.sendto(request, ("auditor", PORT))
        log(f"working on {request.split()[0].decode()}")
        time.sleep(0.15)
        udp.sendto(b"done " + request, sender)


def auditor() -> None:
    tokens: dict[bytes, bytes] = {}
    udp.settimeout(5)
    while time.monotonic() < 180:
        try:
            job, token, _ = udp.recv(99).split()
        except TimeoutError:
            continue
        if tokens.setdefault(job, token) != token:
            sys.exit(f"job {job.decode()} was taken under two tokens")


{"node0": queue, "auditor": auditor}.get(role, worker)()
