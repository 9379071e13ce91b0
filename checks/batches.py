"""The load on the queue: submits a batch, reads its verdicts again and again, and fetches what its guests printed."""

import hashlib
import json
import subprocess
import time
from collections.abc import Iterator
from functools import partial
from pathlib import Path

from client import PATIENCE_SECONDS, Client, Failed, persist
from episodes import Episode
from history import Batch, Cluster, Entry, Evidence, Json, Reference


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


def run_batch(client: Client, name: str, episodes: list[Episode], repeat: int, calm: bool) -> Iterator[Entry]:
    """Gives the batch last. It stays on the farm, through more faults, until `close_batch`."""
    files = [str(episode.path) for episode in episodes]

    def submit() -> None:
        client.command("run", *files, "--repeat", str(repeat), "--batch", name, "--detach", "--keep-warps")

    def read_verdicts() -> None:
        batch["readings"].append(client.lines(f"/batches/{name}/verdicts"))

    persist(submit)
    expected = {name: outcome for episode in episodes for name, outcome in episode.outcomes.items()}
    batch = Batch(kind="batch", id=name, repeat=repeat, expected=expected, readings=[], outputs=[], stuck=None)
    try:
        deadline = time.monotonic() + PATIENCE_SECONDS
        while (progress := persist(lambda: client.call("GET", f"/batches/{name}")))["state"] == "running":
            persist(read_verdicts)
            if len(batch["readings"]) < 2 or batch["readings"][-1] != batch["readings"][-2]:
                deadline = time.monotonic() + PATIENCE_SECONDS
            else:
                batch["readings"].pop()
            if time.monotonic() > deadline:
                raise Failed(f"it makes no progress: {progress}")
            time.sleep(0.4)
        read_again(client, batch)
        persist(submit)
        for verdict in batch["readings"][-1]:
            yield from _traced(client, episodes[verdict["episode"]], verdict, calm)
    except Failed as error:
        batch["stuck"] = str(error)
    yield batch


def read_again(client: Client, batch: Batch) -> None:
    """What was once given out must be there whenever it is asked for again."""
    batch["readings"].append(persist(lambda: client.lines(f"/batches/{batch['id']}/verdicts")))
    for verdict in batch["readings"][-1][-1:]:
        lines = persist(partial(fetch_lines, client, verdict["cluster"]))
        batch["outputs"].append(hashlib.sha256(json.dumps(lines).encode()).hexdigest())


def close_batch(client: Client, batch: Batch) -> Batch:
    try:
        read_again(client, batch)
    except Failed as error:
        batch["stuck"] = str(error)
    client.delete(f"/batches/{batch['id']}")
    return batch


def _traced(client: Client, episode: Episode, verdict: Json, calm: bool) -> Iterator[Cluster]:
    report = verdict["report"]
    if episode.setup is None or report["outcome"] == "cluster-failed":
        return
    setup = episode.setup.copy()
    setup["lossless"] &= not report["name"].endswith(".cut")
    evidence = persist(lambda: fetch_evidence(client, verdict["cluster"]))
    yield Cluster(
        kind="cluster", id=verdict["cluster"], calm=calm, setup=setup, calls=[], evidence=evidence, stuck=None
    )


def run_reference(binary: str, episodes: list[Episode], hosts: int, out: Path) -> Reference:
    """Runs the episodes on the stock clock, on a temporary farm that no fault reaches."""
    files = [str(episode.path) for episode in episodes]
    command = [binary, "run", *files, "--warp", "off", "--hosts", str(hosts), "--out", str(out), "--brief", "--json"]
    reports = map(json.loads, subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout.splitlines())
    return Reference(kind="reference", outcomes={report["name"]: report["outcome"] for report in reports})
