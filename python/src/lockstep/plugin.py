"""The pytest plugin: a cluster boots once, and each test gets a fork of its own."""

import collections
import contextlib
import dataclasses
import os
from collections.abc import Callable, Generator, Iterator, Mapping
from pathlib import Path

import pytest

from .cluster import Cluster
from .errors import ClusterEnded, LockstepError
from .farm import Farm, _flags
from .watch import Watch

LINES_SHOWN = 40
_CLUSTER = pytest.StashKey[Cluster]()
_WATCH = pytest.StashKey[Watch]()
_IN_BODY = pytest.StashKey[bool]()
_IS_CLEAN = pytest.StashKey[bool]()


@dataclasses.dataclass(frozen=True)
class _Prefix:
    """The arguments of the ``episode`` mark. Tests with equal ones share a boot."""

    file: Path
    until: float = 0
    setup: Callable[[Cluster], object] | None = None
    spread: int | None = None
    seed: int | None = None
    vars: Mapping[str, object] | None = dataclasses.field(default=None, compare=False)
    flags: frozenset[str] = dataclasses.field(init=False)

    def __post_init__(self) -> None:
        # Python holds 1, 1.0 and True to be equal, and the episode gets another text for each.
        object.__setattr__(self, "flags", frozenset(_flags(self.vars)))


def pytest_addoption(parser: pytest.Parser) -> None:
    help = "how many agents the temporary farm has, when LOCKSTEP_SERVER names none (default: 1)"
    parser.getgroup("lockstep").addoption("--lockstep-hosts", type=int, default=1, metavar="N", help=help)
    help = "boot each episode, and use no stored trunk"
    parser.getgroup("lockstep").addoption("--lockstep-fresh", action="store_true", help=help)


def pytest_configure(config: pytest.Config) -> None:
    config.addinivalue_line(
        "markers",
        "episode(file, until=0, setup=None, spread=None, seed=None, vars=None): "
        "the `cluster` fixture is a fork of this episode, "
        "made after it has run to `until` seconds and been passed to `setup`",
    )


@pytest.fixture(scope="session")
def lockstep_farm(pytestconfig: pytest.Config) -> Iterator[Farm]:
    """The farm that LOCKSTEP_SERVER names, or else a temporary one."""
    hosts = pytestconfig.getoption("--lockstep-hosts")
    with Farm() if os.environ.get("LOCKSTEP_SERVER") else Farm.local(hosts) as farm:
        yield farm


@pytest.fixture(scope="session")
def _lockstep_fork(lockstep_farm: Farm, pytestconfig: pytest.Config) -> Iterator[Callable[[_Prefix], Cluster]]:
    booted: dict[_Prefix, Cluster] = {}
    fresh = pytestconfig.getoption("--lockstep-fresh")

    def boot(prefix: _Prefix) -> Cluster:
        source = lockstep_farm.start(
            prefix.file, until=prefix.until, spread=prefix.spread, seed=prefix.seed, vars=prefix.vars, fresh=fresh
        )
        clusters.enter_context(source)
        if prefix.setup:
            prefix.setup(source)
            source.pause()
        return source

    def fork(prefix: _Prefix) -> Cluster:
        if prefix in booted:
            try:
                return booted[prefix].fork()
            except LockstepError as error:
                # It is paused, so only the loss of its host or of its lease ends it.
                if not isinstance(error, ClusterEnded) and error.kind != "not_found":
                    raise
        booted[prefix] = boot(prefix)
        return booted[prefix].fork()

    with contextlib.ExitStack() as clusters:
        yield fork


@pytest.fixture
def cluster(request: pytest.FixtureRequest, _lockstep_fork: Callable[[_Prefix], Cluster]) -> Iterator[Cluster]:
    """A paused fork, for this test alone, of the cluster that its ``episode`` mark names."""
    mark = request.node.get_closest_marker("episode")
    if mark is None:
        pytest.fail('the cluster fixture needs a mark, such as @pytest.mark.episode("etcd.toml")', pytrace=False)
    prefix = _Prefix(*mark.args, **mark.kwargs)
    with _lockstep_fork(dataclasses.replace(prefix, file=(request.path.parent / prefix.file).resolve())) as fork:
        watch, connection = Watch(fork.id, lambda: request.node.stash.get(_IN_BODY, False)), fork._connection
        request.node.stash[_CLUSTER], request.node.stash[_WATCH] = fork, watch
        connection.watches += (watch,)
        yield fork
        connection.watches = tuple(each for each in connection.watches if each is not watch)
        # Other fixtures may have run it since.
        if request.node.stash.get(_IS_CLEAN, False):
            _judge(fork, watch)


def _judge(fork: Cluster, watch: Watch) -> None:
    """Fails the test unless the fork is known to have done nothing wrong that the test was not told of."""
    if watch.is_over:
        return
    try:
        untold = watch.untold(fork._record())
    except LockstepError as error:
        raise pytest.fail.Exception(f"the cluster could not be checked: {error}", pytrace=False) from None
    advice = "a test that expects that calls wait() in its body, or remove()"
    if broken := untold.broken.values():
        names = ", ".join(f"{each.message!r}{f' at {each.location}' if each.location else ''}" for each in broken)
        pytest.fail(f"the cluster broke {names}; {advice}", pytrace=False)
    if untold.is_unknown:
        pytest.fail(f"the cluster could not be checked: {untold.reasons[0]}; {advice}", pytrace=False)
    if untold.reasons:
        pytest.fail(f"the cluster did not pass: {untold.reasons[0]}; {advice}", pytrace=False)


@pytest.hookimpl(wrapper=True)
def pytest_runtest_call(item: pytest.Item) -> Generator[None, None, None]:
    """Removing a fork deletes its report, so a failure of which the test saw none is told here."""
    item.stash[_IN_BODY] = True
    try:
        yield
    finally:
        item.stash[_IN_BODY] = False
    if _CLUSTER not in item.stash:
        return
    _judge(item.stash[_CLUSTER], item.stash[_WATCH])
    item.stash[_IS_CLEAN] = True


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(item: pytest.Item) -> Generator[None, pytest.TestReport, pytest.TestReport]:
    """Shows the cluster's last lines under a failed test."""
    report = yield
    if report.failed and report.when == "call" and _CLUSTER in item.stash:
        last: collections.deque[object] = collections.deque(maxlen=LINES_SHOWN)
        with contextlib.suppress(LockstepError):
            last.extend(item.stash[_CLUSTER].logs())
        report.sections.append(("Last lines of the cluster", "\n".join(map(str, last))))
    return report
