#!/usr/bin/env python3
"""Times every command, HTTP route and view of the page, and the Python client, on small and on very large inputs.

At full size it needs about 5 GB under TMPDIR, and 10,000 processes and threads. With `--part 100` it takes about a
minute. The case `queue` has mock agents, from the `mock-farm` beside the command.
"""

import json
import os
import shutil
import socket
import subprocess
import sys
import time
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import ExitStack, chdir, contextmanager
from dataclasses import replace
from pathlib import Path

from harness import episode_text, flags, member, scratch_for
from lockstep import Farm
from stopwatch import DIRECT, Stopwatch, request_to

CLUSTER = "/v1/clusters/{id}"
BATCH = "/v1/batches/{batch}"
IDLER = member("main", ["sleep", "1d"], verdict=True)


@contextmanager
def farm_of(watch: Stopwatch, hosts: int) -> Iterator[tuple[Stopwatch, Farm]]:
    with ExitStack() as stack:
        farm, _ = watch.call(f"up --hosts {hosts}", lambda: stack.enter_context(watch.farm.farm(hosts)))
        watch.seen |= {"up", "controller", "agent"}
        with Farm(farm.env["LOCKSTEP_SERVER"], farm.env["LOCKSTEP_TOKEN"]) as client:
            yield replace(watch, farm=farm), client


def inspect(watch: Stopwatch, source: str) -> None:
    lines = ["logs {}", "logs {} --json", "logs {} --since 990s", "explain {}", "timeline {}", "timeline {} --perfetto"]
    watch.commands(*(line.format(source) for line in lines))
    os.remove("timeline.json")


def one_episode(watch: Stopwatch, script: str, others: int = 1) -> None:
    main = member("main", ["perl", "-e", script + "; sleep 7200"], verdict=True)
    watch.farm.write("limit = '1d'\n" + main + member("m", ["socat", "TCP-LISTEN:7,fork", "PIPE"], count=others), "e")
    watch.commands("check e.toml", "run e.toml")
    inspect(watch, "out/e")
    watch.commands("replay out/e --out out/again")
    shutil.rmtree("out")
    with farm_of(watch, 2) as (watch, client):
        watch.names |= {"id": watch.command("start e.toml --until 5s"), "member": "main", "pid": 2}
        watch.command("resume {id} --until 1h")
        inspect(watch, "{id}")
        by_commands(watch)
        by_routes(watch)
        by_python(watch, client)
        watch.names["host"] = next(host.name for host in client.hosts() if host.clusters)
        for line in ["drain {host} --wait", "resume {id}", "wait {id}", "logs {id} --since 991s", "collect {id}"]:
            watch.command(line)
        shutil.rmtree("out")
        watch.reads(*(f"{CLUSTER}/{view}" for view in ["wait", "logs", "warps", "output"]))
        watch.reads("/episodes/{id}", "/episodes/{id}?find=nothing", "/episodes/{id}/file?name=main.stdout")
        watch.command("rm {id}")


def by_commands(watch: Stopwatch) -> None:
    watch.commands("status {id}", "warps {id}", "core {id} main 2", "cp {id}:main:/usr/bin/perl perl")
    watch.commands("save {id} saved")
    for line in ["start saved", "fork {id} --paused"]:
        watch.names["copy"] = watch.command(line)
        watch.command("rm {copy}")
    watch.names["digest"] = watch.route(f"POST {CLUSTER}/recording")["follow"]["recording"]["stored"]
    watch.commands("exec {id} main true", "hold {id} true", "fault {id} heal", "pause {id}")


def by_routes(watch: Stopwatch) -> None:
    views = ["", "/record", "/logs", "/warps", "/output", "/members/{member}/cores/{pid}"]
    watch.reads(*(CLUSTER + view for view in [*views, "/members/{member}/files?path=/etc/passwd", "/snapshot"]))
    watch.names["copy"] = watch.route("POST /v1/clusters", watch.route("PUT /v1/snapshots", watch.answer))["id"]
    watch.route("POST /v1/claims", [watch.names["copy"]])
    watch.route("DELETE /v1/clusters/{copy}")
    watch.farm.lockstep("rm", watch.route(f"POST {CLUSTER}/forks", {"count": 1, "paused": True})[0]["id"])
    watch.reads("/v1/files/{digest}/present", "/v1/files/{digest}")
    watch.route("PUT /v1/files/{digest}", watch.answer)
    watch.names["hold"] = watch.route(f"POST {CLUSTER}/holds", {"lease_ms": 9000})["id"]
    watch.route(f"PUT {CLUSTER}/holds/{{hold}}", {"lease_ms": 9000})
    watch.route(f"DELETE {CLUSTER}/holds/{{hold}}")
    watch.route(f"POST {CLUSTER}/faults", {"action": "heal = true"})
    watch.route(f"POST {CLUSTER}/resume", {"until_ns": 3700 * 10**9})
    watch.route(f"POST {CLUSTER}/pause")
    watch.route(f"GET {CLUSTER}/pause?until_ns={3700 * 10**9}")


def by_python(watch: Stopwatch, client: Farm) -> None:
    cluster = client.cluster(str(watch.names["id"]))

    def echo() -> None:
        with cluster.forward("m0", 7) as address, socket.create_connection(address) as connection:
            connection.sendall(b"x")
            assert connection.recv(1) == b"x"

    calls: dict[str, Callable[[], object]] = {
        "status": cluster.status,
        "logs": lambda: deque(cluster.logs(), 0),
        "warps": lambda: deque(cluster.warps(), 0),
        "advance": lambda: cluster.advance(1),
        "exec": lambda: cluster.exec("main", ["true"]),
        "forward": echo,
        "heal": cluster.heal,
        "fork and remove": lambda: cluster.fork().remove(),
    }
    for name, call in calls.items():
        watch.call(f"Python: {name}", call, again=True)
    # Those calls have run this command, and opened both WebSockets.
    watch.seen |= {"forward", "GET /v1/clusters/{}/members/{}/exec", "GET /v1/clusters/{}/members/{}/ports/{}"}


def results(watch: Stopwatch, episodes: int) -> None:
    """One in 30 fails, from five causes."""
    script = "sleep 2; causes=(lost stale torn late twice); n=$((SRANDOM % 150)); echo ${causes[n]}; ((n > 4))"
    main = {"name": "main", "verdict": True, "command": ["bash", "-c", script]}
    watch.farm.write(
        episode_text({"fork_at": "1s", "member": [main], "branch": [{"name": f"b{n}"} for n in range(500)]})
    )
    with farm_of(watch, 1) as (watch, client):
        watch.names |= {"batch": "many", "repeat": max(1, episodes // 500)}
        watch.command("run episode.toml --repeat {repeat} --batch many --keep-passes output --detach")
        # The first waits for them to run.
        for more in ["--brief", "--brief --junit junit.xml", ""]:
            shutil.rmtree("out", ignore_errors=True)
            watch.command(f"collect many {more}", code=1)
        watch.commands("failures many", "failures out", "batches many")
        shutil.rmtree("out")
        watch.reads(BATCH, f"{BATCH}/verdicts", f"{BATCH}/failures", "/batches/many", "/history")
        watch.reads("/batches/many/episodes", "/batches/many/episodes?name=nothing")
        watch.call("Python: failures", lambda: client.failures("many"))
        watch.call("Python: collect", lambda: client.collect("many", out="out"))
        shutil.rmtree("out")
        for line in ["backup --data farm copy", "cancel many --delete", "restore --data elsewhere copy"]:
            watch.command(line)


def clusters(watch: Stopwatch, count: int) -> None:
    with farm_of(watch, 4) as (watch, client):
        watch.farm.write("limit = '2d'\n" + IDLER)
        for _ in range(4):
            watch.names |= {"id": watch.command("start episode.toml --until 1s"), "quarter": max(1, count // 4)}
            watch.command("fork {id} --count {quarter} --paused")
        lists(watch, client)
        ids = [cluster.id for cluster in client.clusters()]
        watch.names["host"] = next(host.name for host in client.hosts() if host.clusters)
        watch.command("drain {host} --wait")
        watch.route("PUT /v1/hosts/{host}/drain", {"drain": False})
        watch.call("Python: wait, for half of them", lambda: [client.cluster(id).wait() for id in ids[::2]])
        watch.commands("status")
        watch.names["all"] = " ".join(ids)
        watch.command("rm {all}")


def lists(watch: Stopwatch, client: Farm) -> None:
    watch.commands("status", "hosts", "batches", "batches --limit 100", "teams", "token list")
    watch.reads(*(f"/v1/{name}" for name in ["clusters", "hosts", "batches", "teams", "tokens", "token", "ping"]))
    watch.reads("/", "/hosts", "/batches", "/history", "/metrics", "/healthz", "/readyz", "/openapi.json")
    for call in [client.clusters, client.hosts, client.batches, client.teams, client.tokens]:
        watch.call(f"Python: {call.__name__}", call, again=True)


def queue(watch: Stopwatch, hosts: int) -> None:
    """For each host of 32 cores there are five batches of 200 episodes, five tokens and a team."""
    with farm_of(watch, 0) as (watch, client), ExitStack() as stack:
        episode = json.loads(watch.farm.lockstep("check", "--json", watch.farm.write(IDLER)))
        submission = {"episodes": [episode], "repeat": 200}
        for nth in range(5 * hosts):
            token = client.create_token(f"team{nth % hosts}").token
            DIRECT.open(request_to(client.server, str(token), f"PUT /v1/batches/b{nth}", submission)).close()
        mocks = [str(Path(watch.farm.binary).with_name("mock-farm")), "--join", f"--hosts={hosts}"]
        mocks += ["--episode-seconds", "1000", "2000"]
        stack.callback(stack.enter_context(subprocess.Popen(mocks, env=watch.farm.env)).terminate)
        while sum(host.clusters for host in client.hosts()) < 30 * hosts:
            time.sleep(0.5)
        lists(watch, client)
        watch.command("backup --data farm copy")
        watch.names |= {"batch": "new", "team": "team0", "owner": "nobody"}
        watch.route(f"PUT {BATCH}", submission | {"repeat": 1000 * hosts})
        for line in [f"GET {BATCH}", f"POST {BATCH}/cancel", f"DELETE {BATCH}", "PUT /v1/owners/{owner}"]:
            watch.route(line)
        watch.route("PUT /v1/teams/{team}", {"weight": 2})
        watch.names["token"] = watch.route("POST /v1/tokens", {"team": "new", "can": ["read"]})["id"]
        watch.route("DELETE /v1/tokens/{token}")
        watch.names["token"] = watch.command("token create --team team0")
        watch.commands("status --token {token}", "batches --token {token}", "failures b0@team0")
        for line in ["token revoke {token}", "teams team0 --weight 3", "run episode.toml --detach", "cancel b0@team0"]:
            watch.command(line)
        watch.command("drain mock0000")


def hunt(watch: Stopwatch) -> None:
    victim = member("victim", ["sh", "-c", "mkdir /booted || { echo booted twice; exit 1; }; sync; sleep 1h"])
    others = member("judge", ["sleep", "60"], verdict=True) + "[[sweep]]\nactions = ['restart', 'freeze']\n"
    watch.farm.write(victim + others + "gap = ['1s', '10s']\nlasting = ['1s', '2s']\n", "e")
    with farm_of(watch, 1) as (watch, _):
        watch.names |= {"batch": "hunt", "found": "out/e.failure-1"}
        watch.command("search e.toml --first --batch hunt", code=1)
        watch.command("retry {found} e.toml", code=1)
        watch.commands("shrink {found}", "why {found}")
        watch.reads(f"{BATCH}/search", "/batches/hunt")


def files(watch: Stopwatch, count: int, services: int) -> None:
    watch.command("init")
    watch.commands("doctor", "schema", "completions bash", "man")
    os.mkdir("suite")
    for nth in range(count):
        watch.farm.write(member("main", ["echo", str(nth)], verdict=True), f"suite/e{nth}")
    watch.commands("check suite", "bench suite/e0.toml --repeat 10")
    os.makedirs("images/box/bin")
    shutil.copy("/bin/busybox", "images/box/bin/sleep")
    service = {"image": "box", "command": ["sleep", "1"]}
    chain = {f"s{nth}": service | {"depends_on": [f"s{other}" for other in range(nth)]} for nth in range(services)}
    Path("compose.yaml").write_text(json.dumps({"services": chain}, indent=1))
    watch.commands("check compose.yaml --images images")
    with farm_of(watch, 0) as (watch, _):
        watch.command("run suite --detach")


CASES: dict[str, Callable[[Stopwatch, int], None]] = {
    "small": lambda watch, _: one_episode(watch, r"print qq(tick $_\n) and sleep 10 for 1..50"),
    "warps": lambda watch, part: one_episode(watch, f"select undef, undef, undef, 0.001 for 1..{10**6 // part}"),
    "output": lambda watch, part: one_episode(
        watch, rf"for (1..1000) {{ print qq($_ {'x' * 95}\n) x {10_000 // part}; sleep 1 }}"
    ),
    "members": lambda watch, part: one_episode(watch, "sleep 10 for 1..50", max(1, 249 // part)),
    "results": lambda watch, part: results(watch, 100_000 // part),
    "clusters": lambda watch, part: clusters(watch, 2000 // part),
    "queue": lambda watch, part: queue(watch, 1000 // part),
    "hunt": lambda watch, _: hunt(watch),
    "files": lambda watch, part: files(watch, 100_000 // part, max(1, 249 // part)),
}


def main() -> None:
    parser = flags(__doc__)
    parser.add_argument("cases", nargs="*", help=", ".join(CASES))
    parser.add_argument("--part", type=int, default=1, help="divide every size by this, which is at most 1000")
    options, seen = parser.parse_args(), set[str]()
    os.environ.update(LOCKSTEP_BINARY=options.lockstep, LOCKSTEP_LOG="error")
    for name in options.cases or CASES:
        print(f"# {name}")
        with scratch_for(options.lockstep) as scratch, chdir(scratch.folder):
            watch = Stopwatch(scratch, seen=seen)
            CASES[name](watch, options.part)
            untimed = watch.untimed()
    if untimed and not options.cases:
        sys.exit(f"not timed: {sorted(untimed)}")


if __name__ == "__main__":
    main()
