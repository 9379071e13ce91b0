"""Helps a driver that runs in a member: faults, commands in other members, waiting, histories and workloads.

It needs only the standard library. Every member has it in ``/run/lockstep``, so put that folder on ``PYTHONPATH``.
"""

from __future__ import annotations

import contextlib
import itertools
import json
import os
import queue
import random
import socket
import subprocess
import sys
import threading
import time
import zlib
from collections import Counter
from collections.abc import Awaitable, Callable, Coroutine, Generator, Hashable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any, NamedTuple, TypeVar, cast

__all__ = ["History", "NotDone", "Operation", "branch", "exec", "fault", "say", "sleep_until", "wait_for"]

_FOLDER = Path("/run/lockstep")
T = TypeVar("T")
# Containers of one member have the same process ids.
_PROGRAM = os.urandom(3).hex()
# Once everything has been read back, each other node has so long for each read.
_OTHER_NODES_SECONDS = 10
# So many keys in a row that hold nothing end the search for those of a driver's earlier lives.
_EMPTY_KEYS = 16


def say(text: str) -> None:
    """Prints a line at once, so that a power loss or the episode's end cannot swallow it."""
    print(text, flush=True)


def branch() -> str:
    """The name of the branch that this copy runs. It is empty until the fork."""
    return (_FOLDER / "branch").read_text().strip()


def fault(**keys: object) -> None:
    """Asks for a fault, with the keys of a ``[[fault]]``, and returns once it is in force.

    For example ``fault(kill="etcd0", lose_unsynced=True)``. A key that is ``None`` is left out.
    A fault for pods, a member's own action and one that must ask for a role have only begun when this returns.
    The episode must set ``guest_faults``.
    """
    line = _toml_pairs(keys)
    say(line)
    try:
        # A buffer would send a refused line again as it is closed.
        with open(_FOLDER / "fault", "wb", buffering=0) as file:
            file.write(f"{line}\n".encode())
    except OSError as error:
        raise ValueError(f"the fault `{line}` was refused; a notice in the report says why") from error


def exec(
    member: str, command: str | Sequence[str], *, input: str = "", timeout: float | None = None, check: bool = True
) -> subprocess.CompletedProcess[str]:
    """Runs a command in another member, whatever the network's faults. A string is run by ``sh``.

    With ``check``, an exit code other than 0 raises ``CalledProcessError``. If the command's end is not known, as when
    the member loses power, it raises ``ConnectionError``. The episode must set ``guest_faults``.
    """
    program, words = str(_FOLDER / "exec"), ["sh", "-c", command] if isinstance(command, str) else list(command)
    ran = subprocess.run([program, member, *words], input=input.encode(), capture_output=True, timeout=timeout)
    stdout, stderr = (output.decode(errors="replace") for output in (ran.stdout, ran.stderr))
    _, has_failed, why = stderr.rpartition(f"{program}: ")
    if has_failed and ran.returncode == 255:
        raise ConnectionError(why.strip())
    done = subprocess.CompletedProcess(words, ran.returncode, stdout, stderr)
    if check and done.returncode:
        print(stderr, end="", file=sys.stderr, flush=True)
        done.check_returncode()
    return done


def _toml_pairs(table: Mapping[str, object]) -> str:
    return ", ".join(f"{key} = {_toml(value)}" for key, value in table.items() if value is not None)


def _toml(value: object) -> str:
    return f"{{ {_toml_pairs(value)} }}" if isinstance(value, Mapping) else json.dumps(value, ensure_ascii=False)


def sleep_until(seconds: float) -> None:
    """Sleeps until this long after the member's boot."""
    time.sleep(max(0, seconds - time.monotonic()))


def wait_for(
    what: str,
    probe: Callable[[], T | None],
    *,
    within: float = 60,
    every: float = 1,
    ignoring: type[Exception] | tuple[type[Exception], ...] = (),
) -> T:
    """Returns the first true value that ``probe`` gives, or raises ``TimeoutError`` after ``within`` seconds.

    An exception of a type in ``ignoring`` counts as not yet.
    """
    began = time.monotonic()
    while True:
        problem = None
        try:
            found = probe() or None
        except ignoring as error:
            found, problem = None, error
        if isinstance(found, Coroutine):
            found.close()
            raise TypeError(f"{what}: the probe gave a coroutine, which is always true; have it call asyncio.run")
        if found is not None:
            say(f"{what}, after {time.monotonic() - began:.2f} s")
            return found
        if time.monotonic() - began >= within:
            raise TimeoutError(f"{what}: not within {within:g} s") from problem
        time.sleep(every)


class NotDone(Exception):
    """Raise it from an operation that certainly took no effect."""


class Operation(NamedTuple):
    """What a workload asks a client to do. Only a register's and a log's have a ``key``."""

    f: str
    value: Any = None
    key: str | None = None


class History:
    """Records operations as they happen, from any threads and forked processes, to have them checked against a model.

    Each method takes the function that does the operation. If that raises, the exception passes through, and the
    operation may take effect at any later time, or never. If it gives an awaitable, so does the method.
    ``NotDone``, or an exception of a type in ``failed_on``, says that the operation certainly took no effect.
    Values are whatever JSON holds. Members that use one name share one history.
    """

    def __init__(
        self,
        name: str = "the history",
        *,
        model: str | None = "register",
        level: str | None = None,
        failed_on: type[Exception] | tuple[type[Exception], ...] = (),
        recovers_within: float | None = None,
        settles_within: float = 30,
        total: int | None = None,
    ) -> None:
        self._name, self._model = name, model or "register"
        named = failed_on if isinstance(failed_on, tuple) else (failed_on,)
        self._failed_on: tuple[type[Exception], ...] = (NotDone, *named)
        self._settings = {"model": self._model, "level": level, "recovers_within": recovers_within, "total": total}
        may_lag = model in ("queue", "log") or level == "eventually-consistent"
        self._lag = settles_within if may_lag else None
        self._settings["settles_within"] = self._lag
        # The clients that wait for an operation.
        self._busy: dict[object, object] = {}
        self._note(type="open", **self._settings)

    def write(self, key: Hashable, value: object, do: Callable[[], T], **who: str | int | None) -> T:
        return self.perform("write", value, do, key=key, **who)

    def compare_and_set(
        self, key: Hashable, old: object, new: object, do: Callable[[], T], **who: str | int | None
    ) -> T:
        """``do`` returns whether the value was replaced. A refusal says that the key did not hold ``old``."""
        return self.perform("cas", [old, new], do, key=key, **who)

    def read(self, key: Hashable, do: Callable[[], T], **who: str | int | None) -> T:
        return self.perform("read", None, do, key=key, **who)

    def read_all(self, do: Callable[[], T], **who: str | int | None) -> T:
        """``do`` returns a mapping of every key that exists to its value. This is what finds a lost write."""
        return self.perform("read-all", None, do, **who)

    def perform(
        self,
        f: str,
        value: object,
        do: Callable[[], T],
        *,
        key: Hashable = None,
        client: str | int | None = None,
        node: str | int | None = None,
    ) -> T:
        """Records any operation of the model. ``do`` returns what it read, or a transaction's steps with their reads.

        A ``client`` does one operation at a time. By default each thread is one.
        """
        return self._record(f, value, do, key, client, node, is_final=False)

    def _record(
        self,
        f: str,
        value: object,
        do: Callable[[], T],
        key: Hashable,
        client: str | int | None,
        node: str | int | None,
        *,
        is_final: bool,
    ) -> T:
        value, mark = _frozen(value), object()
        if client is None:
            client = f"{_PROGRAM}.{os.getpid()}.{threading.get_native_id()}"
            if self._busy.setdefault(client, mark) is not mark:
                client = f"{client}.{next(_numbers)}"
        has_key = self._model in ("register", "log") and f != "read-all"
        call = {"process": client, "f": f, "key": _text(key) if has_key else None, "value": value, "node": node}

        def end(type: str, **changes: object) -> None:
            self._note(type=type, **call | changes)
            self._busy.pop(client, None)

        @contextlib.contextmanager
        def unless_raised() -> Iterator[None]:
            try:
                yield
            except BaseException as error:
                text = f"{type(error).__name__}: {error}".splitlines()[0].removesuffix(": ")[:200]
                end(
                    "fail" if isinstance(error, self._failed_on) else "info",
                    error=text.encode(errors="replace").decode(),
                )
                raise

        self._note(type="invoke", final=is_final or None, **call)
        with unless_raised():
            result = do()
        return _then(result, lambda result: end("ok", **_outcome(f, value, result)), unless_raised)

    def check(self) -> None:
        """Has Lockstep check the operations so far. An anomaly fails the episode.

        The episode is ``incomplete`` if the history proves nothing at its last check.
        """
        self._note(type="check")

    def run(
        self,
        perform: Callable[[Any, Operation], object],
        nodes: Sequence[str],
        *,
        connect: Callable[[str], Any] = str,
        seconds: float = 60,
        clients: int = 5,
        rate: float = 50,
        patience: float = 60,
    ) -> None:
        """Runs the model's workload on the nodes for so long, at ``rate`` operations a second. Then it checks.

        ``perform`` does one operation, with what ``connect`` gave for a node. A client that is left with an unknown
        outcome is closed and replaced. The last operations, and each try at a last read, get ``patience`` seconds.
        """
        workload, end = _WORKLOADS[self._model](self._name), time.monotonic() + seconds
        lock = threading.Lock()

        def work(node: str) -> None:
            with contextlib.closing(_Client(self, perform, connect)) as client:
                while (due := time.monotonic() + _luck.expovariate(rate / clients)) < end:
                    sleep_until(due)
                    with lock:
                        operation = workload.draw()
                    with contextlib.suppress(Exception):
                        client.do(operation, node)

        threads = [threading.Thread(target=work, args=[nodes[nth % len(nodes)]], daemon=True) for nth in range(clients)]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join(max(0, end + patience - time.monotonic()))
        time.sleep(self._lag or 0)

        def read_other(node: str) -> None:
            reader = _Reader(self, perform, connect, [node], min(patience, _OTHER_NODES_SECONDS), patience=0)
            with contextlib.closing(reader), contextlib.suppress(TimeoutError):
                workload.finish(reader)

        try:
            with contextlib.closing(_Reader(self, perform, connect, nodes, patience, patience=patience)) as first:
                workload.finish(first)
            others = [node for node in dict.fromkeys(nodes) if first.answered != {node} and workload.has_replicas]
            threads = [threading.Thread(target=read_other, args=[node], daemon=True) for node in others]
            for thread in threads:
                thread.start()
            for thread in threads:
                thread.join()
        finally:
            self.check()

    def _note(self, **fields: object) -> None:
        line = {"lockstep_history": self._name, **fields}
        _report({name: value for name, value in line.items() if value is not None})


def _outcome(f: str, value: object, result: Any) -> dict[str, object]:
    """What an operation's result changes in its line."""
    if f == "cas":
        return {} if result else {"f": "refused-cas"}
    if f == "read-all":
        return {"value": _frozen({_text(key): its for key, its in result.items()})}
    if f == "send":
        return {"value": [_frozen(result), value]}
    if f in ("read", "txn", "dequeue", "drain", "poll"):
        return {"value": _frozen(list(result) if isinstance(result, (set, frozenset)) else result)}
    return {}


class _Client:
    """One of a workload's clients, and those that replace it."""

    def __init__(
        self, history: History, perform: Callable[[Any, Operation], object], connect: Callable[[str], Any]
    ) -> None:
        self._history, self._perform, self._connect = history, perform, connect
        self._connection: Any = None
        self._name = _new_client()

    def close(self) -> None:
        with contextlib.suppress(Exception):
            self._connection.close()
        self._connection, self._name = None, _new_client()

    def do(self, operation: Operation, node: str, *, is_final: bool = False) -> object:
        def attempt() -> object:
            try:
                self._connection = self._connect(node) if self._connection is None else self._connection
            except Exception as error:
                raise NotDone(f"no connection: {error!r}") from error
            result = self._perform(self._connection, operation)
            if isinstance(result, Coroutine):
                result.close()
                raise NotDone("the client gave a coroutine; have it call asyncio.run")
            return result

        f, value, key = operation
        try:
            return self._history._record(f, value, attempt, key, self._name, node, is_final=is_final)
        except self._history._failed_on:
            raise
        except Exception:
            self.close()
            raise


class _Reader:
    """Does a workload's last reads on any node that answers. Its client has a thread, so that a try can be given up."""

    def __init__(
        self,
        history: History,
        perform: Callable[[Any, Operation], object],
        connect: Callable[[str], Any],
        nodes: Sequence[str],
        try_seconds: float,
        *,
        patience: float,
    ) -> None:
        self.history, self._perform, self._connect = history, perform, connect
        self._nodes, self._try_seconds, self._patience = list(nodes), try_seconds, patience
        self.answered: set[str] = set()
        self._asked: queue.SimpleQueue[tuple[Operation, queue.SimpleQueue[object]] | None] | None = None

    def close(self) -> None:
        if self._asked:
            self._asked.put(None)
        self._asked = None

    def insist(self, operation: Operation, *, is_needed: bool = True) -> Any:
        """Tries the nodes by turns. It raises ``TimeoutError`` only once each has had a try."""
        end = time.monotonic() + (self._patience if is_needed else 0)
        for tries in itertools.count(1):
            answer = self._try(operation)
            if not isinstance(answer, BaseException):
                self.answered.add(self._nodes[0])
                return answer
            self.close()
            self._nodes.append(self._nodes.pop(0))
            if tries >= len(self._nodes) and time.monotonic() >= end:
                raise TimeoutError(f"the last {operation.f}: not within {self._patience:g} s") from answer
            time.sleep(1)

    def _try(self, operation: Operation) -> object:
        """Returns the result, or what was raised."""

        def serve(asked: queue.SimpleQueue[Any], node: str) -> None:
            with contextlib.closing(_Client(self.history, self._perform, self._connect)) as client:
                for its, answers in iter(asked.get, None):
                    try:
                        answers.put(client.do(its, node, is_final=True))
                    except BaseException as error:
                        answers.put(error)

        if not self._asked:
            self._asked = queue.SimpleQueue()
            threading.Thread(target=serve, args=[self._asked, self._nodes[0]], daemon=True).start()
        answers: queue.SimpleQueue[object] = queue.SimpleQueue()
        self._asked.put((operation, answers))
        try:
            return answers.get(timeout=min(self._try_seconds, threading.TIMEOUT_MAX))
        except queue.Empty:
            return TimeoutError(f"{self._nodes[0]} did not answer within {self._try_seconds:g} s")


# Unlike the module's own generator, it gives each branch of a fork other numbers.
_luck = random.SystemRandom()
_numbers = itertools.count()


def _new_client() -> str:
    return f"{_PROGRAM}.{os.getpid()}-{next(_numbers)}"


class _Workload:
    """Draws a model's operations, and does its last reads."""

    has_replicas = True
    """Each node can be asked for all that the store holds."""

    def __init__(self, name: str) -> None:
        # Values must differ from those of other members and earlier workloads, and they fit in 53 bits.
        self.tag = _luck.randrange(16**6)
        self.values = itertools.count(self.tag * 10**8)
        # A driver that starts again has the same keys, and so reads back what it wrote before.
        self.key_suffix = f"{zlib.crc32(f'{socket.gethostname()} {name}'.encode()):08x}"
        self.new_keys = self.all_keys()
        self.keys = [next(self.new_keys) for _ in range(8)]
        self.uses: Counter[str] = Counter()

    def all_keys(self) -> Iterator[str]:
        return (f"{nth}-{self.key_suffix}" for nth in itertools.count())

    def key(self, most_uses: int) -> str:
        """Each key is twice as busy as the next, and gives way to a new one after so many uses."""
        (place,) = _luck.choices(range(len(self.keys)), [2.0**-nth for nth in range(len(self.keys))])
        if self.uses[self.keys[place]] >= most_uses:
            self.keys[place] = next(self.new_keys)
        self.uses[self.keys[place]] += 1
        return self.keys[place]

    def draw(self) -> Operation:
        raise NotImplementedError

    def finish(self, reader: _Reader) -> None:
        reader.insist(Operation("read"))


class _Keyed(_Workload):
    def read(self, key: str, insist: Callable[[Operation], Any]) -> bool:
        """Reads a key to its end, and says whether it holds anything."""
        raise NotImplementedError

    def finish(self, reader: _Reader) -> None:
        used = list(self.uses)
        for key in used:
            self.read(key, reader.insist)
        # A store may refuse a key that nobody has written. If somebody has, the check says that it went unread.
        with contextlib.suppress(TimeoutError):
            others, empty = itertools.filterfalse(set(used).__contains__, self.all_keys()), 0
            for key in itertools.islice(others, 100_000):
                empty = 0 if self.read(key, lambda its: reader.insist(its, is_needed=False)) else empty + 1
                if empty == _EMPTY_KEYS:
                    break


class _Registers(_Keyed):
    def draw(self) -> Operation:
        old, new = _luck.choices(range(5), k=2)
        f, value = _luck.choice([("read", None), ("write", new), ("cas", [old, new])])
        return Operation(f, value, self.key(100))

    def read(self, key: str, insist: Callable[[Operation], Any]) -> bool:
        return insist(Operation("read", None, key)) is not None


class _Lists(_Keyed):
    def draw(self) -> Operation:
        return Operation("txn", [step for _ in range(_luck.randint(1, 4)) for step in self.steps(self.key(64))])

    def steps(self, key: str) -> list[list[object]]:
        # It fits in 31 bits.
        return [["r", key, None]] if _luck.random() < 0.5 else self.write(key, 100 * self.tag + self.uses[key])

    def write(self, key: str, value: int) -> list[list[object]]:
        return [["append", key, value]]

    def read(self, key: str, insist: Callable[[Operation], Any]) -> bool:
        return any(step[2] for step in insist(Operation("txn", [["r", key, None]])) or [])


class _Cells(_Lists):
    def write(self, key: str, value: int) -> list[list[object]]:
        # Only a read shows which value a write replaces.
        return [["r", key, None], ["w", key, value]]


class _Set(_Workload):
    drawn = 0

    def draw(self) -> Operation:
        # Reads get rarer as they get longer, so that the history grows in proportion to its operations.
        self.drawn += 1
        is_read = _luck.random() < min(0.05, 25 / self.drawn)
        return Operation("read") if is_read else Operation("add", next(self.values))


class _Queue(_Workload):
    has_replicas = False

    def draw(self) -> Operation:
        # Messages pile up, so that a fault finds some to lose.
        return Operation("dequeue") if _luck.random() < 0.4 else Operation("enqueue", next(self.values))

    def finish(self, reader: _Reader) -> None:
        def drain() -> list[object]:
            while reader.insist(Operation("dequeue")) is not None:
                pass
            return []

        reader.history.perform("drain", None, drain)


class _Logs(_Keyed):
    def draw(self) -> Operation:
        key = self.key(200)
        if _luck.random() < 0.7:
            return Operation("send", next(self.values), key)
        return Operation("poll", _luck.randrange(self.uses[key]), key)

    def read(self, key: str, insist: Callable[[Operation], Any]) -> bool:
        offset = 0
        while found := insist(Operation("poll", offset, key)):
            offset = max(offset, *(its for its, _ in found)) + 1
        return offset > 0


class _Bank(_Workload):
    def draw(self) -> Operation:
        source, target = _luck.sample(range(8), 2)
        transfer = Operation("transfer", {"from": source, "to": target, "amount": _luck.randint(1, 5)})
        return _luck.choice([transfer, Operation("read")])


_WORKLOADS: dict[str, type[_Workload]] = {
    "register": _Registers,
    "list-append": _Lists,
    "rw-register": _Cells,
    "set": _Set,
    "queue": _Queue,
    "log": _Logs,
    "bank": _Bank,
}


def _report(value: object) -> None:
    with open(_FOLDER / "assertions", "wb") as file:
        file.write(f"{json.dumps(value, separators=(',', ':'))}\n".encode())


def _then(
    result: T,
    note: Callable[[Any], None],
    around_wait: Callable[[], contextlib.AbstractContextManager[None]] = contextlib.nullcontext,
) -> T:
    """Notes an operation's result once there is one."""

    async def later(awaitable: Awaitable[object]) -> object:
        with around_wait():
            awaited = await awaitable
        return _then(awaited, note, around_wait)

    if isinstance(result, Awaitable):
        return cast(T, later(result))
    if isinstance(result, Generator) or hasattr(type(result), "add_done_callback"):
        raise TypeError(f"the function must finish its operation, or give an awaitable, and it gave {result!r}")
    note(result)
    return result


def _text(key: object) -> str:
    """A key as its store has it, whichever type a client gives it as. To ``str``, an enum's member is its name."""
    if isinstance(key, (bytes, bytearray, memoryview)):
        return bytes(key).decode(errors="backslashreplace")
    if isinstance(key, int) and not isinstance(key, bool):
        return int.__repr__(key)
    return str.__str__(key) if isinstance(key, str) else str(key)


def _frozen(value: object) -> Any:
    """A copy that later changes do not reach. A value that JSON cannot hold is refused here, where it is given."""
    return json.loads(json.dumps(value, allow_nan=False, ensure_ascii=False).encode(), parse_float=_exact)


def _exact(text: str) -> float:
    """From 2**53 on, a float's shortest text is another number than its value."""
    return int(number) if (number := float(text)).is_integer() else number
