"""Exercises Redis under Sentinel while the first master is lost for good.

Once a second it asks a sentinel for the master and increments a counter there.
It exits 0 if the master changed, writes came back, at most one acknowledged
write was lost, the sentinels agree, and a replica follows.
"""

import argparse
import socket
import sys
import time
from typing import Any, BinaryIO

GROUP = "main"
FAILURES = (OSError, ValueError)
Address = tuple[str, int]
connections: dict[Address, tuple[socket.socket, BinaryIO]] = {}


def read_reply(stream: BinaryIO) -> Any:
    line = stream.readline()
    kind, rest = line[:1], line[1:].strip().decode()
    if kind == b"+":
        return rest
    if kind == b":":
        return int(rest)
    if kind == b"$":
        return None if rest == "-1" else stream.read(int(rest) + 2)[:-2].decode()
    if kind == b"*":
        return [read_reply(stream) for _ in range(int(rest))]
    raise ValueError(rest or "connection closed")


def call(address: Address, *words: str) -> Any:
    """Sends one inline command over a kept-alive connection."""
    if address not in connections:
        sock = socket.create_connection(address, timeout=2)
        connections[address] = sock, sock.makefile("rb")
    sock, stream = connections[address]
    try:
        sock.sendall(" ".join(words).encode() + b"\r\n")
        return read_reply(stream)
    except FAILURES:
        del connections[address]
        stream.close()
        sock.close()
        raise


def master_by(sentinel: str) -> Address:
    host, port = call((sentinel, 26379), "SENTINEL", "get-master-addr-by-name", GROUP)
    return host, int(port)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sentinels", nargs="+")
    parser.add_argument("--seconds", type=float, default=540)
    args = parser.parse_args()

    key = "counter:" + socket.gethostname()
    last_write = time.monotonic()
    end = last_write + args.seconds
    masters = []
    rounds = acked = value = 0
    longest_gap = 0.0

    while time.monotonic() < end:
        began = time.monotonic()
        rounds += 1
        try:
            master = master_by(args.sentinels[rounds % len(args.sentinels)])
            value = call(master, "INCR", key)
            acked += 1
            longest_gap = max(longest_gap, time.monotonic() - last_write)
            last_write = time.monotonic()
            if master not in masters:
                masters.append(master)
                print(f"round {rounds}: master is {master[0]}")
        except FAILURES as error:
            print(f"round {rounds}: {error!r}")
        time.sleep(max(0, min(began + 1, end) - time.monotonic()))

    checks = {
        "master changed once": len(masters) == 2,
        "writes came back": end - last_write < 5,
        "writes kept": value >= acked - 1,
        "sentinels agree": all([master_by(s)] == masters[-1:] for s in args.sentinels),
        "a replica follows": bool(masters) and call(masters[-1], "WAIT", "1", "1000") >= 1,
    }
    failed = [name for name, held in checks.items() if not held]
    print("FAIL" if failed else "PASS", f"{acked}/{rounds} rounds, gap {longest_gap:.0f} s", failed)
    return 1 if failed else 0


if __name__ == "__main__":
    sys.exit(main())
