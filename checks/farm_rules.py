"""Rules about verdicts, and about the farm itself."""

import re
from collections import Counter
from collections.abc import Iterator
from itertools import dropwhile, pairwise

from history import Batch, Chance, Crash, Fault, Json, Removal, Reread, Resources, Takeover, Traffic, WrongStore
from run_rules import FAILURES, last_verdicts, was_cancelled, was_lost_while_cancelled

MIB = 1 << 20
ALLOWED_GROWTH = {"descriptors": 24, "threads": 64, "mounts": 0, "memory": 64 * MIB, "disk": 16 * MIB, "keys": 0}
ALLOWED_GROWTH["log"] = 40
"""Over the idle farm's first measurement. It is for pools and caches, so it does not grow with the length of a run."""
CANCEL_SECONDS = 4.9
"""A cancellation waits 5 s for its episodes to stop. If its reply came sooner, none may still be running."""
REFUSALS = {"emptied": "is missing or empty", "rolled-back": "was rolled back", "foreign": "is that of farm"}
TAKEOVER_SECONDS = 6
CUT_TAKEOVER_SECONDS = 10
"""A leader that is cut off only from its hosts still renews its lease. The manual gives about 8 s for that."""
HANDOVER_SECONDS = 3
"""A leader that is told to stop hands over within a second on idle cores. Its lease would last at least 3.5 s."""
BLAMES = {"lacks": "lack", "has under a third": "slow-cpu", "compute": "miscompute"}
"""The fault that a host must have had, for each thing that is said of it."""
URL_SECONDS = 60


def one_verdict_each(batch: Batch) -> Iterator[str]:
    if batch["stuck"]:
        yield batch["stuck"]
    verdicts = last_verdicts(batch)
    got = Counter((verdict["report"]["name"], verdict["repeat"]) for verdict in verdicts)
    wanted = Counter((name, repeat) for name in batch["expected"] for repeat in range(batch["repeat"]))
    if got - wanted or (wanted - got and batch["cancelled_at"] is None):
        yield f"missing {list(wanted - got)}, surplus {list(got - wanted)}"
    if [verdict["seq"] for verdict in verdicts] != list(range(len(verdicts))):
        yield f"the verdicts are numbered {[verdict['seq'] for verdict in verdicts]}"


def as_delivered(verdict: Json) -> Json:
    """Without the notices of what was found out later. `only_sick_hosts_are_blamed` judges those."""
    later = re.compile(" was closed after this verdict, | that replayed this run;")
    notices = [it for it in verdict["report"].get("host_notices", []) if not later.search(it)]
    return verdict | {"report": verdict["report"] | {"host_notices": notices}}


def only_sick_hosts_are_blamed(batch: Batch, faults: list[Fault]) -> Iterator[str]:
    sick = {(fault["node"], fault["action"]) for fault in faults}
    reports = (verdict["report"] for reading in batch["readings"] for verdict in reading)
    for line in {line for report in reports for line in report["retries"] + report.get("host_notices", [])}:
        blamed = re.search(rf"host (\w+) (?:was closed after this verdict, since it )?({'|'.join(BLAMES)})", line)
        if blamed and (blamed[1], BLAMES[blamed[2]]) not in sick:
            yield f"{blamed[1]} had no such fault: {line}"


def verdicts_stay(batch: Batch) -> Iterator[str]:
    for earlier, later in pairwise([as_delivered(verdict) for verdict in reading] for reading in batch["readings"]):
        if later[: len(earlier)] != earlier:
            before, after = ([(v["seq"], v["cluster"]) for v in verdicts] for verdicts in (earlier, later))
            yield f"the verdicts were {before}, and then {after}"
    for cluster, digests in batch["outputs"].items():
        if len(set(digests)) > 1:
            yield f"the output of {cluster} has changed"


def batch_end_is_final(batch: Batch) -> Iterator[str]:
    """A batch that has finished or was cancelled stays so, and submitting it again runs nothing."""
    states = list(dropwhile(lambda state: state == "running", batch["states"]))
    if len(set(states) - {"told to cancel"}) > 1 or "running" in states:
        yield f"its states were {states}"
    if batch["cancelled_at"] is not None:
        counts = [len(verdicts) for verdicts in batch["readings"][batch["cancelled_at"] :]]
        told, answered = batch.get("stopping_dates", (0, 0))
        stopping = batch.get("stopping", 0) if answered - told >= CANCEL_SECONDS else 0
        if counts and max(counts) - min(counts) > stopping:
            yield f"after it was cancelled, it had {counts} verdicts"


def collect_is_whole(batch: Batch) -> Iterator[str]:
    if "collected" in batch and batch["readings"]:
        got = sorted((report["cluster"], report["outcome"]) for report in batch["collected"])
        kept = sorted((verdict["cluster"], verdict["report"]["outcome"]) for verdict in batch["readings"][-1])
        if got != kept:
            yield f"collect printed {got}, and the farm has {kept}"


def stays_removed(removal: Removal) -> Iterator[str]:
    for path, answers in removal["answers"].items():
        if set(answers) != {"404"}:
            yield f"{path} got {answers}"


def is_owned_up(report: Json) -> bool:
    """A host that computes wrongly gives wrong verdicts until it is found out. Each must then say so."""
    notice = f"host {report['hosts'].get('only')} was closed after this verdict, since it computes other results"
    return report["name"] == "summed" and any(it.startswith(notice) for it in report.get("host_notices", []))


def verdicts_are_right(batch: Batch) -> Iterator[str]:
    for verdict in last_verdicts(batch):
        report = verdict["report"]
        is_cut_off = was_cancelled(batch, verdict) and report["outcome"] not in FAILURES
        expected = "incomplete" if is_cut_off else batch["expected"].get(report["name"])
        if report["outcome"] in FAILURES and was_lost_while_cancelled(report) and not was_cancelled(batch, verdict):
            yield f"{report['name']} in {verdict['cluster']} lacks its files, and nothing excuses that"
        # Which of the two a branch with witnesses must be is for `untried_is_true` to say.
        outcome = (
            "pass" if report["outcome"] == "untried" and verdict["cluster"] in batch["deeds"] else report["outcome"]
        )
        if outcome == "cluster-failed" or (expected not in (None, outcome) and not is_owned_up(report)):
            yield (
                f"{report['name']} in {verdict['cluster']} is {report['outcome']}, not {expected}: "
                f"{report['reason']}; lost attempts: {report['retries']}"
            )


def failures_stand(chance: Chance) -> Iterator[str]:
    if len(chance["reports"]) != chance["runs"]:
        yield f"{chance['runs']} runs have {len(chance['reports'])} verdicts"
    for line, report in chance["reports"].items():
        if line in chance["failed"] and report["outcome"] != "fail":
            yield f"an attempt had failed, and {report['id']} is {report['outcome']} after {report['retries']}"


def same_as_stock_clock(outcomes: Counter[tuple[str, str]], references: dict[str, str]) -> Iterator[str]:
    """Each charged sweep generates other faults, so other branches of it are untried."""
    for (name, outcome), count in outcomes.items():
        both = {outcome, references.get(name)}
        if len(both) > 1 and not (name.startswith("charged.") and both == {"pass", "untried"}):
            yield f'{name} was {outcome} {count} times, and {references.get(name)} with warp = "off"'


def no_old_answer(reread: Reread) -> Iterator[str]:
    after = reread["after"]
    declined = isinstance(after, str) and after.startswith(("503", "no answer"))
    if not declined and after != reread["before"]:
        yield f"on waking it answered {reread['path']} with {after}"


def wrong_store_is_refused(wrong: WrongStore) -> Iterator[str]:
    """A leader may still answer rightly from its memory."""
    if answers := set(wrong["answers"]) - {"read 200", "read 503", "write 503"}:
        yield f"the controllers answered {sorted(answers)}"
    yield from (f"a controller said: {reason}" for reason in wrong["reasons"] if REFUSALS[wrong["store"]] not in reason)
    if wrong["afterwards"] not in ("running", "finished"):
        yield f"with the right store back, a confirmed batch got {wrong['afterwards']}"


def empty_place_stays_empty(entry: WrongStore | Takeover) -> Iterator[str]:
    """A write to S3 cannot know that its bucket has been emptied, so one that was under way may land."""
    if begun := [name for name in entry["written"] if entry["kind"] == "takeover" or "snapshot-" in name]:
        yield f"it now has {begun[:5]}"


def another_takes_over(takeover: Takeover) -> Iterator[str]:
    most = HANDOVER_SECONDS if takeover["action"] == "terminate" else TAKEOVER_SECONDS
    if takeover["seconds"] >= (CUT_TAKEOVER_SECONDS if takeover["renews"] else most):
        yield f"no other controller led within {takeover['seconds']:.1f} s of a {takeover['action']}"


def urls_are_narrow(traffic: Traffic) -> Iterator[str]:
    for method, kind, seconds, is_once, _ in traffic["requests"]:
        is_allowed = kind in ("output", "warps", "v1/files", "v1/snapshots") and (is_once or method == "GET")
        if seconds and (seconds > URL_SECONDS or not is_allowed):
            yield f"a URL to {method} {kind} lasts {seconds} s, and writes {'once' if is_once else 'freely'}"


def results_go_by_url(traffic: Traffic) -> Iterator[str]:
    """Without faults every output is written so, and `collect` reads it so."""
    ways = {(method, bool(seconds)) for method, kind, seconds, _, _ in traffic["requests"] if kind == "output"}
    if traffic["calm"] and (("PUT", False) in ways or not {("PUT", True), ("GET", True)} <= ways):
        yield f"outputs went by {sorted(ways)}"


def no_leak(now: Resources, first: Resources) -> Iterator[str]:
    yield from now["strays"]
    for resource, holders in now["amounts"].items():
        for holder, amount in holders.items():
            # The log is long after any work, so its bound counts from nothing.
            before = first["amounts"][resource].get(holder, 0) if resource != "log" else 0
            if amount > before + ALLOWED_GROWTH[resource]:
                yield f"{resource} of {holder} grew from {before} to {amount}"


def no_crash(crash: Crash) -> Iterator[str]:
    yield crash["text"]
