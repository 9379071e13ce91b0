"""The load from outside clients: starts a cluster, then steps, holds, forks and enters it in a random order."""

import contextlib
import hashlib
import random
import select
import socket
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from batches import fetch_evidence, fetch_lines, fetch_warps
from client import REPLY_SECONDS, Client, Failed, Refused, persist
from episodes import FLUSH_NS, PROBES, Episode
from history import Call, Cluster, Json, Setup
from removals import Removals

SECOND = 10**9
CLOCK_PORT = 7001
LARGE_FILE = Path("/usr/bin/python3").resolve()
STREAM_LINES = 100_000
"""More than the buffers on a command's way can hold."""


def standing(client: Client, status: Json) -> dict[str, Json]:
    lines = hashlib.sha256(client.get(f"/clusters/{status['id']}/logs").strip()).hexdigest()
    return {"state": status["state"], "clock_ns": status["clock_ns"], "lines": lines}


class Handle:
    """One cluster, with every request about it."""

    def __init__(self, client: Client, cluster: str, setup: Setup, calm: bool) -> None:
        self.client = client
        self.id = cluster
        self.entry = Cluster(kind="cluster", id=cluster, calm=calm, setup=setup, calls=[], evidence=None, stuck=None)
        self.adopted = time.time()
        self.marks: list[str] = []
        """What has been written to the first probe's disk, here and before the fork."""

    def record(self, op: str, asked: dict[str, Json], request: Callable[[], Json]) -> Json:
        call = Call(op=op, began_ns=time.monotonic_ns(), ended_ns=0, asked=asked)
        self.entry["calls"].append(call)
        try:
            call["reply"] = request()
        except Failed as error:
            call["error"] = str(error)
            raise
        finally:
            call["ended_ns"] = time.monotonic_ns()
        return call["reply"]

    def call(self, op: str, method: str, path: str, body: dict[str, Json] | None = None) -> Json:
        return self.record(op, body or {}, lambda: self.client.call(method, f"/clusters/{self.id}{path}", body))

    def status(self) -> Json:
        return self.call("status", "GET", "")

    def pause(self) -> Json:
        return self.call("pause", "POST", "/pause")

    def resume(self) -> None:
        self.call("resume", "POST", "/resume", {})

    def advance(self, by_ns: int) -> Json:
        return self.call("resume", "POST", "/resume", {"until_ns": self.pause()["clock_ns"] + by_ns})

    def standing(self) -> dict[str, Json]:
        if (status := self.status())["state"] != "paused":
            raise Failed(f"it is {status['state']}")
        return standing(self.client, status)

    def close(self, removals: Removals) -> Cluster:
        """Asks once more, perhaps of another leader, and removes it."""
        with contextlib.suppress(Refused):
            persist(self.status, refusals=False)
        removals.remove(f"/clusters/{self.id}", f"/clusters/{self.id}/logs")
        return self.entry

    def finish(self) -> None:
        """Whatever failed before, the cluster must now either go on or be reported failed."""

        def attempt() -> None:
            state = self.status()["state"]
            if state not in ("failed", "ended"):
                state = self.advance(SECOND)["state"]
            if state != "failed":
                evidence = fetch_evidence(self.client, self.id)
                if self.status()["state"] != "failed":
                    self.entry["evidence"] = evidence

        try:
            persist(attempt)
        except Failed as error:
            self.entry["stuck"] = str(error)
        self.entry["dates"] = self.adopted, time.time()


Action = Callable[[Handle], None]


class Session:
    """A family of clusters. Each action takes one that is paused and leaves it so. The first error ends them all."""

    def __init__(self, client: Client, name: str, episode: Episode, calm: bool, draw: random.Random) -> None:
        assert episode.setup is not None
        self.client = client
        self.name = name
        self.path = episode.path
        self.setup = episode.setup
        self.calm = calm
        self.draw = draw
        self.family: list[Handle] = []

    def steering(self) -> list[Action]:
        actions: list[Action]
        entering = [self.execute, self.execute, self.forward, self.stream]
        actions = [self.step, self.hold, self.hold, self.abandon_a_hold, self.read_output, self.fault]
        actions += [self.fork_paused, self.fork_running, self.crowd, self.copy, *entering]
        self.draw.shuffle(actions)
        # Entering a cluster ends its replays, so half of the sessions leave that until last.
        if self.calm or self.draw.random() < 0.5:
            actions.sort(key=entering.__contains__)
        actions.insert(min(map(actions.index, entering)), self.replay)
        return actions

    def moving(self) -> list[Action]:
        """They drain hosts, so only one client at a time may take them."""
        actions: list[Action] = [self.move_paused, self.move_held, self.move_running, self.save, self.fork_paused]
        return [*self.draw.sample(actions, len(actions)), self.replay, self.execute, self.save, self.move_paused]

    def run(self, actions: list[Action], removals: Removals) -> list[Handle]:
        """Gives its clusters, which are still to be closed."""
        with contextlib.suppress(Failed):
            self.adopt(self.client.command("start", str(self.path), "--until", "3s").strip())
            for action in actions:
                cluster = self.draw.choice(self.family)
                if cluster.status()["state"] != "paused":
                    break
                action(cluster)
            for cluster in self.family:
                self.execute(cluster)
            self.copy(self.draw.choice(self.family))
            self.abandon_a_fork(self.draw.choice(self.family))
        for cluster in self.family:
            cluster.finish()
        # A request that got no answer may have made clusters too.
        began_ns = time.monotonic_ns()
        listed = {c["id"]: c for c in persist(lambda: self.client.call("GET", "/clusters")) if c["name"] == self.name}
        for cluster in self.family:
            cluster.entry["copies"] = [copy["id"] for copy in listed.values() if copy.get("source") == cluster.id]
            if reply := listed.get(cluster.id):
                call = Call(op="listed", began_ns=began_ns, ended_ns=time.monotonic_ns(), asked={}, reply=reply)
                cluster.entry["calls"].append(call)
        for unknown in listed.keys() - {cluster.id for cluster in self.family}:
            removals.remove(f"/clusters/{unknown}")
        return self.family

    def adopt(self, cluster: str) -> Handle:
        handle = Handle(self.client, cluster, self.setup, self.calm)
        self.family.append(handle)
        return handle

    def linger(self, most_seconds: float = 0.05) -> None:
        time.sleep(self.draw.uniform(0, most_seconds))

    def step(self, cluster: Handle) -> None:
        cluster.advance(self.draw.randrange(1, 120 * SECOND))

    def hold(self, cluster: Handle) -> None:
        lease = {"lease_ms": 20_000}
        cluster.resume()
        for _ in range(3):
            hold = cluster.call("hold", "POST", "/holds", lease)["id"]
            self.linger()
            cluster.call("keep", "PUT", f"/holds/{hold}", lease)
            self.linger()
            cluster.call("release", "DELETE", f"/holds/{hold}")
        cluster.pause()

    def abandon_a_hold(self, cluster: Handle) -> None:
        """Ten minutes pass within the time for a reply only if the lease ends the hold."""
        hold = cluster.call("hold", "POST", "/holds", {"lease_ms": 100})["id"]
        cluster.advance(600 * SECOND)
        with contextlib.suppress(Failed):
            cluster.call("release-late", "DELETE", f"/holds/{hold}")

    def execute(self, cluster: Handle) -> None:
        mark = f"{cluster.id}-{len(cluster.marks)}"
        cluster.marks.append(mark)
        script = f"date +%s%N; echo {mark} >> /marks; cat /marks; sleep 0.03; date +%s%N"
        command = ["exec", cluster.id, PROBES[0], "--", "sh", "-c", script]
        cluster.resume()
        cluster.record("exec", {"marks": cluster.marks.copy()}, lambda: self.client.command(*command).split())
        cluster.pause()

    def stream(self, cluster: Handle) -> None:
        command = ["exec", cluster.id, self.draw.choice(PROBES), "--", "sh", "-c", f"seq {STREAM_LINES}; exit 7"]
        whole = "".join(f"{number + 1}\n" for number in range(STREAM_LINES))
        cluster.resume()
        cluster.record("stream", {}, lambda: self.client.command(*command, codes=(7,)) == whole)
        cluster.pause()

    def copy(self, cluster: Handle) -> None:
        """The host's file is large, so that a fault may cut it. The status afterwards shows that nothing ran."""

        def digest_of_copy(path: str) -> str:
            to = self.path.with_name("copied")
            to.unlink(missing_ok=True)
            self.client.command("cp", f"{cluster.id}:{PROBES[0]}:{path}", str(to))
            return hashlib.sha256(to.read_bytes()).hexdigest()

        files = {"/payload": self.setup["payload"].encode(), str(LARGE_FILE): LARGE_FILE.read_bytes()}
        if cluster.marks:
            files["/marks"] = "".join(f"{mark}\n" for mark in cluster.marks).encode()
        for path, contents in files.items():
            asked = {"path": path, "digest": hashlib.sha256(contents).hexdigest()}
            cluster.record("cp", asked, partial(digest_of_copy, path))
        cluster.status()

    def fault(self, cluster: Handle) -> None:
        """It sets what is in force already, so only a replay can tell that it happened."""
        words = ["disk", f"member={self.draw.choice(PROBES)}", f"flush={FLUSH_NS}ns", "optional=true"]
        cluster.resume()
        cluster.record("fault", {}, lambda: self.client.command("fault", cluster.id, *words))
        cluster.pause()

    def replay(self, cluster: Handle) -> None:
        """The replay has the session's name, so it is removed with any other cluster that is not of the family."""

        def again() -> dict[str, Json]:
            episode = self.client.call("POST", f"/clusters/{cluster.id}/recording")
            episode["spread"] = self.draw.randint(1, 2)
            status = self.client.call("POST", "/clusters", {"episode": episode, "until_ns": before["clock_ns"]})
            if status["state"] == "failed" and not status["report"]["differed"]:
                raise Failed(f"the replay lost a host: {status['report']['reason']}")
            return standing(self.client, status)

        before = standing(self.client, cluster.status())
        if before["state"] == "paused":
            cluster.record("replay", before, again)

    def drain(self, cluster: Handle, status: Json) -> None:
        """Empties one of its hosts, of other clients' work too."""
        name = self.draw.choice(list(status["members"].values()))["host"]

        def empty() -> dict[str, Json]:
            self.client.outlasting_command("drain", name, "--wait", codes=(0,))
            self.linger()
            host = next(host for host in self.client.call("GET", "/hosts") if host["name"] == name)
            return {"host": host, "status": self.client.call("GET", f"/clusters/{cluster.id}")}

        try:
            cluster.record("drain", {}, empty)
        finally:
            persist(lambda: self.client.command("drain", name, "--undo"))

    def move_paused(self, cluster: Handle) -> None:
        before = cluster.standing()
        self.drain(cluster, cluster.status())
        after = cluster.standing()
        cluster.record("moved", before, lambda: after)

    def move_held(self, cluster: Handle) -> None:
        hold = cluster.call("hold", "POST", "/holds", {"lease_ms": 600_000})["id"]
        cluster.resume()
        self.drain(cluster, cluster.status())
        cluster.call("release", "DELETE", f"/holds/{hold}")
        cluster.pause()

    def move_running(self, cluster: Handle) -> None:
        """It is on its way to an `until_ns`, which it must meet."""
        status = cluster.status()
        with ThreadPoolExecutor() as pool:
            step = pool.submit(self.step, cluster)
            self.drain(cluster, status)
        step.result()

    def save(self, source: Handle) -> None:
        file, before = str(self.path.with_name("saved.lockstep")), source.standing()

        def again() -> dict[str, Json]:
            self.client.command("save", source.id, file)
            copy = self.adopt(self.client.command("start", file).strip())
            copy.marks = source.marks.copy()
            return copy.standing()

        source.record("save", before, again)

    def forward(self, cluster: Handle) -> None:
        def ask_the_time() -> list[int]:
            assert forwarder.stdout is not None
            try:
                if not select.select([forwarder.stdout], [], [], REPLY_SECONDS)[0]:
                    raise TimeoutError
                host, port = forwarder.stdout.readline().rsplit(":", 1)
                with socket.create_connection((host, int(port)), REPLY_SECONDS) as stream, stream.makefile() as lines:
                    readings = []
                    for _ in range(3):
                        stream.sendall(b"\n")
                        readings.append(int(lines.readline()))
                        self.linger()
                    return readings
            except (OSError, ValueError) as error:
                raise Failed(f"no answer: {type(error).__name__}") from None

        cluster.resume()
        with self.client.spawn("forward", cluster.id, f"{self.draw.choice(PROBES)}:{CLOCK_PORT}") as forwarder:
            try:
                cluster.record("forward", {}, ask_the_time)
            finally:
                forwarder.kill()
        cluster.pause()

    def read_output(self, cluster: Handle) -> None:
        cluster.resume()
        cluster.record("logs", {}, lambda: fetch_lines(self.client, cluster.id))
        cluster.record("warps", {}, lambda: fetch_warps(self.client, cluster.id))
        cluster.pause()

    def fork(self, source: Handle, paused: bool) -> list[Handle]:
        asked = {"count": self.draw.randint(1, 2), "paused": paused}
        began_ns = time.monotonic_ns()
        copies = []
        for reply in source.call("fork", "POST", "/forks", asked):
            copy = self.adopt(reply["id"])
            copy.marks = source.marks.copy()
            birth = Call(op="born", began_ns=began_ns, ended_ns=time.monotonic_ns(), asked=asked, reply=reply)
            copy.entry["calls"].append(birth)
            copies.append(copy)
        return copies

    def abandon_a_fork(self, source: Handle) -> None:
        """The client hangs up at about the time that the fork takes."""
        asked = {"count": 3, "paused": True}
        path = f"/clusters/{source.id}/forks"
        source.record("fork-abandoned", asked, lambda: self.client.hang_up(path, asked, self.draw.uniform(0, 0.03)))

    def fork_paused(self, source: Handle) -> None:
        relatives = [source, *self.fork(source, paused=True)]
        self.step(self.draw.choice(relatives))
        for cluster in relatives:
            cluster.status()

    def crowd(self, source: Handle) -> None:
        """Several clients at once. The source is paused, so their answers must agree in whatever order they came."""
        with ThreadPoolExecutor() as pool:
            forks = [pool.submit(self.fork, source, paused=True) for _ in range(2)]
            statuses = [pool.submit(source.status) for _ in range(2)]
        for status in statuses:
            status.result()
        for fork in forks:
            for copy in fork.result():
                copy.status()

    def fork_running(self, source: Handle) -> None:
        source.resume()
        self.linger()
        for cluster in source, *self.fork(source, paused=self.draw.random() < 0.5):
            cluster.pause()
