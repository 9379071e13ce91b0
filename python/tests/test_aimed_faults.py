"""A test does not pass with an aimed fault of its own that has not acted."""

import pytest

EPISODE = """
[[member]]
name = "db"
count = 2
command = ["sleep", "999"]
roles.leader = { command = ["sh", "-c", "sleep 2; [ {index} = 1 ]"] }
"""

TESTS = """
import pytest

pytestmark = pytest.mark.episode("episode.toml")

def test_acts(cluster): cluster.advance(1), cluster.fault("freeze = 'leader'"), cluster.advance(3)
def test_has_hit_when_it_returns(cluster):
    cluster.advance(1)
    assert 3 <= cluster.fault("kill = 'leader'") == cluster.now < 4
    cluster.advance(1), cluster.restart("db1")
def test_has_no_target(cluster): cluster.advance(1), cluster.kill("db1"), cluster.fault("freeze = 'leader'")
def test_meets_no_request(cluster):
    cluster.advance(1), cluster.fault("disk = { member = 'leader', full = true }"), cluster.advance(9)
"""


def test_an_aimed_fault_that_has_yet_to_act_fails_its_test(pytester: pytest.Pytester) -> None:
    pytester.makefile(".toml", episode=EPISODE)
    pytester.makepyfile(TESTS)
    result = pytester.runpytest_subprocess()
    result.assert_outcomes(passed=2, failed=2)
    result.stdout.fnmatch_lines(["*`freeze = *no member that was up had the role*", '*`disk = { member = "db1"*'])
