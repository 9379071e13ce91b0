"""The load on the queue: submits a batch, reads its verdicts again and again, and fetches what its guests printed."""

import hashlib
import io
import json
import math
import random
import subprocess
import tarfile
import time
from collections.abc import Iterator
from functools import partial
from pathlib import Path

from client import PATIENCE_SECONDS, Client, Failed, persist
from episodes import Episode
from history import Batch, Cluster, Evidence, Json, Reference
from removals import Removals
from run_rules import was_lost_while_cancelled


def fetch_lines(client: Client, cluster: str) -> list[tuple[int, str, str]]:
    return [(line["at_ns"], line["member"], line["text"]) for line in client.lines(f"/clusters/{cluster}/logs")]


def fetch_warps(client: Client, cluster: str) -> list[tuple[int, int, int]]:
    return [(warp["seq"], warp["from_ns"], warp["to_ns"]) for warp in client.lines(f"/clusters/{cluster}/warps")]


def fetch_evidence(client: Client, cluster: str) -> Evidence:
    lines = fetch_lines(client, cluster)
    record = client.call("GET", f"/clusters/{cluster}/record")
    return Evidence(
        lines=lines,
        warps=fetch_warps(client, cluster),
        epoch_ns=record["epoch_ns"],
        clock_ns=record["clock_ns"],
        skipped_ns=record["skipped_ns"],
        busy_ns=record["busy_ns"],
        transit_ns=record["transit_ns"],
        short_gap_ns=record["short_gap_ns"],
        paced_ns=record["paced_ns"],
        wall_ns=record["wall_ns"],
        declined=record["declined"],
        not_replayable=record["not_replayable"],
    )


def digest_output(client: Client, cluster: str, report: Json) -> str:
    """Only a run that the farm failed may lack members, and its logs then end in an error."""
    is_excused = report["outcome"] == "cluster-failed" or was_lost_while_cancelled(report)
    lines = hashlib.sha256(b"" if is_excused else client.get(f"/clusters/{cluster}/logs").strip())
    digest = hashlib.sha256()
    with tarfile.open(fileobj=io.BytesIO(client.get(f"/clusters/{cluster}/output")), ignore_zeros=True) as archive:
        files = [(entry.name, file.read()) for entry in archive if (file := archive.extractfile(entry))]
    for _, contents in sorted(files):
        digest.update(contents)
    return f"{lines.hexdigest()} {digest.hexdigest()}"


def submission(client: Client, episode: Path) -> Json:
    return {"episodes": [json.loads(client.command("check", "--json", str(episode)))], "repeat": 1}


def planned_faults(client: Client, files: list[str]) -> dict[str, list[tuple[int, str, bool]]]:
    """As `lockstep check` spells them out, without running anything."""
    planned = {}
    for episode in map(json.loads, client.command("check", "--json", *files).splitlines()):
        branches = {f"{episode['name']}.{branch['name']}": branch["faults"] for branch in episode["branches"]}
        for name, faults in (branches or {episode["name"]: []}).items():
            planned[name] = [(f["at_ns"], _key(f["action"]), f["optional"]) for f in episode["faults"] + faults]
    return planned


def _key(action: Json) -> str:
    return action if isinstance(action, str) else str(next(iter(action)))


class Submission:
    """Once the farm has accepted it, it must never say that it lacks the batch or a verdict's output."""

    def __init__(
        self,
        client: Client,
        name: str,
        episodes: list[Episode],
        repeat: int,
        every: int = 1,
        fresh: bool = False,
        jobs: int | None = None,
    ) -> None:
        """It reads the output of one verdict in `every`."""
        self.client = client
        self.episodes = episodes
        self.files = [str(episode.path) for episode in episodes]
        self.every = every
        self.fresh = fresh
        self.jobs = jobs
        self.path = f"/batches/{name}"
        expected = {name: outcome for episode in episodes for name, outcome in episode.outcomes.items()}
        self.entry = Batch(
            kind="batch",
            id=name,
            repeat=repeat,
            expected=expected,
            planned=planned_faults(client, self.files),
            readings=[],
            outputs={},
            boots={},
            deeds={},
            states=[],
            cancelled_at=None,
            stuck=None,
        )
        self.submit()

    def submit(self) -> None:
        flags = ["--batch", self.entry["id"], "--detach"]
        # Only probes' warps are judged, and without them a small output is stored in another way.
        flags += ["--keep-warps"] if any(episode.setup for episode in self.episodes) else []
        flags += [f"--jobs={self.jobs}"] if self.jobs else []
        flags += ["--fresh"] if self.fresh else []
        # Even a repeat of 1 would keep it from cached base runs.
        flags += ["--repeat", str(self.entry["repeat"])] if self.entry["repeat"] > 1 else []
        persist(lambda: self.client.command("run", *self.files, *flags))

    def read(self, all_output: bool = False) -> list[Json]:
        """Reads its state, its verdicts from any position on, and the output of those that are new."""
        self.entry["states"].append(persist(lambda: self.client.call("GET", self.path), refusals=False)["state"])
        known = self.entry["readings"][-1] if self.entry["readings"] and not all_output else []
        verdicts = known[: random.choice([0, random.randint(0, len(known))])]
        rest = f"{self.path}/verdicts?from={len(verdicts)}"
        verdicts += persist(lambda: self.client.lines(rest), refusals=False)
        self.entry["readings"].append(verdicts)
        for cluster, report in {verdict["cluster"]: verdict["report"] for verdict in verdicts[:: self.every]}.items():
            if all_output or cluster not in self.entry["outputs"]:
                digest = persist(partial(digest_output, self.client, cluster, report), refusals=False)
                self.entry["outputs"].setdefault(cluster, []).append(digest)
        return verdicts

    def follow(self, until_verdicts: float, gap_seconds: float) -> None:
        readings = self.entry["readings"]
        deadline = time.monotonic() + PATIENCE_SECONDS
        while len(self.read()) < until_verdicts and self.entry["states"][-1] == "running":
            if len(readings) < 2 or readings[-1] != readings[-2]:
                deadline = time.monotonic() + PATIENCE_SECONDS
            else:
                readings.pop()
            if time.monotonic() > deadline:
                raise Failed(f"it makes no progress: {self.client.call('GET', self.path)}")
            time.sleep(gap_seconds)

    def run(self, calm: bool, cancel_after: int | None = None) -> Iterator[Cluster]:
        """Runs it to its end, or cancels it after some verdicts. It then stays on the farm until `close`."""
        try:
            if cancel_after is None:
                self.follow(math.inf, 0.4 if self.every == 1 else 3)
            else:
                self.follow(cancel_after, 0.02)
                told = time.time()
                reply = persist(lambda: self.client.call("POST", f"{self.path}/cancel"), refusals=False)
                self.entry["calm"] = calm
                self.entry["stopping_dates"] = told, time.time()
                self.entry["stopping"] = reply["running"]
                self.entry["cancelled_at"] = len(self.entry["readings"])
                self.entry["states"].append("told to cancel")
            verdicts = self.read()
            self.submit()
            for verdict in (it for it in verdicts if not was_lost_while_cancelled(it["report"])):
                yield from _traced(self.client, self.episodes[verdict["episode"]], verdict, calm)
                self.hear_witnesses(verdict)
        except Failed as error:
            self.entry["stuck"] = str(error)

    def hear_witnesses(self, verdict: Json) -> None:
        cluster, report = verdict["cluster"], verdict["report"]
        witnesses = [member for member in report["hosts"] if member.startswith("witness")]
        if not witnesses or report["outcome"] == "cluster-failed" or cluster in self.entry["deeds"]:
            return
        lines = persist(partial(fetch_lines, self.client, cluster), refusals=False)

        def said(member: str, word: str) -> list[tuple[int, str]]:
            return [(ns, text.removeprefix(word)) for ns, who, text in lines if who == member and text.startswith(word)]

        self.entry["boots"][cluster] = {member: [at_ns for at_ns, _ in said(member, "booted")] for member in witnesses}
        self.entry["deeds"][cluster] = {member: said(member, "will ") for member in witnesses}

    def collect(self, out: Path) -> None:
        """The command exits with 1 if an episode does not pass."""
        command = ["collect", self.entry["id"], "--out", str(out), "--json"]
        try:
            printed = self.client.outlasting_command(*command, codes=(0, 1))
            self.entry["collected"] = [json.loads(line) for line in printed.splitlines()]
        except Failed as error:
            self.entry["stuck"] = f"collect gave up: {error}"

    def close(self, removals: Removals) -> Batch:
        """What was once given out must be there whenever it is asked for again, until it is removed."""
        try:
            for verdict in self.read(all_output=True):
                if not was_lost_while_cancelled(verdict["report"]):
                    self.hear_witnesses(verdict)
        except Failed as error:
            self.entry["stuck"] = str(error)
        outputs = [f"/clusters/{cluster}/logs" for cluster in self.entry["outputs"]]
        removals.remove(self.path, f"{self.path}/verdicts", *outputs[-1:])
        return self.entry


def _traced(client: Client, episode: Episode, verdict: Json, calm: bool) -> Iterator[Cluster]:
    report = verdict["report"]
    if episode.setup is None or report["outcome"] == "cluster-failed":
        return
    setup = episode.setup.copy()
    setup["lossless"] &= not report["name"].endswith(".cut")
    evidence = persist(lambda: fetch_evidence(client, verdict["cluster"]), refusals=False)
    yield Cluster(
        kind="cluster", id=verdict["cluster"], calm=calm, setup=setup, calls=[], evidence=evidence, stuck=None
    )


def run_reference(binary: str, episodes: list[Episode], hosts: int, out: Path) -> Reference:
    """Runs the episodes in real time, on a temporary farm that no fault reaches."""
    files = [str(episode.path) for episode in episodes]
    command = [binary, "run", *files, "--warp", "off", "--hosts", str(hosts), "--out", str(out), "--brief", "--json"]
    reports = map(json.loads, subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout.splitlines())
    return Reference(kind="reference", outcomes={report["name"]: report["outcome"] for report in reports})
