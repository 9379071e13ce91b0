"""What real runners print gives the same failed tests as their own reports."""

import json
import os
import subprocess
import sys
from collections import Counter
from pathlib import Path
from xml.etree import ElementTree

from lockstep.commands import program

GO = """
package store

import ("fmt"; "testing")

var round int

func TestGood(t *testing.T) { t.Log("fine") }
func TestSkipped(t *testing.T) { t.Skip("later") }
func TestPut(t *testing.T) { t.Error("lost a write"); fmt.Print("stopping...") }
func TestOnce(t *testing.T) { if round++; round == 1 { t.Fatal("two leaders") }; t.Log("healthy") }
func TestCluster(t *testing.T) {
    for _, name := range []string{"a", "b", "c"} {
        name := name
        t.Run(name, func(t *testing.T) { t.Parallel(); if name != "b" { t.Error("stale") } })
    }
    t.Run("d", func(t *testing.T) { t.Error("slow") })
    t.Error("no quorum")
}
"""
GO_ENDS = """
package store

import ("log"; "testing"; "time")

var _, _ = log.Fatal, time.Sleep

func TestFirst(t *testing.T) { t.Error("known") }
func TestLast(t *testing.T) { %s }
"""
PYTEST = """
import pytest

@pytest.fixture
def cluster():
    yield
    raise OSError("it would not stop")

def test_good(): pass
def test_restart(): assert False, "lost a write"
def test_twice(cluster): raise TimeoutError("no leader")

class TestKeys:
    @pytest.mark.parametrize("key", ["a - b", "c::d", "fine"])
    def test_get(self, key): assert key == "fine"
"""

Tests = Counter[tuple[str, str]]


def printed(folder: Path, *command: str) -> str:
    env = os.environ | {"GOTOOLCHAIN": "local", "CGO_ENABLED": "0", "PYTEST_DISABLE_PLUGIN_AUTOLOAD": "1"}
    done = subprocess.run(command, cwd=folder, env=env, stdout=subprocess.PIPE, text=True, check=False)
    assert done.returncode == 1, done.stdout
    return done.stdout


def failed_cases(junit: Path) -> Tests:
    cases = ElementTree.parse(junit).iter("testcase")
    failed = [case.attrib for case in cases for part in case if part.tag in ("failure", "error")]
    return Counter((it["classname"].removeprefix("e.m."), it["name"]) for it in failed if it["classname"] != "lockstep")


def read(folder: Path, output: str) -> tuple[Tests, list[dict[str, str]]]:
    """The failed cases and the causes of a member that prints this."""
    (folder / "said").write_text(output)
    (folder / "e.toml").write_text(
        "member = [{ name = 'm', verdict = true, files = { '/o' = 'said' }, command = ['sh', '-c', 'cat /o; false'] }]"
    )
    report = json.loads(printed(folder, program(), "run", "e.toml", "--junit", "e.xml", "--json"))
    return failed_cases(folder / "e.xml"), report["failures"]


def test_go(tmp_path: Path) -> None:
    (tmp_path / "go.mod").write_text("module kv\ngo 1.19\n")
    hangs, dies = GO_ENDS % "time.Sleep(time.Hour)", GO_ENDS % 'log.Fatal("bad page")'
    for package, source in {"client/store": GO, "server/store": GO, "hangs": hangs, "dies": dies}.items():
        (tmp_path / package).mkdir(parents=True)
        (tmp_path / package / "a_test.go").write_text(source)

    def go_test(*flags: str) -> str:
        # Only the package that never ends has a short time-out.
        runs = [["./client/...", "./server/...", "./dies"], ["-timeout=1s", "-run=Last", "./hangs"]]
        return "".join(printed(tmp_path, "go", "test", "-vet=off", "-count=2", *flags, *run) for run in runs)

    as_json = go_test("-json")
    events = [event for event in map(json.loads, as_json.splitlines()) if "Test" in event]
    begun, well = (
        Counter((event["Package"], event["Test"]) for event in events if event["Action"] in actions)
        for actions in (["run"], ["pass", "skip"])
    )
    # Without -v, nothing says which tests have begun.
    unnamed = Counter([("kv/hangs", "TestLast"), ("kv/dies", "TestLast")])
    for output, expected in [
        (as_json, begun - well),
        (go_test("-v"), begun - well),
        (go_test(), begun - well - unnamed),
    ]:
        cases, causes = read(tmp_path, output)
        assert cases == expected
        for package, words in [
            ("client/store", "TestPut: lost a write"),
            ("server/store", "TestPut: lost a write"),
            ("server/store", "TestOnce: two leaders"),
            ("server/store", "TestCluster: no quorum"),
            ("server/store", "TestCluster/d: slow"),
            ("hangs", "timed out"),
            ("dies", "bad page"),
        ]:
            assert any(it["suite"] == f"kv/{package}" and words in it["message"] for it in causes), (words, causes)
        assert len(causes) == 15, causes


def test_pytest(tmp_path: Path) -> None:
    for name in ["test_store.py", "test_web.py"]:
        (tmp_path / name).write_text(PYTEST)
    for flag in ["-q", "-v", "--tb=short", "--tb=no"]:
        cases, causes = read(tmp_path, printed(tmp_path, sys.executable, "-m", "pytest", flag, "--junitxml=own.xml"))
        own = Counter(f"{owner}.{name}" for owner, name in failed_cases(tmp_path / "own.xml").elements())
        assert Counter(f"{file.removesuffix('.py')}.{name}" for file, name in cases.elements()) == own
        assert len(causes) == own.total() == 10


SUBTESTS = """
import unittest

def test_both(subtests):
    for key in "ab":
        with subtests.test("get", key=key): assert False, "stale"
    assert False, "no quorum"

class TestOld(unittest.TestCase):
    def test_put(self):
        with self.subTest(key="a"): self.fail("lost")
"""


def test_pytests_subtests(tmp_path: Path) -> None:
    for name in ["test_a.py", "test_b.py"]:
        (tmp_path / name).write_text(SUBTESTS)
    for flag in ["-v", "--tb=no"]:
        cases, _ = read(tmp_path, printed(tmp_path, sys.executable, "-m", "pytest", flag, "--junitxml=own.xml"))
        own = Counter(f"{owner}.{name}" for owner, name in failed_cases(tmp_path / "own.xml").elements())
        assert Counter(f"{file.removesuffix('.py')}.{name.split()[0]}" for file, name in cases.elements()) == own
    (tmp_path / "e.toml").write_text(
        "member = [{ name = 'm', verdict = true, files = { '/own' = 'own.xml' }, results = ['/o'], "
        "command = ['sh', '-c', 'cp /own /o; false'] }]"
    )
    causes = json.loads(printed(tmp_path, program(), "run", "e.toml", "--json"))["failures"]
    assert {it["message"].split(": ")[-1] for it in causes} == {"stale", "no quorum", "lost"}
