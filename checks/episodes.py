"""Writes the episodes of the load. Each has a verdict that follows from its file."""

import os
import random
from dataclasses import dataclass
from pathlib import Path

from history import Setup

PROBE = Path(__file__).with_name("probe.py").resolve()
WITNESS = PROBE.with_name("witness.py")
PROBES = ["probe0", "probe1", "probe2", "probe3"]
PAYLOADS = 32
FLUSH_NS = 5_000_000
SLACK_NS = 10_000_000
BASE_LATENCY_NS = 250_000
FIXED = 'seed = {seed}\ndate = "2027-01-05T12:00:00Z"'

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
fault = [{{ at = "3s", {fault} }}]

[[member]]
name = "writer"
command = ["sh", "-c", '''
    [ -e /booted ] && exec grep -q saved /data
    touch /booted /data; sync; echo saved > /data; {flush}; sleep 60''']
verdict = true
"""

BYSTANDER = """
{top}

[[member]]
name = "judge"
command = ["sleep", "3"]
verdict = true

[[member]]
name = "bystander"
command = ["sh", "-c", '''sleep 1; {script}''']
{more}
"""

SIGNAL = 'fault = [{{ at = "2s", signal = {{ member = "bystander", process = "{process}", signal = "KILL" }} }}]'

BROKEN_ASSERTION = (
    """echo '{"antithesis_assert": {"assert_type": "always", "message": "sane", "hit": true, "must_hit": true, """
    """"condition": false}}' > /run/lockstep/assertions"""
)

WORK = "sum(range(10**7))"
"""Well over 20 ms of computing on any CPU, with no call."""

OVERRUN = f"""
[[member]]
name = "worker"
command = ["python3", "-ISc", "import time; began = time.time(); {WORK}; assert time.time() - began < 0.02"]
verdict = true
"""

NEIGHBOURS = f"""
spread = 1

[[member]]
name = "worker"
count = 2
command = ["python3", "-ISc", "import time; time.sleep(1); {WORK}"]

[[member]]
name = "sleeper"
command = ["python3", "-ISc", '''
import time
for _ in range(100):
    began = time.time()
    time.sleep(0.02)
    assert time.time() - began < 0.12''']
verdict = true
"""

INSTALLED = """
[[member]]
name = "reader"
command = ["cksum", "/etc/passwd", "/etc/ld.so.cache"]
verdict = true
"""

RACED = """
[[member]]
name = "racer"
cpus = 2
command = ["python3", "-ISc", '''
import fcntl, mmap, os, time
counts, lock, child = memoryview(mmap.mmap(-1, 16)).cast("q"), open("/lock", "w"), os.fork()
for _ in range(200):
    time.sleep(0.01 - time.time() % 0.01)
    for _ in range(1000):
        counts[0] += 1
    fcntl.lockf(lock, fcntl.LOCK_EX)
    for _ in range(1000):
        counts[1] += 1
    fcntl.lockf(lock, fcntl.LOCK_UN)
if child:
    os.wait()
    print("lost", 400_000 - counts[0])
    assert counts[1] == 400_000''']
verdict = true
"""

DRAWN = """
fork_at = "1s"

[[member]]
name = "only"
command = ["sh", "-c", "cat /proc/sys/kernel/random/uuid; sleep 2"]
verdict = true

[[branch]]
name = "only"
"""

PRIVATE = """
[[member]]
name = "only"
command = ["cat", "/private"]
files = { "/private" = "private" }
verdict = true
"""

SHELL = """
[[member]]
name = "only"
command = ["sh", "-c", "{script}"]
verdict = true
"""

SWEEP_BRANCHES = 24
SWEEP = """
{top}

[[member]]
name = "witness"
count = 3
command = ["python3", "-IS", "/witness.py"]
env = {{ PEERS = "witness0 witness1 witness2" }}
files = {{ "/witness.py" = "{witness}" }}

[[member]]
name = "judge"
command = ["sleep", "10"]
verdict = true

[[sweep]]
seed = {seed}
count = {count}
trunks = 2
faults = 4
overlap = 2
gap = ["100ms", "1s"]
lasting = ["100ms", "1s"]
delay = "5ms"
actions = [
    "kill", "crash", "freeze", "restart", "relaunch", "partition", "one_way", "bridge",
    "link", "jitter", "duplicate", "bandwidth", "disk", "full", "fail", "clock", "throttle", "signal", "port",
]
processes = ["python3"]
ports = [7000]
"""

BUG = "the state is torn"
SEARCHED = """
{top}

[[member]]
name = "keeper"
count = 2
command = ["sh", "-c", '''
    [ -e /torn ] && {{ {if_torn}; }}
    while sleep 2; do echo saving; {save}; sync; sleep 0.5; rm -f /torn; sync; echo saved; done''']

[[member]]
name = "judge"
command = ["sleep", "20"]
verdict = true

[[sweep]]
actions = ["restart", "freeze"]
faults = 3
gap = ["1s", "3s"]
lasting = ["1s", "2s"]
mute = [{mute}]
"""
ROLL_CALL = 'fault = [{ at = "19s", signal = { member = "keeper", process = "sh", signal = "WINCH" } }]'
"""It leaves a run with no verdict if a keeper's shell is gone."""


@dataclass
class Episode:
    path: Path
    outcomes: dict[str, str | None]
    """By the name of the episode or of each of its branches."""
    setup: Setup | None = None
    """None unless its members are probes."""


class Episodes:
    """Writes into one folder, where a later episode replaces an earlier one of the same name.

    One whose name starts with `free` is the same for one `seed`, apart from its spread.
    """

    def __init__(self, folder: Path, hosts: int, seed: int, draw: random.Random) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        self.folder = folder
        self.hosts = hosts
        self.seed = seed
        self.draw = draw

    def with_verdicts(self) -> list[Episode]:
        power_loss = 'restart = "writer", lose_unsynced = true'
        early: dict[str, str | None] = {"early.calm": "incomplete", "early.late": "incomplete"}
        return [
            self._probes("calm", {"calm": "pass"}),
            self._probes("streamed", {"streamed": "pass"}),
            self._probes("cut", {"cut": "fail"}, faults=CUT),
            self._probes("endless", {"endless": "timeout"}, top='limit = "6s"'),
            self._probes("forked", {"forked.calm": "pass", "forked.cut": "fail"}, 'fork_at = "2500ms"', end=BRANCHES),
            self._probes("early", early, 'fork_at = "1m"', end=UNREACHED),
            self._probes("free", {"free": "pass"}, FIXED.format(seed=self.seed)),
            self._plain("flushed", "pass", POWER_LOSS.format(fault=power_loss, flush="sync /data")),
            self._plain("unflushed", "fail", POWER_LOSS.format(fault=power_loss, flush="true")),
            self._plain("torn", "pass", POWER_LOSS.format(fault='restart = "writer"', flush="sync /data")),
            self._plain("relaunched", "pass", POWER_LOSS.format(fault='relaunch = "writer"', flush="true")),
            self._bystander("crashed", "fail", "kill -SEGV $$"),
            self._bystander("excused", "pass", "exit 1", more="may_crash = true"),
            self._bystander("asserted", "fail", BROKEN_ASSERTION),
            self._bystander("unfinished", "incomplete", "true", top='fault = [{ at = "4s", kill = "bystander" }]'),
            self._bystander("signalled", "pass", "exec sleep 60", top=SIGNAL.format(process="sleep")),
            self._bystander("missed", "incomplete", "exec sleep 60", top=SIGNAL.format(process="absent")),
            self._plain("overrun", "fail", OVERRUN),
            self._plain("neighbours", "pass", NEIGHBOURS),
        ]

    def hard_to_replay(self) -> list[Episode]:
        """What they print comes from their host's own files, and from where two CPUs met."""
        return [self._plain("installed", "pass", INSTALLED), self._plain("raced", "pass", RACED)]

    def sweeps(self) -> list[Episode]:
        """Their branches are forked at one time, or each at its first fault."""
        free = 'computing = "free"\n' + FIXED.format(seed=self.seed)
        return [
            self._sweep("free-late", free, self.seed),
            self._sweep("free-at-once", f'{free}\nfork_at = "1s"', self.seed),
            self._sweep("charged", self.draw.choice(["", 'fork_at = "1s"']), self.draw.randrange(10**6)),
        ]

    def searched(self, flaw: str) -> Path:
        text = SEARCHED.format(
            top=ROLL_CALL if flaw == "no-verdict" else "",
            if_torn="exec sleep 60" if flaw == "no-verdict" else f"echo {BUG}; exit 1",
            save="true" if flaw == "none" else "touch /torn",
            mute=f'"{BUG}"' if flaw == "muted" else "",
        )
        return self.write("searched", text)

    def trivial(self) -> Episode:
        return self._plain("trivial", "pass", '[[member]]\nname = "only"\ncommand = ["echo", "done"]\nverdict = true')

    def helped(self, helper: Path) -> list[Episode]:
        """On a host that lacks that program, the one would fail, and the other would skip its check and pass."""
        scripts = {"helped": ("pass", helper), "unhelped": ("fail", f"if {helper}; then exit 1; fi")}
        return [self._plain(name, outcome, SHELL.format(script=script)) for name, (outcome, script) in scripts.items()]

    def summed(self) -> Episode:
        """It fails on a host that poses as wrong, which changes that variable."""
        text = SHELL.format(script="test $((2 + 2 + MISCOMPUTES)) = 4") + 'env = { MISCOMPUTES = "0" }'
        return self._plain("summed", "pass", text)

    def drawn(self) -> Episode:
        """It prints random bytes that name its boot."""
        return Episode(self.write("drawn", DRAWN), {"drawn.only": "pass"})

    def private(self, secret: str) -> Episode:
        (self.folder / "private").write_text(secret)
        return self._plain("private", "pass", PRIVATE)

    def sleeper(self, name: str, top: str = "") -> Path:
        return self.write(name, f'{top}\n[[member]]\nname = "only"\ncommand = ["sleep", "3000"]\nverdict = true')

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
        draw = random.Random(self.seed) if name == "free" else self.draw
        warp = draw.choice(["jump"] * 4 + ["slack"])
        computing = "free" if name == "free" else draw.choice(["charged", "charged", "free"])
        latency_ns = 0 if name == "streamed" else draw.choice([0, 0, 200_000, 400_000, 30_000_000])
        # TCP would send again what a partition has dropped, and hold back what does not fit the window of a long link.
        may_stream = not faults and not end and latency_ns < BASE_LATENCY_NS
        setup = Setup(
            warp=warp,
            computing=computing,
            slack_ns=SLACK_NS if warp == "slack" else 0,
            latency_ns=max(latency_ns, BASE_LATENCY_NS),
            flush_ns=FLUSH_NS,
            lossless=not faults,
            payload=f"payload{draw.randrange(PAYLOADS)}",
            transport="tcp" if may_stream and (name == "streamed" or draw.random() < 0.5) else "udp",
        )
        (self.folder / setup["payload"]).write_text(setup["payload"])
        # A farm keeps each distinct upload for a day, and a file's time is part of it.
        os.utime(self.folder / setup["payload"], (0, 0))
        slow_disks = "".join(f'{{ at = "0s", disk = {{ member = "{p}", flush = "{FLUSH_NS}ns" }} }}, ' for p in PROBES)
        timing = f'SECONDS = "{seconds}", LONGEST_GAP_MS = "{longest_gap_ms}"'
        text = f"""{top}
warp = "{warp}"
{f'slack = "{SLACK_NS}ns"' if warp == "slack" else ""}
computing = "{computing}"
latency = "{latency_ns}ns"
spread = {self.draw.randint(1, min(self.hosts, len(PROBES)))}
fault = [{slow_disks}{faults}]

[[member]]
name = "probe"
count = {len(PROBES)}
command = ["python3", "-IS", "/probe.py"]
env = {{ PEERS = "{" ".join(PROBES)}", TRANSPORT = "{setup["transport"]}", {timing} }}
files = {{ "/probe.py" = "{PROBE}", "/payload" = "{setup["payload"]}" }}
verdict = true
{end}"""
        return Episode(self.write(name, text), outcomes, setup)

    def _sweep(self, name: str, top: str, seed: int) -> Episode:
        top += f"\nspread = {self.draw.randint(1, min(self.hosts, 2))}" if self.draw.random() < 0.3 else ""
        text = SWEEP.format(top=top, witness=WITNESS, seed=seed, count=SWEEP_BRANCHES)
        return Episode(self.write(name, text), {f"{name}.sweep-{index}": "pass" for index in range(SWEEP_BRANCHES)})

    def _bystander(self, name: str, outcome: str, script: str, top: str = "", more: str = "") -> Episode:
        top += f"\nspread = {self.draw.randint(1, min(self.hosts, 2))}"
        return self._plain(name, outcome, BYSTANDER.format(top=top, script=script, more=more))

    def _plain(self, name: str, outcome: str, text: str) -> Episode:
        return Episode(self.write(name, text), {name: outcome})

    def write(self, name: str, text: str) -> Path:
        path = self.folder / f"{name}.toml"
        path.write_text(text)
        return path
