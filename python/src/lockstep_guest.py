"""Helps a driver that runs in a member: faults, commands in other members, waiting, and histories of operations.

It needs only the standard library. Every member has it in ``/run/lockstep``, so put that folder on ``PYTHONPATH``.
"""

from __future__ import annotations

import json
import subprocess
import sys
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import Any, TypeVar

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

    For example ``fault(kill="etcd0", lose_unsynced=True)``. The episode must set ``guest_faults``.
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
    return ", ".join(f"{key} = {_toml(value)}" for key, value in table.items())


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
            if found := probe():
                say(f"{what}, after {time.monotonic() - began:.2f} s")
                return found
        except ignoring as error:
            problem = error
        if time.monotonic() - began >= within:
            raise TimeoutError(f"{what}: not within {within:g} s") from problem
        time.sleep(every)


class History:
    """Records operations on keys, from any number of threads, to have them checked for linearizability.

    Each method takes the function that does the operation. If that raises, the exception passes through, and a write
    counts as one that may take effect at any later time, or never. Values are whatever JSON holds, and every key
    starts as ``None``. All writers must use the one history.
    """

    def __init__(self, name: str = "the history") -> None:
        self._name = name
        self._operations: list[tuple[str, dict[str, Any]]] = []
        # A check must see the history as it was at one moment, though other threads go on.
        self._lock = threading.RLock()

    def write(self, key: str, value: object, do: Callable[[], T]) -> T:
        operation = self._begin(key, {"write": value})
        result = do()
        self._end(operation, operation["action"])
        return result

    def compare_and_set(self, key: str, old: object, new: object, do: Callable[[], bool]) -> bool:
        """``do`` returns whether the value was replaced. A refusal says that the key did not hold ``old``."""
        operation = self._begin(key, {"compare_and_set": [old, new]})
        replaced = do()
        kind = "compare_and_set" if replaced else "refused_compare_and_set"
        self._end(operation, {kind: operation["action"]["compare_and_set"]})
        return replaced

    def read(self, key: str, do: Callable[[], T]) -> T:
        call_ns, value = time.monotonic_ns(), do()
        self._note_reads(call_ns, {key: value})
        return value

    def read_all(self, do: Callable[[], Mapping[str, T]]) -> Mapping[str, T]:
        """``do`` returns every key that exists, with its value. This is what finds a lost write."""
        call_ns, found = time.monotonic_ns(), do()
        missing = {key: None for key, _ in self._operations.copy()}
        self._note_reads(call_ns, missing | {str(key): value for key, value in found.items()})
        return found

    def check(self) -> None:
        """Hands the history to Lockstep, which fails the episode if it is not linearizable."""
        by_key = defaultdict(list)
        with self._lock:
            for key, operation in self._operations.copy():
                by_key[key].append(operation.copy())
        with open(_FOLDER / "assertions", "w") as file:
            for key, operations in by_key.items():
                line = json.dumps({"lockstep_history": {"name": self._name, "key": key, "operations": operations}})
                file.write(line + "\n")

    def _begin(self, key: str, action: dict[str, object]) -> dict[str, Any]:
        operation = {"action": _frozen(action), "call_ns": time.monotonic_ns(), "return_ns": None}
        with self._lock:
            self._operations.append((str(key), operation))
        return operation

    def _end(self, operation: dict[str, Any], action: dict[str, object]) -> None:
        return_ns = time.monotonic_ns()
        with self._lock:
            operation.update(action=action, return_ns=return_ns)

    def _note_reads(self, call_ns: int, values: Mapping[str, object]) -> None:
        times = {"call_ns": call_ns, "return_ns": time.monotonic_ns()}
        reads = [(str(key), {"action": _frozen({"read": value}), **times}) for key, value in values.items()]
        with self._lock:
            self._operations.extend(reads)


def _frozen(value: object) -> Any:
    """A copy that later changes do not reach. A value that JSON cannot hold is refused here, where it is given."""
    return json.loads(json.dumps(value, allow_nan=False, ensure_ascii=False).encode())
