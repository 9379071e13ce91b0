"""Asks a leader that was paused and replaced about work that it has never heard of."""

import signal
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPConnection

from client import Client, Failed, persist
from episodes import Episode
from farm import Farm
from history import Json, Reread
from team_work import Teams


def ask_deposed_leader(farm: Farm, client: Client, teams: Teams, name: str, episode: Episode) -> Iterator[Reread]:
    """Each controller is paused in turn, so one of them leads at the time."""
    for node, server in zip(farm.controllers, farm.servers, strict=True):
        others = client.only(*(other for other in farm.servers if other != server))
        batch = f"{name}-{node.name}"
        paths = [f"/batches/{batch}", f"/batches/{batch}/verdicts", "/batches"]
        token, holder = teams.create("red")
        requests = [(client.only(server), path) for path in paths] + [(holder.only(server), "/token")]
        connections = [persist(sleeper.connect) for sleeper, _ in requests]
        node.signal([node.process.pid], signal.SIGSTOP)
        with ThreadPoolExecutor(len(requests)) as pool:
            try:
                expected = run_batch(others, batch, episode, paths)
                others.delete(f"/tokens/{token}")
                expected.append("401")
                answers = [pool.submit(answer, *it, way) for it, way in zip(requests, connections, strict=True)]
                time.sleep(0.2)
            finally:
                node.signal([node.process.pid], signal.SIGCONT)
        for (_, path), before, after in zip(requests, expected, answers, strict=True):
            yield Reread(kind="reread", node=node.name, path=path, before=before, after=after.result())
        client.delete(paths[0])


def run_batch(client: Client, batch: str, episode: Episode, paths: list[str]) -> list[Json]:
    persist(lambda: client.command("run", str(episode.path), "--batch", batch, "--detach"))
    persist(lambda: client.lines(f"/batches/{batch}/verdicts?follow=true"))
    return persist(lambda: [client.lines(path) for path in paths])


def answer(client: Client, path: str, connection: HTTPConnection) -> Json:
    try:
        return client.lines(path, connection)
    except Failed as error:
        return error.status
