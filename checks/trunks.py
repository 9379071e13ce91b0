"""The load on cached base runs: edits one thing of a scenario at a time, and runs it again, as a user would."""

import hashlib
import json
import os
import random
from collections.abc import Callable, Iterator
from pathlib import Path

from batches import Submission
from client import Client
from episodes import Episode
from history import Edited, EditedRun, Entry, Json
from removals import Removals
from replays import replay

GUEST = Path(__file__).with_name("scenario.py").resolve()
BRANCHES = 8
BLOB_BYTES = 5 << 20
"""Enough for the shelf to keep it, and for agents to get its chunks from each other."""

LATE_EDITS: dict[str, list[Json]] = {
    "outcome": ["pass", "fail"],
    "script": ["one", "two", "six"],
    "late_signal": ["USR1", "USR2"],
    "cut_port": [7000, 7001],
}
EARLY_EDITS: dict[str, list[Json]] = {
    "blob": [0, 1, 2],
    "setting": ["one", "two", None],
    "argument": ["one", "two"],
    "variable": ["one", "two"],
    "host_file": ["one", "two", None],
    "cpus": [1, 3],
    "log": ["a", "b"],
    "early_signal": ["USR1", "USR2"],
    "date": ["2027-01-05T12:00:00Z", "2027-01-06T12:00:00Z"],
}
"""These change the prefix."""

SCENARIO = """
name = "edited-{outcome}"
date = "{date}"
fork_at = "3s"
{top}
fault = [
    {{ at = "3s", signal = {{ member = "server", process = "python3", signal = "{early_signal}" }} }},
    {{ at = "3200ms", signal = {{ member = "server", process = "python3", signal = "{late_signal}" }} }},
]

[[member]]
name = "server"
command = ["python3", "-IS", "/scenario.py", "server", "{argument}"]
env = {{ VARIABLE = "{variable}", HOST_FILE = "{host_path}" }}
files = {{ "/scenario.py" = "{guest}", "/blob" = "blob", "/conf" = "conf" }}
cpus = {cpus}
follow = ["/{log}.log"]

[[member]]
name = "mirror"
command = ["sh", "-c", "sha256sum < /blob"]
files = {{ "/blob" = "blob" }}

[[member]]
name = "driver"
start = "3s"
command = ["python3", "-IS", "/scenario.py", "driver", "{outcome}"]
files = {{ "/scenario.py" = "{guest}", "/script" = "script" }}
verdict = true

[[branch]]
name = "cut"
fault = [{{ at = "3500ms", partition = [["server"], ["driver"]], port = {cut_port} }}]
"""


def overwrite(path: Path, contents: bytes | str | None) -> None:
    """An edit keeps the file's inode, size and date, so that only its contents tell."""
    contents = contents.encode() if isinstance(contents, str) else contents
    # A folder that is touched before every run would leave no base run to use again.
    if contents == (path.read_bytes() if path.exists() else None):
        return
    if contents is None:
        path.unlink()
    else:
        path.write_bytes(contents)
        os.utime(path, (0, 0))
    os.utime(path.parent, (0, 0))


class Scenario:
    def __init__(self, folder: Path, host_file: Path | None, seed: int | None, draw: random.Random) -> None:
        """`host_file` is in a system folder of every host. With a `seed`, computing is free."""
        (folder / "conf").mkdir(parents=True)
        self.folder = folder
        self.host_file = host_file
        self.seed = seed
        self.draw = draw
        self.inputs = {key: values[0] for key, values in (LATE_EDITS | EARLY_EDITS).items()}
        if host_file is None:
            self.inputs["host_file"] = None

    def edit(self, key: str) -> None:
        if key != "host_file" or self.host_file:
            self.inputs[key] = self.draw.choice([v for v in (LATE_EDITS | EARLY_EDITS)[key] if v != self.inputs[key]])

    def write(self, spread: int = 1) -> Episode:
        inputs = self.inputs
        overwrite(self.folder / "blob", random.Random(inputs["blob"]).randbytes(BLOB_BYTES))
        overwrite(self.folder / "conf/setting", inputs["setting"])
        overwrite(self.folder / "script", inputs["script"])
        if self.host_file:
            overwrite(self.host_file, inputs["host_file"])
        top = "" if self.seed is None else f'seed = {self.seed}\ncomputing = "free"'
        top += f"\nspread = {spread}" if spread > 1 else ""
        text = SCENARIO.format(**inputs, top=top, guest=GUEST, host_path=self.host_file or "/absent")
        calm = [f"calm{number}" for number in range(BRANCHES - 1)]
        path = self.folder / f"edited-{inputs['outcome']}.toml"
        path.write_text(text + "".join(f'[[branch]]\nname = "{name}"\n' for name in calm))
        return Episode(path, {f"{path.stem}.{name}": inputs["outcome"] for name in ["cut", *calm]})

    def with_each_outcome(self) -> list[Episode]:
        first = self.write()
        self.edit("outcome")
        return [first, self.write()]

    def steps(self) -> list[str]:
        """With no seed, the late edits at the start ask one base run for more branches than it may serve."""
        steps = [*self.draw.sample(sorted(EARLY_EDITS), 5), "host_file", "blob", "fresh", *LATE_EDITS]
        self.draw.shuffle(steps)
        start = self.draw.choices(sorted(LATE_EDITS), k=7) if self.seed is None else ["script", "fresh"]
        return ["nothing", *start, *steps, "spread"]

    def run(
        self, client: Client, name: str, hosts: int, removals: Removals, again: Callable[[], bool]
    ) -> Iterator[Entry]:
        entry = Edited(kind="edited", id=name, free=self.seed is not None, runs=[])
        for number, step in enumerate(self.steps()):
            if not again():
                break
            if step in self.inputs:
                self.edit(step)
            episode = self.write(spread=min(hosts, 3) if step == "spread" else 1)
            batch = Submission(client, f"{name}-{number}", [episode], 1, fresh=step == "fresh")
            batch.collect(self.folder / f"out{number}")
            yield batch.close(removals)
            reports = batch.entry.get("collected", [])
            entry["runs"] += [self.read(number, step, report) for report in reports]
            if reports and self.draw.random() < 0.25:
                yield replay(client, Path(self.draw.choice(reports)["folder"]), self.draw.randint(1, hosts))
        if self.host_file:
            self.host_file.unlink(missing_ok=True)
        yield entry

    def read(self, number: int, step: str, report: Json) -> EditedRun:
        def printed(name: str) -> str:
            path = Path(report["folder"], name)
            return path.read_text() if path.exists() else ""

        blob = hashlib.sha256((self.folder / "blob").read_bytes()).hexdigest()
        seen = json.loads(printed("driver.stdout") or "{}")
        seen |= {"mirror": printed("mirror.stdout")[:64], "followed": printed("server.stderr")}
        return EditedRun(number=number, step=step, inputs=self.inputs | {"blob": blob}, report=report, seen=seen)
