"""One cluster: its time, its faults, its output, and ways into it."""

import collections
import contextlib
import itertools
import json
import os
import re
import subprocess
import threading
import time
import urllib.parse
import warnings
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple, Self

from .connection import RETRY_GAP_S, Connection
from .errors import ClusterEnded, LockstepError, LogTimeout
from .models import LogLine, Report, Status, Warp

# A test process that dies stops warps for at most this long.
HOLD_LEASE_S = 20
# A longer line is given in pieces.
MOST_LINE_CHARS = 64 << 20
# A process that a command has killed may die just after that command has ended.
_LAST_ACT_NS = 20_000_000
_NO_CHECK = "nothing gave a verdict before the default `duration`"


def nanoseconds(seconds: float) -> int:
    return round(seconds * 1e9)


def stopped_short(status: Status, until_ns: int) -> LockstepError:
    at, asked = status.clock_ns / 1e9, until_ns / 1e9
    return LockstepError(
        f"another request paused the cluster {status.id} at {at} s, on its way to {asked} s", "conflict"
    )


class Address(NamedTuple):
    """A local address that leads to a member's port."""

    host: str
    port: int

    def __str__(self) -> str:
        return f"{self.host}:{self.port}"


class Cluster:
    """A cluster on a farm. As a context manager, it is removed at the end.

    An idle cluster that runs free passes hours in a blink. So it starts paused, and every method but ``resume`` and
    ``wait`` leaves a paused cluster paused: time passes only when the caller asks.
    """

    def __init__(self, connection: Connection, id: str, since_ns: int = 0) -> None:
        self.id = id
        self._connection = connection
        self._path = f"clusters/{urllib.parse.quote(id, safe='')}"
        self._since_ns = since_ns
        self._block_pid: int | None = None

    def __repr__(self) -> str:
        return f"Cluster({self.id})"

    def __enter__(self) -> Self:
        self._block_pid = os.getpid()
        return self

    def __exit__(self, _kind: object, error: BaseException | None, _traceback: object) -> None:
        if self._block_pid in (None, os.getpid()):
            # What is no `Exception` interrupts the test, as Ctrl-C and a time limit do.
            self._remove(awaits_host=isinstance(error, Exception | None))

    def _call(self, method: str, path: str = "", body: object = None, unless: threading.Event | None = None) -> Any:
        with self._unless_ended():
            return self._connection.call(method, self._path + path, body, unless)

    @contextlib.contextmanager
    def _unless_ended(self) -> Iterator[None]:
        """A refusal that the verdict explains comes with the report."""
        try:
            yield
        except LockstepError as error:
            if error.kind == "conflict":
                self._still_going(self._status())
            raise

    def _still_going(self, status: Status) -> Status:
        if status.report:
            raise ClusterEnded(status.report)
        return status

    def _record(self, *, is_last: bool = False) -> Any:
        """For the last, it first runs on until a command's last act has shown."""
        if is_last and self._connection.watches.last_ran_a_command(self.id):
            self._run_on(_LAST_ACT_NS)
        record = self._connection.call("GET", f"{self._path}/record")
        if is_last and (record["reason"] or "").startswith(_NO_CHECK):
            # The test was the check. A run names this lack only if it needs nothing else.
            record |= {"outcome": "pass", "cause": None, "reason": None}
        return record

    def _run_on(self, most_ns: int) -> None:
        """It stays well short of the limit."""
        status = self._status()
        step_ns = min(most_ns, (status.limit_ns - status.clock_ns) // 2)
        if status.report is None and step_ns > 0:
            try:
                with self._pausing():
                    self._connection.call("POST", f"{self._path}/resume", {"until_ns": status.clock_ns + step_ns})
            except LockstepError:
                if self._status().report is None:
                    raise

    def status(self) -> Status:
        return self._status()

    def _status(self) -> Status:
        return Status.model_validate(self._connection.call("GET", self._path))

    def may_fail(self) -> None:
        """Says, in the body of a pytest test, that a failure of this cluster is not to fail the test."""
        self._connection.watches.excuse(self.id)

    def remove(self) -> None:
        """Ends the cluster and deletes its output, unless that has been done. It implies ``may_fail``."""
        self.may_fail()
        self._remove()

    def _remove(self, *, awaits_host: bool = True) -> None:
        def read(*, is_last: bool) -> Any:
            if not awaits_host:
                self._connection.glance(self._path)
            return self._record(is_last=is_last)

        self._connection.watches.keep_record(self.id, read)
        try:
            self._call("DELETE")
        except LockstepError as error:
            if error.kind != "not_found":
                raise

    def fork(self, *, keep: bool = False) -> "Cluster":
        """A paused copy of the whole cluster, at the same time. Only with ``keep`` does it outlive this process."""
        owner = None if keep else self._connection.owner()
        connection, body = self._connection, {"count": 1, "paused": True, "owner": owner}
        with self._unless_ended():
            (copy,) = connection.with_room(lambda: connection.make_clusters(f"{self._path}/forks", body), self.id)
        fork = Cluster(connection, copy["id"], since_ns=copy["clock_ns"])
        connection.watches.note_fork(id(connection), self.id, fork.id)
        return fork

    def save(self, path: str | os.PathLike[str]) -> None:
        """Writes the paused cluster to a file that ``Farm.start`` takes. It holds all the guests' secrets."""
        with self._unless_ended():
            self._connection.download(os.fspath(path), lambda to: ["save", "--json", "--", self.id, to])

    # Time

    @property
    def now(self) -> float:
        return self._status().clock_ns / 1e9

    def pause(self) -> Status:
        # This pause is meant to last, so it waits for a request to run that is on its way.
        with self._advances() as advances:
            for owed in self._holds().values():
                owed.clear()
            for overruled in advances:
                overruled.set()
        return Status.model_validate(self._call("POST", "/pause"))

    def resume(self) -> Status:
        """Lets the cluster run free."""
        return self._resume(until_ns=None)

    def advance(self, seconds: float) -> Status:
        """Runs for this much cluster time, and pauses."""
        with self._pausing() as overruled:
            return self._run_to(self._status().clock_ns + nanoseconds(seconds), overruled)

    def advance_to(self, time: float) -> Status:
        """Runs to this cluster time, and pauses. It raises if that has passed."""
        if (now_ns := self._still_going(self._status()).clock_ns) > nanoseconds(time):
            raise LockstepError(f"the cluster is at {now_ns / 1e9} s, which is past {time} s", "conflict")
        with self._pausing() as overruled:
            return self._run_to(nanoseconds(time), overruled)

    def _run_to(self, until_ns: int, overruled: threading.Event) -> Status:
        status = self._still_going(self._resume(until_ns, overruled))
        if status.clock_ns < until_ns:
            raise stopped_short(status, until_ns)
        return status

    def wait(self) -> Report:
        """Runs to the episode's verdict."""
        # One that runs only for a command, or up to some time, is about to pause.
        status = self._status_within_reach()
        if status is None or (status.batch is None and status.state in ("running", "paused")):
            self._or_verdict("resume", {"until_ns": None})
        while True:
            try:
                return Report.model_validate(self._call("GET", "/wait")["report"])
            except LockstepError as error:
                if error.kind != "unavailable":
                    raise
            # A long wait can outlast a proxy's patience, so it gives up only if the farm is away.
            time.sleep(RETRY_GAP_S)
            self._status_within_reach()

    def _status_within_reach(self) -> Status | None:
        """A cluster has none while it waits for a host that is lost."""
        try:
            return Status.model_validate(self._connection.glance(self._path))
        except LockstepError as error:
            if error.kind != "conflict":
                raise
            return None

    @contextlib.contextmanager
    def _pausing(self) -> Iterator[threading.Event]:
        """Surrounds what ends in a pause. Inside a hold the cluster then runs on, as its clients need it to.

        A call that was cut short may still be on its way to the pause, so the hold's renewals look for that.
        After any other, a ``pause`` that came meanwhile from another thread lasts. The event tells of one.
        """
        has_paused, overruled = False, threading.Event()
        try:
            with self._advances() as advances:
                advances.add(overruled)
            yield overruled
            has_paused = True
        except (LogTimeout, LockstepError) as error:
            # Nothing more comes of a request that was refused.
            has_paused = isinstance(error, LogTimeout) or error.kind in ("bad_input", "not_found", "conflict")
            raise
        finally:
            with self._advances() as advances:
                advances.discard(overruled)
                holds = self._holds()
                if not (has_paused and overruled.is_set()):
                    for owed in holds.values():
                        owed.set()
            for hold, owed in holds.items():
                # A hold that was lost, or a verdict, is raised at the end of its block.
                with contextlib.suppress(LockstepError):
                    self._run_for(hold, if_owed=owed, settles=has_paused)

    @contextlib.contextmanager
    def _advances(self) -> Iterator[set[threading.Event]]:
        """Those that are under way. None begins or ends during the block."""
        lock, advances = self._connection.advances.setdefault(self.id, (threading.Lock(), set()))
        with lock:
            yield advances

    def _holds(self) -> dict[str, threading.Event]:
        return {hold: owed for hold, owed in self._connection.holds.copy().items() if hold.startswith(f"{self._path}/")}

    def _run_for(self, hold: str, if_owed: threading.Event, *, settles: bool = True) -> None:
        """Lets a paused cluster run for a hold. An advance that is under way does so later, once it has its time."""
        with self._advances() as advances:
            if advances or not if_owed.is_set():
                return
            self._connection.call("PUT", hold, _lease(run=True))
            if settles:
                if_owed.clear()

    def _resume(self, until_ns: int | None, unless: threading.Event | None = None) -> Status:
        self._connection.watches.note_run(self.id, is_for_a_command=False)
        return Status.model_validate(self._call("POST", "/resume", {"until_ns": until_ns}, unless))

    # Faults. Each returns once it is in force, with the cluster time of that.

    def fault(self, action: str, *, optional: bool = False) -> float:
        """Any action as an episode file has it, such as ``kill = "etcd0"``. An ``optional`` one need not act.

        It returns when the fault has hit. An aimed one may need time for that, so a paused cluster runs until then.
        """
        action += ", optional = true" * optional
        self._since_ns = int(self._call("POST", "/faults", {"action": action})["clock_ns"])
        return self._since_ns / 1e9

    def kill(self, member: str, *, lose_unsynced: bool | None = None, optional: bool = False) -> float:
        """A power loss. The seed chooses which recent writes it keeps, unless ``lose_unsynced`` says none or all."""
        return self.fault(_keys(kill=member, lose_unsynced=lose_unsynced), optional=optional)

    def restart(self, member: str, *, lose_unsynced: bool | None = None, optional: bool = False) -> float:
        return self.fault(_keys(restart=member, lose_unsynced=lose_unsynced), optional=optional)

    def shutdown(self, member: str, *, grace: float | None = None, optional: bool = False) -> float:
        """Begins a graceful stop. Processes are killed after ``grace`` seconds: by default 90, or as in Docker."""
        return self.fault(_keys(shutdown=member, grace=_duration(grace)), optional=optional)

    def reboot(self, member: str, *, grace: float | None = None, optional: bool = False) -> float:
        """A ``shutdown`` if the member is on, and a boot once it is off."""
        return self.fault(_keys(reboot=member, grace=_duration(grace)), optional=optional)

    def crash(self, member: str, *, optional: bool = False) -> float:
        """Kills the member's processes. Its kernel stays up, so peers get resets and no write is lost."""
        return self.fault(_keys(crash=member), optional=optional)

    def relaunch(self, member: str, *, optional: bool = False) -> float:
        return self.fault(_keys(relaunch=member), optional=optional)

    def freeze(self, member: str, *, optional: bool = False) -> float:
        return self.fault(_keys(freeze=member), optional=optional)

    def thaw(self, member: str) -> float:
        return self.fault(_keys(thaw=member))

    def partition(
        self,
        *sides: list[str],
        one_way: bool = False,
        port: int | None = None,
        protocol: str | None = None,
        refuse: bool = False,
        replace: bool = False,
        optional: bool = False,
    ) -> float:
        """Loses only what a side sends to the sides after it with ``one_way``, and only that port's with ``port``.

        A ``protocol`` is ``"tcp"``, ``"udp"`` or ``"icmp"``. With ``refuse``, senders are told at once.
        It holds beside earlier partitions, unless it is to ``replace`` them.
        """
        switches = {"refuse": refuse or None, "replace": replace or None}
        return self.fault(
            _keys(partition=sides, one_way=one_way, port=port, protocol=protocol, **switches), optional=optional
        )

    def reset(self, member: str, *, port: int | None = None, optional: bool = False) -> float:
        """Resets the member's open connections, or those with this port, and raises if it has none."""
        return self.fault(_keys(reset=member, port=port), optional=optional)

    def lookup(
        self, member: str, *, delay: float = 0, error: str | None = None, stale: bool = False, optional: bool = False
    ) -> float:
        """Replaces what becomes of the member's name lookups, so with no keys they work again.

        An ``error`` is ``"timeout"``, ``"servfail"`` or ``"nxdomain"``.
        """
        return self._table("lookup", member=member, delay=_duration(delay), error=error, stale=stale, optional=optional)

    def readdress(self, member: str, *, optional: bool = False) -> float:
        """Gives the member another IPv4 address. If it is on, it loses power and boots again."""
        return self.fault(_keys(readdress=member), optional=optional)

    def heal(self) -> float:
        return self.fault(_keys(heal=True))

    def link(
        self,
        source: str,
        to: str,
        *,
        latency: float = 0,
        loss: float = 0,
        jitter: float = 0,
        duplicate: float = 0,
        bandwidth: str | None = None,
        mtu: int | None = None,
        black_hole: bool = False,
        optional: bool = False,
    ) -> float:
        """Replaces the conditions of one direction. A bandwidth is written as ``"10Mbit/s"``."""
        ends, delays = {"from": source, "to": to}, {"latency": _duration(latency), "jitter": _duration(jitter)}
        size = {"mtu": mtu, "black_hole": black_hole or None}
        return self._table(
            "link", **ends, **delays, **size, loss=loss, duplicate=duplicate, bandwidth=bandwidth, optional=optional
        )

    def disk(
        self,
        member: str,
        *,
        flush: float = 0,
        full: bool = False,
        fail: float = 0,
        read: float = 0,
        write: float = 0,
        fail_reads: float = 0,
        stall: bool = False,
        read_only: bool = False,
        path: str | None = None,
        optional: bool = False,
    ) -> float:
        """Replaces the conditions of a disk, or of one ``path`` on it, so with none it is healthy again."""
        delays = {"flush": _duration(flush), "read": _duration(read), "write": _duration(write)}
        return self._table(
            "disk",
            member=member,
            **delays,
            full=full,
            fail=fail,
            fail_reads=fail_reads,
            stall=stall,
            read_only=read_only or None,
            path=path,
            optional=optional,
        )

    def wipe(self, member: str, *, optional: bool = False) -> float:
        """Gives the member a blank disk. If it is on, it loses power and boots again."""
        return self.fault(_keys(wipe=member), optional=optional)

    def corrupt(
        self,
        member: str,
        path: str,
        *,
        bits: int | None = None,
        offset: int | None = None,
        cut: int | None = None,
        optional: bool = False,
    ) -> float:
        """Flips bits in the files at a path with ``*``, or truncates one of them. It raises if there is none."""
        size = None if cut is None else f"{cut}B"
        return self._table("corrupt", member=member, path=path, bits=bits, offset=offset, cut=size, optional=optional)

    def slow_disk(self, member: str, *, flush: float, optional: bool = False) -> float:
        return self.disk(member, flush=flush, optional=optional)

    def clock(
        self,
        member: str,
        *,
        ahead: float | None = None,
        behind: float | None = None,
        drift: float | None = None,
        optional: bool = False,
    ) -> float:
        """Steps the member's date, or has it gain ``drift`` seconds each second from now on."""
        steps = {key: _duration(step) for key, step in {"ahead": ahead, "behind": behind}.items() if step is not None}
        return self._table("clock", member=member, **steps, drift=drift, optional=optional)

    def throttle(self, member: str, *, by: float, optional: bool = False) -> float:
        """Makes the member's CPU this many times slower than usual."""
        return self._table("throttle", member=member, by=by, optional=optional)

    def signal(
        self, member: str, process: str, signal: str, *, expected: bool = False, optional: bool = False
    ) -> float:
        """Sends a signal such as ``"KILL"`` to the member's processes of this name, and raises if it has none.

        Only an ``expected`` one may reach a verdict member or a test command.
        """
        table = f"signal = {{ {_keys(member=member, process=process, signal=signal)} }}"
        return self.fault(f"{table}, expected = true" if expected else table, optional=optional)

    def _table(self, action: str, *, optional: bool, **settings: object) -> float:
        return self.fault(f"{action} = {{ {_keys(**settings)} }}", optional=optional)

    # Output

    def logs(self, member: str | None = None, *, since: float = 0) -> Iterator[LogLine]:
        """What members have printed so far, merged in cluster time. A fork's output includes its source's.

        If some was lost with a host, ``ClusterEnded`` follows what is left.
        """
        return self._logs(member, nanoseconds(since))

    def _logs(self, member: str | None, since_ns: int, **rules: bool) -> Iterator[LogLine]:
        return _joined(self._pieces(member, since_ns, **rules))

    def _pieces(self, member: str | None, since_ns: int, **rules: bool) -> Iterator[LogLine]:
        only = {} if member is None else {"member": member}
        given: collections.Counter[str] = collections.Counter()
        # The loss of a leader or a host breaks the stream. What a host has left then comes from the store.
        for is_last_try in (False, True):
            lines = self._connection.lines(f"{self._path}/logs", since_ns=since_ns, **rules, **only)
            read: collections.Counter[str] = collections.Counter()
            try:
                for line in map(LogLine.model_validate_json, lines):
                    read[line.member] += 1
                    if read[line.member] > given[line.member]:
                        given[line.member] += 1
                        yield line
                return
            except LockstepError as error:
                if error.kind not in ("unavailable", "damaged"):
                    raise
                if (status := self._status()).state == "failed" and error.kind == "damaged":
                    self._still_going(status)
                if is_last_try or error.kind == "damaged":
                    raise

    def warps(self) -> Iterator[Warp]:
        return map(Warp.model_validate_json, self._connection.lines(f"{self._path}/warps"))

    def wait_for_log(
        self,
        pattern: str | re.Pattern[str],
        member: str | None = None,
        *,
        within: float = 60,
        since: float | None = None,
        step: float = 1,
    ) -> LogLine:
        """Advances until a line matches the regular expression, and pauses at most ``step`` after it.

        Lines from before this object's fork or last fault do not count, unless ``since`` says otherwise.
        One that has no newline counts only once its member has exited or been killed, or the time is up.
        """
        with self._pausing() as overruled:
            since_ns = self._since_ns if since is None else nanoseconds(since)
            return self._advance_to_line(pattern, member, since_ns, within, step, overruled)

    def _advance_to_line(
        self,
        pattern: str | re.Pattern[str],
        member: str | None,
        since_ns: int,
        within: float,
        step: float,
        overruled: threading.Event,
    ) -> LogLine:
        status, unread_ns = self._status(), since_ns
        deadline_ns = status.clock_ns + nanoseconds(within)
        if status.state == "running":
            status = self._or_verdict("pause")
        exited: set[str] = set()
        while True:
            sources: list[Iterator[LogLine]] = [
                (line for line in self._logs(member, unread_ns, whole=True) if line.at_ns >= since_ns)
            ]
            if status.report or status.clock_ns >= deadline_ns:
                sources.append(self._logs(member, since_ns, by_write=True))
            had_exited, exited = exited, {name for name, it in status.members.items() if it.exit_code is not None}
            ended = [name for name in sorted(exited - had_exited) if member in (None, name)]
            sources += [self._logs(name, since_ns, by_write=True) for name in ended]
            for line in itertools.chain(*sources):
                if re.search(pattern, line.text):
                    return line
            if self._still_going(status).clock_ns >= deadline_ns:
                raise LogTimeout(
                    f"{member or 'no member'} printed {'no ' if member else ''}{pattern!r} within {within} s"
                )
            unread_ns = max(unread_ns, status.clock_ns)
            until_ns = min(deadline_ns, status.clock_ns + max(1, nanoseconds(step)))
            status = self._or_verdict("resume", {"until_ns": until_ns}, overruled)

    def _or_verdict(self, command: str, body: object = None, unless: threading.Event | None = None) -> Status:
        try:
            return Status.model_validate(self._connection.call("POST", f"{self._path}/{command}", body, unless))
        except LockstepError as error:
            if error.kind == "conflict" and (status := self._status()).report:
                return status
            raise

    # Ways in

    @contextlib.contextmanager
    def hold(self) -> Iterator[None]:
        """Runs the cluster in real time for the length of the block, so that real clients can talk to it.

        It raises at the end if the hold was lost, since a warp may then have cut across a request.
        """
        with self._hold():
            yield

    @contextlib.contextmanager
    def _hold(self, *, yields: bool = False) -> Iterator[int]:
        hold, pid = self._call("POST", "/holds", _lease() | {"yields": yields})["id"], os.getpid()
        path, done, owed = f"{self._path}/holds/{hold}", threading.Event(), threading.Event()

        def renew() -> None:
            while not done.wait(HOLD_LEASE_S / 4):
                try:
                    self._connection.call("PUT", path, _lease())
                    if owed.is_set() and self._status().state == "paused":
                        # A `pause()` may have come meanwhile.
                        self._run_for(path, if_owed=owed)
                except LockstepError as error:
                    # Any other, such as a proxy's 502, says nothing of the hold.
                    if error.kind in ("conflict", "not_found"):
                        return

        def release() -> None:
            """It succeeds only if the hold lasted."""
            del self._connection.holds[path]
            done.set()
            if os.getpid() == pid:
                self._connection.call("DELETE", path)

        threading.Thread(target=renew, name="lockstep hold", daemon=True).start()
        owed.set()
        self._connection.holds[path] = owed
        try:
            # Only now, so that another thread's `advance` cannot end in a pause that nobody undoes.
            with self._unless_ended():
                self._run_for(path, if_owed=owed)
            yield hold
        except BaseException as error:
            try:
                release()
            except LockstepError as cause:
                error.add_note(f"At the end of the block: {self._explained(cause)}")
            raise
        with self._unless_ended():
            release()

    def _explained(self, refusal: LockstepError) -> LockstepError:
        with contextlib.suppress(LockstepError):
            if refusal.kind == "conflict" and (report := self._status().report):
                return ClusterEnded(report)
        return refusal

    @contextlib.contextmanager
    def forward(self, member: str, port: int) -> Iterator[Address]:
        """A local address that leads to a member's TCP port. The cluster runs in real time for the block.

        An ``advance`` or a ``wait_for_log`` in it warps while no connection is in use.
        """
        with self._hold(yields=True) as hold:
            flags = ["--json", "--supervised", f"--hold={hold}"]
            with self._connection.serving("forward", *flags, "--", self.id, f"{member}:{port}") as ready:
                host, local_port = ready["address"].rsplit(":", 1)
                yield Address(host, int(local_port))

    def cp(self, member: str, path: str, to: str | os.PathLike[str]) -> None:
        """Copies a member's file or folder to this machine. The cluster does not run, and stays replayable."""
        self._connection.download(os.fspath(to), lambda to: ["cp", "--json", "--", f"{self.id}:{member}:{path}", to])

    def core(self, member: str, pid: int, path: str | os.PathLike[str]) -> None:
        """Saves a process as a core file, which gdb opens. A member's own command is process 2."""
        process = [self.id, member, str(pid)]
        self._connection.download(os.fspath(path), lambda to: ["core", "--json", f"--out={to}", "--", *process])

    def exec(
        self, member: str, command: Sequence[str], *, input: str = "", check: bool = True
    ) -> subprocess.CompletedProcess[str]:
        """Runs a command in a member, under a hold. With ``check``, an exit code other than 0 raises.

        It warns if it gave up on silent children that held the command's output, and raises if it cut off others.
        """
        with self._unless_ended():
            output = self._connection.run(
                *["exec", "--json", self.id, member, "--", *command],
                input=input.encode(),
                accepts=lambda code, printed: json.loads(printed)["exit_code"] == code,
            )
        ran = json.loads(output)
        self._connection.watches.note_run(self.id, is_for_a_command=True)
        if ran["cut"]:
            warnings.warn(ran["cut"], RuntimeWarning, stacklevel=2)
        done = subprocess.CompletedProcess[str](list(command), ran["exit_code"], ran["stdout"], ran["stderr"])
        if check and done.returncode:
            error = subprocess.CalledProcessError(done.returncode, done.args, done.stdout, done.stderr)
            error.add_note(done.stderr)
            raise error
        return done


def _joined(pieces: Iterator[LogLine]) -> Iterator[LogLine]:
    """Puts the pieces of long lines together again."""
    begun: dict[tuple[str, str], list[LogLine]] = {}

    def whole(parts: list[LogLine], continues: bool) -> LogLine:
        return parts[-1].model_copy(update={"text": "".join(part.text for part in parts), "continues": continues})

    for piece in pieces:
        if not (begun or piece.continues):
            yield piece
            continue
        parts = begun.setdefault((piece.member, piece.stream), [])
        parts.append(piece)
        if not piece.continues or sum(len(part.text) for part in parts) >= MOST_LINE_CHARS:
            yield whole(begun.pop((piece.member, piece.stream)), piece.continues)
    yield from (whole(parts, False) for parts in begun.values())


def _lease(run: bool = False) -> dict[str, object]:
    return {"lease_ms": round(HOLD_LEASE_S * 1000), "run": run}


def _keys(**values: object) -> str:
    """TOML keys, for the values that are given. These values are written the same way in JSON."""
    pairs = (f"{key} = {json.dumps(it, ensure_ascii=False)}" for key, it in values.items() if it is not None)
    return ", ".join(pairs).replace("\x7f", "\\u007f")


def _duration(seconds: float | None) -> str | None:
    return None if seconds is None else f"{nanoseconds(seconds)}ns"
