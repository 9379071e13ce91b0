"""The record of a run: what was sent and what came back, as one JSON object a line, compressed.

Each entry stands alone, so that rules can judge it as soon as it is written.
"""

import gzip
import json
from collections.abc import Iterator
from pathlib import Path
from typing import Any, Literal, NotRequired, TypedDict

VERSION = 6

Json = Any
"""A reply of the product, as it came."""


class Call(TypedDict):
    """One request about a cluster. It has a reply or an error. Its times are the recorder's monotonic clock."""

    op: str
    began_ns: int
    ended_ns: int
    asked: dict[str, Json]
    reply: NotRequired[Json]
    error: NotRequired[str]


class Setup(TypedDict):
    """What an episode of probes asked for."""

    warp: str
    computing: str
    slack_ns: int
    latency_ns: int
    flush_ns: int
    lossless: bool
    payload: str
    transport: str


class Evidence(TypedDict):
    """What the farm gave out about a cluster that had stopped."""

    lines: list[tuple[int, str, str]]
    warps: list[tuple[int, int, int]]
    epoch_ns: int
    clock_ns: int
    skipped_ns: int
    busy_ns: int
    transit_ns: int
    short_gap_ns: int
    paced_ns: int
    wall_ns: int
    declined: dict[str, int]
    not_replayable: str | None


class Cluster(TypedDict):
    kind: Literal["cluster"]
    id: str
    calm: bool
    setup: Setup
    calls: list[Call]
    evidence: Evidence | None
    """None if it was reported failed, or if `stuck` says why not."""
    stuck: str | None
    copies: NotRequired[list[str]]
    """The clusters that the farm listed as its forks in the end."""
    dates: NotRequired[tuple[float, float]]
    """When its caller got its id, and when that had seen it go on or fail."""


Deeds = dict[str, list[tuple[int, str]]]
"""What each witness said that it was about to do, and when."""


class Batch(TypedDict):
    """A batch that the farm accepted."""

    kind: Literal["batch"]
    id: str
    repeat: int
    expected: dict[str, str | None]
    """The outcome of each episode by name, or None where only the run with `warp = "off"` can say."""
    planned: dict[str, list[tuple[int, str, bool]]]
    """The faults of each episode by name: the time, the action's key, and whether it is optional."""
    readings: list[list[Json]]
    """Its verdicts as read time after time, through any controller. The last is just before it is removed."""
    outputs: dict[str, list[str]]
    """A digest of each verdict's lines and one of its files, when it was new and at the end, by its cluster."""
    boots: dict[str, dict[str, list[int]]]
    """When each witness said that it had booted, by its cluster."""
    deeds: dict[str, Deeds]
    """By cluster."""
    states: list[str]
    """As read time after time."""
    cancelled_at: int | None
    """How many readings came before it was cancelled."""
    calm: NotRequired[bool]
    """It was cancelled while the farm had no faults."""
    stopping: NotRequired[int]
    """How many episodes were still running, by the reply to its cancellation. That does not wait for a slow host."""
    stopping_dates: NotRequired[tuple[float, float]]
    """From just before it was told to cancel until the reply to that."""
    collected: NotRequired[list[Json]]
    """The reports that one `lockstep collect` printed, if one waited for it."""
    stuck: str | None


Lines = list[tuple[int, str, str]]
"""What members printed: the cluster time, the member and the text."""


class Featured(TypedDict):
    """A batch of the episodes in `features.py`."""

    kind: Literal["featured"]
    calm: bool
    batch: Batch
    lines: dict[str, Lines]
    """By cluster."""
    files: dict[str, dict[str, str]]
    """Each cluster's evidence and `results`, by path."""
    must_resume: bool
    """Its host was killed after a checkpoint."""


class Suite(TypedDict):
    """One `lockstep test` with a fork for each test."""

    kind: Literal["suite"]
    id: str
    code: int | None
    reports: list[Json]
    printed: dict[str, str]
    """What each test printed, by its report's name."""
    stuck: str | None


class Results(TypedDict):
    """A folder of results."""

    report: Json
    printed: dict[str, str]
    """A digest of each member's output, by its file."""


class Replay(TypedDict):
    kind: Literal["replay"]
    original: Results
    again: Results | None
    error: str | None


class Search(TypedDict):
    kind: Literal["search"]
    id: str
    flaw: str
    """What a restart in mid-save does: `none`, a `bug`, one that is `muted`, or a run with `no-verdict`."""
    readings: list[Json]
    """Its status as read time after time."""
    collected: Json
    """What `lockstep collect` printed, or None if `stuck` says why not."""
    code: int | None
    """How it exited."""
    reports: list[Json]
    """Those in the findings' folders."""
    stuck: str | None


class Retry(TypedDict):
    """A search's finding, tried again with the same programs or with fixed ones."""

    kind: Literal["retry"]
    id: str
    mended: bool
    runs: int
    retried: Json
    code: int | None
    stuck: str | None


class EditedRun(TypedDict):
    number: int
    step: str
    """What was edited before its batch, and how many edits had come before."""
    inputs: dict[str, Json]
    report: Json
    seen: dict[str, Json]
    """What its guests say that they had."""


class Edited(TypedDict):
    """Every branch of a scenario that was run after each of many edits."""

    kind: Literal["edited"]
    id: str
    free: bool
    runs: list[EditedRun]


class Removal(TypedDict):
    """A cluster or batch whose removal was confirmed."""

    kind: Literal["removal"]
    path: str
    answers: dict[str, list[str]]
    """What was said of it and of its parts afterwards, by path: an error's status, or the start of a reply."""


class Access(TypedDict):
    """What several tokens were told of one team's batch, clusters and upload."""

    kind: Literal["access"]
    id: str
    answers: list[tuple[bool, list[str], str, str, str]]
    """Whether the token is that team's, its rights, the right that the request needs, the request and its status."""
    lists: dict[str, list[Json]]
    """What another team's lists had that was not its own, by path."""
    borrowing: str
    """The status for another team's batch that named the upload."""
    boots: dict[str, str]
    """The boot that each team's run of one prefix grew from."""
    statuses: list[Json]
    """Of its paused cluster, before and after."""


class Revocation(TypedDict):
    """A token whose revocation was confirmed."""

    kind: Literal["revocation"]
    id: str
    answers: list[str]
    stream: str | None
    """What became of a stream that it had: `cut`, `ended` or still `open`."""


class Capped(TypedDict):
    """A team that asked for more than its cap."""

    kind: Literal["capped"]
    id: str
    calm: bool
    cap: int
    refusals: list[str]
    teams: list[Json]
    """Its share and use, as read time after time."""
    batches: list[list[Json]]
    """Its batches, likewise."""


class Weighed(TypedDict):
    """Teams that each had more work than the farm has room for."""

    kind: Literal["weighed"]
    id: str
    teams: list[tuple[int, int]]
    """Each one's weight and clusters."""


class Reference(TypedDict):
    """Outcomes with `warp = "off"`, on a farm without faults."""

    kind: Literal["reference"]
    outcomes: dict[str, str]


class Fault(TypedDict):
    kind: Literal["fault"]
    node: str
    action: str
    date: float
    seconds: float


class Crash(TypedDict):
    """A node panicked or died by itself, or a part of the recorder did."""

    kind: Literal["crash"]
    node: str
    text: str


class Chance(TypedDict):
    """A batch whose attempts fail by chance. A repeat goes by the first line that it prints."""

    kind: Literal["chance"]
    id: str
    runs: int
    failed: list[str]
    """The repeats of which the farm showed an attempt as failed."""
    reports: dict[str, Json]


class Reread(TypedDict):
    """What a controller said on waking, and what the others had said while it was paused."""

    kind: Literal["reread"]
    node: str
    path: str
    before: Json
    after: Json
    """The reply, or an error's status."""


class WrongStore(TypedDict):
    """What the controllers said while another store stood in the place of theirs."""

    kind: Literal["wrong-store"]
    store: str
    answers: list[str]
    """The statuses for a `read` of a batch or an output that it lacks, and for a `write` of a new one."""
    reasons: list[str]
    """Each one's last word at `/readyz`."""
    written: list[str]
    """What they left in a place that was empty."""
    afterwards: str
    """That batch's state once the right store was back, or an error."""


class Takeover(TypedDict):
    """The leader was kept from its work until another led."""

    kind: Literal["takeover"]
    node: str
    action: str
    renews: bool
    """It could still run and reach the store."""
    seconds: float
    written: list[str]
    """What it left on a bare mount point."""


class Traffic(TypedDict):
    """The requests that S3 served in one round."""

    kind: Literal["traffic"]
    calm: bool
    requests: list[tuple[str, str, int, bool, int]]
    """The method, the kind of object, a signed URL's seconds or 0, whether that writes only once, and how many."""


class Resources(TypedDict):
    """What the farm holds once all work has been removed."""

    kind: Literal["resources"]
    amounts: dict[str, dict[str, int]]
    """By resource, then by holder."""
    strays: list[str]


Work = Cluster | Batch | Featured | Suite | Replay | Search | Retry | Edited | Removal | Reference
Teamwork = Access | Revocation | Capped | Weighed
Entry = Work | Teamwork | Chance | Fault | Crash | Reread | WrongStore | Takeover | Traffic | Resources


class Writer:
    def __init__(self, path: Path) -> None:
        self.file = gzip.open(path, "wt", compresslevel=3)  # noqa: SIM115
        self.file.write(json.dumps({"version": VERSION}) + "\n")

    def write(self, entry: Entry) -> None:
        self.file.write(json.dumps(entry, separators=(",", ":")) + "\n")
        self.file.flush()

    def close(self) -> None:
        self.file.close()


def read(path: Path) -> Iterator[Entry]:
    with gzip.open(path, "rt") as file:
        if json.loads(file.readline()) != {"version": VERSION}:
            raise ValueError(f"{path} is not a record of version {VERSION}")
        yield from map(json.loads, file)
