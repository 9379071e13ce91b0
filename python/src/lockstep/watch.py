"""What a cluster's record holds against it, and how much of that its caller has been told."""

from collections.abc import Callable, Iterable
from typing import Any

from .models import Assertion, Report


def _broken(assertions: Iterable[Assertion]) -> dict[tuple[str, str], Assertion]:
    return {(each.kind, each.message): each for each in assertions if each.broken}


class Findings:
    """What a record says has gone wrong."""

    def __init__(self, record: dict[str, Any]) -> None:
        self.broken = _broken(map(Assertion.model_validate, record["assertions"]))
        # What came after the verdict does not count against a pass.
        unchecked = None if record["outcome"] == "pass" else record.get("first_unchecked")
        firsts = (unchecked, record.get("first_failure"), record.get("first_missed_fault"))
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

    def __init__(self, id: str, is_listening: Callable[[], bool]) -> None:
        self.id = id
        self.is_over = False
        self._is_listening = is_listening
        self.copies: dict[str, Findings] = {}
        """For each copy, or copy of a copy: what had gone wrong in the cluster when their pasts parted."""
        self._told_broken: set[tuple[str, str]] = set()
        self._told_reasons: set[str] = set()
        self._told_crashes: set[tuple[int, str] | None] = set()

    def tell(self, id: str, report: Report) -> None:
        """The caller has got this report. A copy's speaks only of the past that they share."""
        if not self._is_listening():
            return
        self.is_over |= id == self.id
        if shared := self.copies.get(id):
            self._told_broken |= shared.broken.keys() & _broken(report.assertions).keys()
            self._told_reasons |= {reason for reason in shared.reasons if reason == report.reason}
            self._told_crashes.add(shared.last_crash)

    def untold(self, record: dict[str, Any]) -> Findings:
        found = Findings(record)
        found.broken = {key: each for key, each in found.broken.items() if key not in self._told_broken}
        if not found.is_unknown:
            found.reasons = [reason for reason in found.reasons if reason not in self._told_reasons]
        if found.last_crash and found.last_crash not in self._told_crashes:
            found.reasons.append(found.last_crash[1])
        return found
