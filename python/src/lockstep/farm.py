"""A farm, and starting clusters on it."""

import contextlib
import json
import os
import shutil
import tarfile
import tempfile
from collections.abc import Iterable, Iterator, Mapping, Sequence
from functools import partial
from pathlib import Path
from types import EllipsisType
from typing import Literal, Self
from urllib.parse import quote

from .cluster import Cluster, nanoseconds, stopped_short
from .commands import background, ending_with, program
from .connection import Connection
from .errors import ClusterEnded, LockstepError
from .models import Batch, FailureGroup, Host, Moment, Report, Retry, Right, Search, Status, Team, Token

# The exit codes that sum up a batch's reports: one has failed, or could not be finished.
VERDICTS = (1, 3, 4)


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
        data = tempfile.mkdtemp(prefix="lockstep-")
        with ending_with(lambda: _remove(data)):
            command = [
                program(),
                "up",
                "--json",
                "--supervised",
                "--remove-data",
                "--hosts",
                str(hosts),
                "--data",
                data,
            ]
            with background(command) as ready, cls(ready["server"], ready["token"]) as farm:
                farm._connection.outlasts_farm = True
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
        patience: float | None = None,
        vars: Mapping[str, object] | None = None,
        images: str | os.PathLike[str] | None = None,
        keep: bool = False,
        fresh: bool = False,
    ) -> Cluster:
        """Starts an episode file's cluster, and returns with it paused at ``until``.

        Only with ``keep`` does it outlive this process. With ``fresh`` it boots, and uses no cached base run.
        It and its forks fail once a host of theirs has been unreachable for ``patience`` seconds, by default 600.
        The other arguments override the file.
        A file from ``Cluster.save`` takes none of those, and starts at its own clock unless ``until`` is later.
        """
        limit = None if real_limit is None else f"{nanoseconds(real_limit)}ns"
        flags = _flags(vars, seed=seed, date=date, computing=computing, real_limit=limit, images=images)
        flags += [] if patience is None else [f"--patience={nanoseconds(patience)}ns"]
        cluster = self._start("start", episode, until, spread, keep, *flags, *["--fresh"] * fresh)
        saved_at_ns = _saved_at_ns(episode)
        cluster._since_ns = saved_at_ns or 0
        self._connection.watches.note_start(id(self._connection), cluster.id, has_past=saved_at_ns is not None)
        return cluster

    def run(
        self,
        *episodes: str | os.PathLike[str],
        out: str | os.PathLike[str],
        repeat: int | None = None,
        keep_passes: Literal["all", "output", "report"] = "all",
        priority: int | None = None,
        fail_fast: int | None = None,
        supersede: str | None = None,
        supersede_order: int | None = None,
        cancel_on_disconnect: bool = False,
        seed: int | None = None,
        vars: Mapping[str, object] | None = None,
        images: str | os.PathLike[str] | None = None,
        batch: str | None = None,
        labels: Mapping[str, str] | None = None,
        verdict: Sequence[str] = (),
    ) -> dict[Path, Report]:
        """Runs episode files, or folders of them, as one batch. It gives each report by its folder in ``out``.

        ``verdict`` names the Compose services whose exits are the test.
        """
        flags = _flags(vars, out=out, repeat=repeat, keep_passes=keep_passes, seed=seed, batch=batch, images=images)
        flags += [f"--label={name}={value}" for name, value in (labels or {}).items()]
        flags += [f"--verdict={name}" for name in ([verdict] if isinstance(verdict, str) else verdict)]
        flags += _flags(
            None, priority=priority, fail_fast=fail_fast, supersede=supersede, supersede_order=supersede_order
        )
        flags += ["--cancel-on-disconnect"] * cancel_on_disconnect
        return self._reports("run", *flags, "--", *[os.fspath(episode) for episode in episodes])

    def collect(self, batch: str, *, out: str | os.PathLike[str]) -> dict[Path, Report]:
        """Waits for a batch, or for the one episode with this id, and gives each report by its folder in ``out``."""
        return self._reports("collect", f"--out={os.fspath(out)}", "--", batch)

    def _reports(self, command: str, *args: str) -> dict[Path, Report]:
        printed = self._connection.run(command, "--json", *args, verdicts=VERDICTS)
        lines = [json.loads(line) for line in printed.splitlines()]
        if any("findings" in said for said in lines):
            raise LockstepError("that batch is a search: see `search.json` and its findings in `out`", "bad_input")
        return {Path(said["folder"]): Report.model_validate(said) for said in lines}

    def batches(self) -> list[Batch]:
        return [Batch.model_validate(batch) for batch in self._connection.call("GET", "batches")]

    def failures(
        self, batch: str | os.PathLike[str], *, against: str | os.PathLike[str] | None = None
    ) -> list[FailureGroup]:
        """The failures of a batch or of a folder of results by cause, the commonest first."""
        flags = _flags(None, against=against)
        printed = self._connection.run("failures", "--json", *flags, "--", os.fspath(batch))
        return [FailureGroup.model_validate_json(line) for line in printed.splitlines()]

    def search(
        self,
        episode: str | os.PathLike[str],
        *,
        seconds: float,
        out: str | os.PathLike[str],
        first: bool = False,
        branches: int | None = None,
        seed: int | None = None,
        vars: Mapping[str, object] | None = None,
        images: str | os.PathLike[str] | None = None,
    ) -> Search:
        """Searches for this much real time, and writes each distinct failure, shrunk, to a folder in ``out``.

        With ``branches`` it also stops looking once that many have begun.
        """
        flags = [
            f"--for={nanoseconds(seconds)}ns",
            *_flags(vars, branches=branches, seed=seed, images=images),
            *(["--first"] if first else []),
        ]
        return self._search("search", episode, out, *flags)

    def shrink(self, results: str | os.PathLike[str], *, out: str | os.PathLike[str]) -> Path:
        """Writes the smallest run that fails as a folder of results did, and gives its folder in ``out``."""
        return self._search("shrink", results, out).folders[0]

    def why(self, results: str | os.PathLike[str]) -> list[Moment]:
        """Forks a failure at earlier times, and gives the moments at which it became likelier."""
        said = json.loads(self._connection.run("why", "--json", "--", os.fspath(results)))
        return [Moment.model_validate(moment) for moment in said["moments"]]

    def retry(
        self,
        results: str | os.PathLike[str],
        episode: str | os.PathLike[str],
        *,
        out: str | os.PathLike[str],
        runs: int | None = None,
        vars: Mapping[str, object] | None = None,
        images: str | os.PathLike[str] | None = None,
    ) -> Retry:
        """Aims a failure's faults at the same moments in runs of its old programs, and of the episode file's."""
        flags = ["--json", f"--out={os.fspath(out)}", *_flags(vars, runs=runs, images=images)]

        def concludes(code: int, printed: bytes) -> bool:
            return code in VERDICTS and json.loads(printed)["retry"]["conclusion"] not in ("fixed", None)

        paths = os.fspath(results), os.fspath(episode)
        said = json.loads(self._connection.run("retry", *flags, "--", *paths, accepts=concludes))
        return Retry.model_validate(said["retry"] | {"folders": said["folders"]})

    def _search(self, command: str, path: str | os.PathLike[str], out: str | os.PathLike[str], *more: str) -> Search:
        args = [command, "--json", f"--out={os.fspath(out)}", *more, "--", os.fspath(path)]
        return Search.model_validate_json(self._connection.run(*args, verdicts=[1]))

    def replay(
        self,
        results: str | os.PathLike[str],
        *,
        until: float = 0,
        spread: int | None = None,
        keep: bool = False,
        fresh: bool = False,
    ) -> Cluster:
        """Starts an exact replay of an id or a folder of results, and returns with it paused at ``until``."""
        return self._start("replay", results, until, spread, keep, *["--fresh"] * fresh)

    def _start(
        self, command: str, path: str | os.PathLike[str], until: float, spread: int | None, keep: bool, *more: str
    ) -> Cluster:
        flags = [*more, f"--until={nanoseconds(until)}ns"] + ([] if spread is None else [f"--spread={spread}"])
        if not keep and (owner := self._connection.owner()):
            flags.append(f"--owner={json.dumps(owner)}")
        args = [command, "--json", *flags, "--", os.fspath(path)]
        start = partial(self._connection.run, *args, accepts=lambda code, _: code in VERDICTS)
        status = Status.model_validate_json(self._connection.with_room(start))
        cluster = Cluster(self._connection, status.id)
        if status.report:
            cluster.remove()
            raise ClusterEnded(status.report)
        if status.clock_ns < nanoseconds(until):
            if not keep:
                cluster.remove()
            raise stopped_short(status, nanoseconds(until))
        return cluster

    def cluster(self, id: str) -> Cluster:
        """A cluster that something else started."""
        return Cluster(self._connection, id)

    def clusters(self) -> list[Status]:
        return [Status.model_validate(status) for status in self._connection.call("GET", "clusters")]

    def hosts(self) -> list[Host]:
        return [Host.model_validate(host) for host in self._connection.call("GET", "hosts")]

    def drain(self, host: str, *, wait: bool = False, deadline: float | None = None, undo: bool = False) -> Host:
        """Moves a host's clusters to others. Those left after ``deadline`` seconds fail, and ``wait`` raises."""
        limit = None if deadline is None else f"{nanoseconds(deadline)}ns"
        flags = _flags(None, deadline=limit) + ["--wait"] * wait + ["--undo"] * undo
        return Host.model_validate_json(self._connection.run("drain", "--json", *flags, "--", host))

    def create_token(self, team: str, can: Iterable[Right] = ("submit", "read")) -> Token:
        return Token.model_validate(self._connection.call("POST", "tokens", {"team": team, "can": list(can)}))

    def tokens(self) -> list[Token]:
        return [Token.model_validate(token) for token in self._connection.call("GET", "tokens")]

    def revoke_token(self, id: str) -> None:
        self._connection.call("DELETE", f"tokens/{quote(id, safe='')}")

    def teams(self) -> list[Team]:
        return [Team.model_validate(team) for team in self._connection.call("GET", "teams")]

    def set_share(self, team: str, *, weight: int | None = None, max_cores: int | None | EllipsisType = ...) -> Team:
        """Changes only what is given. A ``max_cores`` of ``None`` lifts the cap."""
        old = next((listed for listed in self.teams() if listed.name == team), None)
        share = old.model_dump(include={"weight", "max_cores"}) if old else {"weight": 1, "max_cores": None}
        share |= {} if weight is None else {"weight": weight}
        share |= {} if max_cores is ... else {"max_cores": max_cores}
        return Team.model_validate(self._connection.call("PUT", f"teams/{quote(team, safe='')}", share))


def _saved_at_ns(path: str | os.PathLike[str]) -> int | None:
    """The clock of a saved cluster, which is a tar archive of a folder of results. Nothing is taken from a pipe."""
    if not (os.path.isfile(path) and tarfile.is_tarfile(path)):
        return None
    with tarfile.open(path) as archive:
        record = archive.extractfile("record.json")
        return int(json.load(record)["record"]["clock_ns"]) if record else None


def _remove(folder: str) -> None:
    """A temporary directory removes read-only folders too, but it needs room."""
    shutil.rmtree(folder, ignore_errors=True)
    with tempfile.TemporaryDirectory(dir=os.path.dirname(folder)) as trash, contextlib.suppress(FileNotFoundError):
        os.rename(folder, os.path.join(trash, "farm"))


def _flags(vars: Mapping[str, object] | None, **values: object) -> list[str]:
    """The flags that override an episode file."""
    texts = {flag: os.fspath(value) if isinstance(value, os.PathLike) else value for flag, value in values.items()}
    flags = [f"--{flag.replace('_', '-')}={value}" for flag, value in texts.items() if value is not None]
    return flags + [
        f"--set={name}={str(value).lower() if isinstance(value, bool) else value}"
        for name, value in (vars or {}).items()
    ]
