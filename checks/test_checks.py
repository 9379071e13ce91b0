"""The short form of the check, and proof that it can fail: each test plants one fault in a real record."""

import copy
import os
import pickle
import subprocess
import sys
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise
from pathlib import Path

import history
import pytest
from caller_rules import held_spells
from check import Checker
from guest_rules import Trace, acknowledgements
from history import Batch, Cluster, EditedRun, Entry, Evidence, Fault, Json, Replay, Resources, Results, Retry, Search
from run_rules import CANCELLED, FORCED
from sweep_rules import effects

SHORT = ["--agents=3", "--batches=1", "--sessions=1", "--seconds=12", "--gap=0.5", "--long-share=0", "--bulk=0"]
SHORT += ["--only=^(?!spoil-trunks)", "--no-features"]
FARMS = {"s3": ["--store=s3", "--no-sickness"], "folder": ["--store=folder", "--no-sickness"]}
FARMS["lone"] = ["--store=folder", "--controllers=1"]
SECOND = 10**9


@pytest.fixture(scope="module")
def runs(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Callable[[str], tuple[int, Path]]]:
    """Records each kind of farm once, side by side if there are cores. Gives the exit code and the record."""
    folder = tmp_path_factory.mktemp("check")

    def run(farm: str) -> tuple[int, Path]:
        command = [sys.executable, str(Path(__file__).with_name("record.py")), str(folder / farm), *FARMS[farm], *SHORT]
        with (folder / f"{farm}.txt").open("w") as printed:
            code = subprocess.run(command, stdout=printed, stderr=printed, check=False).returncode
        return code, folder / farm / "record.jsonl.gz"

    with ThreadPoolExecutor(max(1, len(os.sched_getaffinity(0)) // 8)) as pool:
        started = {farm: pool.submit(run, farm) for farm in FARMS}
        yield lambda farm: started[farm].result()
        pool.shutdown(cancel_futures=True)


def broken_promises(printed: str) -> str:
    """On one line, for pytest's summary. A traceback has its cause at the end."""
    firsts = [" ".join(text.split()) for text in printed.split("first: VIOLATION of ")[1:] or [printed[-300:]]]
    return " | ".join(text if len(text) < 400 else f"{text[:200]} ... {text[-200:]}" for text in firsts)


@pytest.mark.parametrize("farm", FARMS)
def test_every_promise_holds_under_faults(runs: Callable[[str], tuple[int, Path]], farm: str) -> None:
    code, record = runs(farm)
    print(printed := record.parent.with_suffix(".txt").read_text())
    assert code == 0, broken_promises(printed)


class Record:
    """The calm first round of a real record, to be damaged."""

    def __init__(self, pickled: bytes) -> None:
        self.entries: list[Entry] = pickle.loads(pickled)

    def clusters(self) -> Iterator[Cluster]:
        return (entry for entry in self.entries if entry["kind"] == "cluster")

    def batch(self) -> Batch:
        """The one with every kind of verdict."""
        batches = (e for e in self.entries if e["kind"] == "batch" and e["cancelled_at"] is None)
        return max((batch for batch in batches if "cut" in batch["expected"]), key=lambda batch: len(batch["expected"]))

    def report(self, name: str) -> Json:
        return next(v["report"] for v in self.batch()["readings"][-1] if v["report"]["name"] == name)

    def sweep(self) -> Batch:
        return next(e for e in self.entries if e["kind"] == "batch" and len(e["boots"]) > 48)

    def first(self, kind: str) -> Json:
        return next(entry for entry in self.entries if entry["kind"] == kind)

    def replay(self) -> Replay:
        return next(entry for entry in self.entries if entry["kind"] == "replay")

    def replayed(self, name: str) -> Results:
        replays = (e for e in self.entries if e["kind"] == "replay" and e["original"]["report"]["name"] == name)
        return next(replay["again"] for replay in replays if replay["again"])

    def search(self) -> Search:
        return next(entry for entry in self.entries if entry["kind"] == "search")

    def retry(self) -> Retry:
        return next(entry for entry in self.entries if entry["kind"] == "retry")

    def edited(self, free: bool = False) -> list[EditedRun]:
        return next(entry["runs"] for entry in self.entries if entry["kind"] == "edited" and entry["free"] == free)

    def forget_edit(self, step: str, *keys: str) -> None:
        """A run after that edit has what the last one before it had."""
        before, after = next(pair for pair in pairwise(self.edited()) if pair[1]["step"] == step)
        after["seen"] |= {key: before["seen"][key] for key in keys}

    def clean_search(self) -> Json:
        """The status of a search that has truthfully found nothing."""
        search = self.search()
        status = search["collected"]
        search.update({"flaw": "none", "code": 0, "reports": [], "readings": []})
        status.update(findings=[], no_verdict=[], branches=200)
        status["outcomes"] = dict.fromkeys(status["outcomes"], 0) | {"passed": 200}
        assert not {rule for rule in self.broken_rules() if "search" in rule}
        return status

    def cancelled_batch(self) -> Batch:
        return next(e for e in self.entries if e["kind"] == "batch" and e["cancelled_at"] is not None)

    def failed_status(self) -> Json:
        """A last reply that reports a cluster failed, so far with the figures of the one before."""
        calls = self.call("hold")[0]["calls"]
        calls.append(copy.deepcopy(calls[-1]))
        calls[-1]["reply"]["state"] = "failed"
        return calls[-1]["reply"]

    def resources(self) -> Resources:
        """A second measurement, so far equal to the first."""
        again = copy.deepcopy(next(entry for entry in self.entries if entry["kind"] == "resources"))
        self.entries.append(again)
        return again

    def evidence(self) -> Evidence:
        """Of the cluster with the most warps, which is one that a client advanced by ten minutes or more."""
        return max((c["evidence"] for c in self.clusters() if c["evidence"]), key=lambda e: len(e["warps"]))

    def call(self, op: str) -> tuple[Cluster, Json]:
        return next((c, call["reply"]) for c in self.clusters() for call in c["calls"] if call["op"] == op)

    def edit_line(self, kind: str, reading: Callable[[list[str]], int], evidence: Evidence | None = None) -> None:
        """Changes the reading in a line of this kind, and moves the agent's stamp along."""
        evidence = evidence or self.evidence()
        lines, logged_ns = evidence["lines"], evidence["warps"][0][2]
        index = next(i for i, line in enumerate(lines) if line[0] > logged_ns and line[2].startswith(kind))
        stamp_ns, member, text = lines[index]
        words = text.split()
        change_ns = reading(words) - int(words[1])
        lines[index] = stamp_ns + change_ns, member, " ".join([kind, str(int(words[1]) + change_ns), *words[2:]])

    def change_answer(self, is_own: bool, can: str, request: str, answer: str) -> None:
        """For the token whose last right is that."""
        answers = self.first("access")["answers"]
        next(it for it in answers if (it[0], it[1][-1], it[3]) == (is_own, can, request))[4] = answer

    def broken_rules(self) -> set[str]:
        checker = Checker()
        for entry in self.entries:
            checker.judge(entry)
        return {violation.rule for violation in checker.finish()}


@pytest.fixture(scope="module")
def calm(runs: Callable[[str], tuple[int, Path]]) -> bytes:
    entries = list(history.read(runs("s3")[1]))
    end = next(index for index, entry in enumerate(entries) if entry["kind"] == "resources") + 1
    later = [entry for entry in entries[end:] if entry["kind"] in ("reference", "wrong-store", "takeover", "chance")]
    return pickle.dumps(entries[:end] + later)


@pytest.fixture(scope="module")
def broken_already(calm: bytes) -> set[str]:
    return Record(calm).broken_rules()


def split_cluster(record: Record) -> None:
    """One member misses the longest warp, and so does its host."""
    evidence = record.evidence()
    _, from_ns, to_ns = max(evidence["warps"][:100], key=lambda warp: warp[2] - warp[1])
    for index, (stamp_ns, member, text) in enumerate(evidence["lines"]):
        if member == "probe1" and stamp_ns >= to_ns:
            words = [str(int(w) - to_ns + from_ns) if w.isdigit() and len(w) > 18 else w for w in text.split()]
            evidence["lines"][index] = stamp_ns - to_ns + from_ns, member, " ".join(words)


def unequal_offsets(record: Record) -> None:
    record.call("pause")[1]["members"]["probe2"]["offset_ns"] += 1


def jump_with_no_warp(record: Record) -> None:
    record.call("pause")[1]["clock_ns"] += 3600 * SECOND


def early_timer(record: Record) -> None:
    record.edit_line("fired", lambda words: int(words[2]) - 1)


def late_timer(record: Record) -> None:
    record.edit_line("fired", lambda words: int(words[2]) + SECOND // 5)


def clock_that_goes_back(record: Record) -> None:
    record.edit_line("received", lambda words: int(words[1]) - 20 * SECOND)


def late_packet(record: Record) -> None:
    record.edit_line("received", lambda words: int(words[1]) + SECOND // 5)


def lost_packet(record: Record) -> None:
    lines = record.evidence()["lines"]
    lines.remove(next(line for line in lines if line[2].startswith("received")))


def unlogged_warp(record: Record) -> None:
    del record.evidence()["warps"][5]


def warp_in_a_hold(record: Record) -> None:
    """Only a hold of some length has room for one."""
    cluster, end_ns = next(
        (cluster, end_ns)
        for cluster in record.clusters()
        if cluster["evidence"]
        for what, begin_ns, end_ns, _ in held_spells(cluster, Trace(cluster["setup"], cluster["evidence"]))
        if what == "hold" and end_ns > begin_ns + 2
    )
    assert cluster["evidence"] is not None
    cluster["evidence"]["warps"].append((0, end_ns - 2, end_ns - 1))
    cluster["evidence"]["warps"].sort(key=lambda warp: warp[1])


def warp_in_a_flush(record: Record) -> None:
    record.edit_line("flushed", lambda words: int(words[1]) + 20 * SECOND)


def fork_at_another_time(record: Record) -> None:
    forks = (call for cluster in record.clusters() for call in cluster["calls"] if call["op"] == "born")
    next(call for call in forks if call["asked"]["paused"])["reply"]["clock_ns"] -= 1


def lost_fork(record: Record) -> None:
    record.call("fork")[0]["copies"].pop()


def write_of_a_sibling(record: Record) -> None:
    record.call("exec")[1].insert(1, "sibling-0")


def lost_verdict(record: Record) -> None:
    for verdicts in record.batch()["readings"]:
        del verdicts[6:]


def sound_host_that_is_closed(record: Record) -> None:
    notice = "host agent1 was closed after this verdict, since it has under a third of the speed of 2 of the 3 hosts"
    record.report("calm")["host_notices"] = [notice]


def sound_host_whose_run_is_doubted(record: Record) -> None:
    notice = "host agent1 computed something else than 2 other hosts that replayed this run; it may have erred"
    record.report("calm")["host_notices"] = [notice]


def double_verdict(record: Record) -> None:
    verdicts = record.batch()["readings"][-1]
    verdicts.append(verdicts[0] | {"seq": len(verdicts)})


def replaced_verdict(record: Record) -> None:
    record.batch()["readings"][-1][0]["cluster"] = "another"


def failure_that_passes(record: Record) -> None:
    record.report("cut")["outcome"] = "pass"


def drawn(record: Record, outcome: str, action: str) -> tuple[Json, str]:
    """The report of a branch, and a fault of it whose effect the witnesses leave in no doubt."""
    batch, wanted = record.sweep(), "acted" if outcome == "pass" else "missed"
    return next(
        (verdict["report"], fault)
        for verdict in batch["readings"][-1]
        if verdict["report"]["outcome"] == outcome
        for fault, effect in effects(batch, verdict).items()
        if effect == wanted and action in fault
    )


def missed_fault_that_passes(record: Record) -> None:
    drawn(record, "untried", "disk")[0]["outcome"] = "pass"


def felt_fault_that_is_called_missed(record: Record) -> None:
    report, fault = drawn(record, "pass", "disk")
    report.update(outcome="untried", reason=f"the fault {fault}did nothing")


def untried_run_that_drew_no_fault(record: Record) -> None:
    record.report("calm")["outcome"] = "untried"


def failed_cluster_with_an_old_clock(record: Record) -> None:
    record.failed_status()["clock_ns"] -= 1


def failed_cluster_with_fewer_warps(record: Record) -> None:
    record.failed_status()["warps"] -= 1


def failed_cluster_with_an_old_offset(record: Record) -> None:
    record.failed_status()["members"]["probe2"]["offset_ns"] -= 1


def changed_output(record: Record) -> None:
    next(iter(record.batch()["outputs"].values()))[-1] = "another"


def cancelled_batch_that_runs_again(record: Record) -> None:
    record.cancelled_batch()["states"][-1] = "running"


def verdict_after_cancelling(record: Record) -> None:
    record.cancelled_batch()["stopping"] = 0
    verdicts = record.cancelled_batch()["readings"][-1]
    verdicts.append(record.batch()["readings"][-1][0] | {"seq": len(verdicts)})


def verdict_that_a_quick_cancel_calls_running(record: Record) -> None:
    verdict_after_cancelling(record)
    batch = record.cancelled_batch()
    told = batch["stopping_dates"][0]
    batch["stopping"], batch["stopping_dates"] = 100, (told, told + 1)


def verdict_that_collect_missed(record: Record) -> None:
    next(e for e in record.entries if e["kind"] == "batch" and "collected" in e)["collected"].pop()


def part_of_an_abandoned_fork(record: Record) -> None:
    record.call("fork-abandoned")[0]["copies"].append("another")


def return_of_the_removed(record: Record) -> None:
    removal = next(entry for entry in record.entries if entry["kind"] == "removal")
    removal["answers"][removal["path"]][-1] = '{"state": "failed"}'


def write_to_a_wrong_store(record: Record) -> None:
    record.first("wrong-store")["answers"].append("write 200")


def answer_from_a_wrong_store(record: Record) -> None:
    record.first("wrong-store")["answers"].append("read 404")


def refusal_that_names_no_cause(record: Record) -> None:
    record.first("wrong-store")["reasons"][-1] = "no leader"


def loss_once_the_right_store_is_back(record: Record) -> None:
    record.first("wrong-store")["afterwards"] = "404: no batch has the id"


def new_farm_in_an_emptied_bucket(record: Record) -> None:
    record.first("wrong-store")["written"].append("state/snapshot-1-1")


def write_to_a_bare_mount_point(record: Record) -> None:
    record.first("takeover")["written"].append("v1")


def leader_that_is_replaced_late(record: Record) -> None:
    record.first("takeover").update(action="kill", seconds=6)


def leader_without_its_bucket_that_is_replaced_late(record: Record) -> None:
    cut = next(entry for entry in record.entries if entry["kind"] == "takeover" and entry["action"] == "cut")
    cut["seconds"] = 6


def leader_without_its_hosts_that_is_replaced_late(record: Record) -> None:
    record.first("takeover").update(action="cut", renews=True, seconds=9.9)
    assert "another_takes_over" not in record.broken_rules()
    record.first("takeover")["seconds"] = 10


def url_that_writes_twice(record: Record) -> None:
    record.first("traffic")["requests"].append(("PUT", "output", 60, False, 1))


def url_that_lasts_over_a_minute(record: Record) -> None:
    record.first("traffic")["requests"].append(("GET", "output", 61, False, 1))


def url_for_the_farms_state(record: Record) -> None:
    record.first("traffic")["requests"].append(("PUT", "state", 60, True, 1))


def output_through_a_controller(record: Record) -> None:
    record.first("traffic")["requests"].append(("PUT", "output", 0, False, 1))


def log_that_is_never_trimmed(record: Record) -> None:
    record.resources()["amounts"]["log"]["objects"] = 41


def leaked_key(record: Record) -> None:
    record.resources()["amounts"]["keys"]["left"] = 1


def leaked_descriptors(record: Record) -> None:
    record.resources()["amounts"]["descriptors"]["agent0"] += 25


def failure_that_a_later_attempt_hides(record: Record) -> None:
    chance = next(entry for entry in record.entries if entry["kind"] == "chance")
    line, report = next(iter(chance["reports"].items()))
    chance["failed"].append(line)
    report["outcome"] = "pass"


def crash_that_passes(record: Record) -> None:
    record.report("crashed")["outcome"] = "pass"


def computing_that_is_not_charged(record: Record) -> None:
    record.report("overrun")["outcome"] = "pass"


def cancellation_that_nobody_asked_for(record: Record) -> None:
    record.report("calm").update(outcome="incomplete", reason="its batch was cancelled")


def crash_behind_a_cancellation(record: Record) -> None:
    batch = record.cancelled_batch()
    verdicts = batch["readings"][-1]
    verdict = copy.deepcopy(next(it for it in record.batch()["readings"][-1] if it["report"]["name"] == "calm"))
    verdict["report"].update(outcome="incomplete", reason="its batch was cancelled, and a kernel hit a bug")
    batch["expected"]["calm"] = "pass"
    verdicts.append(verdict | {"seq": len(verdicts)})


def pass_before_its_fault(record: Record) -> None:
    record.report("unfinished")["outcome"] = "pass"


def skipped_fault(record: Record) -> None:
    record.report("cut")["faults"].pop()


def fault_at_another_time(record: Record) -> None:
    record.report("flushed")["faults"][0]["at_ns"] += 1


def restart_that_is_only_reported(record: Record) -> None:
    for boots in record.sweep()["boots"].values():
        del boots["witness0"][1:]


def free_run_with_another_digest(record: Record) -> None:
    next(v for v in record.sweep()["readings"][-1] if v["report"]["name"].startswith("free"))["report"]["digest"] = "0"


def free_run_with_other_lines(record: Record) -> None:
    for digests in record.sweep()["outputs"].values():
        digests[:] = ["other lines"]


def wait_for_a_core_on_a_free_clock(record: Record) -> None:
    """It is well within the allowance of a run that is charged."""
    runs = [c["evidence"] for c in record.clusters() if c["evidence"] and c["setup"]["computing"] == "free"]
    free = max(runs, key=lambda evidence: len(evidence["warps"]))
    record.edit_line("slept", lambda words: int(words[2]) + SECOND // 50, free)


def warp_in_a_transit(record: Record) -> None:
    """Of the packet that was sent most quickly, since only the time outside that call is surely in flight."""
    evidence = record.evidence()
    trace = Trace(next(c for c in record.clusters() if c["evidence"] is evidence)["setup"], evidence)
    sendings = (sending for sending, _ in trace.deliveries())
    quickest = min(sendings, key=lambda sending: sending.now_ns - trace.time(sending.words[0]))
    arrival_ns = trace.time(quickest.words[0]) + trace.setup["latency_ns"]
    trace.warps.append((0, arrival_ns - 10_001, arrival_ns - 10_000))
    trace.warps.sort(key=lambda warp: warp[1])


def time_that_nothing_explains(record: Record) -> None:
    record.evidence()["transit_ns"] -= 1


def hold_that_outruns_real_time(record: Record) -> None:
    record.call("keep")[1]["clock_ns"] += 100 * SECOND


def replay_with_another_digest(record: Record) -> None:
    record.replay()["original"]["report"]["digest"] = "0"


def replay_with_other_output(record: Record) -> None:
    record.replay()["original"]["printed"].popitem()


def replay_that_is_refused(record: Record) -> None:
    record.replay()["again"] = None


def excuse_for_not_replaying(record: Record) -> None:
    record.report("calm")["not_replayable"] = "a caller used exec"


def lost_run_that_claims_a_replay(record: Record) -> None:
    crash_behind_a_cancellation(record)
    record.cancelled_batch()["calm"] = False
    record.cancelled_batch()["readings"][-1][-1]["report"]["not_replayable"] = None


def excused_force(record: Record) -> Fault:
    """A cancelled episode is stopped by force while one of its hosts is frozen."""
    crash_behind_a_cancellation(record)
    batch = record.cancelled_batch()
    report = batch["readings"][-1][-1]["report"]
    report.update(reason=CANCELLED, not_replayable=FORCED)
    host, date = next(iter(report["hosts"].values())), batch["stopping_dates"][0] - 1
    record.entries.insert(0, fault := Fault(kind="fault", node=host, action="freeze", date=date, seconds=15))
    assert "runs_are_replayable" not in record.broken_rules()
    return fault


def force_after_a_short_fault(record: Record) -> None:
    excused_force(record)["seconds"] = 2


def force_after_a_fault_that_was_over(record: Record) -> None:
    excused_force(record)["date"] -= 15


def force_after_a_fault_of_another_node(record: Record) -> None:
    excused_force(record)["node"] = "store0"


def force_without_a_cancellation(record: Record) -> None:
    excused_force(record)
    record.report("calm")["not_replayable"] = FORCED


def life_after_the_end(record: Record) -> None:
    record.failed_status()
    calls = record.call("hold")[0]["calls"]
    calls.append(copy.deepcopy(calls[-2]))
    calls[-1]["began_ns"] = calls[-1]["ended_ns"] = calls[-2]["ended_ns"] + 1


def two_ends_at_once(record: Record) -> None:
    record.failed_status()
    calls = record.call("hold")[0]["calls"]
    calls.append(copy.deepcopy(calls[-1]))
    calls[-1]["reply"]["report"] = {"outcome": "pass"}


def session_that_replays_otherwise(record: Record) -> None:
    record.call("replay")[1]["lines"] = "others"


def exec_that_is_not_owned_up_to(record: Record) -> None:
    evidence = record.call("exec")[0]["evidence"]
    assert evidence is not None
    evidence["not_replayable"] = None


def stream_that_is_cut_short(record: Record) -> None:
    next(call for call in record.call("stream")[0]["calls"] if call["op"] == "stream")["reply"] = False


def finding_that_is_no_bug(record: Record) -> None:
    record.search()["collected"]["findings"][0]["failure"]["message"] = "host agent1 was lost"


def finding_that_is_not_shrunk(record: Record) -> None:
    record.search()["reports"][0]["faults"].insert(0, {"at_ns": SECOND, "action": 'freeze = "judge"'})


def forgotten_finding(record: Record) -> None:
    record.search()["collected"]["findings"].clear()


def attempt_that_failed_by_itself(record: Record) -> None:
    record.report("calm")["flaky"] = True


def attempt_lost_to_an_outage(record: Record) -> None:
    record.report("calm")["retries"] = ["the object store failed: timed out"]


def trunk_with_an_old_host_file(record: Record) -> None:
    record.forget_edit("host_file", "host_file")


def trunk_with_an_old_driver(record: Record) -> None:
    record.forget_edit("script", "script")


def trunk_with_old_faults(record: Record) -> None:
    record.forget_edit("late_signal", "signals")


def old_file_from_a_peer(record: Record) -> None:
    record.forget_edit("blob", "mirror")


def fresh_run_from_a_kept_trunk(record: Record) -> None:
    record.forget_edit("fresh", "boot")


def cut_of_every_port(record: Record) -> None:
    next(run for run in record.edited() if run["report"]["name"].endswith(".cut"))["seen"]["ports"] = []


def line_that_is_not_followed(record: Record) -> None:
    record.edited()[0]["seen"]["followed"] = ""


def trunk_that_serves_51_branches(record: Record) -> None:
    for run in record.edited()[:51]:
        run["seen"]["boot"] = "one"


def branches_with_the_same_chance(record: Record) -> None:
    record.forget_edit("script", "chance")


def kept_trunk_that_differs_from_a_boot(record: Record) -> None:
    next(run for run in record.edited(free=True) if run["step"] == "fresh")["report"]["digest"] = "0"


def copy_that_is_cut_short(record: Record) -> None:
    next(call for call in record.call("cp")[0]["calls"] if call["op"] == "cp")["reply"] = "another"


def warp_past_an_acknowledgement(record: Record) -> None:
    traces = (Trace(cluster["setup"], cluster["evidence"]) for cluster in record.clusters() if cluster["evidence"])
    trace, end_ns = next((trace, end_ns) for trace in traces for _, _, end_ns in acknowledgements(trace))
    trace.warps.append((0, end_ns - 1, end_ns))
    trace.warps.sort(key=lambda warp: warp[1])


def branch_that_is_not_counted(record: Record) -> None:
    record.search()["collected"]["outcomes"]["passed"] -= 1


def clean_search_with_a_lost_branch(record: Record) -> None:
    status = record.clean_search()
    status["outcomes"].update(passed=199, lost=1)
    status["no_verdict"] = [{"count": 1}]


def clean_search_with_a_running_branch(record: Record) -> None:
    record.clean_search()["outcomes"]["running"] = 1


def no_verdict_that_counts_as_a_pass(record: Record) -> None:
    record.clean_search()
    record.search()["flaw"] = "no-verdict"


def bug_that_is_called_fixed(record: Record) -> None:
    record.retry()["mended"] = False
    record.retry()["retried"]["conclusion"] = "fixed"


def store_that_forgets_a_verdict(record: Record) -> None:
    """It has the verdict again by the end, so only the readings in between tell."""
    readings = record.batch()["readings"]
    readings += [readings[-1][:-1], readings[-1]]


def store_that_forgets_a_batch(record: Record) -> None:
    record.batch()["stuck"] = "404: no batch has the id"


def replay_that_sees_its_own_hosts_files(record: Record) -> None:
    record.replayed("installed")["printed"]["reader.stdout"] = "others"


def replay_with_another_race(record: Record) -> None:
    record.replayed("raced")["printed"]["racer.stdout"] = "another"


def lock_that_lets_two_cpus_in(record: Record) -> None:
    batch = next(e for e in record.entries if e["kind"] == "batch" and "raced" in e["expected"])
    next(v for v in batch["readings"][-1] if v["report"]["name"] == "raced")["report"]["outcome"] = "fail"


def reader_that_cancels(record: Record) -> None:
    record.change_answer(True, "read", "POST /batches/{batch}/cancel", "200")


def token_that_is_forgotten(record: Record) -> None:
    record.change_answer(True, "exec", "GET /batches/{batch}", "401")


def team_that_makes_a_token(record: Record) -> None:
    record.change_answer(False, "read-all", "POST /tokens", "200")


def upload_that_another_team_reads(record: Record) -> None:
    record.change_answer(False, "exec", "GET /files/{upload}", "200")


def cluster_that_is_known_to_exist(record: Record) -> None:
    record.change_answer(False, "exec", "GET /clusters/{ended}", "403")


def batch_in_another_teams_list(record: Record) -> None:
    record.first("access")["lists"]["/batches"].append({"team": "red"})


def upload_that_another_team_runs(record: Record) -> None:
    record.first("access")["borrowing"] = "200"


def auditor_that_removes(record: Record) -> None:
    record.change_answer(False, "read-all", "DELETE /clusters/{live}", "200")


def refused_resume_that_happens(record: Record) -> None:
    record.first("access")["statuses"][-1]["clock_ns"] += 1


def trunk_of_another_team(record: Record) -> None:
    boots = record.first("access")["boots"]
    boots["stranger"] = boots["owner"]


def return_of_a_revoked_token(record: Record) -> None:
    record.first("revocation")["answers"].append("200")


def stream_that_outlasts_its_token(record: Record) -> None:
    next(e for e in record.entries if e["kind"] == "revocation" and e["stream"] == "cut")["stream"] = "open"


def team_past_its_cap(record: Record) -> None:
    record.first("capped")["teams"][0]["clusters"] += 1


def cap_that_is_forgotten(record: Record) -> None:
    record.first("capped")["teams"][-1]["max_cores"] = None


def fork_past_the_cap(record: Record) -> None:
    record.first("capped")["refusals"][0] = "200"


def urgent_batch_that_waits(record: Record) -> None:
    min(record.first("capped")["batches"][0], key=lambda batch: batch["priority"])["queued"] -= 1


def weights_that_do_nothing(record: Record) -> None:
    record.first("weighed")["teams"] = [(weight, 2) for weight, _ in record.first("weighed")["teams"]]


def move_that_rolls_back(record: Record) -> None:
    record.call("moved")[1]["clock_ns"] -= 1


def work_on_a_drained_host(record: Record) -> None:
    record.call("drain")[1]["host"]["clusters"] = 1


def saved_cluster_with_other_output(record: Record) -> None:
    record.call("save")[1]["lines"] = "others"


def cluster_that_a_partition_fails(record: Record) -> None:
    cluster = next(cluster for cluster in record.clusters() if "dates" in cluster)
    cluster["evidence"] = None
    record.entries.insert(0, Fault(kind="fault", node="agent1", action="cut", date=cluster["dates"][0], seconds=16))


def no_load(record: Record) -> None:
    record.entries.clear()


PLANTS = [
    (split_cluster, "never_split"),
    (unequal_offsets, "offsets_agree"),
    (jump_with_no_warp, "only_warps_skip_time"),
    (early_timer, "no_early_timer"),
    (late_timer, "no_late_timer"),
    (clock_that_goes_back, "readings_rise"),
    (late_packet, "packets_on_time"),
    (lost_packet, "packets_arrive_once"),
    (unlogged_warp, "log_is_whole"),
    (warp_in_a_hold, "no_warp_in_hold"),
    (warp_in_a_flush, "no_warp_in_flush"),
    (fork_at_another_time, "stops_are_exact"),
    (lost_fork, "forks_are_all_or_none"),
    (write_of_a_sibling, "disks_are_private"),
    (lost_verdict, "one_verdict_each"),
    (double_verdict, "one_verdict_each"),
    (replaced_verdict, "verdicts_stay"),
    (sound_host_whose_run_is_doubted, "only_sick_hosts_are_blamed"),
    (sound_host_that_is_closed, "only_sick_hosts_are_blamed"),
    (failure_that_passes, "verdicts_are_right"),
    (failure_that_passes, "same_as_stock_clock"),
    (failed_cluster_with_an_old_clock, "status_rises"),
    (failed_cluster_with_fewer_warps, "status_rises"),
    (failed_cluster_with_an_old_offset, "status_rises"),
    (life_after_the_end, "end_is_final"),
    (two_ends_at_once, "end_is_final"),
    (changed_output, "verdicts_stay"),
    (cancelled_batch_that_runs_again, "batch_end_is_final"),
    (verdict_after_cancelling, "batch_end_is_final"),
    (verdict_that_a_quick_cancel_calls_running, "batch_end_is_final"),
    (verdict_that_collect_missed, "collect_is_whole"),
    (part_of_an_abandoned_fork, "forks_are_all_or_none"),
    (return_of_the_removed, "stays_removed"),
    (leaked_key, "no_leak"),
    (leaked_descriptors, "no_leak"),
    (crash_that_passes, "verdicts_are_right"),
    (failure_that_a_later_attempt_hides, "failures_stand"),
    (computing_that_is_not_charged, "verdicts_are_right"),
    (cancellation_that_nobody_asked_for, "verdicts_are_right"),
    (crash_behind_a_cancellation, "verdicts_are_right"),
    (pass_before_its_fault, "planned_faults_happen"),
    (missed_fault_that_passes, "untried_is_true"),
    (felt_fault_that_is_called_missed, "untried_is_true"),
    (untried_run_that_drew_no_fault, "verdicts_are_right"),
    (untried_run_that_drew_no_fault, "same_as_stock_clock"),
    (skipped_fault, "planned_faults_happen"),
    (fault_at_another_time, "planned_faults_happen"),
    (restart_that_is_only_reported, "faults_are_felt"),
    (free_run_with_another_digest, "free_runs_agree"),
    (free_run_with_other_lines, "free_runs_agree"),
    (wait_for_a_core_on_a_free_clock, "no_late_timer"),
    (warp_in_a_transit, "no_warp_in_transit"),
    (time_that_nothing_explains, "time_is_accounted"),
    (hold_that_outruns_real_time, "holds_keep_real_time"),
    (replay_with_another_digest, "replays_are_exact"),
    (replay_with_other_output, "replays_are_exact"),
    (replay_that_is_refused, "replays_are_exact"),
    (excuse_for_not_replaying, "runs_are_replayable"),
    (lost_run_that_claims_a_replay, "runs_are_replayable"),
    (force_after_a_short_fault, "runs_are_replayable"),
    (force_after_a_fault_that_was_over, "runs_are_replayable"),
    (force_after_a_fault_of_another_node, "runs_are_replayable"),
    (force_without_a_cancellation, "runs_are_replayable"),
    (session_that_replays_otherwise, "sessions_replay"),
    (exec_that_is_not_owned_up_to, "entering_is_reported"),
    (stream_that_is_cut_short, "streams_are_whole"),
    (finding_that_is_no_bug, "search_finds_the_bug"),
    (finding_that_is_not_shrunk, "search_finds_the_bug"),
    (forgotten_finding, "search_keeps_its_findings"),
    (attempt_that_failed_by_itself, "no_attempt_fails_by_itself"),
    (attempt_lost_to_an_outage, "outage_costs_no_attempt"),
    (trunk_with_an_old_host_file, "no_stale_trunk"),
    (trunk_with_an_old_driver, "no_stale_trunk"),
    (line_that_is_not_followed, "no_stale_trunk"),
    (trunk_with_old_faults, "own_faults_are_felt"),
    (cut_of_every_port, "own_faults_are_felt"),
    (old_file_from_a_peer, "files_are_right"),
    (fresh_run_from_a_kept_trunk, "fresh_runs_boot"),
    (trunk_that_serves_51_branches, "trunks_retire"),
    (branches_with_the_same_chance, "branches_have_own_chance"),
    (kept_trunk_that_differs_from_a_boot, "kept_is_as_booted"),
    (copy_that_is_cut_short, "copies_are_whole"),
    (warp_past_an_acknowledgement, "no_warp_in_acknowledgement"),
    (branch_that_is_not_counted, "search_counts_every_branch"),
    (no_verdict_that_counts_as_a_pass, "search_counts_every_branch"),
    (clean_search_with_a_lost_branch, "clean_search_is_checked"),
    (clean_search_with_a_running_branch, "clean_search_is_checked"),
    (bug_that_is_called_fixed, "retry_tells_a_fix"),
    (store_that_forgets_a_verdict, "verdicts_stay"),
    (store_that_forgets_a_batch, "one_verdict_each"),
    (replay_that_sees_its_own_hosts_files, "replays_are_exact"),
    (replay_with_another_race, "replays_are_exact"),
    (lock_that_lets_two_cpus_in, "verdicts_are_right"),
    (write_to_a_wrong_store, "wrong_store_is_refused"),
    (answer_from_a_wrong_store, "wrong_store_is_refused"),
    (refusal_that_names_no_cause, "wrong_store_is_refused"),
    (loss_once_the_right_store_is_back, "wrong_store_is_refused"),
    (new_farm_in_an_emptied_bucket, "empty_place_stays_empty"),
    (write_to_a_bare_mount_point, "empty_place_stays_empty"),
    (leader_that_is_replaced_late, "another_takes_over"),
    (leader_without_its_bucket_that_is_replaced_late, "another_takes_over"),
    (leader_without_its_hosts_that_is_replaced_late, "another_takes_over"),
    (url_that_writes_twice, "urls_are_narrow"),
    (url_that_lasts_over_a_minute, "urls_are_narrow"),
    (url_for_the_farms_state, "urls_are_narrow"),
    (output_through_a_controller, "results_go_by_url"),
    (log_that_is_never_trimmed, "no_leak"),
    (reader_that_cancels, "tokens_have_their_rights"),
    (token_that_is_forgotten, "tokens_have_their_rights"),
    (team_that_makes_a_token, "tokens_have_their_rights"),
    (upload_that_another_team_reads, "teams_see_only_their_own"),
    (cluster_that_is_known_to_exist, "teams_see_only_their_own"),
    (batch_in_another_teams_list, "teams_see_only_their_own"),
    (upload_that_another_team_runs, "teams_see_only_their_own"),
    (auditor_that_removes, "teams_touch_only_their_own"),
    (refused_resume_that_happens, "teams_touch_only_their_own"),
    (trunk_of_another_team, "teams_share_no_trunk"),
    (return_of_a_revoked_token, "stays_revoked"),
    (stream_that_outlasts_its_token, "stays_revoked"),
    (team_past_its_cap, "caps_hold"),
    (cap_that_is_forgotten, "caps_hold"),
    (fork_past_the_cap, "caps_hold"),
    (urgent_batch_that_waits, "priorities_hold"),
    (weights_that_do_nothing, "weights_hold"),
    (move_that_rolls_back, "moves_change_nothing"),
    (work_on_a_drained_host, "drained_hosts_are_empty"),
    (saved_cluster_with_other_output, "saves_are_exact"),
    (cluster_that_a_partition_fails, "outlasts_silence"),
    (no_load, "coverage"),
]


@pytest.mark.parametrize(("plant", "rule"), PLANTS)
def test_a_planted_fault_is_found(
    calm: bytes, broken_already: set[str], plant: Callable[[Record], None], rule: str
) -> None:
    record = Record(calm)
    assert rule not in broken_already
    plant(record)
    assert rule in record.broken_rules()
