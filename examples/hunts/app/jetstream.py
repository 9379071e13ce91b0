"""One client at each NATS server publishes to a stream with three replicas. The servers are the arguments."""

import base64
import itertools
import json
import socket
import sys
from functools import partial
from typing import Any

import workload

from lockstep_guest import wait_for

NO_SUCH_MESSAGE = 10037


class Client:
    """Request and reply in the NATS text protocol, at one server."""

    def __init__(self, server: str) -> None:
        self.server = server
        self.inboxes = (f"_INBOX.{server}.{number}" for number in itertools.count())
        self.link: socket.socket | None = None

    def request(self, subject: str, payload: str = "") -> Any:
        try:
            reply = self.exchange(subject, payload)
        except OSError:
            self.link = None
            raise
        if "error" in reply and reply["error"].get("err_code") != NO_SUCH_MESSAGE:
            raise OSError(reply["error"]["description"])
        return reply

    def exchange(self, subject: str, payload: str) -> Any:
        if not self.link:
            self.link = socket.create_connection((self.server, 4222), timeout=2)
            self.lines = self.link.makefile("rb")
            self.link.sendall(f'CONNECT {{"verbose":false}}\r\nSUB _INBOX.{self.server}.> 1\r\n'.encode())
        inbox = next(self.inboxes)
        self.link.sendall(f"PONG\r\nPUB {subject} {inbox} {len(payload)}\r\n{payload}\r\n".encode())
        while (line := self.lines.readline()).endswith(b"\n"):
            if line.startswith(f"MSG {inbox} ".encode()):
                return json.loads(self.lines.readline())
        raise ConnectionError("the server hung up")

    def read(self) -> set[str]:
        state = self.request("$JS.API.STREAM.INFO.items")["state"]
        numbers = range(max(1, state["first_seq"]), state["last_seq"] + 1)
        replies = (self.request("$JS.API.STREAM.MSG.GET.items", json.dumps({"seq": n})) for n in numbers)
        return {base64.b64decode(reply["message"]["data"]).decode() for reply in replies if "message" in reply}


if __name__ == "__main__":
    clients = [Client(server) for server in sys.argv[1:]]
    stream = json.dumps({"name": "items", "num_replicas": 3})
    wait_for("the stream exists", lambda: clients[0].request("$JS.API.STREAM.CREATE.items", stream), ignoring=OSError)
    workload.run([partial(client.request, "items") for client in clients], clients[0].read)
