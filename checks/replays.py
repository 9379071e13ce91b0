"""Replays folders of results on the farm, on other hosts than they ran on."""

import hashlib
import json
from pathlib import Path

from client import Client, Failed, persist
from history import Replay, Results


def read_results(folder: Path) -> Results:
    streams = [*folder.glob("*.stdout"), *folder.glob("*.stderr")]
    return Results(
        report=json.loads((folder / "report.json").read_text()),
        printed={path.name: hashlib.sha256(path.read_bytes()).hexdigest() for path in streams},
    )


def replay(client: Client, folder: Path, spread: int) -> Replay:
    """The command exits as the run did."""
    original = read_results(folder)
    entry = Replay(kind="replay", original=original, again=None, error=None)
    hosts = min(spread, len(original["report"]["hosts"]))
    command = ["replay", str(folder), "--spread", str(hosts), "--out", str(folder / "again"), "--json"]
    code = int(original["report"]["outcome"] != "pass")
    try:
        report = json.loads(client.outlasting_command(*command, codes=(code,)))
        entry["again"] = read_results(Path(report["folder"]))
        status = persist(lambda: client.call("GET", f"/clusters/{report['cluster']}"), refusals=False)
        client.delete(f"/batches/{status['batch']}")
    except Failed as error:
        entry["error"] = str(error)
    return entry
