"""Removes clusters and batches while faults go on, and keeps asking whether they have come back."""

import random
import time
from collections.abc import Iterator

from client import Client, Failed, Refused, persist
from history import Removal

LIST_AGE_SECONDS = 1
"""How old the list of clusters may be."""


class Removals:
    def __init__(self, client: Client) -> None:
        self.client = client
        self.removed: dict[str, tuple[float, Removal]] = {}
        """By path, with the time at which its removal was confirmed."""

    def remove(self, path: str, *parts: str) -> None:
        """`parts` are other paths that go with it."""
        self.client.delete(path)
        self.expect_gone(path, *parts)

    def expect_gone(self, path: str, *parts: str) -> None:
        removal = Removal(kind="removal", path=path, answers={asked: [] for asked in (path, *parts)})
        self.removed[path] = time.monotonic(), removal
        self.ask(removal)

    def ask(self, removal: Removal) -> None:
        for path, answers in removal["answers"].items():
            try:
                answers.append(persist(lambda: self.client.get(path), refusals=False)[:300].decode(errors="replace"))  # noqa: B023
            except Refused as error:
                answers.append(str(error)[:3])

    def watch(self) -> None:
        """Looks for all in the lists, and asks about one of the latest."""
        for kind, age_seconds in ("clusters", LIST_AGE_SECONDS), ("batches", 0):
            began = time.monotonic()
            try:
                listed = self.client.call("GET", f"/{kind}")
            except Failed:
                continue
            for item in listed:
                if (found := self.removed.get(f"/{kind}/{item['id']}")) and found[0] + age_seconds < began:
                    found[1]["answers"][found[1]["path"]].append(f"listed {began - found[0]:.1f} s later: {item}")
        if latest := list(self.removed.values())[-30:]:
            self.ask(random.choice(latest)[1])

    def close(self) -> Iterator[Removal]:
        while self.removed:
            _, (_, removal) = self.removed.popitem()
            self.ask(removal)
            yield removal
