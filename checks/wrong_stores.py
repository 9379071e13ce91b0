"""Puts an empty, an old or another farm's store in the place of a running farm's, and asks every controller."""

import secrets
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from batches import submission
from client import Client, Failed, persist
from farm import Farm
from farm_rules import REFUSALS
from history import Json, WrongStore

NOTICE_SECONDS = 30
MEMORY_SECONDS = 2
"""Nodes remember how far the store has got to within about a second."""


def swap_in(farm: Farm, client: Client, kind: str, episode: Path) -> WrongStore:
    """The right store is back afterwards, so the other rules find whatever the farm has lost meanwhile."""
    known, refused = (f"/batches/wrong-{secrets.token_hex(4)}" for _ in range(2))
    batch = submission(client, episode)
    if kind == "rolled-back":
        farm.store.copy(kind)
    persist(lambda: client.call("PUT", known, batch))
    (verdict,) = persist(lambda: client.lines(f"{known}/verdicts?follow=true"))
    reads = {path: persist(partial(client.get, path)) for path in (f"/clusters/{verdict['cluster']}/output", known)}
    time.sleep(MEMORY_SECONDS if kind == "rolled-back" else 0)
    farm.store.swap(kind)
    try:
        with ThreadPoolExecutor() as pool:
            said = list(pool.map(partial(ask, client, kind, reads, refused, batch), farm.servers))
    finally:
        farm.store.swap(kind)
    written = farm.store.drop(kind) if kind != "foreign" else []
    return WrongStore(
        kind="wrong-store",
        store=kind,
        answers=[answer for answers, _ in said for answer in answers],
        reasons=[reason for _, reason in said],
        written=written if kind == "emptied" else [],
        afterwards=remove(client, known, refused),
    )


def ask(
    client: Client, kind: str, reads: dict[str, bytes], refused: str, batch: Json, server: str
) -> tuple[list[str], str]:
    """What one controller answers until it says what is wrong, and what it says."""
    alone, answers, deadline = client.only(server), [], time.monotonic() + NOTICE_SECONDS
    while True:
        answers += [f"read {reread(alone, *read)}" for read in reads.items()]
        answers.append(f"write {alone.status('PUT', refused, batch)}")
        reason = alone.readiness()
        if REFUSALS[kind] in reason or time.monotonic() > deadline:
            return answers, reason
        time.sleep(0.1)


def reread(client: Client, path: str, before: bytes) -> str:
    try:
        return "200" if (now := client.get(path)) == before else f"{path} as {now[:200]!r}"
    except Failed as error:
        return error.status


def remove(client: Client, known: str, refused: str) -> str:
    """Gives what the farm says of the batch that it had confirmed."""
    try:
        afterwards = str(persist(lambda: client.call("GET", known), refusals=False)["state"])
    except Failed as error:
        afterwards = str(error)
    for path in known, refused:
        client.delete(path)
    return afterwards
