"""What a cluster's record holds against it, and how much of that its caller has been told."""

import contextlib
import copy
import io
import os
import pickle
import tempfile
from collections.abc import Callable, Iterable, Iterator
from typing import Any

from .errors import LockstepError
from .models import Assertion, Report


def _broken(assertions: Iterable[Assertion]) -> dict[tuple[str, str], Assertion]:
    return {(each.kind, each.message): each for each in assertions if each.broken}


class Findings:
    """What a record says has gone wrong."""

    def __init__(self, record: dict[str, Any]) -> None:
        self.broken = _broken(map(Assertion.model_validate, record["assertions"]))
        # What came after the verdict does not count against a pass.
        unchecked = None if record["outcome"] == "pass" else record.get("first_unchecked")
        self.crash_loop: str | None = record.get("crash_loop")
        firsts = (unchecked, record.get("first_failure"), (0, self.crash_loop), record.get("first_missed_fault"))
        reasons = [*(first[1] for first in firsts if first), record["reason"]]
        self.reasons: list[str] = [reason for reason in reasons if reason is not None]
        """Why it has not passed, or will not."""
        crash = None if record["outcome"] == "pass" else record.get("last_crash")
        self.last_crash: tuple[int, str] | None = (crash[0], crash[1]) if crash else None
        """When it came, and its reason, which an earlier failure may hide."""
        is_lost = record["outcome"] == "cluster-failed" or record.get("forced")
        self.is_unknown = bool(unchecked or is_lost or record.get("cause") == "unchecked")
        """It may have broken more than is known."""


class Watch:
    """Follows one cluster and its copies, until its caller removes it or gets its report while it listens."""

    def __init__(self, id: str, read: Callable[..., Any], past: Findings | None = None) -> None:
        """``read`` gives the record, and with ``is_last`` the one to judge by. Another cluster answers for ``past``."""
        self.id = id
        self.is_over = False
        self.failed_in_body = False
        """It had gone wrong before a clean-up that comes ahead of its check, so no removal spares it that either."""
        self._read, self._past = read, past
        self._has_looked_for_loop = False
        self._last: Findings | LockstepError | None = None
        self.copies: dict[str, Findings] = {}
        """For each copy, or copy of a copy: what had gone wrong in the cluster when their pasts parted."""
        self._told_broken: set[tuple[str, str]] = set(past.broken if past else ())
        self._told_reasons: set[str] = set(past.reasons if past else ())
        self._told_crashes = {past.last_crash if past else None}

    def tell(self, id: str, report: Report) -> None:
        """The caller has got this report. A copy's speaks only of the past that they share."""
        self.is_over |= id == self.id
        if shared := self.copies.get(id):
            self._told_broken |= shared.broken.keys() & _broken(report.assertions).keys()
            self._told_reasons |= {reason for reason in shared.reasons if reason == report.reason}
            self._told_crashes.add(shared.last_crash)

    def keep_record(self) -> None:
        """The cluster is about to be removed, and its record with it."""
        if not self.is_over and self._last is None:
            try:
                self._last = Findings(self._read(is_last=True))
            except LockstepError as error:
                self._last = error

    def note_end_of_body(self) -> None:
        """It leaves the cluster as it is, since a clean-up may check it."""
        if not self.is_over:
            self.failed_in_body = True
            with contextlib.suppress(LockstepError):
                found = self._less_told(self._kept() or Findings(self._read()))
                self.failed_in_body = bool(found.broken or found.reasons)

    def take_in(self, childs: "Watch") -> None:
        """A forked process has removed the cluster."""
        self._last, self.is_over = self._last or childs._last, self.is_over or childs.is_over

    def __getstate__(self) -> dict[str, Any]:
        return self.__dict__ | {"_read": None}

    def _kept(self) -> Findings | None:
        if isinstance(self._last, LockstepError):
            raise self._last
        return copy.copy(self._last)

    def untold(self) -> Findings:
        """Only the first check looks for a crash loop, since a teardown may well stop a service's server."""
        found = self._less_told(self._kept() or Findings(self._read(is_last=True)))
        if self._has_looked_for_loop:
            found.reasons = [reason for reason in found.reasons if reason != found.crash_loop]
        self._has_looked_for_loop = True
        return found

    def _less_told(self, found: Findings) -> Findings:
        if self._past and self._past.is_unknown and found.reasons[:1] == self._past.reasons[:1]:
            found.is_unknown = False
        past = self._past.broken if self._past else {}
        again = {key for key, each in found.broken.items() if key in past and each.times_false > past[key].times_false}
        found.broken = {key: each for key, each in found.broken.items() if key not in self._told_broken - again}
        if not found.is_unknown:
            found.reasons = [reason for reason in found.reasons if reason not in self._told_reasons]
        if found.last_crash and found.last_crash not in self._told_crashes:
            found.reasons = [*found.reasons, found.last_crash[1]]
        return found


class Watches:
    """The clusters that one test has made. Outside a test none is watched."""

    def __init__(self, *, is_on: bool = False) -> None:
        self.all: dict[str, Watch] = {}
        self.is_listening = False
        """Only a report that the test's body gets excuses anything."""
        self._is_on = is_on
        self.boots: set[str] = set()
        """A copy of one of these answers for its past too."""
        self._pid = os.getpid()
        self._from_children = tempfile.TemporaryFile("a+b", buffering=0) if is_on else None  # noqa: SIM115

    def keep_record(self, id: str) -> None:
        if watch := self.all.get(id):
            watch.keep_record()
            if self._from_children and os.getpid() != self._pid:
                self._from_children.write(pickle.dumps(watch))

    def gather(self) -> dict[str, Watch]:
        """All, with those that forked processes have removed at the end of a block."""
        if self._from_children:
            descriptor = self._from_children.fileno()
            kept = io.BytesIO(os.pread(descriptor, os.fstat(descriptor).st_size, 0))
            with contextlib.suppress(EOFError):
                while watch := pickle.load(kept):
                    self.all.setdefault(watch.id, watch).take_in(watch)
        return self.all.copy()

    def note_end_of_body(self) -> None:
        for watch in self.gather().values() if self.is_listening else []:
            watch.note_end_of_body()

    def close(self) -> None:
        if self._from_children:
            self._from_children.close()

    @contextlib.contextmanager
    def off(self) -> Iterator[None]:
        was_on, self._is_on = self._is_on, False
        try:
            yield
        finally:
            self._is_on = was_on

    def note_start(self, id: str, read: Callable[..., Any], *, has_past: bool) -> None:
        if self._is_on:
            self.all[id] = Watch(id, read, Findings(read()) if has_past else None)

    def note_fork(self, source: str, id: str, read: Callable[..., Any]) -> None:
        if not self._is_on:
            return
        past = None if source in self.boots else Findings(read())
        for watch in list(self.all.values()):
            if shared := past if watch.id == source else watch.copies.get(source):
                watch.copies[id] = shared
        self.all[id] = Watch(id, read, past)

    def tell(self, id: str, report: Report) -> None:
        for watch in list(self.all.values()) if self.is_listening else []:
            watch.tell(id, report)
