"""Helps a driver that runs in a member: faults, commands in other members, waiting, and histories of operations.

It needs only the standard library. Every member has it in ``/run/lockstep``, so put that folder on ``PYTHONPATH``.
"""

from __future__ import annotations

import contextlib
import fcntl
import itertools
import json
import os
import subprocess
import sys
import threading
import time
import weakref
from collections import defaultdict
from collections.abc import Awaitable, Callable, Coroutine, Generator, Hashable, Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any, NoReturn, TypeVar, cast

__all__ = ["History", "branch", "exec", "fault", "say", "sleep_until", "wait_for"]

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


class History:
    """Records operations on keys, from any threads and forked processes, to have them checked for linearizability.

    Each method takes the function that does the operation. If that raises, the exception passes through, and a write
    counts as one that may take effect at any later time, or never. If it gives an awaitable, so does the method.
    An exception of a type in ``failed_on`` says that the operation certainly took no effect.
    Values are whatever JSON holds, and every key starts as ``None``. All writers must use the one history.
    """

    def __init__(
        self, name: str = "the history", *, failed_on: type[Exception] | tuple[type[Exception], ...] = ()
    ) -> None:
        self._name, self._failed_on = name, failed_on
        # One that certainly failed is `None`.
        self._operations: dict[str, tuple[str, dict[str, Any] | None]] = {}
        # From the first fork on, every process appends its changes here, and reads the others'.
        self._shared: int | None = None
        self._read_bytes = 0
        # A child that is not forked imports the main module again, and so gets a history that nobody checks.
        processes = sys.modules.get("multiprocessing")
        self._is_stray = bool(processes and getattr(processes.current_process(), "_inheriting", False))
        with _lock:
            _histories.add(self)

    def __copy__(self) -> History:
        return self

    def __reduce__(self) -> NoReturn:
        raise TypeError(f"nobody would check a copy of {self._name}; let forked processes inherit it")

    def write(self, key: Hashable, value: object, do: Callable[[], T]) -> T:
        action = _frozen({"write": value})
        return self._change(key, action, do, lambda _: action)

    def compare_and_set(self, key: Hashable, old: object, new: object, do: Callable[[], T]) -> T:
        """``do`` returns whether the value was replaced. A refusal says that the key did not hold ``old``."""
        values = _frozen([old, new])
        action, refusal = {"compare_and_set": values}, {"refused_compare_and_set": values}
        return self._change(key, action, do, lambda replaced: action if replaced else refusal)

    def read(self, key: Hashable, do: Callable[[], T]) -> T:
        call_ns = time.monotonic_ns()
        return _then(do(), lambda value: self._note_reads(call_ns, {_text(key): value}))

    def read_all(self, do: Callable[[], T]) -> T:
        """``do`` returns a mapping of every key that exists to its value. This is what finds a lost write."""
        call_ns = time.monotonic_ns()

        def note(found: Mapping[Hashable, object]) -> None:
            missing = {key: None for key, _ in self._so_far()}
            self._note_reads(call_ns, missing | {_text(key): value for key, value in found.items()})

        return _then(do(), note)

    def check(self) -> None:
        """Hands the history to Lockstep, which fails the episode if it is not linearizable.

        The episode is ``incomplete`` if no operation has completed by the last check.
        """
        by_key: dict[str, list[object]] = defaultdict(list)
        for key, operation in self._so_far():
            by_key[key] += [operation] if operation else []
        _report(
            {"lockstep_history": {"name": self._name, "key": key, "operations": its}}
            for key, its in (by_key or {"": []}).items()
        )

    def _change(self, key: Hashable, action: object, do: Callable[[], T], done: Callable[[Any], object]) -> T:
        """``done`` takes the result, and gives the action that the operation turned out to be."""
        id, text = _new_id(), _text(key)
        begun = {"action": action, "call_ns": time.monotonic_ns(), "return_ns": None}
        self._note({id: (text, begun)})

        @contextlib.contextmanager
        def unless_failed() -> Iterator[None]:
            try:
                yield
            except self._failed_on:
                self._note({id: (text, None)})
                raise

        def end(result: object) -> None:
            self._note({id: (text, begun | {"action": done(result), "return_ns": time.monotonic_ns()})})

        with unless_failed():
            result = do()
        return _then(result, end, unless_failed)

    def _note_reads(self, call_ns: int, values: Mapping[str, object]) -> None:
        times = {"call_ns": call_ns, "return_ns": time.monotonic_ns()}
        self._note({_new_id(): (key, {"action": _frozen({"read": value}), **times}) for key, value in values.items()})

    def _note(self, changes: Mapping[str, tuple[str, dict[str, Any] | None]]) -> None:
        if self._is_stray:
            why = f"{self._name} is used in a process that was not forked; use multiprocessing's start method `fork`"
            # A driver may well take the exception for a failure of the operation.
            claim = {"assert_type": "always", "message": why, "hit": True, "must_hit": True, "condition": False}
            _report([{"antithesis_assert": claim}])
            raise RuntimeError(why)
        with _lock:
            if self._shared is None:
                self._operations.update(changes)
            elif os.write(self._shared, line := f"{json.dumps(changes)}\n".encode()) < len(line):
                raise MemoryError(f"there is no room for {self._name}")

    def _so_far(self) -> Iterable[tuple[str, dict[str, Any] | None]]:
        """The history as it was at one moment, though others go on."""
        with _lock:
            if self._shared is not None:
                news = os.pread(self._shared, os.fstat(self._shared).st_size - self._read_bytes, self._read_bytes)
                for line in news.split(b"\n")[:-1]:
                    self._operations.update(json.loads(line))
                    self._read_bytes += len(line) + 1
            return self._operations.copy().values()

    def _share(self) -> None:
        if self._shared is None:
            self._shared = os.memfd_create("lockstep-history")
            fcntl.fcntl(self._shared, fcntl.F_SETFL, os.O_APPEND)
            weakref.finalize(self, os.close, self._shared).atexit = False


_lock = threading.RLock()
_histories: weakref.WeakSet[History] = weakref.WeakSet()
_numbers = itertools.count()
# Tells this process from an earlier one that had its id.
_lineage = ""


def _before_fork() -> None:
    _lock.acquire()
    next(_numbers)
    for history in _histories:
        history._share()


def _in_child() -> None:
    global _lineage
    _lineage = _new_id()
    _lock.release()
    for history in _histories:
        # Python forks even if the sharing has failed.
        history._is_stray |= history._shared is None


os.register_at_fork(before=_before_fork, after_in_parent=_lock.release, after_in_child=_in_child)


def _new_id() -> str:
    return f"{_lineage}/{os.getpid()}.{next(_numbers)}"


def _report(values: Iterable[object]) -> None:
    with open(_FOLDER / "assertions", "w") as file:
        file.writelines(f"{json.dumps(value)}\n" for value in values)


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
