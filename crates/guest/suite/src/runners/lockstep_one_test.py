"""A plugin of pytest that lists a suite's tests, or runs only one of them and says how that ended."""

from __future__ import annotations

import json
import os
from collections.abc import Generator
from pathlib import Path

import pytest


def pytest_addoption(pluginmanager: pytest.PytestPluginManager) -> None:
    # A test may run pytest itself, and that must not be taken for the suite.
    answer = os.environ.pop("LOCKSTEP_PYTEST_ANSWER", None)
    if answer is not None:
        name = os.environ.pop("LOCKSTEP_PYTEST_TEST", None)
        pluginmanager.register(Listing(answer) if name is None else OneTest(answer, name))


class Answering:
    def __init__(self, answer: str) -> None:
        self.answer = answer
        self.words: list[str] = []

    @pytest.hookimpl(hookwrapper=True)
    def pytest_cmdline_main(self, config: pytest.Config) -> Generator[None, None, None]:
        """Forks take the place of xdist's workers."""
        if hasattr(config.option, "numprocesses"):
            config.option.numprocesses = 0
        yield

    def pytest_unconfigure(self) -> None:
        with open(self.answer, "a", encoding="ascii") as file:
            file.write(json.dumps(self.words) + "\n")


class Listing(Answering):
    def pytest_collectreport(self, report: pytest.CollectReport) -> None:
        """A module that is skipped as a whole, or cannot be imported, is one test in pytest's report."""
        if not report.passed:
            self.words.append(report.nodeid)

    @pytest.hookimpl(tryfirst=True)
    def pytest_runtestloop(self, session: pytest.Session) -> bool:
        self.words += [item.nodeid for item in session.items]
        return True


class OneTest(Answering):
    def __init__(self, answer: str, name: str) -> None:
        super().__init__(answer)
        self.name = name

    @pytest.hookimpl(tryfirst=True)
    def pytest_make_collect_report(self, collector: pytest.Collector) -> pytest.CollectReport | None:
        """Other modules are not imported, as when pytest is given the test's name."""
        is_file = isinstance(collector, pytest.File) and Path(collector.nodeid).name != "__init__.py"
        if is_file and not f"{self.name}::".startswith(f"{collector.nodeid}::") and collector.nodeid:
            return pytest.CollectReport(collector.nodeid, "passed", None, [])
        return None

    @pytest.hookimpl(hookwrapper=True)
    def pytest_collection_modifyitems(self, items: list[pytest.Item]) -> Generator[None, None, None]:
        yield
        items[:] = [item for item in items if item.nodeid == self.name]

    def pytest_collectreport(self, report: pytest.CollectReport) -> None:
        if report.failed or report.skipped and report.nodeid == self.name:
            self.words.append(report.outcome)

    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        is_subtest = hasattr(report, "context")
        if report.failed or not is_subtest and (report.when == "call" or report.skipped):
            self.words.append(report.outcome)

    def pytest_sessionfinish(self, session: pytest.Session, exitstatus: int) -> None:
        if exitstatus == pytest.ExitCode.NO_TESTS_COLLECTED:
            session.exitstatus = pytest.ExitCode.OK
