"""The load on the queue: submits a batch, reads its verdicts again and again, and fetches what its guests printed."""

import hashlib
import io
import json
import math
import subprocess
import tarfile
import time
from collections.abc import Iterator
from functools import partial
from pathlib import Path

from client import PATIENCE_SECONDS, Client, Failed, persist
from episodes import Episode
from history import Batch, Cluster, Evidence, Json, Reference, was_cut_off
from removals import Removals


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
        wall_ns=record["wall_ns"],
        declined=record["declined"],
    )


def digest_output(client: Client, cluster: str) -> str:
    digest = hashlib.sha256(client.get(f"/clusters/{cluster}/logs").strip())
    with tarfile.open(fileobj=io.BytesIO(client.get(f"/clusters/{cluster}/output")), ignore_zeros=True) as archive:
        files = [(entry.name, file.read()) for entry in archive if (file := archive.extractfile(entry))]
    for _, contents in sorted(files):
        digest.update(contents)
    return digest.hexdigest()


class Submission:
    """Once the farm has accepted it, it must never say that it lacks the batch or a verdict's output."""

    def __init__(self, client: Client, name: str, episodes: list[Episode], repeat: int) -> None:
        self.client = client
        self.episodes = episodes
        self.path = f"/batches/{name}"
        expected = {name: outcome for episode in episodes for name, outcome in episode.outcomes.items()}
        self.entry = Batch(
            kind="batch",
            id=name,
            repeat=repeat,
            expected=expected,
            readings=[],
            outputs={},
            states=[],
            cancelled_at=None,
            stuck=None,
        )
        self.submit()

    def submit(self) -> None:
        files = [str(episode.path) for episode in self.episodes]
        flags = ["--repeat", str(self.entry["repeat"]), "--batch", self.entry["id"], "--detach", "--keep-warps"]
        persist(lambda: self.client.command("run", *files, *flags))

    def read(self, all_output: bool = False) -> list[Json]:
        """Reads its state, its verdicts, and the output of those that are new."""
        self.entry["states"].append(persist(lambda: self.client.call("GET", self.path), refusals=False)["state"])
        verdicts = persist(lambda: self.client.lines(f"{self.path}/verdicts"), refusals=False)
        self.entry["readings"].append(verdicts)
        for cluster in {verdict["cluster"] for verdict in verdicts}:
            if all_output or cluster not in self.entry["outputs"]:
                digest = persist(partial(digest_output, self.client, cluster), refusals=False)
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
                self.follow(math.inf, 0.4)
            else:
                self.follow(cancel_after, 0.02)
                persist(lambda: self.client.call("POST", f"{self.path}/cancel"), refusals=False)
                self.entry["cancelled_at"] = len(self.entry["readings"])
                self.entry["states"].append("told to cancel")
            verdicts = self.read()
            self.submit()
            for verdict in verdicts:
                yield from _traced(self.client, self.episodes[verdict["episode"]], verdict, calm)
        except Failed as error:
            self.entry["stuck"] = str(error)

    def collect(self, out: Path) -> None:
        """The command has to get through faults by itself. It exits with 1 if an episode does not pass."""
        command = ["collect", self.entry["id"], "--out", str(out), "--json"]
        try:
            printed = self.client.command(*command, seconds=PATIENCE_SECONDS, codes=(0, 1))
            self.entry["collected"] = [json.loads(line) for line in printed.splitlines()]
        except Failed as error:
            self.entry["stuck"] = f"collect gave up: {error}"

    def close(self, removals: Removals) -> Batch:
        """What was once given out must be there whenever it is asked for again, until it is removed."""
        try:
            self.read(all_output=True)
        except Failed as error:
            self.entry["stuck"] = str(error)
        outputs = [f"/clusters/{cluster}/logs" for cluster in self.entry["outputs"]]
        removals.remove(self.path, f"{self.path}/verdicts", *outputs[-1:])
        return self.entry


def _traced(client: Client, episode: Episode, verdict: Json, calm: bool) -> Iterator[Cluster]:
    report = verdict["report"]
    if episode.setup is None or report["outcome"] == "cluster-failed":
        return
    # Its probes may not have booted.
    if was_cut_off(report) and report["cluster_seconds"] < 1:
        return
    setup = episode.setup.copy()
    setup["lossless"] &= not report["name"].endswith(".cut")
    evidence = persist(lambda: fetch_evidence(client, verdict["cluster"]), refusals=False)
    yield Cluster(
        kind="cluster", id=verdict["cluster"], calm=calm, setup=setup, calls=[], evidence=evidence, stuck=None
    )


def run_reference(binary: str, episodes: list[Episode], hosts: int, out: Path) -> Reference:
    """Runs the episodes on the stock clock, on a temporary farm that no fault reaches."""
    files = [str(episode.path) for episode in episodes]
    command = [binary, "run", *files, "--warp", "off", "--hosts", str(hosts), "--out", str(out), "--brief", "--json"]
    reports = map(json.loads, subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout.splitlines())
    return Reference(kind="reference", outcomes={report["name"]: report["outcome"] for report in reports})
