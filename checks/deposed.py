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


def ask_deposed_leader(farm: Farm, client: Client, name: str, episode: Episode) -> Iterator[Reread]:
    """Each controller is paused in turn, so one of them leads at the time."""
    for node, server in zip(farm.controllers, farm.servers, strict=True):
        others = client.only(*(other for other in farm.servers if other != server))
        batch = f"{name}-{node.name}"
        paths = [f"/batches/{batch}", f"/batches/{batch}/verdicts", "/batches"]
        sleeper = client.only(server)
        connections = [persist(sleeper.connect) for _ in paths]
        node.signal([node.process.pid], signal.SIGSTOP)
        with ThreadPoolExecutor(len(paths)) as pool:
            try:
                expected = run_batch(others, batch, episode, paths)
                answers = [pool.submit(answer, sleeper, *request) for request in zip(paths, connections, strict=True)]
                time.sleep(0.2)
            finally:
                node.signal([node.process.pid], signal.SIGCONT)
        for path, before, after in zip(paths, expected, answers, strict=True):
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
        return str(error)
