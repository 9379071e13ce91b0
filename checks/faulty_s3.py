"""An S3 in memory that keeps the manual's promises, and otherwise fails as it is told to. Usage: faulty_s3.py IP PORT

It checks no signature, and notes how each object was written and read.
"""

import json
import random
import socket
import sys
import threading
import time
from collections import Counter
from urllib.parse import parse_qsl, urlparse

from slow_s3 import Handler, SlowS3

SHARE = 0.4
"""Of the requests that a fault spoils."""
SLOW_SECONDS = 0.3
LATE_SECONDS = 6
"""Longer than a leader's lease."""


class FaultyHandler(Handler):
    server: "FaultyS3"
    fault = ""

    def query(self) -> dict[str, str]:
        return dict(parse_qsl(urlparse(self.path).query))

    def body(self) -> bytes:
        body = super().body()
        mode = self.server.mode
        self.fault = mode if mode in ("down", "slow") or random.random() < SHARE else ""
        if self.fault == "slow":
            time.sleep(SLOW_SECONDS)
        elif self.fault == "late" and self.command in ("PUT", "POST", "DELETE"):
            self.connection.shutdown(socket.SHUT_RDWR)
            time.sleep(LATE_SECONDS)
        elif self.fault == "errors":
            self.reply(random.choice([500, 503]))
        if self.fault in ("down", "errors"):
            raise ConnectionError
        return body

    def reply(self, code: int, body: bytes | str = b"", content_range: str | None = None) -> None:
        if self.fault == "torn" and body and self.command != "HEAD":
            whole = body.encode() if isinstance(body, str) else body
            self.wfile.write(b"HTTP/1.1 %d OK\r\nETag: x\r\nContent-Length: %d\r\n" % (code, len(whole)))
            self.wfile.write(
                b"Last-Modified: %s\r\n\r\n%s" % (self.date_time_string().encode(), whole[: len(whole) // 2])
            )
        if self.fault in ("lost-answers", "torn"):
            raise ConnectionError
        if code == 200 and self.command in ("GET", "PUT"):
            self.note()
        super().reply(code, body, content_range)

    def note(self) -> None:
        query, path = self.query(), urlparse(self.path).path.split("/")[3:]
        kind = path[-1].split("-")[0] if path[:2] == ["v1", "results"] else "/".join(path[:-1])
        is_once = "if-none-match" in query.get("X-Amz-SignedHeaders", "")
        with self.server.lock:
            self.server.traffic[self.command, kind, int(query.get("X-Amz-Expires", 0)), is_once] += 1
            self.server.requests.clear()

    def put(self, key: str, body: bytes) -> None:
        if self.server.is_full or self.headers.get("If-None-Match") != "*":
            return super().put(key, body)
        with self.server.lock:
            is_new = key not in self.server.objects
            self.server.objects.setdefault(key, body)
        self.reply(200 if is_new else 412)

    def do_CONTROL(self) -> None:
        server, self.fault = self.server, ""
        verb, _, word = self.path[1:].partition("/")
        answer: object = None
        with server.lock:
            if verb == "mode":
                server.mode, server.is_full = word, word == "full"
            elif verb == "copy":
                server.others[word] = server.objects.copy()
            elif verb == "swap":
                server.objects, server.others[word] = server.others.get(word, {}), server.objects
            elif verb == "spoil":
                if contents := server.objects.get(word):
                    half = len(contents) // 2
                    server.objects[word] = contents[:half] + bytes([contents[half] ^ 1]) + contents[half + 1 :]
            elif verb == "drop":
                answer = list(server.others.pop(word))
            elif verb == "sizes":
                answer = {key: len(contents) for key, contents in server.objects.copy().items()}
            else:
                answer = [[*how, count] for how, count in server.traffic.items()]
                server.traffic.clear()
        self.reply(200, json.dumps(answer))


class FaultyS3(SlowS3):
    def __init__(self, address: tuple[str, int]) -> None:
        self.mode = ""
        self.others: dict[str, dict[str, bytes]] = {}
        self.traffic: Counter[tuple[str, str, int, bool]] = Counter()
        super().__init__(address, FaultyHandler)


if __name__ == "__main__":
    FaultyS3((sys.argv[1], int(sys.argv[2])))
    threading.Event().wait()
