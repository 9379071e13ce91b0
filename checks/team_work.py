"""The load of teams: each has work of its own, and every token asks every route for the first one's."""

import contextlib
import http.client
import random
import secrets
import time
from collections.abc import Callable, Iterator

from batches import Submission, submission
from client import PATIENCE_SECONDS, Client, Failed, persist
from episodes import Episodes
from history import Access, Capped, Entry, Json, Revocation, Weighed
from removals import Removals

GRANTS = {
    "owner": ("red", ["submit", "read", "exec"]),
    "reader": ("red", ["read"]),
    "submitter": ("red", ["submit"]),
    "stranger": ("blue", ["submit", "read", "exec"]),
    "auditor": ("blue", ["submit", "read", "exec", "read-all"]),
}
ROUTES: dict[str, list[tuple[str, str, Json]]] = {
    "read": [
        *(("GET", f"/batches/{{batch}}{part}", None) for part in ("", "/verdicts", "/failures")),
        *(("GET", f"/clusters/{{ended}}{part}", None) for part in ("", "/wait", "/logs", "/record", "/output")),
        *(("GET", f"/clusters/{{live}}{part}", None) for part in ("", "/logs", "/warps", "/record", "/output")),
        ("POST", "/clusters/{live}/recording", None),
        ("GET", "/files/{upload}", None),
    ],
    "submit": [
        ("POST", "/batches/{batch}/cancel", None),
        ("DELETE", "/batches/{batch}", None),
        ("POST", "/clusters/{live}/pause", None),
        ("POST", "/clusters/{live}/resume", {}),
        ("POST", "/clusters/{live}/faults", {"action": 'kill = "only"'}),
        ("POST", "/clusters/{live}/forks", {"count": 1}),
        ("POST", "/clusters/{live}/holds", {"lease_ms": 1000, "run": True}),
        ("DELETE", "/clusters/{live}", None),
        ("DELETE", "/clusters/{ended}", None),
    ],
    "exec": [
        ("GET", f"/clusters/{{live}}/{part}", None)
        for part in (
            "snapshot",
            *(f"members/only/{it}" for it in ("exec?arg=id", "ports/80", "cores/2", "files?path=/")),
        )
    ],
    "operator": [
        ("GET", "/tokens", None),
        ("POST", "/tokens", {"team": "usurper", "can": ["read-all"]}),
        ("DELETE", "/tokens/{token}", None),
        ("PUT", "/teams/{team}", {"weight": 100}),
        ("PUT", "/hosts/{host}/drain", {"drain": True}),
    ],
}
"""By the right that each needs."""
CAP = 2
WEIGHTS = {"heavy": 3, "light": 1}


def await_reading(read: Callable[[], Json], is_last: Callable[[Json], object]) -> list[Json]:
    """All that it read, up to the last."""
    readings, deadline = [persist(read, refusals=False)], time.monotonic() + PATIENCE_SECONDS
    while not is_last(readings[-1]):
        if time.monotonic() > deadline:
            raise Failed(f"it makes no progress: {readings[-1]}")
        time.sleep(0.05)
        readings.append(persist(read, refusals=False))
    return readings


def start(client: Client, episode: Json) -> Json:
    return client.call("POST", "/clusters", {"episode": episode, "until_ns": 10**9})


def remove_clusters(client: Client) -> None:
    """All that its team has started, since a request that got no answer may have made one too.

    A cluster may be listed as unreadable only while a fault of the store lasts.
    """
    listings = await_reading(
        lambda: client.call("GET", "/clusters"), lambda listed: all(it["state"] != "unreadable" for it in listed)
    )
    for cluster in listings[-1]:
        if not cluster.get("batch"):
            client.delete(f"/clusters/{cluster['id']}")


class Teams:
    def __init__(self, operator: Client, prefix: str) -> None:
        self.operator = operator
        self.prefix = prefix
        self.revoked: list[tuple[Client, Revocation]] = []

    def create(self, team: str, can: list[str] = GRANTS["owner"][1]) -> tuple[str, Client]:
        made = persist(lambda: self.operator.call("POST", "/tokens", {"team": f"{self.prefix}-{team}", "can": can}))
        return made["id"], self.operator.with_token(made["token"])

    def revoke(self, token: str, client: Client) -> Revocation:
        self.operator.delete(f"/tokens/{token}")
        return self.expect_revoked(token, client)

    def expect_revoked(self, token: str, client: Client) -> Revocation:
        entry = Revocation(kind="revocation", id=token, answers=[client.answer("GET", "/batches")], stream=None)
        self.revoked.append((client, entry))
        return entry

    def watch(self) -> None:
        if latest := self.revoked[-30:]:
            client, entry = random.choice(latest)
            entry["answers"].append(client.answer("GET", random.choice(["/token", "/batches", "/ping"])))

    def close(self) -> Iterator[Revocation]:
        while self.revoked:
            client, entry = self.revoked.pop()
            entry["answers"].append(client.answer("GET", "/token"))
            yield entry
        for token in persist(lambda: self.operator.call("GET", "/tokens")):
            if token["team"].startswith(self.prefix):
                self.operator.delete(f"/tokens/{token['id']}")

    def set_share(self, team: str, **share: int) -> None:
        persist(lambda: self.operator.call("PUT", f"/teams/{self.prefix}-{team}", share))

    def trespass(self, name: str, source: Episodes, removals: Removals, calm: bool) -> Iterator[Entry]:
        """Two teams run one prefix under one name, and only the first has an upload and a cluster of its own."""
        tokens = {who: self.create(*grant) for who, grant in GRANTS.items()}
        clients = {who: client for who, (_, client) in tokens.items()}
        owner, private, batches = clients["owner"], source.private(secrets.token_hex(8)), {}
        for who, episodes in ("owner", [source.drawn(), private]), ("stranger", [source.drawn()]):
            batches[who] = Submission(clients[who], name, episodes, 1)
            yield from batches[who].run(calm)
        episode = submission(owner, source.sleeper(name))["episodes"][0]
        live = await_reading(lambda: start(owner, episode), lambda status: status["state"] == "paused")[-1]
        ended = {who: {v["report"]["name"]: v["cluster"] for v in batch.read()} for who, batch in batches.items()}
        replay = persist(lambda: owner.call("POST", f"/clusters/{ended['owner']['private']}/recording"))
        borrowed = submission(owner, private.path)
        files = borrowed["episodes"][0]["members"][0]["files"] = replay["members"][0]["files"]
        team = f"{self.prefix}-red"
        names = {"batch": f"{name}@{team}", "live": live["id"], "ended": ended["owner"]["private"], "team": team}
        names |= {"upload": files[0]["source"]["stored"], "token": tokens["owner"][0]}
        names["host"] = live["members"]["only"]["host"]

        entry = Access(kind="access", id=name, answers=[], lists={}, boots={}, borrowing="", statuses=[live])
        for who, client in clients.items():
            its_team, can = GRANTS[who]
            for right, routes in ROUTES.items():
                # What a token may do would change what the next one finds.
                for method, route, body in routes if its_team != "red" or right == "read" or right not in can else []:
                    answer = client.answer(method, route.format(**names), body)
                    entry["answers"].append((its_team == "red", can, right, f"{method} {route}", answer))
        stranger = clients["stranger"]
        for path in "/batches", "/clusters", "/teams":
            listed = persist(lambda: stranger.call("GET", path))  # noqa: B023
            entry["lists"][path] = [
                item for item in listed if item.get("team", item.get("name")) != f"{self.prefix}-blue"
            ]
        entry["borrowing"] = stranger.answer("PUT", f"/batches/{name}-borrowed", borrowed)
        for who, clusters in ended.items():
            lines = persist(lambda: clients[who].lines(f"/clusters/{clusters['drawn.only']}/logs"))  # noqa: B023
            entry["boots"][who] = lines[0]["text"]
        entry["statuses"].append(persist(lambda: owner.call("GET", f"/clusters/{live['id']}"), refusals=False))
        yield entry

        self._revoke_in_mid_stream(*tokens.pop("reader"), live["id"])
        yield from (batch.close(Removals(batch.client)) for batch in batches.values())
        removals.expect_gone(f"/batches/{names['batch']}")
        remove_clusters(owner)
        for token in tokens.values():
            self.revoke(*token)

    def _revoke_in_mid_stream(self, token: str, client: Client, cluster: str) -> None:
        """The log of a paused cluster has no end. A fault may cut it too, but nothing may keep it open."""
        with contextlib.closing(persist(client.connect)) as connection:
            response = None
            with contextlib.suppress(OSError, http.client.HTTPException):
                connection.request("GET", f"/v1/clusters/{cluster}/logs?follow=true", headers=client.headers)
                response = connection.getresponse()
            entry = self.revoke(token, client)
            if response and response.status == 200:
                entry["stream"] = await_end(response)

    def fill_cap(self, name: str, source: Episodes, calm: bool) -> Capped:
        """A team's own clusters fill its cap, and then make way for two batches of which the later is urgent."""
        self.set_share("capped", weight=1, max_cores=CAP)
        token, client = self.create("capped")
        episode = submission(client, source.sleeper(name))["episodes"][0]
        entry = Capped(kind="capped", id=name, calm=calm, cap=CAP, refusals=[], teams=[], batches=[])
        with contextlib.suppress(Failed):
            forks = f"/clusters/{start(client, episode)['id']}/forks"
            entry["refusals"].append(client.status("POST", forks, {"count": CAP, "paused": True}))
            client.call("POST", forks, {"count": CAP - 1, "paused": True})
            entry["refusals"].append(client.status("POST", "/clusters", {"episode": episode, "until_ns": 0}))
        batch = submission(client, source.trivial().path) | {"repeat": 6}
        paths = {f"/batches/{name}-{priority}": priority for priority in range(2)}
        for path, priority in paths.items():
            persist(lambda: client.call("PUT", path, batch | {"priority": priority}))  # noqa: B023

        def read() -> list[Json]:
            entry["teams"] += client.call("GET", "/teams")
            listed = [it for it in client.call("GET", "/batches") if f"/batches/{it['id']}" in paths]
            remove_clusters(client)
            return listed

        entry["batches"] = await_reading(read, lambda listed: all(it["state"] != "running" for it in listed))
        for path in paths:
            client.delete(path)
        self.revoke(token, client)
        return entry

    def fill_farm(self, name: str, source: Episodes, open_hosts: Callable[[], None]) -> Weighed:
        """Takes an idle farm whose hosts are drained. No episode ends, so every run slot shows whose turn it was."""
        batch = submission(self.operator, source.sleeper(name, top='warp = "off"')) | {"repeat": 1000}
        tokens = [self.create(team) for team in WEIGHTS]
        # The lighter team comes first, and has more batches.
        paths = [(client, f"/batches/{name}-{nth}") for i, (_, client) in enumerate(tokens) for nth in range(1 + 2 * i)]
        for team, weight in WEIGHTS.items():
            self.set_share(team, weight=weight)
        for client, path in reversed(paths):
            persist(lambda: client.call("PUT", path, batch))  # noqa: B023
        open_hosts()

        def read() -> list[tuple[int, int]]:
            held = {team["name"]: team["clusters"] for team in self.operator.call("GET", "/teams")}
            return [(weight, held[f"{self.prefix}-{team}"]) for team, weight in WEIGHTS.items()]

        readings = await_reading(read, lambda teams: any(held for _, held in teams))
        for client, path in paths:
            client.delete(path)
        for token in tokens:
            self.revoke(*token)
        return Weighed(kind="weighed", id=name, teams=readings[-1])


def await_end(response: http.client.HTTPResponse) -> str:
    deadline = time.monotonic() + PATIENCE_SECONDS
    try:
        while response.read1():
            if time.monotonic() > deadline:
                return "open"
    except TimeoutError:
        return "open"
    except (OSError, http.client.HTTPException):
        return "cut"
    return "ended"
