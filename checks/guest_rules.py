"""Rules about what guests saw, judged against the warp log of their cluster."""

import bisect
from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise
from typing import NamedTuple

from episodes import BASE_LATENCY_NS
from history import Evidence, Setup

LATE_NS = {"charged": 100_000_000, "free": 100_000}
"""The most that a guest may run after its timer or packet is due, for its own computing or for its own calls.

Whether a warp made anything late is judged without any allowance.
"""
BOOT_NS = 1_000_000_000
DRIFT_NS = 20_000_000
"""How far cluster time may be ahead of real time where it is said to follow it."""
TICK_NS = 10_000_000
"""The grain of /proc/uptime, and at most that of file times."""
LONGEST_GAP_NS = 10_000_000_000


class Line(NamedTuple):
    member: str
    now_ns: int
    """The guest's own reading, as cluster time."""
    stamp_ns: int
    """The agent's."""
    words: list[str]


class Trace:
    """The probes' output by kind of line, and the warp log."""

    def __init__(self, setup: Setup, evidence: Evidence) -> None:
        self.setup = setup
        self.evidence = evidence
        self.late_ns = LATE_NS[setup["computing"]]
        self.warps = evidence["warps"]
        self.ends = [to_ns for _, _, to_ns in self.warps]
        self.lines: defaultdict[str, list[Line]] = defaultdict(list)
        self.other_output: list[str] = []
        for stamp_ns, member, text in evidence["lines"]:
            words = text.split()
            if len(words) > 2 and words[1].isdigit():
                self.lines[words[0]].append(Line(member, self.time(words[1]), stamp_ns, words[2:]))
            else:
                self.other_output.append(f"{member}: {text}")

    def time(self, reading: str | int) -> int:
        return int(reading) - self.evidence["epoch_ns"]

    def warp_between(self, begin_ns: int, end_ns: int) -> tuple[int, int, int] | None:
        """A warp that skipped any of the time between two readings."""
        index = bisect.bisect_right(self.ends, begin_ns)
        return self.warps[index] if index < len(self.warps) and self.warps[index][1] < end_ns else None

    def flushing_ns(self, line: Line, due_ns: int) -> int:
        """A probe that waits for its own flushes serves nothing else. Only free computing needs that allowed for."""
        if self.setup["computing"] != "free" or line.now_ns <= due_ns + self.late_ns:
            return 0
        flushes = [flush for flush in self.lines["flushed"] if flush.member == line.member]
        return sum(f.now_ns - self.time(f.words[0]) for f in flushes if due_ns <= f.now_ns <= line.now_ns)

    def waits(self) -> Iterator[tuple[Line, int]]:
        """The end of each wait, and when it was due."""
        for line in self.lines["fired"] + self.lines["slept"]:
            yield line, self.time(line.words[0])

    def deliveries(self) -> Iterator[tuple[Line, Line]]:
        """Each packet's sending and receipt. Its sender may have been stopped before it could print."""
        sent = {line.words[1]: line for line in self.lines["sent"]}
        for receipt in self.lines["received"]:
            if receipt.words[0] in sent:
                yield sent[receipt.words[0]], receipt


def readings_rise(trace: Trace) -> Iterator[str]:
    last: dict[tuple[str, bool], int] = {}
    for _, member, text in trace.evidence["lines"]:
        words = text.split()
        if len(words) > 2 and words[1].isdigit():
            thread = member, words[0] == "slept"
            if int(words[1]) < last.get(thread, 0):
                yield f"{member} read {last[thread]}, and then: {text}"
            last[thread] = int(words[1])


def never_split(trace: Trace) -> Iterator[str]:
    """A member that missed a warp reads a time that the others skipped. Any other offset shows in its stamps."""
    for lines in trace.lines.values():
        for line in lines:
            if warp := trace.warp_between(line.now_ns, line.now_ns):
                yield f"{line} is inside the warp {warp}"
            if not 0 <= line.stamp_ns - line.now_ns <= trace.late_ns:
                yield f"{line} is stamped {line.stamp_ns - line.now_ns} ns after its reading"


def log_is_whole(trace: Trace) -> Iterator[str]:
    for warp in trace.warps:
        if not warp[1] < warp[2] <= trace.evidence["clock_ns"]:
            yield f"the warp {warp} goes back, or past the last reading {trace.evidence['clock_ns']}"
    for earlier, later in pairwise(trace.warps):
        if later[0] != earlier[0] + 1 or later[1] < earlier[2]:
            yield f"the warp {later} follows {earlier}"
    # The log of a fork starts at the fork.
    if trace.warps and trace.warps[0][0] == 1:
        logged_ns = sum(to_ns - from_ns for _, from_ns, to_ns in trace.warps)
        if logged_ns != trace.evidence["skipped_ns"]:
            yield f"{logged_ns} ns are logged, and {trace.evidence['skipped_ns']} ns were skipped"


def no_early_timer(trace: Trace) -> Iterator[str]:
    for line, due_ns in trace.waits():
        if line.now_ns < due_ns:
            yield f"{line} is {due_ns - line.now_ns} ns early"


def no_late_timer(trace: Trace) -> Iterator[str]:
    slack_ns = trace.setup["slack_ns"]
    for line, due_ns in trace.waits():
        if line.now_ns > due_ns + slack_ns + trace.late_ns + trace.flushing_ns(line, due_ns):
            yield f"{line} is {line.now_ns - due_ns} ns late"
    for line in trace.lines["fired"]:
        due_ns = trace.time(line.words[0])
        if due_ns + slack_ns < line.now_ns and (warp := trace.warp_between(due_ns + slack_ns, line.now_ns)):
            yield f"the warp {warp} passed the timer of {line}, due at {due_ns}"
    for member, last_ns in {line.member: line.now_ns for line in trace.lines["fired"]}.items():
        if trace.evidence["clock_ns"] > last_ns + LONGEST_GAP_NS + slack_ns + LATE_NS["charged"]:
            yield f"{member} has had no timer from {last_ns} to {trace.evidence['clock_ns']}"


def packets_on_time(trace: Trace) -> Iterator[str]:
    latency_ns = trace.setup["latency_ns"]
    for sending, receipt in trace.deliveries():
        due_ns = sending.now_ns + latency_ns + trace.setup["slack_ns"]
        if receipt.now_ns < trace.time(sending.words[0]) + latency_ns:
            yield f"{receipt} is too early for {sending}"
        elif receipt.now_ns > due_ns + trace.late_ns + trace.flushing_ns(receipt, due_ns):
            yield f"{receipt} is {receipt.now_ns - due_ns} ns late for {sending}"
        elif due_ns < receipt.now_ns and (warp := trace.warp_between(due_ns, receipt.now_ns)):
            yield f"the warp {warp} came between {sending} and {receipt}"


def no_warp_in_transit(trace: Trace) -> Iterator[str]:
    """A packet is in flight for the last base latency of its way. The call that sent it lies between two readings."""
    latency_ns = trace.setup["latency_ns"]
    for sending, _ in trace.deliveries():
        begin_ns, end_ns = sending.now_ns + latency_ns - BASE_LATENCY_NS, trace.time(sending.words[0]) + latency_ns
        if begin_ns < end_ns and (warp := trace.warp_between(begin_ns, end_ns)):
            yield f"the warp {warp} came while {sending} was in flight"


def acknowledgements(trace: Trace) -> Iterator[tuple[Line, int, int]]:
    """A probe acknowledges a segment between its arrival and the reading. So this is some of the time in flight."""
    latency_ns = trace.setup["latency_ns"]
    for sending, receipt in trace.deliveries() if trace.setup["transport"] == "tcp" else []:
        if receipt.now_ns < (end_ns := trace.time(sending.words[0]) + 2 * latency_ns):
            yield receipt, receipt.now_ns, end_ns


def no_warp_in_acknowledgement(trace: Trace) -> Iterator[str]:
    for receipt, begin_ns, end_ns in acknowledgements(trace):
        if warp := trace.warp_between(begin_ns, end_ns):
            yield f"the warp {warp} came while the acknowledgement of {receipt} was in flight"


def time_is_accounted(trace: Trace) -> Iterator[str]:
    """What no warp skipped was computed, or was waited for in real time, or is a base latency for some event."""
    evidence = trace.evidence
    unlogged_ns = evidence["transit_ns"] + evidence["short_gap_ns"]
    parts = evidence["busy_ns"], unlogged_ns, evidence["paced_ns"], evidence["skipped_ns"]
    if sum(parts) != evidence["clock_ns"]:
        yield f"busy, unlogged, paced and skipped are {parts}, and the clock is {evidence['clock_ns']}"
    if evidence["paced_ns"] > evidence["wall_ns"] + DRIFT_NS:
        yield f"{evidence['paced_ns']} ns were paced in {evidence['wall_ns']} ns of real time"
    if unlogged_ns > BASE_LATENCY_NS * len(evidence["lines"]) + DRIFT_NS:
        yield f"{unlogged_ns} ns of transit and short gaps passed for {len(evidence['lines'])} lines"


def packets_arrive_once(trace: Trace) -> Iterator[str]:
    receivers = defaultdict(list)
    for line in trace.lines["received"]:
        receivers[line.words[0]].append(line.member)
    settled_ns = trace.evidence["clock_ns"] - trace.setup["latency_ns"] - trace.setup["slack_ns"] - LATE_NS["charged"]
    for line in trace.lines["sent"]:
        _, packet, peer = line.words
        may_be_missing = not trace.setup["lossless"] or line.now_ns > settled_ns
        if receivers[packet] != [peer] and (receivers[packet] or not may_be_missing):
            yield f"{line} was received by {receivers[packet]}"


def no_warp_in_flush(trace: Trace) -> Iterator[str]:
    for line in trace.lines["flushed"]:
        began_ns = trace.time(line.words[0])
        if line.now_ns - began_ns < trace.setup["flush_ns"]:
            yield f"{line} took only {line.now_ns - began_ns} ns"
        if warp := trace.warp_between(began_ns, line.now_ns):
            yield f"the warp {warp} is inside {line}"


def only_cluster_time(trace: Trace) -> Iterator[str]:
    """Probes boot at time 0, so their clocks that count from boot read cluster time, less what booting took."""
    booted_ns = {line.member: line.now_ns for line in trace.lines["booted"]}
    for line in trace.lines["clocks"]:
        earliest_ns = trace.time(line.words[0]) - TICK_NS
        if not earliest_ns <= trace.time(line.words[1]) <= line.now_ns:
            yield f"the file time of {line} is not cluster time"
        if not all(earliest_ns - booted_ns[line.member] <= int(word) <= line.now_ns for word in line.words[2:]):
            yield f"a clock of {line} is not cluster time"


def output_is_whole(trace: Trace) -> Iterator[str]:
    """Each probe boots once, with the uploaded file and no interface of its host's, and no line of it is missing."""
    yield from trace.other_output[-3:]
    boots = sorted((line.member, line.words) for line in trace.lines["booted"])
    wanted = [(f"probe{index}", [trace.setup["payload"], "lo,eth0"]) for index in range(4)]
    if trace.evidence["clock_ns"] < BOOT_NS:  # It was cancelled, perhaps before all had booted.
        wanted = [boot for boot in wanted if boot[0] in dict(boots)]
    if boots != wanted:
        yield f"the boots were {boots}"
    counts: defaultdict[str, int] = defaultdict(int)
    for line in trace.lines["sent"]:
        counts[line.member] += 1
        if line.words[1] != f"{line.member}:{counts[line.member]}":
            yield f"{line} is that member's packet number {counts[line.member]}"
            return
