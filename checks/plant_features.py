"""Plants one breach at a time in the calm round of a long record, and shows that the right rule finds each.

It does for `feature_rules.py` what `test_checks.py` does for the other rules, whose short record lacks this load.
"""

import argparse
import copy
from collections.abc import Callable
from itertools import takewhile
from pathlib import Path

import history
from check import Checker
from feature_rules import SECOND, Run, runs
from history import Entry, Json, Suite

Plant = Callable[[list[Entry]], object]


def run_of(entries: list[Entry], name: str) -> Run:
    every = (run for it in entries if it["kind"] == "featured" for run in runs(it, name.split(".")[0]))
    return next(run for run in every if run.report["name"] == name)


def suite_of(entries: list[Entry]) -> Suite:
    return next(entry for entry in entries if entry["kind"] == "suite")


def verdict_of(entries: list[Entry], test: str) -> Json:
    return next(report for report in suite_of(entries)["reports"] if report["name"] == f"suite.tests_{test}")


def edit(name: str, word: str, from_s: float, change: Callable[[int, str, str], history.Lines]) -> Plant:
    """Replaces the run's first such line from that time on."""

    def plant(entries: list[Entry]) -> None:
        run = run_of(entries, name)
        index = run.lines.index(run.said(word, from_s)[0])
        run.lines[index : index + 1] = change(*run.lines[index])

    return plant


def drop(_at_ns: int, _member: str, _text: str) -> history.Lines:
    return []


def double(at_ns: int, member: str, text: str) -> history.Lines:
    return [(at_ns, member, text), (at_ns + 1, member, text)]


def elsewhere(at_ns: int, member: str, text: str) -> history.Lines:
    return [(at_ns, f"node{(int(member[-1]) + 1) % 3}", text)]


def reword(text: str) -> Callable[[int, str, str], history.Lines]:
    return lambda at_ns, member, _: [(at_ns, member, text)]


def unreported_target(entries: list[Entry]) -> None:
    run_of(entries, "aimed.a").report["faults"].pop()


def evidence_of_a_sibling(entries: list[Entry]) -> None:
    other = run_of(entries, "evidence.broken-too").files["evidence/holder.stdout"]
    run_of(entries, "evidence.broken").files["evidence/holder.stdout"] = other


def attempt_that_starts_over(entries: list[Entry]) -> None:
    next(it for it in entries if it["kind"] == "featured" and runs(it, "free-long"))["must_resume"] = True


def passes(name: str) -> Plant:
    return lambda entries: run_of(entries, name).report.update(outcome="pass")


def loses(name: str, path: str) -> Plant:
    return lambda entries: run_of(entries, name).files.pop(path)


PLANTS: dict[str, dict[str, Plant]] = {
    "aimed_faults_hit_their_role": {
        "the role of a command goes to another member": edit("aimed.a", "booted", 5, elsewhere),
        "a fault for the leader hits a follower": edit("aimed.a", "booted", 4, elsewhere),
        "a majority is one of three": edit("aimed.b", "booted", 6, drop),
        "the report leaves out a target": unreported_target,
    },
    "actions_run_once_and_are_undone": {
        "an action runs twice": edit("aimed.a", "[/marks] run", 0, double),
        "an action is never undone": edit("aimed.a", "[/marks] undo", 0, drop),
        "an action is undone in another member": edit("aimed.b", "[/marks] undo", 0, elsewhere),
    },
    "names_follow_their_faults": {
        "a lookup gets through its fault": edit("named.a", "found", 1.5, reword("found 10.0.0.1")),
        "a stale answer is fresh": edit("named.a", "found", 4.5, reword("found 10.0.255.253")),
        "the old address outlasts the fault": edit("named.b", "found", 5.5, reword("found 10.0.0.1")),
        "a new address comes with no boot": edit("named.b", "booted", 4, drop),
    },
    "resets_are_felt": {
        "a reset is only reported": edit("named.a", "reset", 0, drop),
        "a reset comes late": edit("named.a", "reset", 0, lambda ns, member, text: [(ns + SECOND // 5, member, text)]),
        "the farm resets a connection too": edit("named.b", "reset", 0, double),
    },
    "policies_restart_as_stated": {
        "a policy restarts once too often": edit("given-up", "booted", 0, double),
        "a policy restarts once too seldom": edit("recovered.a", "booted", 1, drop),
    },
    "histories_are_judged_rightly": {
        "a lost write is overlooked": edit("history-kept.a", "read", 0, reword("read 1 2")),
        "a lost write is invented": edit("history-lost.a", "read", 0, reword(f"read {' '.join(map(str, range(41)))}")),
        "an operation is not counted": edit("history-kept.b", "adding", 0, double),
    },
    "evidence_is_its_own": {
        "a failure has its sibling's evidence": evidence_of_a_sibling,
        "evidence is lost with no notice": loses("evidence.broken", "evidence/holder/secret"),
        "the collection takes a result away": loses("evidence.broken", "results/holder/secret"),
        "the collection shows in the output": edit("evidence.broken", "", 0, double),
    },
    "checkpoints_lose_nothing": {
        "a line is printed again": edit("free-long", "", 5, double),
        "a checkpoint is not used": attempt_that_starts_over,
        "a line is lost": edit("free-long", "", 5, drop),
        "the disk is of another time": edit(
            "free-long", "", 5, lambda ns, who, text: [(ns, who, text[:-16] + "0" * 16)]
        ),
    },
    "verdicts_are_right": {
        f"{name} passes": passes(name)
        for name in ("aimed-at-nobody", "broken-action", "nothing-to-reset", "looping", "history-lost.a")
    },
    "each_test_has_its_verdict": {
        "a test is left out": lambda entries: suite_of(entries)["reports"].pop(),
        "a killed test passes": lambda entries: verdict_of(entries, "killed").update(outcome="pass"),
        "a skipped test counts as run": lambda entries: verdict_of(entries, "absent").pop("skipped"),
        "a failing suite exits with 0": lambda entries: suite_of(entries).update({"code": 0}),
    },
    "each_test_has_its_own_fork": {
        "two tests share a cluster": lambda it: suite_of(it)["printed"].update({"suite.tests_third": "first third\n"}),
    },
}


def broken_rules(entries: list[Entry]) -> set[str]:
    checker = Checker()
    return {violation.rule for entry in entries for violation in checker.judge(entry)}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", type=Path, help="the record.jsonl.gz that record.py wrote")
    calm = takewhile(lambda entry: entry["kind"] != "resources", history.read(parser.parse_args().record))
    entries: list[Entry] = [entry for entry in calm if entry["kind"] in ("featured", "suite")]
    if broken := broken_rules(entries):
        raise SystemExit(f"the calm round already breaks {broken}")
    found = []
    for rule, plants in PLANTS.items():
        for breach, plant in plants.items():
            plant(damaged := copy.deepcopy(entries))
            found.append(rule in broken_rules(damaged))
            print("found " if found[-1] else "MISSED", f"by {rule}: {breach}")
    print(f"{sum(found)} of {len(found)} planted breaches were found")
    return 0 if all(found) else 1


if __name__ == "__main__":
    raise SystemExit(main())
