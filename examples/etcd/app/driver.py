"""Writes to etcd through its failures, then checks that every member holds every acknowledged write."""

import argparse
import base64
import http.client
import itertools
import json
import sys
import time
from typing import Any

from lockstep_guest import History, fault, wait_for

WRITE_EVERY_S = 0.5
LONGEST_OUTAGE_S = 30
CATCH_UP_S = 30


class Unavailable(Exception):
    """A request failed. If it was a write, it may or may not have been applied."""


class Member:
    """One etcd member, reached through its JSON gateway."""

    def __init__(self, name: str) -> None:
        self.name = name
        self.connection = http.client.HTTPConnection(name, 2379, timeout=2)

    def call(self, path: str, **request: object) -> Any:
        try:
            self.connection.request("POST", f"/v3/{path}", json.dumps(request).encode())
            response = self.connection.getresponse()
            body = response.read()
        except (OSError, http.client.HTTPException) as error:
            self.connection.close()
            raise Unavailable(f"{self.name}: {error}") from error
        if response.status != 200:
            raise Unavailable(f"{self.name}: status {response.status}")
        return json.loads(body)

    def leads(self) -> bool:
        status = self.call("maintenance/status")
        return bool(status.get("leader") == status["header"]["member_id"])

    def contents(self, *, local: bool = False) -> dict[str, str]:
        """With `local`, what this member itself has stored, without asking the leader."""
        found = self.call("kv/range", key=encode("\0"), range_end=encode("\0"), serializable=local)
        return {decode(pair["key"]): decode(pair["value"]) for pair in found.get("kvs", [])}


def encode(text: str) -> str:
    return base64.b64encode(text.encode()).decode()


def decode(text: str) -> str:
    return base64.b64decode(text).decode()


class Writer:
    """Writes through one member, and moves to the next when that one fails."""

    def __init__(self, members: list[Member]) -> None:
        self.members = itertools.cycle(members)
        self.member = next(self.members)
        self.history = History()
        self.acknowledged: set[str] = set()
        self.last_success = time.monotonic()

    def write_until(self, end: float) -> None:
        while time.monotonic() < end:
            time.sleep(WRITE_EVERY_S)
            self.write(f"key-{len(self.acknowledged)}")

    def write(self, key: str) -> None:
        try:
            self.history.write(key, key, lambda: self.member.call("kv/put", key=encode(key), value=encode(key)))
        except Unavailable as error:
            print("a write failed at", error)
            if time.monotonic() - self.last_success > LONGEST_OUTAGE_S:
                sys.exit(f"no write has succeeded for {LONGEST_OUTAGE_S} s")
            self.member = next(self.members)
            return
        self.acknowledged.add(key)
        self.last_success = time.monotonic()
        if len(self.acknowledged) % 20 == 0:
            print(len(self.acknowledged), "writes acknowledged")


def check(member: Member, writer: Writer) -> None:
    def has_every_write() -> bool:
        return writer.acknowledged <= member.contents(local=True).keys()

    wait_for(f"{member.name} holds every acknowledged write", has_every_write, within=CATCH_UP_S, ignoring=Unavailable)
    writer.history.read_all(member.contents)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--members", type=int, required=True)
    parser.add_argument("--seconds", type=float, required=True, help="how long to write for")
    parser.add_argument("--leader-off", type=float, nargs=2, metavar=("FROM", "TO"), help="power the leader off")
    options = parser.parse_args()

    members = [Member(f"etcd{index}") for index in range(options.members)]
    writer = Writer(members)
    if options.leader_off:
        writer.write_until(options.leader_off[0])
        leader = next(member for member in members if member.leads())
        fault(kill=leader.name)
        writer.write_until(options.leader_off[1])
        fault(restart=leader.name)
    writer.write_until(options.seconds)
    for member in members:
        check(member, writer)
    writer.history.check()
    print(f"all {len(members)} members hold all {len(writer.acknowledged)} acknowledged writes")


if __name__ == "__main__":
    main()
