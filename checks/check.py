"""Judges a record against every promise. It exits with 1 if one is broken, or if the record shows too little."""

import argparse
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Sequence
from itertools import islice
from pathlib import Path
from typing import NamedTuple

import caller_rules
import farm_rules
import feature_rules
import guest_rules
import history
import run_rules
import sweep_rules
import team_rules
import trunk_rules
from guest_rules import Trace
from history import Batch, Cluster, Edited, Entry, Featured, Replay, Resources

GUEST_RULES = [
    guest_rules.readings_rise,
    guest_rules.never_split,
    guest_rules.log_is_whole,
    guest_rules.no_early_timer,
    guest_rules.no_late_timer,
    guest_rules.packets_on_time,
    guest_rules.no_warp_in_transit,
    guest_rules.no_warp_in_acknowledgement,
    guest_rules.time_is_accounted,
    guest_rules.packets_arrive_once,
    guest_rules.no_warp_in_flush,
    guest_rules.only_cluster_time,
    guest_rules.output_is_whole,
]
CALLER_RULES = [
    caller_rules.status_rises,
    caller_rules.end_is_final,
    caller_rules.offsets_agree,
    caller_rules.stops_are_exact,
    caller_rules.forks_are_all_or_none,
    caller_rules.disks_are_private,
    caller_rules.goes_on_or_fails,
    caller_rules.sessions_replay,
    caller_rules.streams_are_whole,
    caller_rules.copies_are_whole,
    caller_rules.moves_change_nothing,
    caller_rules.drained_hosts_are_empty,
    caller_rules.saves_are_exact,
]
CALLER_AND_LOG_RULES = [
    caller_rules.only_warps_skip_time,
    caller_rules.seen_warps_are_logged,
    caller_rules.nothing_seen_is_taken_back,
    caller_rules.no_warp_in_hold,
    caller_rules.holds_keep_real_time,
    caller_rules.entering_is_reported,
    caller_rules.declines_are_counted,
]
BATCH_RULES = [
    farm_rules.one_verdict_each,
    farm_rules.verdicts_stay,
    farm_rules.verdicts_are_right,
    farm_rules.batch_end_is_final,
    farm_rules.collect_is_whole,
    run_rules.planned_faults_happen,
    run_rules.faults_are_felt,
    sweep_rules.untried_is_true,
    run_rules.no_attempt_fails_by_itself,
    run_rules.outage_costs_no_attempt,
]
FEATURE_RULES = [
    feature_rules.aimed_faults_hit_their_role,
    feature_rules.actions_run_once_and_are_undone,
    feature_rules.names_follow_their_faults,
    feature_rules.resets_are_felt,
    feature_rules.policies_restart_as_stated,
    feature_rules.histories_are_judged_rightly,
    feature_rules.evidence_is_its_own,
    feature_rules.checkpoints_lose_nothing,
]
SEARCH_RULES = [
    run_rules.search_finds_the_bug,
    run_rules.search_keeps_its_findings,
    run_rules.search_counts_every_branch,
    run_rules.clean_search_is_checked,
]
ACCESS_RULES = [
    team_rules.tokens_have_their_rights,
    team_rules.teams_see_only_their_own,
    team_rules.teams_touch_only_their_own,
]
TRUNK_RULES = [
    trunk_rules.no_stale_trunk,
    trunk_rules.files_are_right,
    trunk_rules.own_faults_are_felt,
    trunk_rules.trunks_retire,
    trunk_rules.fresh_runs_boot,
    trunk_rules.branches_have_own_chance,
    trunk_rules.kept_is_as_booted,
]

MUST_BE_SEEN = ["warps", "timers", "packets", "flushes", "planned faults", "replays", "searches", "free runs repeated"]
MUST_BE_SEEN += [f"verdicts: {outcome}" for outcome in ("pass", "fail", "timeout", "incomplete", "untried")]
MUST_BE_SEEN += [f"calls: {op}" for op in ("fork", "release", "exec", "forward", "stream", "cp", "replay", "logs")]
MUST_BE_SEEN += ["acknowledgements", "branches of a base run that an earlier batch booted"]
MUST_BE_SEEN += ["batches collected", "batches told to cancel", "removed batches", "removed clusters"]
MUST_BE_SEEN += ["requests of teams", "revoked tokens", "full caps", "full farms", "calls: moved", "calls: save"]
"""A record without one of these would pass some rule for lack of evidence."""


class Violation(NamedTuple):
    rule: str
    subject: str
    text: str

    def __str__(self) -> str:
        return f"VIOLATION of {self.rule} by {self.subject}: {self.text}"


class Checker:
    def __init__(self) -> None:
        self.violations: list[Violation] = []
        self.seen: Counter[str] = Counter()
        self.worst: Counter[str] = Counter()
        self.outcomes: Counter[tuple[str, str]] = Counter()
        self.references: dict[str, str] = {}
        self.free_runs: dict[tuple[str, int], tuple[str, str]] = {}
        self.teams_by_boot: dict[str, str] = {}
        self.resources: list[Resources] = []
        self.faults: list[history.Fault] = []

    def judge(self, entry: Entry) -> list[Violation]:
        known = len(self.violations)
        if entry["kind"] == "cluster":
            self._judge_cluster(entry)
        elif entry["kind"] == "batch":
            self._judge_batch(entry, BATCH_RULES)
        elif entry["kind"] == "featured":
            self._judge_featured(entry)
        elif entry["kind"] == "suite":
            self.seen["tests in forks of their own"] += len(entry["reports"])
            self._apply(feature_rules.each_test_has_its_verdict, entry["id"], entry)
            self._apply(feature_rules.each_test_has_its_own_fork, entry["id"], entry)
        elif entry["kind"] == "replay":
            self._judge_replay(entry)
        elif entry["kind"] == "search":
            self.seen.update({"searches": 1, "searches' findings": len(entry["reports"])})
            self.seen[f"searches with the flaw {entry['flaw']} that exited with {entry['code']}"] += 1
            for rule in SEARCH_RULES:
                self._apply(rule, entry["id"], entry)
        elif entry["kind"] == "retry":
            self.seen[f"retries: {entry['retried'] and entry['retried']['conclusion']}"] += 1
            self._apply(run_rules.retry_tells_a_fix, entry["id"], entry)
        elif entry["kind"] == "edited":
            self._judge_edited(entry)
        elif entry["kind"] == "chance":
            self.seen["failures by chance"] += len(entry["failed"])
            self.seen["failures by chance that lost an attempt"] += sum(
                bool(it["retries"]) for line, it in entry["reports"].items() if line in entry["failed"]
            )
            self._apply(farm_rules.failures_stand, entry["id"], entry)
        elif entry["kind"] == "removal":
            self.seen[f"removed {entry['path'].split('/')[1]}"] += 1
            self._apply(farm_rules.stays_removed, entry["path"], entry)
        elif entry["kind"] == "access":
            self.seen["requests of teams"] += len(entry["answers"])
            for access_rule in ACCESS_RULES:
                self._apply(access_rule, entry["id"], entry)
            self._apply(team_rules.teams_share_no_trunk, entry["id"], entry, self.teams_by_boot)
        elif entry["kind"] == "revocation":
            self.seen.update({"revoked tokens": 1, "requests with a revoked token": len(entry["answers"])})
            self._apply(team_rules.stays_revoked, entry["id"], entry)
        elif entry["kind"] == "capped":
            self.seen["full caps"] += 1
            self._apply(team_rules.caps_hold, entry["id"], entry)
            self._apply(team_rules.priorities_hold, entry["id"], entry)
        elif entry["kind"] == "weighed":
            self.seen["full farms"] += 1
            self._apply(team_rules.weights_hold, entry["id"], entry)
        elif entry["kind"] == "resources":
            self.resources.append(entry)
            self._apply(farm_rules.no_leak, f"round {len(self.resources) - 1}", entry, self.resources[0])
        elif entry["kind"] == "crash":
            self._apply(farm_rules.no_crash, entry["node"], entry)
        elif entry["kind"] == "reread":
            self.seen["questions to a controller as it woke"] += 1
            self._apply(farm_rules.no_old_answer, entry["node"], entry)
        elif entry["kind"] == "wrong-store":
            self._apply(farm_rules.wrong_store_is_refused, entry["store"], entry)
            self._apply(farm_rules.empty_place_stays_empty, entry["store"], entry)
        elif entry["kind"] == "takeover":
            self._note_worst(f"ms at most for a takeover after a {entry['action']}", round(entry["seconds"] * 1000))
            self._apply(farm_rules.another_takes_over, entry["node"], entry)
            self._apply(farm_rules.empty_place_stays_empty, entry["node"], entry)
        elif entry["kind"] == "traffic":
            self.seen["requests by signed URLs"] += sum(count for _, _, life, _, count in entry["requests"] if life)
            self._apply(farm_rules.urls_are_narrow, "S3", entry)
            self._apply(farm_rules.results_go_by_url, "S3", entry)
        elif entry["kind"] == "reference":
            self.references |= entry["outcomes"]
        else:
            self.faults.append(entry)
            self.seen[f"faults: {entry['action']} {entry['node'].rstrip('0123456789')}"] += 1
        return self.violations[known:]

    def finish(self) -> list[Violation]:
        """Applies the rules that need the whole record, and gives all violations."""
        self._apply(farm_rules.same_as_stock_clock, "the run", self.outcomes, self.references)
        self.violations += [Violation("coverage", "the run", f"no {x}") for x in MUST_BE_SEEN if not self.seen[x]]
        return self.violations

    def conclude(self) -> int:
        by_rule: dict[str, list[Violation]] = {}
        for violation in self.finish():
            by_rule.setdefault(violation.rule, []).append(violation)
        for what, count in sorted(self.seen.items()) + sorted(self.worst.items()):
            print(f"{count:>14,} {what}")
        for resource in self.resources[0]["amounts"] if self.resources else []:
            print(f"{resource} after each round:", *(sum(r["amounts"][resource].values()) for r in self.resources))
        for violations in by_rule.values():
            print(f"{len(violations)} times, first:", violations[0])
        print(f"{len(self.violations)} violations")
        return 1 if self.violations else 0

    def _apply(self, rule: Callable[..., Iterator[str]], subject: str, *evidence: object) -> None:
        self.violations += [Violation(rule.__name__, subject, text) for text in islice(rule(*evidence), 3)]

    def _note_worst(self, what: str, amount: int) -> None:
        self.worst[what] = max(self.worst[what], amount)

    def _judge_cluster(self, cluster: Cluster) -> None:
        self.seen["clusters: traced" if cluster["evidence"] else "clusters: reported failed"] += 1
        self.seen.update(f"calls: {call['op'] if 'reply' in call else 'with an error'}" for call in cluster["calls"])
        for caller_rule in CALLER_RULES:
            self._apply(caller_rule, cluster["id"], cluster)
        self._apply(caller_rules.outlasts_silence, cluster["id"], cluster, self.faults)
        if cluster["evidence"] is None:
            return
        setup = cluster["setup"]
        trace = Trace(setup, cluster["evidence"])
        for guest_rule in GUEST_RULES:
            self._apply(guest_rule, cluster["id"], trace)
        for rule in CALLER_AND_LOG_RULES:
            self._apply(rule, cluster["id"], cluster, trace)
        timers = [line.now_ns - due_ns for line, due_ns in trace.waits()]
        packets = [receipt.now_ns - sending.now_ns - setup["latency_ns"] for sending, receipt in trace.deliveries()]
        self.seen.update(warps=len(trace.warps), timers=len(timers), packets=len(packets))
        self.seen.update(
            flushes=len(trace.lines["flushed"]), acknowledgements=len(list(guest_rules.acknowledgements(trace)))
        )
        if setup["warp"] == "jump":
            for what, lateness in ("timer", timers), ("packet", packets):
                self._note_worst(f"ns late at most for a {what}, {setup['computing']}", max(lateness, default=0))

    def _judge_edited(self, edited: Edited) -> None:
        self.seen["branches of edited scenarios"] += len(edited["runs"])
        for runs in trunk_rules.by_boot(edited).values():
            kept = sum(run["number"] != runs[0]["number"] for run in runs)
            self.seen["branches of a base run that an earlier batch booted"] += kept
            self.seen["cached base runs on several hosts"] += (
                bool(kept) and len({str(r["report"]["hosts"]) for r in runs}) > 1
            )
            self._note_worst("branches at most from one boot", len(runs))
        for rule in TRUNK_RULES:
            self._apply(rule, edited["id"], edited)

    def _judge_replay(self, replay: Replay) -> None:
        report = replay["original"]["report"]
        self.seen["replays"] += 1
        self.seen["replays on other hosts"] += bool(
            replay["again"] and replay["again"]["report"]["hosts"] != report["hosts"]
        )
        self._apply(run_rules.replays_are_exact, report["name"], replay)

    def _judge_featured(self, featured: Featured) -> None:
        batch = featured["batch"]
        # A report lists an aimed fault and then each member that it hit, which `aimed_faults_hit_their_role` judges.
        self._judge_batch(batch, [rule for rule in BATCH_RULES if rule is not run_rules.planned_faults_happen])
        self.seen.update(f"features: {it['report']['name'].split('.')[0]}" for it in run_rules.last_verdicts(batch))
        for rule in FEATURE_RULES:
            self._apply(rule, batch["id"], featured)

    def _judge_batch(self, batch: Batch, rules: Sequence[Callable[[Batch], Iterator[str]]]) -> None:
        self.seen["batches collected"] += "collected" in batch
        self.seen["batches told to cancel"] += batch["cancelled_at"] is not None
        for rule in rules:
            self._apply(rule, batch["id"], batch)
        self._apply(run_rules.runs_are_replayable, batch["id"], batch, self.faults)
        self._apply(farm_rules.only_sick_hosts_are_blamed, batch["id"], batch, self.faults)
        trunks: defaultdict[tuple[int, int, int], set[str]] = defaultdict(set)
        verdicts = run_rules.last_verdicts(batch)
        runs = [(verdict["report"]["name"], verdict["report"]["seed"]) for verdict in verdicts]
        self.seen["free runs repeated"] += sum(run in self.free_runs for run in runs)
        self._apply(run_rules.free_runs_agree, batch["id"], batch, self.free_runs)
        for verdict in verdicts:
            report = verdict["report"]
            if not run_rules.was_cancelled(batch, verdict) and not farm_rules.is_owned_up(report):
                self.outcomes[report["name"], report["outcome"]] += 1
            if report["attempts"] == 1:
                trunks[verdict["episode"], verdict["repeat"], report["seed"]].add(str(report["hosts"]))
            if report["outcome"] in ("pass", "untried") and verdict["cluster"] in batch["deeds"]:
                self.seen.update(f"random faults: {effect}" for effect in sweep_rules.effects(batch, verdict).values())
            self.seen["planned faults"] += len(report["faults"])
            self.seen[f"verdicts: {report['outcome']}"] += 1
            self.seen["runs resumed from a checkpoint"] += bool(report.get("resumed_at_seconds"))
            self.seen["attempts lost and run again"] += len(report["retries"])
            self._note_worst("attempts at most for one episode", report["attempts"])
        self.seen["base runs on several hosts"] += sum(len(hosts) > 1 for hosts in trunks.values())


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", type=Path, help="the record.jsonl.gz that record.py wrote")
    checker = Checker()
    for entry in history.read(parser.parse_args().record):
        for violation in checker.judge(entry):
            print(violation)
    return checker.conclude()


if __name__ == "__main__":
    raise SystemExit(main())
