"""The pytest plugin: a cluster boots once, and each test gets a fork of its own."""

import collections
import contextlib
import dataclasses
import os
import tempfile
import unittest
import weakref
from collections.abc import Callable, Generator, Iterator, Mapping
from pathlib import Path

import pytest

from .cluster import Cluster
from .commands import ending_with
from .errors import ClusterEnded, LockstepError
from .farm import Farm, _flags
from .kubernetes import Kubectl
from .watch import Findings, Watches

LINES_SHOWN = 40
_CLUSTER = pytest.StashKey[Cluster]()
_WATCHES = pytest.StashKey[Watches]()
_IS_WATCHED = pytest.StashKey[bool]()
# The test is reported as failed, or its clusters' failure is the one that it expects.
_HAS_FAILED = pytest.StashKey[bool]()
# What the check after the test's body raised.
_FINDING = pytest.StashKey[BaseException]()
_NO_FAILURES = (pytest.skip.Exception, pytest.xfail.Exception, unittest.SkipTest)


@dataclasses.dataclass(frozen=True)
class _Prefix:
    """The arguments of the ``episode`` mark. Tests with equal ones share a boot."""

    file: Path
    until: float = 0
    setup: Callable[[Cluster], object] | None = None
    spread: int | None = None
    seed: int | None = None
    vars: Mapping[str, object] | None = dataclasses.field(default=None, compare=False)
    images: Path | None = None
    patience: float | None = None
    flags: frozenset[str] = dataclasses.field(init=False)

    def __post_init__(self) -> None:
        # Python holds 1, 1.0 and True to be equal, and the episode gets another text for each.
        object.__setattr__(self, "flags", frozenset(_flags(self.vars)))

    @classmethod
    def of(cls, item: pytest.Item) -> "_Prefix | None":
        if (mark := item.get_closest_marker("episode")) is None:
            return None
        prefix = cls(*mark.args, **mark.kwargs)
        file, images = item.path.parent / prefix.file, prefix.images and (item.path.parent / prefix.images).resolve()
        # An episode's files are beside its own name, even if that is a link.
        return dataclasses.replace(prefix, file=file.parent.resolve() / file.name, images=images)


class _Boots:
    """The clusters that tests get forks of. Each takes room, so it is kept only while a test is still to need it."""

    def __init__(self, farm: Farm, items: list[pytest.Item], fresh: bool) -> None:
        self._farm, self._fresh = farm, fresh
        self._booted: dict[_Prefix, Cluster] = {}
        self._places = {item: place for place, item in enumerate(items)}
        self._last_uses: dict[_Prefix | None, int] = {}
        for item, place in self._places.items():
            # A wrong mark is an error of its own test.
            with contextlib.suppress(Exception):
                self._last_uses[_Prefix.of(item)] = place

    def fork(self, prefix: _Prefix) -> Cluster:
        if prefix in self._booted:
            try:
                return self._fork(self._booted[prefix])
            except LockstepError as error:
                # It is paused, so only the loss of its host or of its lease ends it.
                if not isinstance(error, ClusterEnded) and error.kind != "not_found":
                    raise
            self._drop([prefix])
        with self._farm._connection.watches.off():
            self._booted[prefix] = self._boot(prefix)
        return self._fork(self._booted[prefix])

    def _fork(self, boot: Cluster) -> Cluster:
        self._farm._connection.watches.boots.add(boot.id)
        return boot.fork()

    def _boot(self, prefix: _Prefix) -> Cluster:
        overrides = {name: getattr(prefix, name) for name in ("until", "spread", "seed", "vars", "images", "patience")}
        with contextlib.ExitStack() as unless_ready:
            source = unless_ready.enter_context(self._farm.start(prefix.file, fresh=self._fresh, **overrides))
            if prefix.setup:
                prefix.setup(source)
                source.pause()
            unless_ready.pop_all()
        return source

    def drop_those_before(self, item: pytest.Item) -> None:
        place = self._places.get(item, 0)
        self._drop([prefix for prefix in self._booted if self._last_uses.get(prefix, place) < place])

    def drop_all_but(self, id: str | None) -> bool:
        return self._drop([prefix for prefix, source in self._booted.copy().items() if source.id != id])

    def _drop(self, prefixes: list[_Prefix]) -> bool:
        for prefix in prefixes:
            if source := self._booted.pop(prefix, None):
                source.remove()
        return bool(prefixes)


_BOOTS = pytest.StashKey[_Boots]()


def pytest_addoption(parser: pytest.Parser) -> None:
    help = "how many agents the temporary farm has, when LOCKSTEP_SERVER names none (default: 1)"
    parser.getgroup("lockstep").addoption("--lockstep-hosts", type=int, default=1, metavar="N", help=help)
    help = "boot each episode, and use no cached base run"
    parser.getgroup("lockstep").addoption("--lockstep-fresh", action="store_true", help=help)


def pytest_configure(config: pytest.Config) -> None:
    config.addinivalue_line(
        "markers",
        "episode(file, until=0, setup=None, spread=None, seed=None, vars=None, images=None, patience=None): "
        "the `cluster` fixture is a fork of this episode, "
        "made after it has run to `until` seconds and been passed to `setup`",
    )
    events = tempfile.TemporaryFile("a+b", buffering=0)  # noqa: SIM115
    config.stash[_WATCHES] = Watches(events)
    config.add_cleanup(events.close)
    config.add_cleanup(config.stash[_WATCHES].close)


@pytest.fixture(scope="session")
def lockstep_farm(pytestconfig: pytest.Config) -> Iterator[Farm]:
    """The farm that LOCKSTEP_SERVER names, or else a temporary one."""
    hosts = pytestconfig.getoption("--lockstep-hosts")
    with Farm() if os.environ.get("LOCKSTEP_SERVER") else Farm.local(hosts) as farm:
        yield farm


@pytest.fixture(scope="session")
def _lockstep_boots(lockstep_farm: Farm, request: pytest.FixtureRequest) -> Iterator[_Boots]:
    boots = _Boots(lockstep_farm, request.session.items, request.config.getoption("--lockstep-fresh"))
    lockstep_farm._connection.make_room = boots.drop_all_but
    request.session.stash[_BOOTS] = boots
    with ending_with(lambda: boots.drop_all_but(None)):
        yield boots


@pytest.hookimpl(wrapper=True)
def pytest_fixture_setup(
    fixturedef: pytest.FixtureDef[object], request: pytest.FixtureRequest
) -> Generator[None, object, object]:
    """A test may ask for a fixture at any time. A farm joins its watch then, and no fixture of a wider scope does."""
    watches = request.config.stash[_WATCHES]
    with contextlib.nullcontext() if fixturedef.scope == "function" else watches.off():
        value = yield
    if fixturedef.argname == "lockstep_farm" and isinstance(value, Farm):
        value._connection.watches, farm = watches, weakref.proxy(value)
        watches.add_farm(id(value._connection), lambda id, **how: farm.cluster(id)._record(**how))
        if fixturedef.scope == "function":
            request.addfinalizer(lambda: _end_watch(request.node))
    return value


@pytest.fixture(autouse=True)
def _lockstep_watches(request: pytest.FixtureRequest) -> Iterator[None]:
    """The watch begins before a test's other fixtures, and ends after them."""
    item = request.node
    if boots := request.session.stash.get(_BOOTS, None):
        boots.drop_those_before(item)
    item.stash[_IS_WATCHED], item.stash[_HAS_FAILED] = True, False
    request.config.stash[_WATCHES].begin_test()
    yield
    _end_watch(item)


def _end_watch(item: pytest.Item) -> None:
    """It comes before the end of a farm of the test's own, and counts once."""
    if not item.stash.get(_IS_WATCHED, False):
        return
    item.stash[_IS_WATCHED] = False
    try:
        # It may have been skipped or have failed as expected, and other fixtures may have run its clusters since.
        if not item.stash[_HAS_FAILED]:
            _judge_all(item)
    finally:
        item.config.stash[_WATCHES].end_test()


@pytest.fixture
def cluster(request: pytest.FixtureRequest, _lockstep_boots: _Boots, _lockstep_watches: None) -> Iterator[Cluster]:
    """A paused fork, for this test alone, of the cluster that its ``episode`` mark names."""
    if (prefix := _Prefix.of(request.node)) is None:
        pytest.fail('the cluster fixture needs a mark, such as @pytest.mark.episode("etcd.toml")', pytrace=False)
    with _lockstep_boots.fork(prefix) as fork:
        request.node.stash[_CLUSTER] = fork
        yield fork
        if request.node.stash[_HAS_FAILED]:
            fork._remove(awaits_host=False)


@pytest.fixture
def kubectl(cluster: Cluster) -> Kubectl:
    """Runs this machine's kubectl on the test's ``cluster``, which a ``[kubernetes]`` table has made."""
    return Kubectl(cluster)


def _judge_all(item: pytest.Item) -> None:
    own = item.stash.get(_CLUSTER, None)
    item.stash[_HAS_FAILED] = True
    for id, found in item.config.stash[_WATCHES].findings(is_last=True).items():
        _judge("the cluster" if own and own.id == id else f"the test's cluster {id}", found)
    item.stash[_HAS_FAILED] = False


def _judge(name: str, found: Findings | LockstepError) -> None:
    """Fails the test unless a cluster is known to have done nothing wrong."""
    if isinstance(found, LockstepError):
        pytest.fail(f"{name} could not be checked: {found}", pytrace=False)
    advice = "a test that expects that calls the cluster's may_fail() in its body"
    if broken := found.broken.values():
        names = ", ".join(f"{each.message!r}{f' at {each.location}' if each.location else ''}" for each in broken)
        pytest.fail(f"{name} broke {names}; {advice}", pytrace=False)
    if found.is_unknown:
        pytest.fail(f"{name} could not be checked: {found.reasons[0]}; {advice}", pytrace=False)
    if found.reasons:
        pytest.fail(f"{name} did not pass: {found.reasons[0]}; {advice}", pytrace=False)


def _note_end_of_method(case: unittest.TestCase, watches: Watches) -> None:
    """A ``TestCase`` cleans up within what pytest takes for its body.

    ``tearDown`` itself stays as it is, since other frameworks inspect it or await what it gives.
    """
    if tear_down := getattr(case, "_callTearDown", None):

        def note_and_tear_down() -> object:
            watches.end_body(is_judged_next=False)
            return tear_down()

        vars(case)["_callTearDown"] = note_and_tear_down


@pytest.hookimpl(wrapper=True)
def pytest_runtest_call(item: pytest.Item) -> Generator[None, None, None]:
    """A cluster's failure that the body has not excused is the test's own."""
    watches = item.config.stash[_WATCHES]
    if isinstance(case := getattr(item, "instance", None), unittest.TestCase):
        _note_end_of_method(case, watches)
    watches.begin_body()
    try:
        yield
    except (Exception, pytest.skip.Exception, pytest.fail.Exception) as error:
        if isinstance(error, _NO_FAILURES) or item.get_closest_marker("xfail"):
            watches.end_body(is_judged_next=False)
        raise
    finally:
        watches.end_body(is_judged_next=True)
        if isinstance(case, unittest.TestCase):
            # The wrapper refers to its case, which would outlive the test.
            vars(case).pop("_callTearDown", None)
    try:
        if watches.all():
            _judge_all(item)
    except BaseException as finding:
        item.stash[_FINDING] = finding
        raise


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport(
    item: pytest.Item, call: pytest.CallInfo[None]
) -> Generator[None, pytest.TestReport, pytest.TestReport]:
    """Shows the cluster's last lines under a failed test."""
    report = yield
    # A `TestCase` keeps its skip or its expected failure until now, and that then takes the finding's place.
    if call.when == "call" and call.excinfo and item.stash.get(_FINDING, call.excinfo.value) is not call.excinfo.value:
        item.stash[_HAS_FAILED] = False
    if report.failed:
        item.stash[_HAS_FAILED] = True
    if report.failed and report.when == "call" and _CLUSTER in item.stash:
        last: collections.deque[object] = collections.deque(maxlen=LINES_SHOWN)
        with contextlib.suppress(LockstepError):
            if item.stash[_CLUSTER]._status_within_reach():
                last.extend(item.stash[_CLUSTER].logs())
        report.sections.append(("Last lines of the cluster", "\n".join(map(str, last))))
    return report
