"""What a cluster's record holds against the test that made it."""

import contextlib
import copy
import dataclasses
import io
import os
import pickle
import threading
from collections.abc import Callable, Iterator
from typing import IO, Any, Literal

from .errors import LockstepError
from .models import Assertion

Read = Callable[..., Any]
"""Takes a cluster's id and gives its record, and with ``is_last`` the one to judge by."""
Phase = Literal["set-up", "body", "clean-up"]


class Findings:
    """What a record says has gone wrong."""

    def __init__(self, record: dict[str, Any]) -> None:
        assertions = map(Assertion.model_validate, record["assertions"])
        self.broken = {(each.kind, each.message): each for each in assertions if each.broken}
        # What came after the verdict does not count against a pass.
        unchecked = None if record["outcome"] == "pass" else record.get("first_unchecked")
        self.missed: dict[str, int] = {reason: at_ns for at_ns, reason in record["missed_faults"]}
        """For each fault that has not acted, the reason and the fault's time."""
        self.crash_loop: str | None = record["crash_loop"]
        firsts = (unchecked, record.get("first_failure"))
        reasons = [*(first[1] for first in firsts if first), self.crash_loop, *self.missed, record["reason"]]
        self.reasons: list[str] = [reason for reason in reasons if reason is not None]
        """Why it has not passed, or will not."""
        self.unmet = {(need["at_ns"], need["fault"]) for need in record["unmet_needs"] or ()}
        """The time and the line of each fault that still needs something, whoever asked for it."""
        crash = None if record["outcome"] == "pass" else record.get("last_crash")
        self.last_crash: tuple[int, str] | None = (crash[0], crash[1]) if crash else None
        """When it came, and its reason, which an earlier failure may hide."""
        is_lost = record["outcome"] == "cluster-failed" or record.get("forced")
        self.is_unknown = bool(unchecked or is_lost or record.get("cause") == "unchecked")
        """It may have broken more than is known."""

    def since(self, past: "Findings") -> "Findings":
        """Without what a copy or a saved cluster had from its start."""
        new, old = copy.copy(self), past.broken
        new.is_unknown &= not (past.is_unknown and self.reasons[:1] == past.reasons[:1])
        new.broken = {
            key: each for key, each in self.broken.items() if key not in old or each.times_false > old[key].times_false
        }
        new.reasons = [reason for reason in self.reasons if new.is_unknown or reason not in past.reasons]
        new.last_crash = None if self.last_crash == past.last_crash else self.last_crash
        return new


@dataclasses.dataclass
class Watch:
    """One cluster of a test."""

    farm: int
    """Its key among the test's farms."""
    source: str | None
    past: Findings | None
    """Another cluster answers for that."""
    last: Findings | LockstepError | None = None
    """Its record, once it has been removed."""
    is_excused: bool = False
    failed_in_body: bool = False
    """It had gone wrong before a clean-up that comes ahead of its check, so that clean-up cannot excuse it."""
    was_judged: bool = False
    """Only the first check looks for a crash loop, since a teardown may well stop a service's server."""
    last_ran_a_command: bool = False

    @property
    def needs_reading(self) -> bool:
        """An excused copy may still have experienced a fault of its source."""
        return not self.is_excused or bool(self.past and self.past.unmet)


class Watches:
    """The clusters that the present test has made. Outside a test none is watched.

    A session and the processes that it forks append what they do to one file, so the file has the order of it all.
    A pool's worker learns from it which test is running.
    """

    def __init__(self, events: IO[bytes] | None = None) -> None:
        self.boots: set[str] = set()
        """A copy of one of these answers for its past too."""
        self._is_on = False
        self._farms: dict[int, Read] = {}
        self._all: dict[str, Watch] = {}
        self._phase: Phase = "set-up"
        self._events = events
        self._read_bytes = 0
        self._locks: dict[int, threading.Lock] = {}

    def add_farm(self, farm: int, read: Read) -> None:
        self._farms[farm] = read

    def close(self) -> None:
        self._events = None

    def begin_test(self) -> None:
        self._add("test", True)

    def end_test(self) -> None:
        self._add("test", False)

    @contextlib.contextmanager
    def off(self) -> Iterator[None]:
        was_on = self._is_watching()
        self._add("on", False)
        try:
            yield
        finally:
            self._add("on", was_on)

    def _is_watching(self) -> bool:
        self.all()
        return self._is_on

    def _add(self, *event: object) -> None:
        if self._events:
            self._events.write(pickle.dumps(event))

    def all(self) -> dict[str, Watch]:
        """By their ids, whichever process has made them."""
        # Another thread may hold a lock as a process is forked.
        with self._locks.setdefault(os.getpid(), threading.Lock()):
            if self._events:
                file, start = self._events.fileno(), self._read_bytes
                news = io.BytesIO(os.pread(file, os.fstat(file).st_size - start, start))
                with contextlib.suppress(EOFError, pickle.UnpicklingError):
                    while True:
                        self._apply(pickle.load(news))
                        self._read_bytes = start + news.tell()
            return self._all.copy()

    def _apply(self, event: tuple[Any, ...]) -> None:
        match event:
            case "test", is_on:
                self._is_on, self._all, self._phase = is_on, {}, "set-up"
            case "on", is_on:
                self._is_on = is_on
            case "phase", phase:
                self._phase = phase
            case "made", id, watch if self._is_on:
                self._all[id] = watch
            case "removed", id, last if watch := self._all.get(id):
                watch.last = watch.last or last
            case "ran", id, was_for_a_command if watch := self._all.get(id):
                watch.last_ran_a_command = was_for_a_command
            case "failed in body", id:
                self._all[id].failed_in_body = True
            case "excused", id if watch := self._all.get(id):
                watch.is_excused |= self._phase != "set-up" and not watch.failed_in_body

    def begin_body(self) -> None:
        self._add("phase", "body")

    def end_body(self, *, is_judged_next: bool) -> None:
        """Unless the clusters are judged next, it notes which have failed, since a clean-up may remove them first."""
        self.all()
        if self._phase == "body" and not is_judged_next:
            for id, found in self.findings(is_last=False).items():
                if isinstance(found, LockstepError) or found.broken or found.reasons:
                    self._add("failed in body", id)
        self._add("phase", "clean-up")

    def note_start(self, farm: int, id: str, *, has_past: bool, source: str | None = None) -> None:
        if self._is_watching():
            self._add("made", id, Watch(farm, source, Findings(self._farms[farm](id)) if has_past else None))

    def note_fork(self, farm: int, source: str, id: str) -> None:
        self.note_start(farm, id, has_past=source not in self.boots, source=source)

    def note_run(self, id: str, *, is_for_a_command: bool) -> None:
        if self.last_ran_a_command(id) != is_for_a_command:
            self._add("ran", id, is_for_a_command)

    def last_ran_a_command(self, id: str) -> bool:
        watch = self.all().get(id)
        return watch is not None and watch.last_ran_a_command

    def excuse(self, id: str) -> None:
        self._add("excused", id)

    def keep_record(self, id: str, read: Callable[..., Any]) -> None:
        """The cluster is about to be removed, and its record with it."""
        if (watch := self.all().get(id)) and watch.last is None and watch.needs_reading:
            self._add("removed", id, _findings(lambda: read(is_last=not watch.is_excused)))

    def findings(self, *, is_last: bool) -> dict[str, Findings | LockstepError]:
        """For each cluster that is not excused, what it has to answer for, or why that is not known."""
        watches = self.all()

        def latest(id: str, watch: Watch) -> Findings | LockstepError:
            read = self._farms[watch.farm]
            return watch.last or _findings(lambda: read(id, is_last=is_last and not watch.is_excused))

        found = {id: latest(id, watch) for id, watch in watches.items() if watch.needs_reading}
        met = _faults_met_in_copies(watches, found)
        own = {id: _own(found[id], watch, met[id]) for id, watch in watches.items() if not watch.is_excused}
        for watch in watches.values():
            watch.was_judged |= is_last
        return own


def _findings(read: Callable[[], Any]) -> Findings | LockstepError:
    try:
        return Findings(read())
    except LockstepError as error:
        return error


def _faults_met_in_copies(
    watches: dict[str, Watch], found: dict[str, Findings | LockstepError]
) -> dict[str, set[tuple[int, str]]]:
    """For each cluster, the faults that a copy, or a copy of a copy, began with and has experienced."""
    met: dict[str, set[tuple[int, str]]] = {id: set() for id in watches}
    for id, watch in reversed(watches.items()):
        if watch.past and watch.past.unmet and watch.source in met:
            now = found[id]
            # A record with a missed fault may leave later ones out.
            is_whole = isinstance(now, Findings) and not now.is_unknown and not now.missed
            still_unmet = now.unmet if isinstance(now, Findings) and is_whole else watch.past.unmet
            met[watch.source] |= watch.past.unmet - (still_unmet - met[id])
    return met


def _own(found: Findings | LockstepError, watch: Watch, met: set[tuple[int, str]]) -> Findings | LockstepError:
    if isinstance(found, LockstepError):
        return found
    own = found.since(watch.past) if watch.past else copy.copy(found)
    acted = {why for why, at_ns in found.missed.items() for ns, line in met if ns == at_ns and f"`{line}`" in why}
    spared = acted | {found.crash_loop} if watch.was_judged else acted
    own.reasons = [why for why in own.reasons if why not in spared] + ([own.last_crash[1]] if own.last_crash else [])
    return own
