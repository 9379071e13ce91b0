"""Exercises an etcd cluster in which one member goes away and comes back.

Once a second it writes a key through one member, reads it through the next,
and renews a lease. It exits 0 if no read was stale, the lease survived, 95% of
the rounds worked, a member was seen down, and all serve the last value.
"""

import argparse
import base64
import http.client
import json
import sys
import time
from typing import Any

FAILURES = (OSError, ValueError, KeyError, http.client.HTTPException)


def b64(text: str) -> str:
    return base64.b64encode(text.encode()).decode()


class Member:
    """One kept-alive connection to a member's JSON gateway."""

    def __init__(self, host: str) -> None:
        self.host = host
        self.conn = http.client.HTTPConnection(host, 2379, timeout=2)
        self.retry_at = 0.0

    def call(self, path: str, **body: object) -> Any:
        try:
            self.conn.request("POST", "/v3/" + path, json.dumps(body).encode())
            reply = self.conn.getresponse()
            text = reply.read()
            if reply.status != 200:
                raise ValueError(text.decode())
            return json.loads(text.splitlines()[0])
        except FAILURES:
            self.conn.close()
            self.retry_at = time.monotonic() + 10
            raise

    def get(self, key: str) -> str | None:
        found = self.call("kv/range", key=b64(key)).get("kvs")
        return base64.b64decode(found[0]["value"]).decode() if found else None


def take_lease(members: list[Member]) -> Any:
    deadline = time.monotonic() + 30
    while True:
        try:
            for member in members:
                member.get("held")
                member.retry_at = 0.0
            lease = members[0].call("lease/grant", TTL=30)["ID"]
            members[0].call("kv/put", key=b64("held"), value=b64("yes"), lease=lease)
            return lease
        except FAILURES as error:
            if time.monotonic() > deadline:
                sys.exit(f"FAIL: the cluster did not start: {error!r}")
            time.sleep(0.5)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("hosts", nargs="+")
    parser.add_argument("--seconds", type=float, default=540)
    parser.add_argument("--no-fault", action="store_true", help="expect no outage")
    args = parser.parse_args()

    end = time.monotonic() + args.seconds
    members = [Member(host) for host in args.hosts]
    lease = take_lease(members)
    rounds = good = stale = 0
    seen_down = set()

    while time.monotonic() < end:
        began = time.monotonic()
        rounds += 1
        usable = [m for m in members if m.retry_at <= began] or members
        writer, reader = (usable[(rounds + i) % len(usable)] for i in (0, 1))
        asked = writer
        try:
            writer.call("kv/put", key=b64("round"), value=b64(str(rounds)))
            writer.call("lease/keepalive", ID=lease)["result"]
            asked = reader
            stale += reader.get("round") != str(rounds)
            good += 1
        except FAILURES as error:
            seen_down.add(asked.host)
            print(f"round {rounds}: {asked.host}: {error!r}")
        time.sleep(max(0, min(began + 1, end) - time.monotonic()))

    members[0].call("kv/put", key=b64("last"), value=b64(str(rounds)))
    checks = {
        "no stale read": stale == 0,
        "95% of rounds worked": good >= 0.95 * rounds,
        "outage seen": args.no_fault or bool(seen_down),
        "lease survived": members[0].get("held") == "yes",
        "all members caught up": all(m.get("last") == str(rounds) for m in members),
    }
    failed = [name for name, held in checks.items() if not held]
    print("FAIL" if failed else "PASS", f"{good}/{rounds} rounds", sorted(seen_down), failed)
    return 1 if failed else 0


if __name__ == "__main__":
    sys.exit(main())
