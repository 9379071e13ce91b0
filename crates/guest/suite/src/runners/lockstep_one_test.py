"""A plugin of pytest that lists a suite's tests, or runs only one of them and says how that ended.

It leaves pytest to collect them all. So the listing and every fork choose among the same tests.
"""

from __future__ import annotations

import hashlib
import json
import os
import sys
from collections.abc import Generator, Iterable, Sequence
from importlib.machinery import ModuleSpec, PathFinder
from itertools import islice
from typing import cast

import pytest

# Of each container in a parameter, so many items count.
WIDTH = 20


def pytest_addoption(pluginmanager: pytest.PytestPluginManager) -> None:
    # A test may run pytest itself, and that must not be taken for the suite.
    answer = os.environ.pop("LOCKSTEP_PYTEST_ANSWER", None)
    if answer is not None:
        others = [name for name in os.environ.pop("PYTEST_PLUGINS", "").split(",") if name and name != __name__]
        if others:
            os.environ["PYTEST_PLUGINS"] = ",".join(others)
        pluginmanager.register(Answering(answer, os.environ.pop("LOCKSTEP_PYTEST_WANTED")))


def described(value: object, depth: int) -> str:
    """The same in every process, as far as can be told without running the value's own code."""
    kind = type(value)
    if kind in (type(None), bool, float, str, bytes):
        return repr(value)[:1000]
    if kind is int:
        return format(value, "x")
    if issubclass(kind, type) or kind is type(described):
        return str(getattr(value, "__qualname__", ""))
    if depth == 0:
        return kind.__qualname__
    if kind in (set, frozenset):
        parts = sorted(described(it, depth - 1) for it in cast("set[object]", value))[:WIDTH]
    elif kind is dict or kind is list or issubclass(kind, tuple):
        inner = cast("dict[object, object]", value).items() if kind is dict else cast("list[object]", value)
        parts = [described(it, depth - (kind is not dict)) for it in islice(inner, WIDTH)]
    else:
        try:
            parts = [described(object.__getattribute__(value, "__dict__"), depth - 1)]
        except Exception:  # A proxy's `__dict__` may raise anything.
            parts = []
    return f"{kind.__qualname__}({','.join(parts)})"


def function_of(nodeid: str) -> str:
    module, _, rest = nodeid.partition("::")
    return f"{module}::{rest.partition('[')[0]}"


def places(items: Iterable[pytest.Item]) -> dict[str, str]:
    """For each test with parameters, a digest of all its function's values, and the place of its own in their order.

    pytest names an object by its place in a list, and a list that is made of a set differs between processes.
    """
    functions: dict[str, dict[str, str]] = {}
    for item in items:
        if hasattr(item, "callspec"):
            functions.setdefault(function_of(item.nodeid), {})[item.nodeid] = described(item.callspec.params, 5)
    found = {}
    for values in functions.values():
        digest = hashlib.sha256(json.dumps(sorted(values.values())).encode()).hexdigest()[:16]
        # Values that look alike go by their names, which may be explicit.
        ranked = sorted((value, name) for name, value in values.items())
        found.update({name: f"{digest} {nth}" for nth, (_, name) in enumerate(ranked)})
    return found


class Unrewritten:
    """Imports one file as Python would. Rewriting its assertions takes most of the time that collecting it does."""

    def __init__(self, file: str) -> None:
        self.file = file

    def find_spec(self, name: str, path: Sequence[str] | None, target: object = None) -> ModuleSpec | None:
        spec = PathFinder.find_spec(name, path) if self.file.endswith(f"/{name.rpartition('.')[2]}.py") else None
        return spec if spec is not None and spec.origin == self.file else None


class Answering:
    def __init__(self, answer: str, wanted: str) -> None:
        self.answer = answer
        with open(wanted, encoding="utf-8") as file:
            test: Sequence[str | None] = json.load(file) or (None, None)
        self.name, self.place = test
        # A module that is skipped as a whole, or cannot be imported, is one test in pytest's report.
        self.uncollected: dict[str, str] = {}
        self.collected: list[pytest.Item] = []
        # A listing's names or a test's outcomes. A name may have its place.
        self.words: dict[str, str | None] = {}

    @pytest.hookimpl(hookwrapper=True)
    def pytest_cmdline_main(self, config: pytest.Config) -> Generator[None, None, None]:
        """Forks take the place of xdist's workers."""
        if hasattr(config.option, "numprocesses"):
            config.option.numprocesses = 0
        yield

    @pytest.hookimpl(hookwrapper=True)
    def pytest_make_collect_report(self, collector: pytest.Collector) -> Generator[None, None, None]:
        is_other = isinstance(collector, pytest.Module) and not f"{self.name}::".startswith(f"{collector.nodeid}::")
        finder = Unrewritten(str(collector.path) if is_other else "")
        sys.meta_path.insert(0, finder)
        yield
        sys.meta_path[:] = [other for other in sys.meta_path if other is not finder]

    def pytest_collectreport(self, report: pytest.CollectReport) -> None:
        if not report.passed:
            self.uncollected[report.nodeid] = report.outcome

    @pytest.hookimpl(hookwrapper=True, tryfirst=True)
    def pytest_collection_modifyitems(self, items: list[pytest.Item]) -> Generator[None, None, None]:
        self.collected = list(items)
        yield

    @pytest.hookimpl(tryfirst=True)
    def pytest_collection_finish(self, session: pytest.Session) -> None:
        """The user's arguments and all other plugins have made their choice by now."""
        if self.name is None:
            return
        kin = [item for item in self.collected if function_of(item.nodeid) == function_of(self.name)]
        # Values that are new in each process have no place, and go by their names.
        own = next((name for name, its in places(kin).items() if its == self.place), self.name)
        session.items[:] = [item for item in (session.items if own == self.name else kin) if item.nodeid == own]
        if self.name in self.uncollected:
            self.words[self.uncollected[self.name]] = None
        if "failed" not in self.words and (self.words or session.items):
            # Each broken module has a fork of its own.
            session.testsfailed = 0

    @pytest.hookimpl(tryfirst=True)
    def pytest_runtestloop(self, session: pytest.Session) -> bool | None:
        if self.name is not None:
            return None
        known = places(self.collected)
        self.words = {name: known.get(name) for name in [*self.uncollected, *(item.nodeid for item in session.items)]}
        return True

    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        is_subtest = hasattr(report, "context")
        if report.failed or not is_subtest and (report.when == "call" or report.skipped):
            self.words[report.outcome] = None

    def pytest_sessionfinish(self, session: pytest.Session, exitstatus: int) -> None:
        if self.name is not None and exitstatus == pytest.ExitCode.NO_TESTS_COLLECTED:
            session.exitstatus = pytest.ExitCode.OK

    def pytest_unconfigure(self) -> None:
        with open(self.answer, "a", encoding="ascii") as file:
            file.write(json.dumps(list(self.words.items())) + "\n")
