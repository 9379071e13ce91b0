"""Rules about the episodes of `features.py`. Each works out from what guests printed what must have happened."""

import hashlib
from collections.abc import Iterator
from typing import NamedTuple

from features import LINKS, SUITE
from history import Featured, Json, Lines, Suite
from run_rules import last_verdicts

SECOND = 10**9
WORK_NS = 100_000_000
"""A guest prints what it has seen within this time, as in `no_late_timer`."""
STARTS = {"recovered": 3, "given-up": 3}


class Run(NamedTuple):
    report: Json
    lines: Lines
    files: dict[str, str]

    def said(self, word: str, from_s: float = 0, to_s: float = 1e9) -> Lines:
        """The lines of that span which begin with that word."""
        return [it for it in self.lines if it[2].startswith(word) and from_s * SECOND <= it[0] < to_s * SECOND]

    def who_said(self, word: str, from_s: float = 0, to_s: float = 1e9) -> list[str]:
        return sorted(member for _, member, _ in self.said(word, from_s, to_s))

    def __str__(self) -> str:
        return f"{self.report['name']} in {self.report['id']}"


def runs(entry: Featured, *episodes: str) -> list[Run]:
    return [
        Run(verdict["report"], entry["lines"][verdict["cluster"]], entry["files"][verdict["cluster"]])
        for verdict in last_verdicts(entry["batch"])
        if verdict["report"]["name"].split(".")[0] in episodes and verdict["cluster"] in entry["lines"]
    ]


def _leaders(run: Run, at_s: int) -> list[list[str]]:
    """The last to claim the lead before that second, if any has."""
    return [[member] for _, member, _ in run.said("leads", 0, at_s)[-1:]]


def aimed_faults_hit_their_role(entry: Featured) -> Iterator[str]:
    """Only the target boots again, and the report names it."""
    for run in runs(entry, "aimed"):
        booted = {at_s: run.who_said("booted", at_s, at_s + 1) for at_s in range(1, 8)}
        majorities = [["node0", "node1"], ["node0", "node2"], ["node1", "node2"]]
        targets = {4: _leaders(run, 4), 5: [run.who_said("[/marks] run")], 6: majorities}
        for at_s, members in booted.items():
            named = (it["action"].split('"') for it in run.report["faults"] if it["at_ns"] // SECOND == at_s)
            reported = sorted(words[1] for words in named if len(words) == 3 and " of " not in words[1])
            if members not in targets.get(at_s, [[]]) or members != reported:
                yield f"{run}: at {at_s} s {members} booted, of {targets.get(at_s)}, and it reports {reported}"


def actions_run_once_and_are_undone(entry: Featured) -> Iterator[str]:
    """The recovery action runs where the action ran, whoever leads by then."""
    for run in runs(entry, "aimed"):
        marks = [(at_ns // SECOND, member, text) for at_ns, member, text in run.said("[/marks]")]
        if marks not in [[(2, it, "[/marks] run"), (3, it, "[/marks] undo")] for (it,) in _leaders(run, 2)]:
            yield f"{run}: the leader was {_leaders(run, 2)}, and the marks are {marks}"


def names_follow_their_faults(entry: Featured) -> Iterator[str]:
    """Lookups fail for one second. A stale one hides the server's new address until that fault ends."""
    old, new = "found 10.0.0.1", "found 10.0.255.253"
    for run in runs(entry, "named"):
        for from_s, to_s, answer in (0, 1, old), (1, 2, "found nothing"), (2, 5, old), (5, 9, new):
            if (found := {text for _, _, text in run.said("found", from_s + WORK_NS / SECOND, to_s)}) != {answer}:
                yield f"{run}: from {from_s} s to {to_s} s it printed {found}"
        if (booted := [at_ns // SECOND for at_ns, _, _ in run.said("booted")]) != [0, 4]:
            yield f"{run}: the server got its new address at 4 s, and booted in the seconds {booted}"


def resets_are_felt(entry: Featured) -> Iterator[str]:
    """An idle connection is reset by the fault, and by no fork, move or outage of the farm."""
    for run in runs(entry, "named"):
        resets_ns = [at_ns - 5 * SECOND // 2 for at_ns, _, _ in run.said("reset")]
        if len(resets_ns) != 1 or not 0 <= resets_ns[0] < WORK_NS or len(run.said("connected")) != 2:
            yield f"{run}: the reset was at 2.5 s, and it printed {run.said('reset') + run.said('connected')}"


def policies_restart_as_stated(entry: Featured) -> Iterator[str]:
    for run in runs(entry, *STARTS):
        if len(run.said("booted")) != STARTS[run.report["name"].split(".")[0]]:
            yield f"{run}: its worker started at {run.said('booted')}"


def histories_are_judged_rightly(entry: Featured) -> Iterator[str]:
    """It reports a lost write if, and only if, the last read lacks an item that was acknowledged."""
    for run in runs(entry, "history-kept", "history-lost"):
        added = {text.split()[1] for _, _, text in run.said("added")}
        lost = added - {item for _, _, text in run.said("read") for item in text.split()}
        tried, done = len(run.said("adding")) + 1, len(added) + 1
        wanted = [(done, tried - done, [["lost-write", len(lost)]] if lost else [])]
        found = [(it["done"], it["unknown"], it["anomalies"]) for it in run.report.get("histories", [])]
        if found != wanted or bool(lost) != (run.report["outcome"] == "fail"):
            yield f"{run} is {run.report['outcome']} with {found}, and its client saw {wanted}"


def evidence_is_its_own(entry: Featured) -> Iterator[str]:
    """A failure has the evidence of its own branch, or a notice, and a pass has none. Collecting changes no result."""
    for run in runs(entry, "evidence"):
        if len(run.lines) != 1:
            yield f"{run} printed {run.lines}"
            continue
        secret = run.lines[0][2] + "\n"
        results = {"results/holder/secret": secret}
        evidence = {"evidence/holder.stdout": secret, "evidence/holder/secret": secret}
        wanted = results | evidence if run.report["outcome"] == "fail" else results
        is_excused = any("evidence" in str(notice) for notice in run.report["notices"]) and not entry["calm"]
        if run.files != wanted and not (is_excused and results.items() <= run.files.items() <= wanted.items()):
            yield f"{run} is {run.report['outcome']}, printed {secret.strip()}, and has {run.files}"


def checkpoints_lose_nothing(entry: Featured) -> Iterator[str]:
    """A run that went on from a checkpoint has each line once, and its disk as it was."""
    for run in runs(entry, "free-long"):
        link, wanted = "", []
        for number, (_, _, text) in zip(range(LINKS), run.lines, strict=False):
            link = hashlib.sha256((link + text.split()[1]).encode()).hexdigest()[:16]
            wanted.append(f"{number} {text.split()[1]} {link}")
        if len(run.lines) != LINKS or [text for _, _, text in run.lines] != wanted:
            yield f"{run}, resumed at {run.report.get('resumed_at_seconds')}, printed {run.lines}"
        if entry["must_resume"] and not run.report.get("resumed_at_seconds"):
            yield f"{run} lost its host after a checkpoint, and did not go on from that: {run.report['retries']}"


def each_test_has_its_verdict(suite: Suite) -> Iterator[str]:
    if suite["stuck"]:
        yield suite["stuck"]
        return
    found = sorted((it["name"], "skip" if it.get("skipped") else it["outcome"]) for it in suite["reports"])
    if found != sorted((f"suite.tests_{test}", outcome) for test, outcome in SUITE.items()) or suite["code"] != 1:
        yield f"it exited with {suite['code']}, after {found}"


def each_test_has_its_own_fork(suite: Suite) -> Iterator[str]:
    """The server has heard from that test alone, once."""
    for name, printed in suite["printed"].items():
        if printed != name.removeprefix("suite.tests_") + "\n":
            yield f"{name} printed {printed!r}"
