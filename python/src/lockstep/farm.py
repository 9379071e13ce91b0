"""A farm, and starting clusters on it."""

import contextlib
import os
import tempfile
from collections.abc import Iterator, Mapping
from typing import Literal, Self

from .cluster import Cluster, nanoseconds
from .connection import Connection, background, program
from .errors import ClusterEnded, LockstepError
from .models import Host, Status


class Farm:
    """A connection to a farm. ``server`` and ``token`` default to ``LOCKSTEP_SERVER`` and ``LOCKSTEP_TOKEN``."""

    def __init__(self, server: str | None = None, token: str | None = None) -> None:
        self.server = server or os.environ.get("LOCKSTEP_SERVER", "")
        self.token = token or os.environ.get("LOCKSTEP_TOKEN", "")
        if not (self.server and self.token):
            raise LockstepError("set LOCKSTEP_SERVER and LOCKSTEP_TOKEN, or use Farm.local()", "bad_input")
        self._connection = Connection(self.server, self.token)

    @classmethod
    @contextlib.contextmanager
    def local(cls, hosts: int = 1) -> Iterator[Self]:
        """A temporary farm on this machine. It ends with this process, however that ends."""
        with tempfile.TemporaryDirectory(prefix="lockstep-") as data:
            command = [program(), "up", "--json", "--supervised", "--hosts", str(hosts), "--data", data]
            with background(command) as ready, cls(ready["server"], ready["token"]) as farm:
                yield farm

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._connection.close()

    def start(
        self,
        episode: str | os.PathLike[str],
        *,
        until: float = 0,
        spread: int | None = None,
        seed: int | None = None,
        date: str | None = None,
        computing: Literal["charged", "free"] | None = None,
        real_limit: float | None = None,
        vars: Mapping[str, object] | None = None,
    ) -> Cluster:
        """Starts an episode file's cluster, and returns with it paused at ``until``. The rest overrides the file."""
        limit = None if real_limit is None else f"{nanoseconds(real_limit)}ns"
        given = {"seed": seed, "date": date, "computing": computing, "real-limit": limit}
        flags = [f"--{flag}={value}" for flag, value in given.items() if value is not None]
        flags += [f"--set={name}={value}" for name, value in (vars or {}).items()]
        return self._start("start", episode, until, spread, *flags)

    def replay(self, results: str | os.PathLike[str], *, until: float = 0, spread: int | None = None) -> Cluster:
        """Starts an exact replay of a folder of results, and returns with it paused at ``until``."""
        return self._start("replay", results, until, spread)

    def _start(
        self, command: str, path: str | os.PathLike[str], until: float, spread: int | None, *more: str
    ) -> Cluster:
        flags = [*more, f"--until={nanoseconds(until)}ns"] + ([] if spread is None else [f"--spread={spread}"])
        status = Status.model_validate_json(self._connection.run(command, "--json", *flags, "--", os.fspath(path)))
        cluster = Cluster(self._connection, status.id)
        if status.report:
            cluster.remove()
            raise ClusterEnded(status.report)
        return cluster

    def cluster(self, id: str) -> Cluster:
        """A cluster that something else started."""
        return Cluster(self._connection, id)

    def clusters(self) -> list[Status]:
        return [Status.model_validate(status) for status in self._connection.call("GET", "clusters")]

    def hosts(self) -> list[Host]:
        return [Host.model_validate(host) for host in self._connection.call("GET", "hosts")]
