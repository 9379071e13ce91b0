"""The two ways to the farm: its HTTP API, and the ``lockstep`` program for files and byte streams."""

import contextlib
import ipaddress
import itertools
import json
import logging
import os
import secrets
import socket
import ssl
import sys
import threading
import time
import urllib.request
import weakref
from collections.abc import Callable, Iterator, Sequence
from typing import Any, TypeVar

import httpx

from . import commands
from .commands import background
from .controllers import FARMS_NAME, OUT_OF_REACH, PING_GAP_S, REQUEST, Controllers
from .errors import LockstepError
from .watch import Watches

T = TypeVar("T")

# The farm removes a process's clusters this long after it last heard from it.
OWNER_LEASE_S = 30.0
# The farm refuses an order that has this header from a ping, if its cluster has had another since.
TRY = "lockstep-try"
MOMENT = "Lockstep-Moment"
ORDERS = ("/pause", "/resume", "/faults")
# One that is overtaken this often races with other clients, and then takes whatever turn its leader gives it.
# After as many refusals again its pings must be stale, as from a cache, and it names no moment.
MOST_OVERTAKINGS = 3
# The farm removes the clusters of a request that has this header, unless their client then claims them.
CLAIM = "Lockstep-Claim"
# The requests by `POST` that are safe to repeat, as all by other methods are.
# A hold whose answer was lost runs out by itself.
REPEATABLE = ("/pause", "/resume", "/holds")
# Such a request is given up only after this long in which no leader has answered.
FAILOVER_PATIENCE_S = 60.0
# One that is no wait for a cluster is also given up once it has failed for this long, with a leader all the while.
LONGEST_FAILURE_S = 600.0
# A shorter wait is no news, since a change of leader takes some seconds.
NOTABLE_WAIT_S = 10.0
# How the answer begins while a cluster waits for a lost host. What must not happen twice has then not happened.
SILENT_HOST = "the farm does not hear host"
RETRY_GAP_S = 0.2
# Only probes tell a reply that takes long from a connection whose end was lost on the way.
KEEP_ALIVE = [
    (socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1),
    (socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 5),
    (socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 5),
    (socket.IPPROTO_TCP, socket.TCP_KEEPCNT, 6),
]


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


class Connection:
    def __init__(self, server: str, token: str) -> None:
        self._variables = {"LOCKSTEP_SERVER": server, "LOCKSTEP_TOKEN": token}
        # Until the farm has answered, a failure is more likely a wrong address than an outage.
        self._has_answered = False
        self._servers = servers = [url.strip().rstrip("/") for url in server.split(",")]
        self._trust = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        plain = [url for url in map(httpx.URL, servers) if url.scheme != "https"]
        for url in plain:
            if not _is_loopback(url.host):
                raise LockstepError(f"{url} is not on this machine, so it needs https://", "bad_input")
        self._extensions, self._proxy = FARMS_NAME, None
        if os.environ.get("LOCKSTEP_TRUST") == "system":
            self._trust, self._extensions = ssl.create_default_context(), {}
            if not plain and not urllib.request.proxy_bypass(httpx.URL(servers[0]).host):
                self._proxy = urllib.request.getproxies().get("https")
        elif len(plain) < len(servers):
            self._trust.load_verify_locations(cadata=commands.run(["controller", "--print-ca"], self.env).decode())
        self._owner = secrets.token_hex(16)
        self.outlasts_farm = False
        """The farm ends with this connection, so its clusters need no lease, which a suspension would let run out."""
        self.watches = Watches()
        self.make_room: Callable[[str | None], bool] = lambda _: False
        """Removes the clusters that can be made again, but for this one, and says whether there were any."""
        self.holds: dict[str, threading.Event] = {}
        """The holds whose blocks are open, on any cluster, by path. An event says that a pause is to be undone."""
        self._open()
        _OPEN.add(self)

    @property
    def env(self) -> dict[str, str]:
        """For a command that starts now."""
        return os.environ | self._variables

    def _env_once_served(self) -> dict[str, str]:
        """A new command has had no answer yet, so it would take an outage for a wrong address."""
        if self._has_answered and not self.outlasts_farm:
            self.call("GET", "ping")
        return self.env

    def _open(self) -> None:
        """Makes all that belongs to one process: sockets, locks and threads."""
        # Replies to `resume` and `wait` take as long as the cluster does.
        timeout = httpx.Timeout(None, connect=5)
        headers = {"Authorization": f"Bearer {self.env['LOCKSTEP_TOKEN']}"}
        # No renewal may wait for a connection, however many threads wait for their clusters.
        limits = httpx.Limits(max_connections=None, max_keepalive_connections=20)
        transport = httpx.HTTPTransport(
            verify=self._trust, limits=limits, socket_options=KEEP_ALIVE, trust_env=False, proxy=self._proxy
        )
        self._http = httpx.Client(headers=headers, timeout=timeout, transport=transport, trust_env=False)
        self._controllers = Controllers(self._http, self._servers, self._extensions)
        self._closed = threading.Event()
        self.holds = {path: threading.Event() for path in self.holds}
        self.advances: dict[str, tuple[threading.Lock, set[threading.Event]]] = {}
        """By cluster, the calls that are on their way to a pause. None begins while the lock is held.

        An event says that ``pause`` was called meanwhile.
        """
        self._renewer: threading.Thread | None = None

    def owner(self) -> dict[str, object] | None:
        """What makes a new cluster last only as long as this connection, however the process ends."""
        if self.outlasts_farm:
            return None
        if self._renewer is None:
            self._renewer = threading.Thread(target=self._keep_renewing, name="lockstep-owner", daemon=True)
            self._renewer.start()
        return {"name": self._owner, "lease_ms": round(OWNER_LEASE_S * 1000)}

    def _keep_renewing(self) -> None:
        gap = OWNER_LEASE_S / 10
        while not self._closed.wait(gap):
            url = f"{self._controllers.choose()}/v1/owners/{self._owner}"
            with contextlib.suppress(httpx.HTTPError):
                self._http.put(url, timeout=gap, extensions=self._extensions)

    def close(self) -> None:
        _OPEN.discard(self)
        self._closed.set()
        if self._renewer:
            self._renewer.join()
        self._http.close()

    def run(
        self, *args: str, input: bytes = b"", verdicts: Sequence[int] = (), accepts: commands.Accepts | None = None
    ) -> bytes:
        """``commands.run``, against this farm."""
        printed = commands.run(args, self._env_once_served(), input=input, verdicts=verdicts, accepts=accepts)
        self._has_answered = True
        return printed

    def serving(self, *args: str) -> contextlib.AbstractContextManager[Any]:
        """``commands.background``, against this farm."""
        return background([commands.program(), *args], self._env_once_served(), relay_errors=True)

    def download(self, to: str, args: Callable[[str], list[str]]) -> None:
        """Runs a command that writes to the name in its ``args``, which may lead to a descriptor of this process."""
        descriptor = commands.own_descriptor(to)
        if descriptor is None or os.path.isdir(to):
            self.run(*args(to if descriptor is None else os.path.realpath(to)))
            return
        for stream in (sys.stdout, sys.stderr):
            with contextlib.suppress(AttributeError, ValueError, OSError):
                stream.flush()
        commands.run(args("/dev/stdout"), self._env_once_served(), output=descriptor)

    def with_room(self, make: Callable[[], T], source: str | None = None) -> T:
        """Starts or forks a cluster, and tries again if room can be made for it."""
        try:
            return make()
        except LockstepError as error:
            if error.kind != "no_room" or not self.make_room(source):
                raise
        return make()

    def make_clusters(self, path: str, body: object) -> Any:
        """What a try whose reply was lost has made is never claimed."""
        while True:
            made = self._patiently(lambda: self._ask("POST", path, json=body, headers={CLAIM: "1"})[1])
            if self._claim([cluster["id"] for cluster in made]):
                return made

    def _claim(self, ids: list[str]) -> bool:
        """Gives ``False`` if the claim was lost on its way for so long that they have gone."""
        tries = itertools.count()
        try:
            self._patiently(lambda: (next(tries), self._call("POST", "claims", ids, None)))
        except LockstepError as error:
            if error.kind != "conflict" or next(tries) == 1:
                raise
            return False
        return True

    def call(self, method: str, path: str, body: object = None, unless: threading.Event | None = None) -> Any:
        """An order is given up, as a ``conflict``, once ``unless`` is set. Set it before the order that overrules.

        What is safe to repeat outlasts a change of leader. Anything else is sent once its cluster is within reach.
        """
        if path.endswith("/resume") or (method == "DELETE" and "/holds/" in path):
            return self._numbered(method, path, body, unless)
        if method != "POST" or path.endswith(REPEATABLE):
            return self._patiently(lambda: self._call(method, path, body, unless), is_wait=path.endswith("/wait"))
        if path.endswith("/faults") and not self.outlasts_farm:
            self.call("GET", path.rpartition("/")[0])
        return self._patiently(lambda: self._call(method, path, body, unless), is_repeatable=False)

    def glance(self, cluster_path: str) -> Any:
        """Its status, or a ``conflict`` if that would have to wait for a lost host."""
        return self._patiently(lambda: self._ask("GET", cluster_path, headers={"prefer": "wait=0"})[1])

    def _numbered(self, method: str, path: str, body: object, unless: threading.Event | None) -> Any:
        """Its tries are numbered, so that the cluster obeys only one of them."""
        order, tries = secrets.randbits(64), itertools.count()
        return self._patiently(
            lambda: self._call(method, path, body, unless, f"{order}.{next(tries)}"), is_wait=method == "POST"
        )

    def _patiently(self, attempt: Callable[[], T], *, is_repeatable: bool = True, is_wait: bool = False) -> T:
        """A wait for a cluster may be cut any number of times, as by a proxy's time limit."""
        began, said, host_awaited_at = None, set(), 0.0
        while True:
            try:
                return attempt()
            except LockstepError as error:
                awaits_host = str(error).startswith(SILENT_HOST)
                # No other controller takes a temporary farm over, and no network lies before it.
                may_pass = is_repeatable and self._has_answered and not self.outlasts_farm
                if error.kind != "unavailable" or not (awaits_host or may_pass):
                    raise
                began = time.monotonic() if began is None else began
                if (awaits_host or time.monotonic() - began >= NOTABLE_WAIT_S) and str(error) not in said:
                    said.add(str(error))
                    logging.getLogger("lockstep").warning("waiting: %s", error)
                is_led = self._controllers.has_been_led(since=began, within_s=FAILOVER_PATIENCE_S)
                if not is_led or self._closed.wait(PING_GAP_S if awaits_host else RETRY_GAP_S):
                    self._has_answered = False
                    raise
                host_awaited_at = time.monotonic() if awaits_host else host_awaited_at
                failing_since = max(began, host_awaited_at, self._controllers.unled_at)
                if not is_wait and time.monotonic() - failing_since >= LONGEST_FAILURE_S:
                    raise LockstepError(f"the request keeps failing, though a leader answers: {error}") from error

    def _call(self, method: str, path: str, body: object, unless: threading.Event | None, as_try: str = "") -> Any:
        def ask(moment: dict[str, str]) -> Any:
            # An order that is given after this look comes after the moment too.
            if unless and unless.is_set():
                raise LockstepError("another thread paused the cluster on its way to a later time", "conflict")
            return self._ask(method, path, json=body, headers=moment | ({TRY: as_try} if as_try else {}))[1]

        runs_for_hold = isinstance(body, dict) and body.get("run")
        is_order = runs_for_hold or (method == "POST" and path.endswith(ORDERS))
        for refusals in range(2 * MOST_OVERTAKINGS if is_order else 0):
            try:
                return ask(self._moment(refusals >= MOST_OVERTAKINGS))
            except LockstepError as error:
                if error.kind != "overtaken":
                    raise
        return ask({})

    def _moment(self, term_alone: bool) -> dict[str, str]:
        """What keeps an order from undoing a later one, however late it arrives. An earlier version has none."""
        try:
            headers = self._ask("GET", "ping")[0]
        except LockstepError as error:
            if error.kind != "not_found":
                raise
            return {}
        term, _, orders = headers.get(MOMENT, "").partition(".")
        return {MOMENT: f"{term}.{2**64 - 1 if term_alone else orders}"} if term else {}

    def _ask(self, method: str, path: str, **options: Any) -> tuple[httpx.Headers, Any]:
        with self._send(method, path, stream=False, **options) as (headers, chunks):
            return headers, json.loads(b"".join(chunks) or b"null")

    def lines(self, path: str, **query: object) -> Iterator[bytes]:
        """A reply's lines as they arrive. Only a newline ends one, whatever the text in it.

        If they lack members that were lost, an error of the kind ``damaged`` follows the last.
        """
        options: dict[str, Any] = {"stream": True, "params": query, "headers": {"lockstep-loss-allowed": "1"}}
        with contextlib.ExitStack() as reply:
            headers, chunks = self._patiently(lambda: reply.enter_context(self._send("GET", path, **options)))
            rest = b""
            for chunk in chunks:
                *whole, rest = (rest + chunk).split(b"\n")
                yield from filter(None, whole)
        if lost := headers.get("lockstep-lost-members"):
            raise LockstepError(f"the output of {lost} of the members was lost", "damaged")

    @contextlib.contextmanager
    def _send(
        self, method: str, path: str, *, stream: bool, **options: Any
    ) -> Iterator[tuple[httpx.Headers, Iterator[bytes]]]:
        try:
            server, id, response = self._reach(method, path, stream, options)
            with contextlib.closing(response):
                self._has_answered = True
                if response.is_error:
                    raise _refusal(response)
                chunks = response.iter_bytes()
                watched = iter(lambda: self._controllers.unless_stalled(server, id, lambda: next(chunks, b"")), b"")
                yield response.headers, watched if stream else chunks
        except httpx.HTTPError as error:
            if "CERTIFICATE_VERIFY_FAILED" in str(error):
                raise LockstepError(f"the token is not this farm's: {error}", "unauthorized") from error
            raise LockstepError(f"cannot reach the farm: {error}") from error

    def _reach(self, method: str, path: str, stream: bool, options: dict[str, Any]) -> tuple[str, int, httpx.Response]:
        """Tries again, with another controller if there is one, only if the request never left, or only reads."""

        def send() -> tuple[str, int, httpx.Response]:
            server, id = self._controllers.choose(), secrets.randbits(64)
            request = self._http.build_request(method, f"{server}/v1/{path}", extensions=self._extensions, **options)
            request.headers[REQUEST] = str(id)
            answer = self._controllers.unless_stalled(server, id, lambda: self._http.send(request, stream=stream))
            return server, id, answer

        harmless = (httpx.TransportError,) if method == "GET" else (httpx.ConnectError, httpx.ConnectTimeout)
        for _ in range(max(1, len(self._controllers.urls) - 1)):
            with contextlib.suppress(*harmless):
                server, id, response = send()
                if method != "GET" or response.status_code not in OUT_OF_REACH:
                    return server, id, response
                response.close()
            self._controllers.doubt()
        return send()


def _refusal(response: httpx.Response) -> LockstepError:
    try:
        body = json.loads(response.read())
        return LockstepError(body["message"], body["kind"])
    except (ValueError, KeyError):
        kind = "unavailable" if response.status_code in OUT_OF_REACH else "internal"
        return LockstepError(f"the server answered {response.status_code}: {response.text}", kind)


def _reopen_in_child() -> None:
    """Processes that shared a socket would read each other's replies."""
    for connection in _OPEN:
        connection._open()
        connection.make_room = lambda _: False


_OPEN = weakref.WeakSet[Connection]()
os.register_at_fork(after_in_child=_reopen_in_child)
