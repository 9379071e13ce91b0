"""A cluster's failure must not pass for a test's success."""

import json

import pytest

BROKEN = {"assert_type": "always", "message": "one leader", "hit": True, "must_hit": True, "condition": False}
EPISODE = """
limit = '1m'
vars = { act = 'cat /line > /run/lockstep/assertions' }
[[member]]
name = 'm'
files = { '/line' = 'line.json' }
command = ['sh', '-c', 'sleep 2; echo next; {act}; sleep 1h']
"""
TESTS = """
import pytest
from lockstep import ClusterEnded

pytestmark = pytest.mark.episode("free.toml")

def test_unseen(cluster): cluster.advance(10)
def test_before(cluster): cluster.advance(1)
def test_report(cluster): assert cluster.wait().outcome == "fail"
def test_unseen_after_another_saw_it(cluster): cluster.advance(10)
def test_removed(cluster): cluster.advance(10), cluster.remove()

def test_unseen_after_an_earlier_copy_saw_it(cluster):
    with cluster.fork() as copy:
        copy.wait()
    cluster.advance(10)

@pytest.fixture
def settled(cluster):
    yield cluster
    cluster.advance(10)

def test_in_a_teardown(settled): pass

def test_report_of_a_copy(cluster):
    cluster.advance(10)
    with cluster.fork() as copy:
        assert copy.wait().outcome == "fail"

@pytest.mark.episode("judged.toml")
def test_unseen_behind_a_line(cluster): cluster.wait_for_log("next", step=10), cluster.now

@pytest.mark.episode("judged.toml")
def test_raised(cluster):
    with pytest.raises(ClusterEnded):
        cluster.advance(10)

@pytest.mark.episode("free.toml", vars={"act": "exit 7"})
def test_crash(cluster): cluster.advance(10)

@pytest.mark.episode("free.toml", vars={"act": "exit 8"})
def test_crash_in_a_report(cluster): cluster.wait()
"""


def test_a_broken_assertion_fails_a_test_and_a_crash_warns_unless_it_read_a_report(pytester: pytest.Pytester) -> None:
    pytester.makefile(".json", line=json.dumps({"antithesis_assert": BROKEN}))
    pytester.makefile(".toml", free=EPISODE, judged=EPISODE + "verdict = true")
    pytester.makepyfile(TESTS)
    result = pytester.runpytest_subprocess()
    result.assert_outcomes(failed=4, errors=1, passed=8, warnings=1)
    result.stdout.fnmatch_lines(["the cluster broke 'one leader'*", "*m exited with 7", *["FAILED *test_unseen*"] * 4])
