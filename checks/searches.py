"""Searches a system with one known bug, or with none, watches what the farm says of it, and retries findings."""

import json
import time
from pathlib import Path

from client import PATIENCE_SECONDS, Client, Failed, persist
from history import Json, Retry, Search

RETRY_RUNS = 8


def conclusion(client: Client, *command: str) -> tuple[int, Json]:
    """A command that could not finish exits with 3 too, but prints no status."""
    code, printed, errors = client.outlasting_run(*command, "--json", codes=(0, 1, 3))
    if not printed:
        raise Failed(f"exit {code}: {errors}")
    if code == 3:
        print(f"{command[0]} exited with 3: {errors.strip()[:500]}", flush=True)
    return code, json.loads(printed)


def search(client: Client, name: str, episode: Path, flaw: str, out: Path, *, first: bool) -> Search:
    """With `first` it goes on until it has found the bug, however busy the farm is."""
    flags = ["--for=10m", "--first"] if first else ["--for=3s"]
    entry = Search(kind="search", id=name, flaw=flaw, readings=[], collected=None, code=None, reports=[], stuck=None)
    path = f"/batches/{name}"
    try:
        persist(lambda: client.command("search", str(episode), *flags, "--batch", name, "--detach"))
        deadline = time.monotonic() + PATIENCE_SECONDS
        state = "running"
        while state == "running":
            if time.monotonic() > deadline:
                raise Failed("it does not end")
            time.sleep(0.3)
            state = persist(lambda: client.call("GET", path), refusals=False)["state"]
            entry["readings"].append(persist(lambda: client.call("GET", f"{path}/search"), refusals=False))
        entry["code"], entry["collected"] = conclusion(client, "collect", name, "--out", str(out))
        folders = entry["collected"]["folders"][: len(entry["collected"]["findings"])]
        entry["reports"] = [json.loads(Path(folder, "report.json").read_text()) for folder in folders]
    except Failed as error:
        entry["stuck"] = str(error)
    return entry


def retry(client: Client, name: str, finding: Path, episode: Path, out: Path, *, mended: bool) -> Retry:
    entry = Retry(kind="retry", id=name, mended=mended, runs=RETRY_RUNS, retried=None, code=None, stuck=None)
    command = ["retry", str(finding), str(episode), f"--runs={RETRY_RUNS}", "--batch", name]
    try:
        persist(lambda: client.command(*command, "--detach"))
        entry["code"], status = conclusion(client, *command, "--out", str(out))
        entry["retried"] = status["retry"]
    except Failed as error:
        entry["stuck"] = str(error)
    return entry
