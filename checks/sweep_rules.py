"""Works out from what the witnesses printed whether a branch of a sweep has passed, or is untried."""

import math
import tomllib
from collections.abc import Iterator
from itertools import pairwise
from typing import Literal

from history import Batch, Deeds, Json
from run_rules import last_verdicts

Effect = Literal["acted", "missed", "either"]

TRANSIT_NS = 10_000_000
"""What a witness has finished this long before a fault cannot meet it."""
REQUESTS = {"flush": {"flush"}, "full": {"grow"}, "fail": {"flush", "grow", "write"}}
"""The deeds that meet each key of a `disk` fault."""


def _spells(deeds: Deeds, member: str, names: set[str]) -> list[tuple[float, float]]:
    """A deed is done at some time between its own line and the next."""
    pairs = pairwise([*deeds[member], (math.inf, "open")])
    # One that boots next may have died before it was done.
    return [(begin, math.inf if then == "open" else end) for (begin, name), (end, then) in pairs if name in names]


def _met(sure: list[tuple[float, float]], unsure: list[tuple[float, float]], from_ns: int, to_ns: float) -> Effect:
    if any(from_ns < begin and end < to_ns for begin, end in sure):
        return "acted"
    return "either" if any(from_ns - TRANSIT_NS <= end and begin <= to_ns for begin, end in sure + unsure) else "missed"


def _effect(report: Json, index: int, deeds: Deeds) -> Effect:
    faults = [(it["at_ns"], tomllib.loads(f"it = {{ {it['action']} }}")["it"]) for it in report["faults"]]
    (at_ns, action), end_ns = faults[index], report["cluster_seconds"] * 1e9
    if disk := action.get("disk"):
        member = disk["member"]
        undoings = (ns for ns, it in faults[index + 1 :] if it.get("disk", {}).get("member") == member)
        names = next(names for key, names in REQUESTS.items() if key in disk)
        return _met(_spells(deeds, member, names), _spells(deeds, member, {"open"}), at_ns, next(undoings, end_ns))
    if "port" in action:
        ways = action["partition"], action["partition"][::-1]
        sends = [it for near, far in ways for m in near for it in _spells(deeds, m, {f"send {peer}" for peer in far})]
        return _met(sends, [], at_ns, next((ns for ns, it in faults[index + 1 :] if "heal" in it), end_ns))
    if "throttle" in action and report["name"].startswith("free"):
        return "missed"
    if member := action.get("throttle", {}).get("member"):
        undone_ns = next(
            (ns for ns, it in faults[index + 1 :] if it.get("throttle", {}).get("member") == member), end_ns
        )
        stops = [(ns, it) for ns, it in faults if _target(it) == member and ns <= undone_ns]
        if stops and "kill" in stops[-1][1] and stops[-1][0] < at_ns:
            return "either" if any(stops[-1][0] < ns < undone_ns for ns, _ in deeds[member]) else "missed"

    def is_surely_up(member: str) -> bool:
        """It has spoken since the last fault that may have ended it."""
        stopped_ns = max((ns for ns, it in faults[:index] if _target(it) == member), default=0)
        has_spoken = any(stopped_ns + TRANSIT_NS < ns < at_ns for ns, _ in deeds.get(member, []))
        return has_spoken or not (stopped_ns or _target(action))

    return "acted" if all(map(is_surely_up, _needed(action))) else "either"


def _needed(action: Json) -> list[str]:
    """The members without which it may do nothing."""
    if link := action.get("link"):
        return [link["from"], link["to"]]
    member = _target(action) or action.get("throttle", {}).get("member")
    return [member] if member else [member for side in action.get("partition", []) for member in side]


def _target(action: Json) -> str | None:
    """The member whose processes it ends or stops."""
    named = action | {"signal": action["signal"]["member"]} if "signal" in action else action
    return next(
        (named[key] for key in ("kill", "crash", "freeze", "restart", "relaunch", "signal") if key in named), None
    )


def effects(batch: Batch, verdict: Json) -> dict[str, Effect]:
    """Of each fault that the branch requires, as a reason names it."""
    report, deeds = verdict["report"], batch["deeds"][verdict["cluster"]]
    owed = {(at_ns, key) for at_ns, key, optional in batch["planned"][report["name"]] if not optional}
    return {
        f"`{fault['action']}` at {_time(fault['at_ns'])} ": _effect(report, index, deeds)
        for index, fault in enumerate(report["faults"])
        if (fault["at_ns"], fault["action"].split()[0]) in owed and 'flush = "0s"' not in fault["action"]
    }


def _time(at_ns: int) -> str:
    return f"{at_ns // 10**6}ms" if at_ns % 10**9 else f"{at_ns // 10**9}s"


def untried_is_true(batch: Batch) -> Iterator[str]:
    """A branch with a fault that hit nothing is no pass, and an untried one names such a fault."""
    for verdict in last_verdicts(batch):
        report = verdict["report"]
        if report["outcome"] not in ("pass", "untried") or verdict["cluster"] not in batch["deeds"]:
            continue
        found = effects(batch, verdict)
        is_excused = any(fault in str(report["reason"]) and effect != "acted" for fault, effect in found.items())
        if ("missed" in found.values()) if report["outcome"] == "pass" else not is_excused:
            yield f"{report['name']} in {verdict['cluster']} is {report['outcome']} ({report['reason']}), with {found}"
