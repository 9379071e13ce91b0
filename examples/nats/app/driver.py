"""Publishes to a JetStream stream, fails its leader for a while, and then reads every acknowledged message back."""

import base64
import itertools
import json
import socket
import time
from typing import Any

from lockstep_guest import branch, fault

SERVERS = ["nats0", "nats1", "nats2"]
FAULT_AT, REPAIR_AT, END_AT = 30, 70, 100


class Client:
    """Request and reply in the NATS text protocol. After any failure it tries the next server."""

    def __init__(self) -> None:
        self.servers = itertools.cycle(SERVERS)
        self.inboxes = (f"_INBOX.{number}" for number in itertools.count())
        self.link: socket.socket | None = None
        self.failures = 0

    def request(self, subject: str, payload: str = "") -> dict[str, Any]:
        give_up = time.monotonic() + 60
        while True:
            try:
                reply = self.attempt(subject, payload)
                if "error" not in reply:
                    return reply
                problem = reply["error"]
            except OSError as error:
                problem = error
            assert time.monotonic() < give_up, f"{subject} failed for a minute: {problem}"
            self.failures += 1
            self.link = None
            time.sleep(0.5)

    def attempt(self, subject: str, payload: str) -> dict[str, Any]:
        if not self.link:
            self.link = socket.create_connection((next(self.servers), 4222), timeout=2)
            self.lines = self.link.makefile("rb")
            self.link.sendall(b'CONNECT {"verbose":false}\r\nSUB _INBOX.* 1\r\n')
        inbox = next(self.inboxes)
        self.link.sendall(f"PUB {subject} {inbox} {len(payload)}\r\n{payload}\r\n".encode())
        for line in self.lines:
            if line.startswith(b"PING"):
                self.link.sendall(b"PONG\r\n")
            elif line.startswith(f"MSG {inbox} ".encode()):
                return dict(json.loads(self.lines.read(int(line.split()[-1]))))
        raise ConnectionError("the server hung up")


def main() -> None:
    client = Client()
    acknowledged: dict[int, str] = {}

    def publish_until(seconds: float) -> None:
        while time.monotonic() < seconds:
            text = f"order {len(acknowledged)}"
            sequence = client.request("orders", text)["seq"]
            assert sequence not in acknowledged, f"sequence {sequence} was given out twice"
            acknowledged[sequence] = text
            time.sleep(0.2)

    def cluster() -> dict[str, Any]:
        return dict(client.request("$JS.API.STREAM.INFO.orders")["cluster"])

    client.request("$JS.API.STREAM.CREATE.orders", json.dumps({"name": "orders", "num_replicas": 3}))
    publish_until(FAULT_AT)

    leader, before, client.failures = cluster()["leader"], len(acknowledged), 0
    restart = branch() == "restart"
    others = [server for server in SERVERS if server != leader]
    if restart:
        fault(kill=leader)
    else:
        fault(partition=[[leader], [*others, "driver"]])
    publish_until(REPAIR_AT)
    assert client.failures > 0, "the fault went unnoticed"
    assert cluster()["leader"] in others and len(acknowledged) > before, "no other server took over"

    if restart:
        fault(restart=leader)
    else:
        fault(heal=True)
    publish_until(END_AT)
    replicas = cluster()["replicas"]
    assert len(replicas) == 2 and all(replica["current"] for replica in replicas), replicas

    for sequence, text in acknowledged.items():
        stored = client.request("$JS.API.STREAM.MSG.GET.orders", json.dumps({"seq": sequence}))["message"]
        assert base64.b64decode(stored["data"]).decode() == text, f"message {sequence} was lost"
    print(f"all {len(acknowledged)} acknowledged messages are there, after {client.failures} retries")


if __name__ == "__main__":
    main()
