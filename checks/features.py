"""The load that only the long record has: aimed faults, faults of names and connections, restart policies, histories,
evidence, checkpoints, and a suite with a fork for each test. Each verdict follows from its file."""

import contextlib
import io
import json
import tarfile
import time
from collections.abc import Iterator
from functools import partial
from pathlib import Path

from batches import Submission, fetch_lines
from client import Client, Failed, Refused, persist
from episodes import FIXED, Episode, Episodes
from farm import Farm
from history import Fault, Featured, Suite
from nodes import Node
from removals import Removals

ACTOR = Path(__file__).with_name("actor.py").resolve()
LINKS = 60
"""The lines of the long episode, which last 15 s of real time."""
SUITE = {"first": "pass", "second": "pass", "third": "pass", "broken": "fail", "killed": "fail", "absent": "skip"}

JUDGE = '[[member]]\nname = "judge"\ncommand = ["sleep", "8"]\nverdict = true\n'

ROLES = """count = 3
follow = ["/marks"]
roles.leader = { printed = "leads" }
roles.marked = { command = ["test", "-e", "/marks"] }
roles.nobody = { command = ["false"] }
actions.mark = { run = ["sh", "-c", "echo run >> /marks"], undo = ["sh", "-c", "echo undo >> /marks"] }
actions.broken = { run = ["false"] }
"""

AIMED = """fault = [
    { at = "2s", run = { member = "leader", action = "mark" }, lasting = "1s" },
    { at = "4s", relaunch = "leader" },
    { at = "5s", relaunch = "marked" },
    { at = "6s", restart = "majority of node" },
]"""

NAMED = """fault = [
    { at = "1s", lookup = { member = "resolver", error = "nxdomain" }, lasting = "1s" },
    { at = "2500ms", reset = "server" },
    { at = "3s", lookup = { member = "resolver", stale = true }, lasting = "2s" },
    { at = "4s", readdress = "server" },
]"""

WORKER = """
[[member]]
name = "worker"
command = ["sh", "-c", "echo booted; echo >> /starts; sleep 0.5; [ $(wc -l < /starts) -gt {errors} ] && exec sleep 60"]
restart = "{policy}"
"""

WITH_EVIDENCE = """
[[member]]
name = "holder"
command = ["sh", "-c", "sleep 2; cat /proc/sys/kernel/random/uuid | tee /secret; sleep 60"]
on_failure = ["sh", "-c", "sleep 1; cat /secret; mkdir /dev/shm/evidence; mv /secret /dev/shm/evidence"]
results = ["/secret"]

[[member]]
name = "judge"
command = ["sh", "-c", "sleep 3; grep -q sound /run/lockstep/branch"]
verdict = true

[[branch]]
name = "sound"

[[branch]]
name = "broken"

[[branch]]
name = "broken-too"
"""

TEST = """
[test]
each = true
start = "1s"
list = ["sh", "-c", "ls tests/*"]
command = ["bash"]
"""
TEST_SCRIPT = "exec 3<> /dev/tcp/server/7000; echo {name} >&3; head -1 <&3; sleep 600; {end}"
"""It adds its name to the server's set, and prints the set."""


def _actor(name: str, part: str, *arguments: str) -> str:
    command = json.dumps(["python3", "-IS", "/actor.py", part, *arguments])
    return f'\n[[member]]\nname = "{name}"\ncommand = {command}\nfiles = {{ "/actor.py" = "{ACTOR}" }}\n'


def episodes(source: Episodes) -> list[Episode]:
    def one(name: str, outcome: str, top: str, members: str, branches: tuple[str, ...] = ()) -> Episode:
        top += f"\nspread = {source.draw.randint(1, min(source.hosts, 2))}\n"
        top += 'fork_at = "900ms"\n' * bool(branches)
        path = source.write(name, top + members + "".join(f'\n[[branch]]\nname = "{it}"\n' for it in branches))
        return Episode(path, dict.fromkeys([f"{name}.{it}" for it in branches] or [name], outcome))

    def kept_set(flush: str) -> str:
        server = _actor("server", "server") + f'env = {{ FLUSH = "{flush}" }}\n'
        return server + _actor("adder", "adder") + "verdict = true"

    nodes = _actor("node", "candidate") + ROLES + JUDGE
    askers = _actor("server", "server") + _actor("idler", "idler") + _actor("resolver", "resolver") + "verdict = true"
    power_loss = 'fault = [{ at = "2s", restart = "server", lose_unsynced = true }]'
    broken_action = 'fault = [{ at = "2s", run = { member = "leader", action = "broken" } }]'
    outcomes: dict[str, str | None] = {"evidence.sound": "pass", "evidence.broken": "fail"}
    return [
        one("aimed", "pass", AIMED, nodes, ("a", "b")),
        one("aimed-at-nobody", "incomplete", 'fault = [{ at = "2s", kill = "nobody" }]', nodes),
        one("broken-action", "incomplete", broken_action, nodes),
        one("named", "pass", NAMED, askers, ("a", "b")),
        one("nothing-to-reset", "incomplete", 'fault = [{ at = "2s", reset = "node0" }]', nodes),
        one("recovered", "pass", "", WORKER.format(errors=2, policy="always") + JUDGE, ("a",)),
        one("looping", "incomplete", "", WORKER.format(errors=99, policy="always") + JUDGE),
        one("given-up", "fail", "", WORKER.format(errors=99, policy="on-failure:2") + JUDGE),
        one("history-kept", "pass", power_loss, kept_set("yes"), ("a", "b")),
        one("history-lost", "fail", power_loss, kept_set("no"), ("a", "b")),
        Episode(source.write("evidence", 'fork_at = "1s"' + WITH_EVIDENCE), outcomes | {"evidence.broken-too": "fail"}),
    ]


def long_episode(source: Episodes) -> Episode:
    """With no warps, it lasts long enough for checkpoints, and for its host to be lost after one."""
    top = f'warp = "off"\ncomputing = "free"\n{FIXED.format(seed=source.seed)}'
    text = top + _actor("chain", "chain", str(LINKS)) + "verdict = true"
    return Episode(source.write("free-long", text), {"free-long": "pass"})


def kill_after_checkpoints(farm: Farm, batch: Submission) -> Fault:
    """Kills the agent that has logged two checkpoints of the batch's episode. A random kill seldom meets one."""

    def find() -> Node:
        for cluster in batch.client.call("GET", "/clusters"):
            for node in farm.agents if cluster.get("batch") == batch.entry["id"] else []:
                if node.log.read_text("latin1").count(f"a checkpoint is stored cluster={cluster['id']}") >= 2:
                    return node
        raise Failed("the long episode stores no checkpoints")

    node = persist(find)
    fault = Fault(kind="fault", node=node.name, action="kill", date=time.time(), seconds=0)
    node.kill()
    node.start()
    return fault


def _files(client: Client, cluster: str) -> dict[str, str]:
    """Its evidence and its members' `results`."""
    with tarfile.open(fileobj=io.BytesIO(client.get(f"/clusters/{cluster}/output")), ignore_zeros=True) as archive:
        wanted = (entry for entry in archive if entry.name.startswith(("evidence/", "results/")))
        return {entry.name: file.read().decode() for entry in wanted if (file := archive.extractfile(entry))}


def run(batch: Submission, calm: bool, out: Path, removals: Removals) -> Featured:
    """Leaves the batch's folders in `out`, for replays."""
    entry = Featured(kind="featured", calm=calm, batch=batch.entry, lines={}, files={}, must_resume=False)
    list(batch.run(calm))
    batch.collect(out)
    for verdict in batch.read():
        if verdict["report"]["outcome"] != "cluster-failed":
            cluster = verdict["cluster"]
            entry["lines"][cluster] = persist(partial(fetch_lines, batch.client, cluster), refusals=False)
            entry["files"][cluster] = persist(partial(_files, batch.client, cluster), refusals=False)
    batch.close(removals)
    return entry


def run_suite(client: Client, name: str, source: Episodes, removals: Removals) -> Suite:
    """One command lists the tests in the cluster and then runs them, and has to get through faults by itself."""
    (source.folder / "tests").mkdir()
    for test in SUITE:
        end = {"broken": "exit 1", "killed": "kill -KILL $$", "absent": "exit 77"}.get(test, "true")
        (source.folder / "tests" / test).write_text(TEST_SCRIPT.format(name=test, end=end))
    path = source.write("suite", _actor("server", "server") + TEST)
    entry = Suite(kind="suite", id=name, code=None, reports=[], printed={}, stuck=None)
    try:
        command = ["test", str(path), "--batch", name, "--out", str(source.folder / "out"), "--json"]
        entry["code"], printed, _ = client.outlasting_run(*command, codes=(0, 1))
        entry["reports"] = [json.loads(line) for line in printed.splitlines()]
        entry["printed"] = {it["name"]: Path(it["folder"], "test.stdout").read_text() for it in entry["reports"]}
    except Failed as error:
        entry["stuck"] = str(error)
    for batch in name, *_listings(client):
        removals.remove(f"/batches/{batch}")
    return entry


def _listings(client: Client) -> Iterator[str]:
    """A listing is a batch of its own, whose name the command does not print."""
    for batch in persist(lambda: client.call("GET", "/batches")):
        with contextlib.suppress(Refused):
            read = partial(client.lines, f"/batches/{batch['id']}/verdicts")
            if batch["episodes"] == 1 and any(it["report"]["name"] == "suite.listing" for it in persist(read, False)):
                yield batch["id"]
