"""The two ways to the farm: its HTTP API, and the ``lockstep`` program for files and byte streams."""

import contextlib
import ipaddress
import json
import os
import re
import secrets
import shutil
import socket
import ssl
import subprocess
import sys
import threading
import weakref
from collections.abc import Callable, Iterator
from typing import IO, Any

import httpx

from .controllers import EXTENSIONS, OUT_OF_REACH, Controllers
from .errors import LockstepError
from .watch import Watch

# The farm removes a process's clusters this long after it last heard from it.
OWNER_LEASE_S = 30.0
# The farm refuses an order that has this header from a ping, if its cluster has had another since.
MOMENT = "Lockstep-Moment"
ORDERS = ("/pause", "/resume", "/faults")
# One that is overtaken this often races with other callers, and then takes whatever turn its leader gives it.
# After as many refusals again its pings must be stale, as from a cache, and it names no moment.
MOST_OVERTAKINGS = 3
# As many as Linux follows.
MOST_LINKS = 40
# Only probes tell a reply that takes long from a connection whose end was lost on the way.
KEEP_ALIVE = [
    (socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1),
    (socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 5),
    (socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 5),
    (socket.IPPROTO_TCP, socket.TCP_KEEPCNT, 6),
]


def program() -> str:
    found = shutil.which(os.environ.get("LOCKSTEP_BINARY", "lockstep"))
    if found is None:
        raise LockstepError("the lockstep program is not on the PATH; install it, or set LOCKSTEP_BINARY")
    return found


def _failure(errors: bytes, code: int) -> LockstepError:
    """What a command that was given ``--json`` said as it failed."""
    message = errors.decode(errors="replace").strip()
    said = {"error": message or f"the lockstep program exited with {code}"}
    with contextlib.suppress(ValueError):
        said = json.loads(message.rpartition("\n")[2])
    return LockstepError(said["error"], said.get("kind") or ("bad_input" if code == 2 else "internal"))


def _own_descriptor(path: str) -> int | None:
    """The descriptor of this process that a name such as ``/dev/stdout`` leads to."""
    own = os.path.realpath("/proc/self")
    for _ in range(MOST_LINKS):
        if not os.path.islink(path):
            break
        folder = os.path.realpath(os.path.dirname(path))
        if re.fullmatch(rf"{own}(/task/\d+)?/fd", folder):
            return int(os.path.basename(path))
        path = os.path.join(folder, os.readlink(path))
    return None


def _relay(errors: int) -> None:
    """A file object's lock would stay held in a forked process."""
    while text := os.read(errors, 4096):
        with contextlib.suppress(OSError):
            os.write(2, text)


@contextlib.contextmanager
def ending_with(clean_up: Callable[[], object]) -> Iterator[None]:
    """A forked process that leaves its parent's block cleans up nothing."""
    pid = os.getpid()
    try:
        yield
    finally:
        if os.getpid() == pid:
            clean_up()


_lifelines: weakref.WeakSet[IO[bytes]] = weakref.WeakSet()


def _drop_lifelines() -> None:
    """A forked process that is left behind must not keep its parent's commands alive."""
    for lifeline in _lifelines:
        lifeline.close()


os.register_at_fork(after_in_child=_drop_lifelines)


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


@contextlib.contextmanager
def background(command: list[str], env: dict[str, str] | None = None, *, relay_errors: bool = False) -> Iterator[Any]:
    """Runs a command that serves, and gives the JSON line with which it says that it is ready.

    It must end when its input closes, as that does with this process.
    With ``relay_errors``, its own error is raised if it never is. It must then have no children, and say little first.
    """
    pipe, errors = subprocess.PIPE, subprocess.PIPE if relay_errors else None
    # A terminal signals this process's whole group, and this process may well go on after a Ctrl-C.
    process = subprocess.Popen(command, env=env, stdin=pipe, stdout=pipe, stderr=errors, start_new_session=True)
    relays = contextlib.ExitStack()

    def end() -> None:
        assert process.stdin
        with process, relays:
            process.terminate()
            process.stdin.close()
            # After a Ctrl-C `Popen` would not wait, and the farm's folder is about to be removed.
            process.wait()

    with ending_with(end):
        assert process.stdin and process.stdout
        _lifelines.add(process.stdin)
        if not (line := process.stdout.readline()):
            if process.stderr:
                raise _failure(process.stderr.read(), process.wait())
            raise LockstepError(f"{' '.join(command)} exited with {process.wait()}; see its standard error")
        if process.stderr:
            relay = threading.Thread(target=_relay, args=[process.stderr.fileno()], name="lockstep-errors", daemon=True)
            relay.start()
            relays.callback(relay.join)
        yield json.loads(line)


class Connection:
    def __init__(self, server: str, token: str) -> None:
        self.env = os.environ | {"LOCKSTEP_SERVER": server, "LOCKSTEP_TOKEN": token}
        self._servers = servers = [url.strip().rstrip("/") for url in server.split(",")]
        self._trust = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        plain = [url for url in map(httpx.URL, servers) if url.scheme != "https"]
        for url in plain:
            if not _is_loopback(url.host):
                raise LockstepError(f"{url} is not on this machine, so it needs https://", "bad_input")
        if len(plain) < len(servers):
            self._trust.load_verify_locations(cadata=self.run("controller", "--print-ca").decode())
        self._owner = secrets.token_hex(16)
        self.outlasts_farm = False
        """The farm ends with this connection, so its clusters need no lease, which a suspension would let run out."""
        self.watches: tuple[Watch, ...] = ()
        self.holds: dict[str, threading.Event] = {}
        """The holds whose blocks are open, on any cluster, by path. An event says that a pause is to be undone."""
        self._open()
        _OPEN.add(self)

    def _open(self) -> None:
        """Makes all that belongs to one process: sockets, locks and threads."""
        # Replies to `resume` and `wait` take as long as the cluster does.
        timeout = httpx.Timeout(None, connect=5)
        headers = {"Authorization": f"Bearer {self.env['LOCKSTEP_TOKEN']}"}
        # No renewal may wait for a connection, however many threads wait for their clusters.
        limits = httpx.Limits(max_connections=None, max_keepalive_connections=20)
        transport = httpx.HTTPTransport(verify=self._trust, limits=limits, socket_options=KEEP_ALIVE, trust_env=False)
        self._http = httpx.Client(headers=headers, timeout=timeout, transport=transport, trust_env=False)
        self._controllers = Controllers(self._http, self._servers)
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
                self._http.put(url, timeout=gap, extensions=EXTENSIONS)

    def close(self) -> None:
        _OPEN.discard(self)
        self._closed.set()
        if self._renewer:
            self._renewer.join()
        self._http.close()

    def run(self, *args: str, input: bytes = b"", strict: bool = False) -> bytes:
        """Runs the ``lockstep`` program against this farm, and gives its output.

        It raises if it failed with none, and with ``strict`` also if an error followed it.
        """
        done = subprocess.run([program(), *args], env=self.env, input=input, capture_output=True)
        if (done.returncode and not done.stdout) or (strict and b'"error":' in done.stderr):
            raise _failure(done.stderr, done.returncode)
        return done.stdout

    def download(self, to: str, args: Callable[[str], list[str]]) -> None:
        """Runs a command that writes to the name in its ``args``, which may lead to a descriptor of this process."""
        descriptor = _own_descriptor(to)
        if descriptor is None or os.path.isdir(to):
            self.run(*args(to if descriptor is None else os.path.realpath(to)))
            return
        for stream in (sys.stdout, sys.stderr):
            with contextlib.suppress(AttributeError, ValueError, OSError):
                stream.flush()
        command = [program(), *args("/dev/stdout")]
        done = subprocess.run(command, env=self.env, input=b"", stdout=descriptor, stderr=subprocess.PIPE)
        if done.returncode or b'"error":' in done.stderr:
            raise _failure(done.stderr, done.returncode)

    def call(self, method: str, path: str, body: object = None, unless: threading.Event | None = None) -> Any:
        """An order is given up, as a ``conflict``, once ``unless`` is set. Set it before the order that overrules."""

        def ask(moment: dict[str, str]) -> Any:
            # An order that is given after this look comes after the moment too.
            if unless and unless.is_set():
                raise LockstepError("another thread paused the cluster on its way to a later time", "conflict")
            return self._ask(method, path, json=body, headers=moment)[1]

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
        with self._send(method, path, **options) as (headers, chunks):
            return headers, json.loads(b"".join(chunks) or b"null")

    def lines(self, path: str, **query: object) -> Iterator[bytes]:
        """A reply's lines as they arrive. Only a newline ends one, whatever the text in it.

        If they lack members that were lost, an error of the kind ``damaged`` follows the last.
        """
        with self._send("GET", path, params=query, headers={"lockstep-loss-allowed": "1"}) as (headers, chunks):
            rest = b""
            for chunk in chunks:
                *whole, rest = (rest + chunk).split(b"\n")
                yield from filter(None, whole)
        if lost := headers.get("lockstep-lost-members"):
            raise LockstepError(f"the output of {lost} of the members was lost", "damaged")

    @contextlib.contextmanager
    def _send(self, method: str, path: str, **options: Any) -> Iterator[tuple[httpx.Headers, Iterator[bytes]]]:
        try:
            server, response = self._reach(method, path, options)
            with contextlib.closing(response):
                if response.is_error:
                    raise _refusal(response)
                chunks = response.iter_bytes()
                watched = iter(lambda: self._controllers.unless_stalled(server, lambda: next(chunks, b"")), b"")
                yield response.headers, watched
        except httpx.HTTPError as error:
            if "CERTIFICATE_VERIFY_FAILED" in str(error):
                raise LockstepError(f"the token is not this farm's: {error}", "unauthorized") from error
            raise LockstepError(f"cannot reach the farm: {error}") from error

    def _reach(self, method: str, path: str, options: dict[str, Any]) -> tuple[str, httpx.Response]:
        """Tries again, with another controller if there is one, only if the request never left, or only reads."""

        def send() -> tuple[str, httpx.Response]:
            server = self._controllers.choose()
            request = self._http.build_request(method, f"{server}/v1/{path}", extensions=EXTENSIONS, **options)
            with self._controllers.waiting(server):
                return server, self._controllers.unless_stalled(server, lambda: self._http.send(request, stream=True))

        harmless = (httpx.TransportError,) if method == "GET" else (httpx.ConnectError, httpx.ConnectTimeout)
        for _ in range(max(1, len(self._controllers.urls) - 1)):
            with contextlib.suppress(*harmless):
                server, response = send()
                if method != "GET" or response.status_code not in OUT_OF_REACH:
                    return server, response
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


_OPEN = weakref.WeakSet[Connection]()
os.register_at_fork(after_in_child=_reopen_in_child)
