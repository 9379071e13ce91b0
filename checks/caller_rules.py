"""Rules about what a client was told about one cluster."""

from bisect import bisect_right
from collections.abc import Iterator
from itertools import pairwise

from episodes import BASE_LATENCY_NS
from guest_rules import DRIFT_NS, Trace
from history import Call, Cluster, Fault, Json

STATUS_OPS = {"status", "pause", "resume", "born"}
ENDS = {"ended", "failed"}
DEATHS = {"kill", "empty-disk", "old-disk", "terminate"}
RESTORES = {"restore", "restore-as-it-is"}
DEATH_SECONDS = 90
"""An agent's disk may be copied between its fault's date and its death, and a caller may get a cluster's id late."""


def replies(cluster: Cluster, *ops: str) -> Iterator[tuple[Call, Json]]:
    return ((call, call["reply"]) for call in cluster["calls"] if call["op"] in ops and "reply" in call)


def live_statuses(cluster: Cluster) -> list[tuple[Call, Json]]:
    return [(call, reply) for call, reply in replies(cluster, *STATUS_OPS) if reply["state"] != "failed"]


def offsets(status: Json) -> set[int]:
    return {member["offset_ns"] for member in status["members"].values()}


def status_rises(cluster: Cluster) -> Iterator[str]:
    """No controller gives an older answer than another has given, even about a cluster that has failed."""
    highest: dict[str, tuple[int, str]] = {}
    for call, reply in replies(cluster, *STATUS_OPS, "listed", "hold", "keep", "release", "fork"):
        op = call["op"]
        figures = {"clock": (reply[0] if op == "fork" else reply)["clock_ns"]}
        if op in STATUS_OPS or op == "listed":
            figures["warps"] = reply["warps"]
            figures |= {f"offset of {name}": member["offset_ns"] for name, member in reply["members"].items()}
            op = f"{op} ({reply['state']})"
        may_be_old = call["op"] == "listed" and reply["state"] != "failed"
        for what, amount in figures.items():
            before, earlier_op = highest.get(what, (0, ""))
            if amount >= before:
                highest[what] = amount, op
            elif not may_be_old:
                yield f"{earlier_op} gave the {what} as {before}, and then {op} as {amount}"


def end_is_final(cluster: Cluster) -> Iterator[str]:
    """Only a call that began before any had been told of the end may find the cluster alive."""
    seen = [(call, (s["state"], (s.get("report") or {}).get("outcome"))) for call, s in replies(cluster, *STATUS_OPS)]
    if ends := [(call["ended_ns"], state) for call, state in seen if state[0] in ENDS]:
        told_ns, end = min(ends, key=lambda it: it[0])
        for call, state in seen:
            if state != end and (state[0] in ENDS or call["began_ns"] >= told_ns):
                yield f"it was {end}, and then {state}"


def offsets_agree(cluster: Cluster) -> Iterator[str]:
    """All members have one offset. It never falls, and neither does the rest of the clock."""
    statuses = live_statuses(cluster)
    for call, status in statuses:
        if len(offsets(status)) != 1:
            yield f"{call['op']} gave the offsets {offsets(status)}"
    for (first, earlier), (second, later) in pairwise(statuses):
        skipped_ns = max(offsets(later)) - max(offsets(earlier))
        lived_ns = later["clock_ns"] - earlier["clock_ns"] - skipped_ns
        if skipped_ns < 0 or lived_ns < 0:
            yield f"from {first['op']} to {second['op']}, {skipped_ns} ns were skipped and {lived_ns} ns were lived"


def only_warps_skip_time(cluster: Cluster, trace: Trace) -> Iterator[str]:
    """The rest of the clock runs no faster than real time, but for the modelled cost of what the probes did."""
    stamps_ns = sorted(stamp_ns for stamp_ns, _, _ in trace.evidence["lines"])
    for (first, earlier), (second, later) in pairwise(live_statuses(cluster)):
        lived_ns = later["clock_ns"] - earlier["clock_ns"] - (max(offsets(later)) - max(offsets(earlier)))
        lines = bisect_right(stamps_ns, later["clock_ns"]) - bisect_right(stamps_ns, earlier["clock_ns"])
        if lived_ns > second["ended_ns"] - first["began_ns"] + DRIFT_NS + lines * BASE_LATENCY_NS:
            yield f"from {first['op']} to {second['op']}, {lived_ns} ns were lived in {lines} lines"


def seen_warps_are_logged(cluster: Cluster, trace: Trace) -> Iterator[str]:
    lengths = {seq: to_ns - from_ns for seq, from_ns, to_ns in trace.warps}
    for (first, earlier), (second, later) in pairwise(live_statuses(cluster)):
        logged_ns = sum(lengths.get(seq + 1, 0) for seq in range(earlier["warps"], later["warps"]))
        if (skipped_ns := max(offsets(later)) - max(offsets(earlier))) != logged_ns:
            yield f"from {first['op']} to {second['op']}, {skipped_ns} ns were skipped and {logged_ns} ns are logged"


def nothing_seen_is_taken_back(cluster: Cluster, trace: Trace) -> Iterator[str]:
    for op, final in ("logs", trace.evidence["lines"]), ("warps", trace.warps):
        for _, seen in replies(cluster, op):
            if missing := set(map(tuple, seen)) - set(map(tuple, final)):
                yield f"{len(missing)} items of {op} are gone, such as {min(missing)}"


def held_spells(cluster: Cluster, trace: Trace) -> Iterator[tuple[str, int, int, int]]:
    """What held the cluster, from which reading to which, and for at most how much real time."""
    for call, read in replies(cluster, "exec", "forward"):
        yield call["op"], trace.time(read[0]), trace.time(read[-1]), call["ended_ns"] - call["began_ns"]
    granted_ns = began_ns = 0
    for call, reply in replies(cluster, "hold", "keep", "release", "release-late"):
        if call["op"] == "hold":
            granted_ns, began_ns = reply["clock_ns"], call["began_ns"]
        else:
            yield "hold", granted_ns, reply["clock_ns"], call["ended_ns"] - began_ns


def no_warp_in_hold(cluster: Cluster, trace: Trace) -> Iterator[str]:
    for what, begin_ns, end_ns, _ in held_spells(cluster, trace):
        if warp := trace.warp_between(begin_ns, end_ns):
            yield f"the warp {warp} is inside the {what} from {begin_ns} to {end_ns}"


def holds_keep_real_time(cluster: Cluster, trace: Trace) -> Iterator[str]:
    for what, begin_ns, end_ns, real_ns in held_spells(cluster, trace):
        if end_ns - begin_ns > real_ns + DRIFT_NS:
            yield f"the {what} from {begin_ns} to {end_ns} took at most {real_ns} ns of real time"


def entering_is_reported(cluster: Cluster, trace: Trace) -> Iterator[str]:
    if any(replies(cluster, "exec", "forward", "stream")) and not trace.evidence["not_replayable"]:
        yield "a client entered it, and its record gives no reason why it cannot be replayed"


def sessions_replay(cluster: Cluster) -> Iterator[str]:
    """Pauses, holds, forks and clients' faults leave a run exact."""
    for call, reply in replies(cluster, "replay"):
        if reply != call["asked"]:
            yield f"it stood at {call['asked']}, and its replay at {reply}"


def moves_change_nothing(cluster: Cluster) -> Iterator[str]:
    for call, reply in replies(cluster, "moved"):
        if reply != call["asked"]:
            yield f"it stood at {call['asked']}, and after its move at {reply}"


def drained_hosts_are_empty(cluster: Cluster) -> Iterator[str]:
    """Once `drain --wait` has returned, the host has nothing and gets nothing, whoever leads and if it restarts."""
    for _, reply in replies(cluster, "drain"):
        host, status = reply["host"], reply["status"]
        hosts = [member["host"] for member in status["members"].values() if status["state"] not in ENDS]
        if host["clusters"] or host["state"] == "up" or host["name"] in hosts:
            yield f"the drained host was {host}, and the cluster on {hosts}"


def saves_are_exact(cluster: Cluster) -> Iterator[str]:
    for call, reply in replies(cluster, "save"):
        if reply != call["asked"]:
            yield f"it stood at {call['asked']}, and one that was started from its file at {reply}"


def streams_are_whole(cluster: Cluster) -> Iterator[str]:
    """A command that was cut short never looks as if it had ended."""
    for call in cluster["calls"]:
        if call["op"] == "stream" and (call.get("reply") is False or call.get("error", "").startswith("exit 0")):
            yield f"a command's output or exit code was not its own: {call}"


def copies_are_whole(cluster: Cluster) -> Iterator[str]:
    for call, digest in replies(cluster, "cp"):
        if digest != call["asked"]["digest"]:
            yield f"cp succeeded, and gave other contents for {call['asked']['path']}"


def declines_are_counted(cluster: Cluster, trace: Trace) -> Iterator[str]:
    """An `exec` sleeps under its hold, and a probe waits for its flush. So both leave the cluster idle."""
    if len(list(replies(cluster, "exec"))) > 1 and not trace.evidence["declined"]["hold"]:
        yield "no decline is counted for its holds"
    if len(trace.lines["flushed"]) > 10 and not trace.evidence["declined"]["disk"]:
        yield "no decline is counted for its flushes"


def stops_are_exact(cluster: Cluster) -> Iterator[str]:
    """A paused cluster keeps its clock while its relatives warp. Its forks start at it, and `until` is met exactly."""
    paused_ns = None
    for call in cluster["calls"]:
        if "reply" not in call:
            return  # It may take effect at any later time.
        op, reply = call["op"], call["reply"]
        if op == "fork":
            clocks = {copy["clock_ns"] for copy in reply}
            if len(reply) != call["asked"]["count"] or len(clocks) != 1 or paused_ns not in (None, *clocks):
                yield f"{call['asked']} of a source paused at {paused_ns} gave {len(reply)} copies at {clocks}"
        elif op in STATUS_OPS:
            if reply["state"] == "failed":
                return
            seen = reply["state"], reply["clock_ns"]
            if op != "resume" and paused_ns is not None and seen != ("paused", paused_ns):
                yield f"it was paused at {paused_ns}, and then {op} gave {seen}"
            until_ns = call["asked"].get("until_ns")
            if until_ns is not None and seen != ("paused", until_ns) and reply["state"] != "ended":
                yield f"resume until {until_ns} gave {seen}"
            paused_ns = reply["clock_ns"] if reply["state"] == "paused" else None


def forks_are_all_or_none(cluster: Cluster) -> Iterator[str]:
    """A session ends with its first error, so only forks that were under way then, or abandoned, are in doubt."""
    listed = set(cluster.get("copies", []))
    confirmed = {copy["id"] for _, copies in replies(cluster, "fork") for copy in copies}
    in_doubt = [call["asked"]["count"] for call in cluster["calls"] if call["op"] == "fork" and "error" in call]
    in_doubt += [call["asked"]["count"] for call, _ in replies(cluster, "fork-abandoned")]
    if not confirmed <= listed or len(listed - confirmed) not in (0, *in_doubt, sum(in_doubt)):
        yield f"its forks are {listed}, with {confirmed} confirmed and {in_doubt} in doubt"


def disks_are_private(cluster: Cluster) -> Iterator[str]:
    """A disk has every write from before the fork and all its own, and none of a relative's."""
    for call, words in replies(cluster, "exec"):
        if words[1:-1] != call["asked"]["marks"]:
            yield f"the disk has {words[1:-1]}, and not {call['asked']['marks']}"


def _is_lost_warp_log(cluster: Cluster, call: Call) -> bool:
    """A warp log is only on its cluster's hosts. The reply must say so, and the next status must report the failure."""
    states = [reply["state"] for it, reply in replies(cluster, "status") if it["began_ns"] >= call["ended_ns"]]
    says_so = "has no warp log: it was lost with the cluster's hosts" in call["error"]
    return call["op"] == "warps" and says_so and states[:1] == ["failed"] and not cluster["calm"]


def goes_on_or_fails(cluster: Cluster) -> Iterator[str]:
    if cluster["stuck"]:
        yield f"it neither goes on nor is reported failed: {cluster['stuck']}"
    if cluster["calm"] and not cluster["evidence"]:
        yield "it failed on a farm without faults"
    for call in cluster["calls"]:
        error = call.get("error", "")
        if error.startswith("404") and _is_lost_warp_log(cluster, call):
            continue
        if error.startswith(("404", "500")) or (error and cluster["calm"] and call["op"] != "release-late"):
            yield f"{call['op']} got {error}"
            return


def outlasts_silence(cluster: Cluster, faults: list[Fault]) -> Iterator[str]:
    """No fault is as long as its patience. So it fails only if an agent dies in its time, or a restore meets its move.

    A record with no faults may be of real machines, whose faults the recorder does not know.
    """
    if faults and "dates" in cluster and not cluster["evidence"] and not cluster["stuck"]:
        adopted, finished = cluster["dates"]
        met = {
            (fault["action"], fault["node"].rstrip("0123456789"))
            for fault in faults
            if adopted - fault["seconds"] - DEATH_SECONDS < fault["date"] < finished
        }
        has_cause = any(action in RESTORES or (action in DEATHS and role == "agent") for action, role in met)
        reasons = {status["report"]["reason"] for _, status in replies(cluster, "status") if status.get("report")}
        if not has_cause or "`patience`" in str(reasons):
            yield f"it failed with {reasons}, and met {sorted(met)}"
