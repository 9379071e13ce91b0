"""Rules about what a run amounts to: that its faults happened, that it repeats, and what a search finds."""

import math
from collections import Counter
from collections.abc import Iterator
from itertools import pairwise

from episodes import BUG
from history import Batch, Fault, Json, Replay, Retry, Search

END_NS = 10_000_000
"""The end of an episode takes effect at most this much later."""
BOOT_NS = 1_000_000_000
"""A witness that is left alone has printed its first line by then."""
SURE_TO_FIND = 100
"""About one blind branch in five meets the known bug."""
CANCELLED = "its batch was cancelled"
LOST_WHILE_STOPPING = "it was lost while it was being stopped"
FAILURES = ("fail", "timeout")
FAILED_WHILE_STOPPING = (
    f"the failure may lack files, since {CANCELLED}",
    "the failure's files were lost. These are of a later attempt, whose outcome was incomplete",
)
LOST_AFTER_FAILING = "the recording of the run that failed was lost"
FORCED = "it was stopped by force, since a host or a guest's kernel did not answer"
FORCE_SECONDS = 10
"""A cluster that takes longer to stop is stopped by force."""
UNJUDGED = ["incomplete", "lost", "cut_off"]
REPLAYED = ["outcome", "reason", "culprit", "exit_codes", "cluster_seconds", "seed", "date", "faults", "digest"]


def last_verdicts(batch: Batch) -> list[Json]:
    return batch["readings"][-1] if batch["readings"] else []


def was_cancelled(batch: Batch, verdict: Json) -> bool:
    """Only a verdict that came after the batch was told to cancel may give that as its reason.

    On a calm farm, a cluster that is lost as well has failed by itself.
    """
    if batch["cancelled_at"] is None:
        return False
    if any(it["cluster"] == verdict["cluster"] for it in batch["readings"][batch["cancelled_at"] - 1]):
        return False
    report = verdict["report"]
    if was_lost_while_cancelled(report):
        return not batch.get("calm", False)
    return bool(report["outcome"] == "incomplete" and report["reason"] == CANCELLED)


def was_lost_while_cancelled(report: Json) -> bool:
    """It then has a verdict, but not all that its hosts knew. A failure stands without its files."""
    if report["outcome"] in FAILURES:
        return any(notice.startswith(FAILED_WHILE_STOPPING) for notice in report.get("host_notices", []))
    return bool(report["outcome"] == "incomplete" and report["reason"].startswith(f"{CANCELLED}, and "))


def whole_verdicts(batch: Batch) -> list[Json]:
    return [verdict for verdict in last_verdicts(batch) if not was_lost_while_cancelled(verdict["report"])]


def planned_faults_happen(batch: Batch) -> Iterator[str]:
    """Each happens once, at its exact time, if the episode lasts until then. A pass lacks only optional ones."""
    for verdict in last_verdicts(batch):
        report = verdict["report"]
        planned = batch["planned"].get(report["name"], [])
        faults = [fault for fault in report["faults"] if fault["source"] != "guest"]
        happened = Counter((fault["at_ns"], fault["action"].split()[0]) for fault in faults)
        due = Counter(
            (at_ns, action)
            for at_ns, action, optional in planned
            if at_ns < report["cluster_seconds"] * 1e9 - END_NS or (report["outcome"] == "pass" and not optional)
        )
        surplus = happened - Counter((at_ns, action) for at_ns, action, _ in planned)
        if surplus or (due - happened and not was_lost_while_cancelled(report)):
            yield f"{report['name']} is {report['outcome']}, without {list(due - happened)}, with {list(surplus)}"


def faults_are_felt(batch: Batch) -> Iterator[str]:
    """A witness boots again when the report says that it was started again, and only then."""
    for verdict in whole_verdicts(batch):
        report = verdict["report"]
        for member, boots_ns in batch["boots"].get(verdict["cluster"], {}).items():
            its_own = [fault for fault in report["faults"] if f'"{member}"' in fault["action"]]
            starts_ns = [0] + [f["at_ns"] for f in its_own if f["action"].startswith(("restart", "relaunch"))]
            end_ns = report["cluster_seconds"] * 1e9
            for start_ns, next_ns in pairwise([*starts_ns, end_ns]):
                count = sum(start_ns < boot_ns <= next_ns for boot_ns in boots_ns)
                disturbed = any(f["at_ns"] != start_ns and abs(f["at_ns"] - start_ns) < BOOT_NS for f in its_own)
                if count > 1 or (count == 0 and not disturbed and start_ns + BOOT_NS < end_ns):
                    yield f"{member} of {report['name']} was started at {starts_ns}, and booted at {boots_ns}"


def free_runs_agree(batch: Batch, first_runs: dict[tuple[str, int], tuple[str, str]]) -> Iterator[str]:
    """With free computing, a seed gives one run on any hosts. The lines' digest is the recorder's own."""
    for verdict in last_verdicts(batch):
        report, outputs = verdict["report"], batch["outputs"].get(verdict["cluster"])
        if report["name"].startswith("free") and outputs and not was_cancelled(batch, verdict):
            run = report["digest"], outputs[0].split()[0]
            if run != (first := first_runs.setdefault((report["name"], report["seed"]), run)):
                yield f"{report['name']} in {verdict['cluster']} on {report['hosts']} gave {run}, and before {first}"


def could_not_stop(batch: Batch, report: Json, faults: list[Fault]) -> bool:
    """One of its hosts was held up for long, at some time between the order to cancel and the use of force."""
    told, answered = batch.get("stopping_dates", (math.inf, 0))
    return any(
        fault["node"] in report["hosts"].values()
        and fault["action"] in ("pause", "freeze", "cut")
        and fault["seconds"] >= FORCE_SECONDS
        and told - fault["seconds"] < fault["date"] < answered + FORCE_SECONDS
        for fault in faults
    )


def runs_are_replayable(batch: Batch, faults: list[Fault]) -> Iterator[str]:
    """No client enters them, and they generate no code. That leaves the host's CPU as a reason."""
    for verdict in last_verdicts(batch):
        report = verdict["report"]
        if was_cancelled(batch, verdict) and was_lost_while_cancelled(report):
            # Its recording went with its host, and its report must say just that.
            if report["not_replayable"] != (
                LOST_AFTER_FAILING if report["outcome"] in FAILURES else LOST_WHILE_STOPPING
            ):
                yield f"{report['name']} was lost, and says of its replay: {report['not_replayable']}"
        elif (
            report["not_replayable"] == FORCED
            and was_cancelled(batch, verdict)
            and could_not_stop(batch, report, faults)
        ):
            continue
        elif batch["expected"].get(report["name"]) and "cpuid" not in (report["not_replayable"] or "cpuid"):
            yield f"{report['name']} cannot be replayed: {report['not_replayable']}"


def no_attempt_fails_by_itself(batch: Batch) -> Iterator[str]:
    """A retry keeps the verdict right, and so would hide a fault of the product."""
    for verdict in last_verdicts(batch):
        if verdict["report"]["flaky"]:
            yield f"{verdict['report']['name']} is flaky: {verdict['report']['retries']}"


def outage_costs_no_attempt(batch: Batch) -> Iterator[str]:
    """A store that is swapped may rightly say that an object is not found."""
    for verdict in last_verdicts(batch):
        for reason in verdict["report"]["retries"]:
            if "object store failed" in reason and "not found" not in reason:
                yield f"{verdict['report']['name']} lost an attempt: {reason}"


def replays_are_exact(replay: Replay) -> Iterator[str]:
    original, again = replay["original"], replay["again"]
    if again is None:
        yield f"it was not replayed: {replay['error']}"
        return
    for key in REPLAYED:
        if original["report"][key] != again["report"][key]:
            yield f"its {key} was {original['report'][key]}, and then {again['report'][key]}"
    if original["printed"] != again["printed"]:
        yield f"it printed {original['printed']}, and then {again['printed']}"


def has_a_needless_fault(report: Json) -> bool:
    """One restart in mid-save is enough. Earlier faults are needed only if they moved the culprit's save to there."""
    faults = report["faults"]
    if not faults or any(f'"{report["culprit"]}"' not in fault["action"] for fault in faults):
        return True
    # Left alone, a keeper saves in the last 0.5 s of every 2.5 s, a little later each time.
    return len(faults) > 1 and faults[-1]["at_ns"] / 1e9 % 2.5 > 2.1


def search_finds_the_bug(search: Search) -> Iterator[str]:
    """It finds the one bug, shrinks it until no fault can go, and takes no fault of the farm for another."""
    if search["collected"] is None:
        yield f"it got stuck: {search['stuck']}"
        return
    findings = search["collected"]["findings"]
    messages = [finding["failure"]["message"] for finding in findings]
    wanted = [BUG] if search["flaw"] == "bug" else []
    if messages != wanted and (messages or search["collected"]["branches"] >= SURE_TO_FIND):
        yield f"in {search['collected']['branches']} branches it found {findings}, and not {wanted}"
    if len(findings) != len(search["reports"]):
        yield f"{len(findings)} findings have {len(search['reports'])} folders"
    for finding, report in zip(findings, search["reports"], strict=False):
        if report["outcome"] != "fail" or (finding["shrunk"] and has_a_needless_fault(report)):
            yield f"the folder of {finding} is {report['outcome']} with {report['faults']}"


def search_counts_every_branch(search: Search) -> Iterator[str]:
    """Each branch is counted once, and as what it was."""
    if (status := search["collected"]) is None:
        return
    outcomes = status["outcomes"]
    sums = {
        "branches": (status["branches"], sum(outcomes.values()) - outcomes["running"] - outcomes["dropped"]),
        "failures": (outcomes["failed"], sum(f["count"] for f in status["findings"]) + status["other_failures"]),
        "muted branches": (outcomes["muted"], sum(status["muted"].values())),
        "branches with no verdict": (sum(outcomes[k] for k in UNJUDGED), sum(k["count"] for k in status["no_verdict"])),
    }
    for what, (total, parts) in sums.items():
        if total != parts:
            yield f"it has {total} {what}, and their parts come to {parts}: {outcomes}"
    for flaw, outcome in ("bug", "failed"), ("muted", "muted"), ("no-verdict", "incomplete"):
        if bool(outcomes[outcome]) != (search["flaw"] == flaw) and (
            outcomes[outcome] or status["branches"] >= SURE_TO_FIND
        ):
            yield f"its flaw is {search['flaw']}, and its branches were {outcomes}"


def clean_search_is_checked(search: Search) -> Iterator[str]:
    """It exits with 0 only if it tried faults, found nothing, and has a verdict for every branch that began."""
    if (status := search["collected"]) is None:
        return
    outcomes = status["outcomes"]
    ended_early = outcomes["muted"] > status.get("muted_passes", 0)
    codes = {3} if ended_early or outcomes["running"] or any(outcomes[kind] for kind in UNJUDGED) else {0}
    if status["findings"]:
        codes = {1}
    elif status["branches"] == status["branches_without_faults"]:
        codes = {3}
    if search["code"] not in codes:
        yield f"it exited with {search['code']}, with {len(status['findings'])} findings and the branches {outcomes}"


def retry_tells_a_fix(retry: Retry) -> Iterator[str]:
    """A fault of the farm may leave it unable to tell, but it never takes the bug for fixed, or the fix for broken."""
    if (retried := retry["retried"]) is None:
        yield f"it got stuck: {retry['stuck']}"
        return
    before, after, conclusion = retried["before"], retried["after"], retried["conclusion"]
    if conclusion not in ("fixed" if retry["mended"] else "still_fails", "no_verdict", "too_seldom"):
        yield f"the programs were {'fixed' if retry['mended'] else 'the same'}, and it gave {retried}"
    if conclusion == "fixed" and (after["passed"] < retry["runs"] or not before["failed"]):
        yield f"it gave {retried} for {retry['runs']} runs"
    if retry["code"] != {"fixed": 0, "no_verdict": 3, "too_seldom": 3}.get(conclusion, 1):
        yield f"it exited with {retry['code']} for {conclusion}"


def search_keeps_its_findings(search: Search) -> Iterator[str]:
    for earlier, later in pairwise(search["readings"] + ([search["collected"]] if search["collected"] else [])):
        before, after = ([status["branches"], len(status["findings"])] for status in (earlier, later))
        if any(then > now for then, now in zip(before, after, strict=True)):
            yield f"its branches and findings were {before}, and then {after}"
