"""Reaches a farm through its HTTP API and its command line, with nothing but the standard library."""

import contextlib
import copy
import http.client
import json
import os
import random
import socket
import ssl
import subprocess
import time
from collections.abc import Callable
from typing import TypeVar
from urllib.parse import urlsplit

from history import Json

T = TypeVar("T")

CONNECT_SECONDS = 2
REPLY_SECONDS = 45
PATIENCE_SECONDS = 240
"""Faults may cost time. What takes longer than this counts as lost."""
UNANSWERED = "no controller has answered yet"


class Failed(Exception):
    """A request was refused, or got no answer and may or may not have taken effect."""

    @property
    def status(self) -> str:
        return str(self).partition(":")[0]


class Refused(Failed):
    """The farm has no such thing, or a node failed to do it. Unlike a 503, that is an answer."""


def persist(attempt: Callable[[], T], refusals: bool = True) -> T:
    """Repeats a request that is safe to repeat. Without `refusals`, only while it gets no answer."""
    deadline = time.monotonic() + PATIENCE_SECONDS
    while True:
        try:
            return attempt()
        except Failed as error:
            if time.monotonic() > deadline or (isinstance(error, Refused) and not refusals):
                raise
            time.sleep(0.3)


class Client:
    def __init__(self, binary: str, servers: list[str], token: str) -> None:
        self.binary = binary
        self.servers = servers
        self.token = token
        self.headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        self.tls = ssl.create_default_context(cadata=self.command("controller", "--print-ca"))

    def only(self, *servers: str) -> "Client":
        other = copy.copy(self)
        other.servers = list(servers)
        return other

    def with_token(self, token: str) -> "Client":
        return Client(self.binary, self.servers, token)

    def spawn(self, *arguments: str) -> subprocess.Popen[str]:
        servers = ",".join(random.sample(self.servers, len(self.servers)))
        return subprocess.Popen(
            [self.binary, *arguments],
            env=os.environ | {"LOCKSTEP_SERVER": servers, "LOCKSTEP_TOKEN": self.token},
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        )

    def command(self, *arguments: str, seconds: float = REPLY_SECONDS, codes: tuple[int, ...] = (0,)) -> str:
        return self._run(arguments, seconds, codes)[1]

    def _run(self, arguments: tuple[str, ...], seconds: float, codes: tuple[int, ...]) -> tuple[int, str, str]:
        with self.spawn(*arguments) as process:
            try:
                output, errors = process.communicate(timeout=seconds)
            except subprocess.TimeoutExpired:
                process.kill()
                raise Failed(f"no answer: lockstep {arguments[0]}") from None
        if process.returncode not in codes or (process.returncode and UNANSWERED in errors):
            raise Failed(f"exit {process.returncode}: {errors.strip()}")
        return process.returncode, output, errors

    def outlasting_command(self, *arguments: str, codes: tuple[int, ...]) -> str:
        return self.outlasting_run(*arguments, codes=codes)[1]

    def outlasting_run(self, *arguments: str, codes: tuple[int, ...]) -> tuple[int, str, str]:
        """Once the farm has answered it, a command has to get through faults by itself. Until then, it takes an outage
        for a wrong address, and only that is tried again. Gives its exit code, output and errors."""
        deadline = time.monotonic() + PATIENCE_SECONDS
        while True:
            try:
                return self._run(arguments, PATIENCE_SECONDS, codes)
            except Failed as error:
                if UNANSWERED not in str(error) or time.monotonic() > deadline:
                    raise
                time.sleep(0.3)

    def call(self, method: str, path: str, body: Json = None) -> Json:
        return json.loads(self._request(method, path, body) or "null")

    def get(self, path: str) -> bytes:
        return self._request("GET", path, None)

    def status(self, method: str, path: str, body: Json = None) -> str:
        try:
            self._request(method, path, body)
        except Failed as error:
            return error.status
        return "200"

    def answer(self, method: str, path: str, body: Json = None) -> str:
        """The first status that no outage explains."""

        def attempt() -> str:
            if (status := self.status(method, path, body)) in ("503", "507", "no answer"):
                raise Failed(f"{status}: {method} {path}")
            return status

        return persist(attempt)

    def readiness(self) -> str:
        """What `/readyz` says, if it answers at once."""
        try:
            with contextlib.closing(self.connect()) as connection:
                connection.sock.settimeout(CONNECT_SECONDS)
                connection.request("GET", "/readyz")
                return connection.getresponse().read().decode().strip()
        except (Failed, OSError, http.client.HTTPException):
            return "no answer"

    def lines(self, path: str, connection: http.client.HTTPConnection | None = None) -> list[Json]:
        return [json.loads(line) for line in self._request("GET", path, None, connection).splitlines() if line]

    def hang_up(self, path: str, body: Json, after_seconds: float) -> None:
        """Posts, and leaves without reading the answer."""
        with contextlib.closing(self.connect()) as connection, contextlib.suppress(OSError):
            connection.request("POST", "/v1" + path, json.dumps(body), self.headers)
            time.sleep(after_seconds)

    def delete(self, path: str) -> None:
        def attempt() -> None:
            try:
                self.call("DELETE", path)
            except Failed as error:
                if not str(error).startswith("404"):
                    raise

        persist(attempt)

    def _request(
        self, method: str, path: str, body: Json, connection: http.client.HTTPConnection | None = None
    ) -> bytes:
        connection = connection or self.connect()
        try:
            connection.request(method, "/v1" + path, None if body is None else json.dumps(body), self.headers)
            response = connection.getresponse()
            data = response.read()
        except (OSError, http.client.HTTPException) as error:
            raise Failed(f"no answer: {type(error).__name__}") from None
        finally:
            connection.close()
        if response.status >= 300:
            raise (Refused if response.status in (404, 500) else Failed)(f"{response.status}: {data.decode()}")
        return data

    def connect(self) -> http.client.HTTPConnection:
        for server in random.sample(self.servers, len(self.servers)):
            url = urlsplit(server)
            connection = http.client.HTTPConnection(url.netloc)
            try:
                stream = socket.create_connection((connection.host, connection.port), CONNECT_SECONDS)
                stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                if url.scheme == "https":
                    stream = self.tls.wrap_socket(stream, server_hostname="lockstep.invalid")
            except OSError:
                continue
            stream.settimeout(REPLY_SECONDS)
            connection.sock = stream
            return connection
        raise Failed("no answer: no controller accepts connections")
