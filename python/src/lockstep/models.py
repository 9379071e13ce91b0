"""What the farm answers. Fields that a later farm adds are ignored."""

from datetime import datetime
from pathlib import Path
from typing import Literal

from pydantic import BaseModel, Field


class Pauses(BaseModel, frozen=True):
    """The real time that warps took, in microseconds."""

    p50: float
    p99: float
    max: float


class Notice(BaseModel, frozen=True):
    """A crash, a full disk or the like."""

    at_ns: int
    member: str
    text: str


class MissingFile(BaseModel, frozen=True):
    """A file of ``/proc`` or ``/sys`` that guests lack, and a process's last look for it."""

    at_ns: int
    path: str
    process: str


class Fault(BaseModel, frozen=True):
    """A fault that happened, as an episode file spells it."""

    at_ns: int
    action: str
    source: Literal["episode", "guest", "caller"] | None = None


class Assertion(BaseModel, frozen=True):
    """One that a member declared or reached. ``broken`` means that it failed the episode."""

    kind: Literal["always", "always_or_unreachable", "sometimes", "reachable", "unreachable"]
    message: str
    location: str | None = None
    first_reached_ns: int | None = None
    first_true_ns: int | None = None
    broken: bool
    times_false: int = 0
    muted_by: str | None = None


class Failure(BaseModel, frozen=True):
    """How a run failed. ``message`` is the member's last words, if its exit is the failure."""

    outcome: Literal["fail", "timeout", "incomplete", "cluster-failed"]
    member: str | None
    status: int | None
    assertion: str | None
    reason: str
    message: str
    test: str | None = None
    suite: str | None = None
    place: str | None = None


class Clue(BaseModel, frozen=True):
    """Something that was wrong as a run failed, such as a pod that was crashing. It need not be the cause."""

    kind: str
    text: str
    lines: list[str]


class HistoryReport(BaseModel, frozen=True):
    """A history as it was last checked. Its errors and anomalies come with their counts, the gravest anomaly first."""

    name: str
    model: str
    level: str
    done: int
    failed: int
    unknown: int
    errors: list[tuple[str, int]]
    anomalies: list[tuple[str, int]]


class Report(BaseModel, frozen=True):
    """How an episode went, as in ``report.json``."""

    name: str
    outcome: Literal["pass", "untried", "skipped", "fail", "timeout", "incomplete", "cluster-failed"]
    reason: str | None = None
    culprit: str | None = None
    id: str | None = None
    failures: list[Failure] = []
    clues: list[Clue] = []
    bad_input: bool = False
    attempts: int
    cluster_seconds: float
    wall_seconds: float
    shared_seconds: float = 0
    boot: str | None = None
    warps: int
    idle_seconds: float
    skipped_seconds: float
    busy_seconds: float
    transit_seconds: float
    short_gap_seconds: float = 0.0
    paced_seconds: float
    exit_codes: dict[str, int]
    retries: list[str]
    flaky: bool = False
    declined: dict[str, int]
    pause_us: Pauses
    cross_host_pause_us: Pauses
    hosts: dict[str, str]
    host_speeds: dict[str, int] = {}
    host_notices: list[str] = []
    compared_hosts: int = 0
    ended_at_s: int | None = None
    unsupported_calls: dict[str, dict[str, int]]
    unsupported_by: dict[str, dict[str, list[str]]] = {}
    missing_files: dict[str, list[MissingFile]] = {}
    notices: list[Notice]
    faults: list[Fault] = []
    drawn_faults: dict[str, bool] = {}
    untried: bool = False
    skipped: bool = False
    resumed_at_seconds: float | None = None
    resumed_from: list[str] = []
    assertions: list[Assertion] = []
    histories: list[HistoryReport] = []
    seed: int | None = None
    date: str | None = None
    digest: str | None = None
    not_replayable: str | None = None
    differed: bool = False


class MemberStatus(BaseModel, frozen=True):
    index: int
    host: str
    address: str
    state: Literal["unknown", "waiting", "running", "frozen", "off"]
    offset_ns: int
    exit_code: int | None = None


class Status(BaseModel, frozen=True):
    """A cluster at one moment. ``report`` is set once it has ended or failed."""

    id: str
    name: str
    state: Literal["starting", "running", "paused", "ended", "failed", "unreadable"]
    clock_ns: int
    limit_ns: int
    warps: int
    members: dict[str, MemberStatus]
    checked_only_to_ns: int | None = None
    source: str | None = None
    batch: str | None = None
    team: str = "operator"
    report: Report | None = None


class LogLine(BaseModel, frozen=True):
    at_ns: int
    member: str
    stream: Literal["stdout", "stderr"]
    text: str
    continues: bool = False
    """It is a piece of a line of over 64 MiB."""

    @property
    def at(self) -> float:
        return self.at_ns / 1e9

    def __str__(self) -> str:
        return f"{self.at:12.6f} {self.member} | {self.text}"


class Forks(BaseModel, frozen=True):
    """How many of a failure's forks at one time failed the same way."""

    at_ns: int
    runs: int
    failed: int


class Moment(BaseModel, frozen=True):
    """Where a failure became likelier. ``luck`` is the probability of such a difference if it did not."""

    at_ns: int
    later_faults: Literal["kept", "dropped"]
    before: Forks
    after: Forks
    luck: float
    faults: list[Fault]
    lines: list[LogLine]


class Warp(BaseModel, frozen=True):
    seq: int
    from_ns: int
    to_ns: int


class Host(BaseModel, frozen=True):
    name: str
    pid: int
    state: Literal["up", "draining", "closed", "silent", "lost"]
    clusters: int
    waiting_for: str | None = None
    unmoved: int = 0
    closed_because: str | None = None
    doubt: str | None = None
    speed: int | None = None
    build: str | None = None
    cpu_vendor: str | None = None


Right = Literal["submit", "read", "exec", "read-all"]


class Token(BaseModel, frozen=True):
    """A team's token. Only a new one has ``token``, which is the secret."""

    id: str
    team: str
    can: list[Right]
    created_at_s: int
    token: str | None = Field(default=None, repr=False)


class Team(BaseModel, frozen=True):
    name: str
    weight: int
    max_cores: int | None
    clusters: int
    queued: int


class BatchConclusion(BaseModel, frozen=True):
    """What a batch comes to. ``reason`` says why it is no pass, unless its verdicts or findings do."""

    result: Literal["passed", "failed", "incomplete", "undecided", "cancelled"]
    reason: str | None


class Batch(BaseModel, frozen=True):
    """A batch's progress. Each branch of each repeat counts as one episode."""

    id: str
    team: str
    state: Literal["running", "finished", "cancelled"]
    conclusion: BatchConclusion | None = None
    cancelled_by: Literal["fail_fast", "supersede", "owner"] | None = None
    priority: int = 0
    episodes: int
    left_out: int = 0
    queued: int
    running: int
    passed: int
    untried: int = 0
    skipped: int = 0
    failed: int
    timed_out: int
    incomplete: int
    cluster_failed: int
    untested: list[str] = []
    labels: dict[str, str]
    submitted_at: datetime
    ended_at: datetime | None = None
    waiting_for: str | None = None


class Resemblance(BaseModel, frozen=True):
    """A known failure that differs from a new one only in its line."""

    signature: str
    place: str
    batch: str | None


class FailureGroup(BaseModel, frozen=True):
    """The episodes that failed in one way. ``example`` is the id of the first, and ``episode`` its name."""

    signature: str
    count: int
    rate: float
    message: str
    failure: Failure
    example: str | None
    episode: str
    new: bool | None
    first_batch: str | None
    resembles: Resemblance | None = None


class Finding(BaseModel, frozen=True):
    """One distinct failure, and how far it was shrunk. A fault and its recovery action count as one."""

    failure: Failure
    count: int
    faults_found: int
    faults: int
    shrunk: bool


class Outcomes(BaseModel, frozen=True):
    """What became of a search's branches."""

    passed: int
    untried: int = 0
    failed: int
    muted: int
    incomplete: int
    lost: int
    cut_off: int
    running: int
    dropped: int


class NoVerdict(BaseModel, frozen=True):
    """Branches that got no verdict for the same reason. ``after`` has the kinds of fault that all of them had."""

    kind: Literal["incomplete", "lost", "cut_off"]
    reason: str
    after: list[str]
    count: int


class Coverage(BaseModel, frozen=True):
    """Faults by action and member, how the feedback signals rose, and where the time went."""

    faults: dict[str, dict[str, int]]
    signs: list[dict[str, float]]
    core_seconds: dict[str, float]


class Rate(BaseModel, frozen=True):
    """How the runs of one side of a retry ended."""

    failed: int
    passed: int
    failed_otherwise: int
    no_verdict: int


class Retry(BaseModel, frozen=True):
    """How a retry went. ``folders`` has a run for each way in which the new programs failed."""

    conclusion: Literal["fixed", "still_fails", "fails_otherwise", "no_verdict", "too_seldom"]
    failure: Failure
    before: Rate
    after: Rate
    file: Rate
    untried_ns: tuple[int, int] | None
    early_failures_ns: list[int]
    late_failures_ns: list[int]
    chance: float
    folders: list[Path]


class Search(BaseModel, frozen=True):
    """How a search went, as in ``search.json``. ``folders`` has each finding's results, in the same order."""

    branches: int
    outcomes: Outcomes
    lost_runs: int
    findings: list[Finding]
    folders: list[Path]
    no_verdict: list[NoVerdict]
    muted: dict[str, int]
    muted_passes: int = 0
    coverage: Coverage
    drawn_faults: dict[str, bool] = {}
    never_reached: list[str]
    never_true: list[str]
