"""Episodes that fail by chance, so that a second attempt would most likely hide a failure."""

import time
from collections.abc import Iterator
from contextlib import suppress
from functools import partial

from batches import fetch_lines
from client import PATIENCE_SECONDS, Client, Failed, persist
from episodes import Episodes
from farm import Farm
from history import Chance, Fault
from nodes import Node

RUNS = 18
MOST_KILLS = 2
RACE = """
[[member]]
name = "racer"
command = ["python3", "-ISc", '''
import hashlib, os, sys, time
print(os.urandom(8).hex(), flush=True)
sum(range(100000))
if hashlib.sha256(str(time.monotonic_ns()).encode()).digest()[0] % 3 == 0:
    open("/dump", "wb").write(os.urandom(30 << 20))
    sys.exit(1)''']
results = ["/dump"]
verdict = true
"""
"""Its seed gives its first line, which so names the repeat. One attempt in three fails, by how long its work took."""


def _failures_on_hosts(farm: Farm, client: Client) -> Iterator[tuple[Node, str]]:
    """The runs that the farm shows as failed while their hosts still have them, each with its first line."""
    for node in farm.agents:
        with suppress(OSError, Failed):
            for output in node.data.glob("work/clusters/*/racer.stdout"):
                if client.call("GET", f"/clusters/{output.parent.name}/record")["outcome"] == "fail":
                    yield node, output.read_text().strip()


def run(farm: Farm, client: Client, name: str, source: Episodes) -> Iterator[Chance | Fault]:
    """Kills agents as they upload failures' dumps. A random kill seldom meets one."""
    flags = ["--batch", name, "--detach", f"--repeat={RUNS}", "--jobs=2"]
    persist(lambda: client.command("run", str(source.write("race", RACE)), *flags))
    failed: set[str] = set()
    kills, deadline = 0, time.monotonic() + PATIENCE_SECONDS
    while persist(lambda: client.call("GET", f"/batches/{name}"))["state"] == "running" and time.monotonic() < deadline:
        for node, line in _failures_on_hosts(farm, client):
            if line not in failed and kills < MOST_KILLS:
                node.kill()
                node.start()
                kills += 1
                yield Fault(kind="fault", node=node.name, action="kill", date=time.time(), seconds=0)
            failed.add(line)
        time.sleep(0.01)
    verdicts = persist(lambda: client.lines(f"/batches/{name}/verdicts"))
    reports = {persist(partial(fetch_lines, client, it["cluster"]))[0][2]: it["report"] for it in verdicts}
    client.delete(f"/batches/{name}")
    yield Chance(kind="chance", id=name, runs=RUNS, failed=sorted(failed), reports=reports)
