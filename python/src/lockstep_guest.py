"""Helps a driver that runs in a member: faults, commands in other members, waiting, histories and workloads.

It needs only the standard library. Every member has it in ``/run/lockstep``, so put that folder on ``PYTHONPATH``.
"""

from __future__ import annotations

import contextlib
import itertools
import json
import os
import random
import subprocess
import sys
import threading
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Coroutine, Generator, Hashable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any, NamedTuple, NoReturn, TypeVar, cast

__all__ = ["History", "NotDone", "Operation", "branch", "exec", "fault", "say", "sleep_until", "wait_for"]

_FOLDER = Path("/run/lockstep")
T = TypeVar("T")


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
        model: str | None = None,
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
        # With no model it is checked apart from the member's other histories, and only on request.
        self._instance = None if model else os.urandom(4).hex()
        self._is_open = False
        # The clients that wait for an operation.
        self._busy: dict[object, object] = {}
        # A child that is not forked imports the main module again, and so gets an instance that nobody checks.
        processes = sys.modules.get("multiprocessing")
        self._is_stray = bool(not model and processes and getattr(processes.current_process(), "_inheriting", False))
        if model:
            self._note(type="open", **self._settings)

    def __copy__(self) -> History:
        return self

    def __reduce__(self) -> NoReturn:
        raise TypeError(f"nobody would check a copy of {self._name}; let forked processes inherit it")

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
        value, mark = _frozen(value), object()
        if client is None:
            client = f"{os.getpid()}.{threading.get_native_id()}"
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

        self._note(type="invoke", **call)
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
        outcome is closed and replaced. The last operations, and each of the last reads, get ``patience`` seconds.
        """
        workload, end = _WORKLOADS[self._model](), time.monotonic() + seconds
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
        try:
            with contextlib.closing(_Client(self, perform, connect)) as last:
                workload.finish(self, lambda operation: last.insist(operation, nodes, patience))
        finally:
            self.check()

    def _note(self, **fields: object) -> None:
        if self._is_stray:
            why = f"{self._name} is used in a process that was not forked; use multiprocessing's start method `fork`"
            # A driver may well take the exception for a failure of the operation.
            claim = {"assert_type": "always", "message": why, "hit": True, "must_hit": True, "condition": False}
            _report({"antithesis_assert": claim})
            raise RuntimeError(why)
        if not self._is_open and fields["type"] != "open":
            self._note(type="open", **self._settings)
        line = {"lockstep_history": self._name, "instance": self._instance, **fields}
        _report({name: value for name, value in line.items() if value is not None})
        self._is_open = True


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
        self._name = f"{os.getpid()}-{next(_numbers)}"

    def close(self) -> None:
        with contextlib.suppress(Exception):
            self._connection.close()
        self._connection, self._name = None, f"{os.getpid()}-{next(_numbers)}"

    def do(self, operation: Operation, node: str) -> object:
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
            return self._history.perform(f, value, attempt, key=key, client=self._name, node=node)
        except self._history._failed_on:
            raise
        except Exception:
            self.close()
            raise

    def insist(self, operation: Operation, nodes: Sequence[str], seconds: float) -> object:
        """Tries the nodes by turns until it is done."""
        end, nodes = time.monotonic() + seconds, list(nodes)
        while True:
            try:
                return self.do(operation, nodes[0])
            except Exception as error:
                if time.monotonic() >= end:
                    raise TimeoutError(f"the last {operation.f}: not within {seconds:g} s") from error
            self.close()
            nodes.append(nodes.pop(0))
            time.sleep(1)


# Unlike the module's own generator, it gives each branch of a fork other numbers.
_luck = random.SystemRandom()
_numbers = itertools.count()
_Insist = Callable[[Operation], Any]


class _Workload:
    """Draws a model's operations, and does its last reads."""

    def __init__(self) -> None:
        # Values and keys must differ from those of other members and earlier workloads, and they fit in 53 bits.
        tag = _luck.randrange(16**6)
        self.values, self.new_keys = itertools.count(tag * 10**8), (f"{nth}-{tag:06x}" for nth in itertools.count())
        self.keys = [next(self.new_keys) for _ in range(8)]
        self.uses: Counter[str] = Counter()

    def key(self, most_uses: int) -> str:
        """Each key is twice as busy as the next, and gives way to a new one after so many uses."""
        (place,) = _luck.choices(range(len(self.keys)), [2.0**-nth for nth in range(len(self.keys))])
        if self.uses[self.keys[place]] >= most_uses:
            self.keys[place] = next(self.new_keys)
        self.uses[self.keys[place]] += 1
        return self.keys[place]

    def draw(self) -> Operation:
        raise NotImplementedError

    def finish(self, history: History, insist: _Insist) -> None:
        insist(Operation("read"))


class _Registers(_Workload):
    def draw(self) -> Operation:
        old, new = _luck.choices(range(5), k=2)
        f, value = _luck.choice([("read", None), ("write", new), ("cas", [old, new])])
        return Operation(f, value, self.key(100))

    def finish(self, history: History, insist: _Insist) -> None:
        for key in list(self.uses):
            insist(Operation("read", None, key))


class _Lists(_Workload):
    def draw(self) -> Operation:
        return Operation("txn", [step for _ in range(_luck.randint(1, 4)) for step in self.steps(self.key(64))])

    def steps(self, key: str) -> list[list[object]]:
        return [["r", key, None]] if _luck.random() < 0.5 else self.write(key)

    def write(self, key: str) -> list[list[object]]:
        return [["append", key, self.uses[key]]]

    def finish(self, history: History, insist: _Insist) -> None:
        for key in list(self.uses):
            insist(Operation("txn", [["r", key, None]]))


class _Cells(_Lists):
    def write(self, key: str) -> list[list[object]]:
        # Only a read shows which value a write replaces.
        return [["r", key, None], ["w", key, self.uses[key]]]


class _Set(_Workload):
    def draw(self) -> Operation:
        return Operation("read") if _luck.random() < 0.05 else Operation("add", next(self.values))


class _Queue(_Workload):
    def draw(self) -> Operation:
        # Messages pile up, so that a fault finds some to lose.
        return Operation("dequeue") if _luck.random() < 0.4 else Operation("enqueue", next(self.values))

    def finish(self, history: History, insist: _Insist) -> None:
        def drain() -> list[object]:
            while insist(Operation("dequeue")) is not None:
                pass
            return []

        history.perform("drain", None, drain)


class _Logs(_Workload):
    def draw(self) -> Operation:
        key = self.key(200)
        if _luck.random() < 0.7:
            return Operation("send", next(self.values), key)
        return Operation("poll", _luck.randrange(self.uses[key]), key)

    def finish(self, history: History, insist: _Insist) -> None:
        for key in list(self.uses):
            offset = 0
            while found := insist(Operation("poll", offset, key)):
                offset = max(offset, *(its for its, _ in found)) + 1


class _Bank(_Workload):
    def draw(self) -> Operation:
        source, target = _luck.sample(range(8), 2)
        transfer = Operation("transfer", {"from": source, "to": target, "amount": _luck.randint(1, 5)})
        return _luck.choice([transfer, Operation("read")])


_WORKLOADS = {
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
