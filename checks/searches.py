"""Searches a system with one known bug, or with none, and watches what the farm says of the search."""

import json
import time
from pathlib import Path

from client import PATIENCE_SECONDS, Client, Failed, persist
from history import Search


def search(client: Client, name: str, episode: Path, bug: str | None, out: Path, *, first: bool) -> Search:
    """With `first` it goes on until it has found the bug, however busy the farm is."""
    flags = ["--for=10m", "--first"] if first else ["--for=3s"]
    entry = Search(kind="search", id=name, bug=bug, readings=[], collected=None, reports=[], stuck=None)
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
        printed = client.outlasting_command("collect", name, "--out", str(out), "--json", codes=(0, 1))
        entry["collected"] = collected = json.loads(printed)
        entry["reports"] = [json.loads(Path(folder, "report.json").read_text()) for folder in collected["folders"]]
    except Failed as error:
        entry["stuck"] = str(error)
    return entry
