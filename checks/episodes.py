"""Writes the episodes of the load. Each has a verdict that follows from its file."""

import os
import random
from dataclasses import dataclass
from pathlib import Path

from history import Setup

PROBE = Path(__file__).with_name("probe.py").resolve()
PROBES = ["probe0", "probe1", "probe2", "probe3"]
PAYLOADS = 32
FLUSH_NS = 5_000_000
SLACK_NS = 10_000_000

CUT = '{ at = "3s", partition = [["probe0"], ["probe1", "probe2", "probe3"]] }, { at = "6s", heal = true }'

BRANCHES = f"""
[[branch]]
name = "calm"

[[branch]]
name = "cut"
fault = [{CUT}]
"""

UNREACHED = """
[[branch]]
name = "calm"

[[branch]]
name = "late"
"""

POWER_LOSS = """
fault = [{{ at = "3s", restart = "writer", lose_unsynced = true }}]

[[member]]
name = "writer"
command = ["sh", "-c", '''
    [ -e /booted ] && exec grep -q saved /data
    touch /booted /data; sync; echo saved > /data; {flush}; sleep 60''']
verdict = true
"""


@dataclass
class Episode:
    path: Path
    outcomes: dict[str, str | None]
    """By the name of the episode or of each of its branches."""
    setup: Setup | None = None
    """None unless its members are probes."""


class Episodes:
    """Writes into one folder, where a later episode replaces an earlier one of the same name."""

    def __init__(self, folder: Path, hosts: int, draw: random.Random) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        self.folder = folder
        self.hosts = hosts
        self.draw = draw

    def with_verdicts(self) -> list[Episode]:
        return [
            self._probes("calm", {"calm": "pass"}),
            self._probes("cut", {"cut": "fail"}, faults=CUT),
            self._probes("endless", {"endless": "timeout"}, top='limit = "6s"'),
            self._probes("forked", {"forked.calm": "pass", "forked.cut": "fail"}, 'fork_at = "2500ms"', end=BRANCHES),
            Episode(self._write("flushed", POWER_LOSS.format(flush="sync /data")), {"flushed": "pass"}),
            Episode(self._write("unflushed", POWER_LOSS.format(flush="true")), {"unflushed": "fail"}),
            self._probes(
                "early", dict.fromkeys(["early.calm", "early.late"], "incomplete"), 'fork_at = "1m"', end=UNREACHED
            ),
        ]

    def long_lived(self, name: str, hours: int) -> Episode:
        """A cluster to work with. Its limit bounds its output when faults leave it running free."""
        return self._probes("session", {}, f'name = "{name}"\nlimit = "{hours}h"', seconds=10**6, longest_gap_ms=10_000)

    def _probes(
        self,
        name: str,
        outcomes: dict[str, str | None],
        top: str = "",
        *,
        faults: str = "",
        end: str = "",
        seconds: int = 9,
        longest_gap_ms: int = 1000,
    ) -> Episode:
        warp = self.draw.choice(["jump"] * 4 + ["slack"])
        setup = Setup(
            warp=warp,
            slack_ns=SLACK_NS if warp == "slack" else 0,
            latency_ns=self.draw.choice([0, 0, 200_000, 30_000_000]),
            flush_ns=FLUSH_NS,
            lossless=not faults,
            payload=f"payload{self.draw.randrange(PAYLOADS)}",
        )
        (self.folder / setup["payload"]).write_text(setup["payload"])
        # A farm keeps each distinct upload for a day, and a file's time is part of it.
        os.utime(self.folder / setup["payload"], (0, 0))
        slow_disks = "".join(f'{{ at = "0s", disk = {{ member = "{p}", flush = "{FLUSH_NS}ns" }} }}, ' for p in PROBES)
        text = f"""{top}
warp = "{warp}"
{f'slack = "{SLACK_NS}ns"' if warp == "slack" else ""}
latency = "{setup["latency_ns"]}ns"
spread = {self.draw.randint(1, min(self.hosts, len(PROBES)))}
fault = [{slow_disks}{faults}]

[[member]]
name = "probe"
count = {len(PROBES)}
command = ["python3", "-IS", "/probe.py"]
env = {{ PEERS = "{" ".join(PROBES)}", SECONDS = "{seconds}", LONGEST_GAP_MS = "{longest_gap_ms}" }}
files = {{ "/probe.py" = "{PROBE}", "/payload" = "{setup["payload"]}" }}
verdict = true
{end}"""
        return Episode(self._write(name, text), outcomes, setup)

    def _write(self, name: str, text: str) -> Path:
        path = self.folder / f"{name}.toml"
        path.write_text(text)
        return path
