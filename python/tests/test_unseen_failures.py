"""A cluster's failure must not pass for a test's success."""

import json
import shutil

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
def test_report(cluster): assert (cluster.may_fail(), cluster.wait().outcome) == (None, "fail")
def test_unseen_though_it_read_the_report(cluster): assert cluster.wait().outcome == "fail"
def test_unseen_after_another_saw_it(cluster): cluster.advance(10)
def test_removed(cluster): cluster.advance(10), cluster.remove()

def test_unseen_after_an_earlier_copy_saw_it(cluster):
    with cluster.fork() as copy:
        copy.may_fail(), copy.wait()
    cluster.advance(10)

@pytest.fixture
def settled(cluster):
    yield cluster
    cluster.advance(10)

def test_in_a_teardown(settled): pass

@pytest.fixture
def finished(cluster):
    yield cluster
    cluster.wait()

def test_report_in_a_teardown(finished): pass

@pytest.fixture
def ended(cluster): cluster.wait()

def test_unseen_after_a_fixture_saw_it(ended): pass
def test_report_after_a_fixtures(ended, cluster): cluster.may_fail(), cluster.status()

def test_report_of_a_copy(cluster):
    cluster.may_fail()
    cluster.advance(10)
    with cluster.fork() as copy:
        assert copy.wait().outcome == "fail"

@pytest.mark.episode("judged.toml")
def test_unseen_behind_a_line(cluster): cluster.wait_for_log("next", step=10), cluster.now

@pytest.mark.episode("judged.toml")
def test_raised(cluster):
    cluster.may_fail()
    with pytest.raises(ClusterEnded):
        cluster.advance(10)

@pytest.mark.episode("free.toml", vars={"act": "exit 7"})
def test_crash(cluster): cluster.advance(10)

@pytest.mark.episode("free.toml", vars={"act": "exit 8"})
def test_crash_in_a_report(cluster): cluster.wait(), cluster.may_fail()

@pytest.mark.episode("free.toml", vars={"act": "exit 7"})
def test_crash_in_a_teardown(settled): pass

@pytest.mark.episode("lenient.toml", vars={"act": "exit 7"})
def test_crash_that_may_be(cluster): cluster.advance(10)

@pytest.mark.episode("missing.toml", vars={"act": "true"})
def test_missed_fault(cluster): cluster.advance(10)

@pytest.mark.episode("two.toml")
def test_unseen_after_a_copy_saw_an_earlier_crash(cluster):
    cluster.advance(1)
    with cluster.fork() as copy:
        copy.may_fail(), copy.wait()
    cluster.advance(10)

@pytest.mark.episode("two.toml", vars={"act": "exit 9"})
def test_second_crash(cluster):
    cluster.advance(1), cluster.may_fail()
    with cluster.fork() as copy:
        copy.advance(10)

@pytest.mark.episode("two.toml", vars={"act": "true"})
def test_same_crash_again(cluster):
    cluster.advance(1), cluster.may_fail()
    with cluster.fork() as copy:
        copy.restart("n")
        copy.advance(1)

@pytest.mark.episode("two.toml")
def test_report_of_a_copy_of_a_copy(cluster):
    cluster.may_fail()
    cluster.advance(10)
    with cluster.fork() as copy, copy.fork() as further:
        further.wait()

@pytest.mark.episode("judged.toml")
def test_unseen_behind_an_expected_error(cluster):
    with pytest.raises(KeyError), cluster.hold():
        cluster.wait_for_log("next", step=10)
        raise KeyError

@pytest.mark.episode("free.toml", vars={"act": "echo lockstep_history > /run/lockstep/assertions"})
def test_unchecked(cluster): cluster.wait_for_log("next", step=10)

@pytest.mark.episode("judged.toml", vars={"act": "true"})
def test_timeout(cluster): cluster.wait_for_log("next", within=100, step=100)
"""
UNENDED = """
import pytest

def writing(file, act):
    return pytest.mark.episode(file, vars={"act": act.replace("HALF", "head -c40 /line")})

@writing("free.toml", "HALF > /run/lockstep/assertions")
def test_unended_by_a_dead_writer(cluster): cluster.advance(2.5)

@writing("free.toml", "(HALF; sleep 1h) | cat > /run/lockstep/assertions")
def test_unended_by_a_stalled_writer(cluster): cluster.advance(10)

@writing("judged.toml", "HALF > /run/lockstep/assertions")
def test_unended_before_the_limit(cluster): cluster.wait_for_log("next", within=100, step=100)

@writing("free.toml", "(HALF; sleep 1h) | cat > /run/lockstep/assertions")
def test_still_being_written(cluster): cluster.advance(2.5)

@writing("free.toml", "HALF > /run/lockstep/assertions")
def test_report(cluster): assert cluster.wait().outcome != "pass"; cluster.may_fail()

@writing("free.toml", "(printf %4096s heal=true; sleep 1h) | dd bs=4096 iflag=fullblock of=/run/lockstep/fault")
def test_fault(cluster): cluster.advance(10)
"""
LOSSES = """
import itertools, os, time, pytest
from lockstep import ClusterEnded, Farm, LockstepError

pytestmark = pytest.mark.episode("two.toml", spread=2, until=1)

def lose_host(farm, cluster, member):
    cluster.advance(10)
    name = cluster.status().members[member].host
    os.kill(next(host.pid for host in farm.hosts() if host.name == name), 9)
    while any(each.state != "failed" for each in farm.clusters()) or any(it.state != "up" for it in farm.hosts()):
        time.sleep(0.05)

def test_lost_host(cluster, lockstep_farm): lose_host(lockstep_farm, cluster, "m")

def test_logs_tell_of_the_loss(cluster, lockstep_farm):
    cluster.may_fail()
    lose_host(lockstep_farm, cluster, "n")
    lines = cluster.logs()
    assert next(lines).text == "next"
    pytest.raises(ClusterEnded, next, lines)

def test_logs_that_break_go_on(cluster, lockstep_farm, monkeypatch):
    cluster.may_fail()
    lose_host(lockstep_farm, cluster, "n")
    whole = cluster._connection.lines
    def broken(count):
        yield from itertools.islice(whole(cluster._path + "/logs"), count)
        raise LockstepError("cut", "unavailable")
    tries = [broken(0), broken(0), broken(1), whole(cluster._path + "/logs")]
    monkeypatch.setattr(cluster._connection, "lines", lambda *_, **__: tries.pop(0))
    assert pytest.raises(LockstepError, list, cluster.logs()).type is LockstepError
    lines = cluster.logs()
    assert next(lines).text == "next"
    pytest.raises(ClusterEnded, next, lines)

def test_removed_by_others(cluster, lockstep_farm):
    with Farm(lockstep_farm.server, lockstep_farm.token) as other:
        for each in other.clusters():
            other.cluster(each.id).remove()

def test_its_source_boots_again(cluster):
    cluster.may_fail()
    assert (cluster.now, cluster.wait().reason) == (1, 'n exited with 1')
"""


@pytest.fixture(autouse=True)
def episodes(pytester: pytest.Pytester) -> None:
    pytester.makefile(".json", line=json.dumps({"antithesis_assert": BROKEN}))
    crashing = "[[member]]\nname = 'n'\ncommand = ['false']"
    pytester.makefile(".toml", free=EPISODE, judged=EPISODE + "verdict = true", two=EPISODE + crashing)
    missing = "[[fault]]\nat = '1s'\nsignal = { member = 'm', process = 'misspelt', signal = 'KILL' }"
    pytester.makefile(".toml", lenient=EPISODE + "may_crash = true", missing=EPISODE + missing)


def test_what_would_fail_a_run_fails_a_test_unless_its_body_says_that_it_may(pytester: pytest.Pytester) -> None:
    pytester.makepyfile(TESTS)
    result = pytester.runpytest_subprocess()
    result.assert_outcomes(failed=14, errors=3, passed=12, warnings=0)
    result.stdout.fnmatch_lines(["*did not pass: m exited with 9*", "*did not pass: n exited with 1*"])
    result.stdout.fnmatch_lines(
        ["the cluster broke 'one leader'*", "*did not pass: m exited with 7*", *["FAILED *test_unseen*"] * 8]
    )
    result.stdout.fnmatch_lines(["the cluster could not be checked: *history*", "*at the limit*", "FAILED *unchecked*"])
    result.stdout.fnmatch_lines(
        ["FAILED *::test_crash*", "FAILED *test_missed_fault*", "ERROR *test_crash_in_a_teardown*"]
    )


def test_a_check_or_a_fault_that_never_ended_fails_a_test(pytester: pytest.Pytester) -> None:
    episode = "guest_faults = true\ncomputing = 'free'" + EPISODE
    pytester.makefile(".toml", free=episode, judged=episode + "verdict = true")
    pytester.makepyfile(UNENDED)
    result = pytester.runpytest_subprocess()
    result.assert_outcomes(failed=4, passed=2, warnings=0)
    unchecked = ["the cluster could not be checked: an assertion of m *never ended*"] * 3
    result.stdout.fnmatch_lines([*unchecked, "*a fault that m began to write*", *["FAILED *test_unended*"] * 3])


def test_a_fork_that_is_lost_fails_its_own_test_and_no_later_one(
    pytester: pytest.Pytester, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.delenv("LOCKSTEP_SERVER", raising=False)
    pytester.makepyfile(LOSSES)
    result = pytester.runpytest_subprocess("--lockstep-hosts=2", timeout=240)
    result.assert_outcomes(failed=2, passed=3)
    unchecked = ["the cluster could not be checked: *"] * 2
    result.stdout.fnmatch_lines([*unchecked, "FAILED *test_lost_host*", "FAILED *test_removed_by_others*"])


OTHER_ENDS = """
import pytest

pytestmark = pytest.mark.episode("free.toml", vars={"act": "exit 7"})

def test_bad_copy(cluster):
    with cluster.fork() as copy: copy.advance(10)

@pytest.mark.episode("free.toml")
def test_bad_copy_of_a_copy_that_stays(cluster): cluster.fork().fork().advance(10)

def test_bad_start(lockstep_farm):
    with lockstep_farm.start("free.toml", until=10): pass

def test_copy_that_reports(cluster):
    with cluster.fork() as copy: copy.wait(), copy.may_fail()

def test_copy_that_is_removed(cluster):
    with cluster.fork() as copy: copy.advance(10), copy.remove()

def test_copy_whose_source_reports(cluster):
    cluster.advance(10)
    with cluster.fork() as copy: copy.advance(1)
    cluster.wait(), cluster.may_fail()

def test_bad_skip(cluster): cluster.advance(10), pytest.skip()
def test_bad_xfail(cluster): cluster.advance(10), pytest.xfail()

@pytest.mark.xfail(raises=KeyError, strict=True)
def test_bad_other_error(cluster): cluster.advance(10), {}[0]

def test_skip(cluster): pytest.skip()

@pytest.mark.xfail(strict=True)
def test_crash_that_is_expected(cluster): cluster.advance(10)
"""


def test_every_cluster_of_a_test_is_judged_however_the_test_ends(pytester: pytest.Pytester) -> None:
    pytester.makepyfile(OTHER_ENDS)
    result = pytester.runpytest_subprocess()
    result.assert_outcomes(failed=3, errors=3, passed=3, skipped=2, xfailed=3, warnings=0)
    result.stdout.fnmatch_lines(["FAILED *::test_bad*"] * 3 + ["ERROR *::test_bad*"] * 3)


def test_a_linked_episode_has_the_files_beside_its_link(pytester: pytest.Pytester) -> None:
    sound = pytester.mkdir("sound")
    (sound / "line.json").write_text("")
    (sound / "free.toml").write_text(EPISODE)
    (pytester.path / "linked.toml").symlink_to("sound/free.toml")
    pytester.makepyfile("import pytest\n@pytest.mark.episode('linked.toml')\ndef test_it(cluster): cluster.advance(10)")
    pytester.runpytest_subprocess().stdout.fnmatch_lines(["the cluster broke 'one leader'*"])


LAST_MOMENTS = """
import pytest

@pytest.mark.episode("free.toml")
def test_bad_last_command(cluster):
    cluster.advance(1)
    cluster.exec("m", ["sh", "-c", "(sleep 0.005; kill -9 2) > /dev/null 2>&1 &"])

@pytest.mark.parametrize("tries", [3, 99], ids=["sound", "bad"])
def test_loop(lockstep_farm, tries):
    with lockstep_farm.start("c.yaml", images="images", vars={"TRIES": tries}) as cluster: cluster.advance(30)
"""


def write_service(pytester: pytest.Pytester, script: str) -> None:
    programs = pytester.path / "images/box/bin"
    programs.mkdir(parents=True)
    for name in ["sh", "sleep", "wc"]:
        shutil.copy("/bin/busybox", programs / name)
    service = {"image": "box", "restart": "always", "command": ["sh", "-c", script]}
    pytester.makefile(".yaml", c=json.dumps({"services": {"db": service}}))


def test_a_recovery_that_outlasts_the_default_duration_fails_nothing(pytester: pytest.Pytester) -> None:
    setup = json.dumps({"antithesis_setup": {"status": "complete"}})
    write_service(
        pytester, f"echo '{setup}' > /run/lockstep/assertions; [ -e /x ] && sleep 1d; : > /x; sleep 80; exit 1"
    )
    pytester.makepyfile(
        "import pytest\n@pytest.mark.episode('c.yaml', images='images')\ndef test_it(cluster): cluster.advance(83)"
    )
    pytester.runpytest_subprocess().assert_outcomes(passed=1)


def test_a_cluster_runs_on_until_its_last_moments_have_shown(pytester: pytest.Pytester) -> None:
    write_service(pytester, "echo >> /tries; [ $$(wc -l < /tries) = ${TRIES} ] && sleep 1d")
    pytester.makepyfile(LAST_MOMENTS)
    result = pytester.runpytest_subprocess()
    result.assert_outcomes(failed=2, passed=1)
    result.stdout.fnmatch_lines(["*did not pass: m exited with 137*", "*did not pass: db keeps exiting*"])


def test_a_crash_loop_counts_unless_it_has_ended_in_the_body(pytester: pytest.Pytester) -> None:
    write_service(pytester, "[ ! -e /lock ] && echo data > /data && sleep 1d")
    pytester.makepyfile("""
        import pytest
        pytestmark = pytest.mark.episode("c.yaml", images="images", until=1)

        @pytest.mark.parametrize("disk", ["broken", "mended"])
        @pytest.mark.parametrize("path", ["/lock", "/other"])
        def test_it(cluster, path, disk):
            cluster.exec("db", ["sh", "-c", f": > {path}"])
            cluster.disk("db", fail=1.0)
            cluster.relaunch("db")
            cluster.advance(5)
            if disk == "mended":
                cluster.disk("db")
                cluster.advance(10)
    """)
    result = pytester.runpytest_subprocess("-rp")
    result.assert_outcomes(failed=3, passed=1)
    result.stdout.fnmatch_lines(["*did not pass: db keeps exiting*"] * 3 + ["PASSED*/other-mended*"])


def test_a_crash_loop_counts_though_a_fixture_holds_the_cluster_and_removes_it(pytester: pytest.Pytester) -> None:
    write_service(pytester, "exit 1")
    pytester.makepyfile("""
        import pytest

        @pytest.fixture
        def held(cluster):
            with cluster.hold():
                yield
            cluster.remove()

        @pytest.mark.episode("c.yaml", images="images", until=1)
        def test_it(held): pass
    """)
    result = pytester.runpytest_subprocess()
    result.assert_outcomes(failed=1)
    result.stdout.fnmatch_lines(["*did not pass: db keeps exiting*"])


def test_a_fixture_may_break_a_cluster_that_has_recovered_and_remove_it(pytester: pytest.Pytester) -> None:
    write_service(pytester, "[ -e /x ] && [ ! -e /stop ] && sleep 1d; : > /x; exit 1")
    pytester.makepyfile("""
        import pytest

        @pytest.fixture
        def held(cluster):
            with cluster.hold():
                yield
            cluster.exec("db", ["sh", "-c", ": > /stop"])
            cluster.relaunch("db")
            cluster.advance(2)
            cluster.remove()

        @pytest.mark.episode("c.yaml", images="images", until=1)
        def test_it(held): pass
    """)
    pytester.runpytest_subprocess().assert_outcomes(passed=1)


def test_no_later_fault_and_no_teardown_counts_against_a_service_that_has_restarted(pytester: pytest.Pytester) -> None:
    write_service(pytester, "[ -e /x ] && [ ! -e /stop ] && sleep 1d; : > /x; exit 1")
    later = "fault = [{ at = '29s', signal = { member = 'db', process = 'absent', signal = 'KILL' } }]"
    pytester.makefile(".toml", e=f"compose = 'c.yaml'\nfork_at = '0s'\n{later}")
    pytester.makepyfile("""
        import pytest
        pytestmark = pytest.mark.episode("e.toml", images="images", until=1)

        @pytest.fixture(params=["removed", "left"])
        def held(request, cluster):
            with cluster.hold():
                yield
                cluster.exec("db", ["sh", "-c", ": > /stop"])
                cluster.relaunch("db")
                cluster.advance(1)
            if request.param == "removed": cluster.remove()

        def test_later_fault(cluster): cluster.advance(5)
        def test_teardown(held): pass
    """)
    pytester.runpytest_subprocess().assert_outcomes(passed=3)


def test_a_slow_loop_counts_from_its_third_error_even_under_a_fault(pytester: pytest.Pytester) -> None:
    write_service(pytester, "sleep 110; exit 1")
    pytester.makefile(".toml", e="compose = 'c.yaml'\nduration = '30m'")
    pytester.makepyfile("""
        import pytest

        @pytest.mark.episode("e.toml", images="images", until=5)
        @pytest.mark.parametrize("seconds", [250, 360, 470])
        def test_it(cluster, seconds):
            cluster.throttle("db", by=2)
            cluster.advance(seconds - 5)
    """)
    result = pytester.runpytest_subprocess()
    result.assert_outcomes(passed=1, failed=2)
    result.stdout.fnmatch_lines(["*did not pass: db keeps exiting*", "FAILED*360*", "FAILED*470*"])


def test_errors_count_though_a_fault_came_in_each_run(pytester: pytest.Pytester) -> None:
    write_service(pytester, "sleep 12; [ $(cut -d. -f1 /proc/uptime) -gt 60 ] && sleep 1d; exit 3")
    pytester.makepyfile("""
        import pytest

        @pytest.mark.episode("c.yaml", images="images", until=1)
        @pytest.mark.parametrize("seconds", [1, 60])
        def test_it(cluster, seconds):
            for round in range(5):
                cluster.throttle("db", by=2 + round)
                cluster.advance(10)
            cluster.advance(seconds)
    """)
    result = pytester.runpytest_subprocess()
    result.assert_outcomes(passed=1, failed=1)
    result.stdout.fnmatch_lines(["*did not pass: db keeps exiting*", "FAILED*test_it?1?*"])


def test_a_signal_to_a_verdict_member_must_be_expected(pytester: pytest.Pytester) -> None:
    pytester.makefile(".toml", e="member = [{name = 'm', verdict = true, command = ['sh', '-c', 'sleep 9; true']}]")
    pytester.makepyfile("""
        import lockstep, pytest

        @pytest.mark.episode("e.toml", until=1)
        def test_it(cluster):
            with pytest.raises(lockstep.LockstepError, match="expected = true"): cluster.signal("m", "sleep", "KILL")
            cluster.signal("m", "sleep", "KILL", expected=True)
            assert cluster.wait().outcome == "pass"
    """)
    pytester.runpytest_subprocess().assert_outcomes(passed=1)


def test_a_testcase_that_skips_itself_hides_no_crash(pytester: pytest.Pytester) -> None:
    pytester.makefile(".toml", e="member = [{name = 'm', command = ['sh', '-c', 'sleep 2; false']}]")
    pytester.makepyfile("""
        import pytest, unittest

        @pytest.mark.episode("e.toml")
        class TestIt(unittest.TestCase):
            @pytest.fixture(autouse=True)
            def run_it(self, cluster): cluster.advance(5)
            def test_skips(self): self.skipTest("why not")
            @unittest.expectedFailure
            def test_expects_another(self): self.fail()
            def test_plain(self): pass
    """)
    pytester.runpytest_subprocess().assert_outcomes(skipped=1, xfailed=1, failed=1, errors=2)


LAZY = """
import pytest

@pytest.fixture(scope="module")
def shared(lockstep_farm):
    with lockstep_farm.start("free.toml", until=10) as cluster: yield cluster

@pytest.mark.parametrize("nth", range(2))
def test_bad(request, nth):
    with request.getfixturevalue("lockstep_farm").start("free.toml") as cluster: cluster.advance(10)

def test_of_a_wider_scope(request): request.getfixturevalue("shared")

@pytest.mark.parametrize("optional", [True, False], ids=["sound", "bad"])
def test_idle_faults(lockstep_farm, optional):
    with lockstep_farm.start("free.toml", vars={"act": "true"}, until=5) as cluster:
        cluster.slow_disk("m", flush=1, optional=optional)
"""


def test_a_farm_that_a_test_asks_for_late_is_watched_and_an_optional_fault_need_not_act(
    pytester: pytest.Pytester,
) -> None:
    pytester.makepyfile(LAZY)
    result = pytester.runpytest_subprocess()
    result.assert_outcomes(failed=3, passed=2)
    result.stdout.fnmatch_lines(["FAILED *::*bad*"] * 3)


OWN_FARMS = """
import pytest
from lockstep import Farm

@pytest.fixture
def lockstep_farm():
    with Farm.local(1) as farm: yield farm

def test_sound(lockstep_farm): lockstep_farm.start("free.toml", vars={"act": "true"}).advance(10)

def test_bad(lockstep_farm): lockstep_farm.start("free.toml").advance(10)
"""


def test_a_farm_of_one_test_is_judged_before_it_closes(pytester: pytest.Pytester) -> None:
    pytester.makepyfile(OWN_FARMS)
    pytester.runpytest_subprocess().assert_outcomes(failed=1, passed=1)


SOUND_ENDS = """
import pytest

def slow_down(cluster): cluster.disk("m", read=1)

@pytest.mark.episode("slow.toml")
def test_of_the_file(cluster): cluster.advance(1.5)

@pytest.mark.episode("free.toml", until=1, setup=slow_down)
def test_of_the_setup(cluster): pass

@pytest.mark.episode("free.toml", until=1)
def test_bad_own(cluster): slow_down(cluster)

@pytest.fixture
def held(cluster):
    with cluster.hold():
        yield cluster
        assert cluster.status().state == "running"

@pytest.mark.episode("long.toml", until=1, vars={"act": "true"})
def test_held(held): held.exec("m", ["true"])
"""


def test_the_check_spares_faults_that_others_have_in_force_and_a_fixtures_hold(pytester: pytest.Pytester) -> None:
    slow = EPISODE + "[[fault]]\nat = '1s'\ndisk = { member = 'm', flush = '1s' }"
    pytester.makefile(".toml", slow=slow, long=EPISODE.replace("'1m'", "'50m'"))
    pytester.makepyfile(SOUND_ENDS)
    result = pytester.runpytest_subprocess()
    result.assert_outcomes(failed=1, passed=3)
    result.stdout.fnmatch_lines(["FAILED *::test_bad_own*"])


CLEAN_UPS = """
import pytest, unittest

pytestmark = pytest.mark.episode("e.toml")

@pytest.fixture
def tidy(cluster):
    yield cluster
    cluster.advance(5), cluster.remove()

def test_bad_skip(tidy): tidy.advance(5), pytest.skip()
def test_skip(tidy): pytest.skip()

@pytest.mark.xfail(raises=KeyError)
def test_bad_other_error(tidy): tidy.advance(5), {}[0]

class TestCleanUp(unittest.TestCase):
    @pytest.fixture(autouse=True)
    def take(self, cluster): self.cluster = cluster
    def setUp(self): self.addCleanup(self.cluster.remove)
    def test_bad(self): self.cluster.advance(5)
    def test_own_removal(self): self.cluster.advance(5), self.cluster.remove()

class TestTearDown(unittest.TestCase):
    @pytest.fixture(autouse=True)
    def take(self, cluster): self.cluster = cluster
    def tearDown(self): self.cluster.advance(5), self.cluster.remove()
    def test_bad(self): self.cluster.advance(5)
    def test_sound(self): pass
"""


def test_a_clean_ups_removal_excuses_only_what_came_after_the_body(pytester: pytest.Pytester) -> None:
    member = "{name = 'm', command = ['sh', '-c', 'sleep 2; false']}"
    pytester.makefile(".toml", e=f"computing = 'free'\nmember = [{member}]")
    pytester.makepyfile(CLEAN_UPS)
    result = pytester.runpytest_subprocess()
    result.assert_outcomes(failed=2, errors=2, passed=2, skipped=2, xfailed=1)
    result.stdout.fnmatch_lines(["FAILED *::test_bad*"] * 2 + ["ERROR *::test_bad*"] * 2)


WORKERS = """
import multiprocessing, pytest

CONTEXT = multiprocessing.get_context("fork")

@pytest.mark.episode("e.toml")
def test_bad(cluster):
    worker = CONTEXT.Process(target=cluster.advance, args=[5])
    worker.start(), worker.join()
    assert worker.exitcode == 1

@pytest.fixture
def ask(lockstep_farm):
    ours, theirs = CONTEXT.Pipe()
    def work():
        cluster = lockstep_farm.start(theirs.recv())
        cluster.may_fail(), theirs.send(cluster.wait().outcome)
    worker = CONTEXT.Process(target=work)
    worker.start(), theirs.close()
    yield lambda episode: ours.send(episode) or ours.recv()
    worker.join()

def test_sound(ask): assert ask("e.toml") == "fail"
"""


def test_a_forked_workers_report_neither_excuses_nor_blames(pytester: pytest.Pytester) -> None:
    member = "{name = 'm', verdict = true, command = ['sh', '-c', 'sleep 2; false']}"
    pytester.makefile(".toml", e=f"computing = 'free'\nseed = 1\ndate = '2030-01-01T00:00:00Z'\nmember = [{member}]")
    pytester.makepyfile(WORKERS)
    result = pytester.runpytest_subprocess()
    result.assert_outcomes(failed=1, passed=1)
    result.stdout.fnmatch_lines(["*did not pass: m exited with 1*", "FAILED *::test_bad*"])


TEAR_DOWNS = """
import asyncio, pytest, unittest

@pytest.mark.episode("e.toml")
class Base:
    @pytest.fixture(autouse=True)
    def take(self, cluster): self.cluster = cluster

class TestAwaited(unittest.TestCase):
    def _callTearDown(self): asyncio.run(self.tearDown())
    async def tearDown(self): self.fail("a write was lost")
    def test_bad(self): pass

class TestAsync(Base, unittest.IsolatedAsyncioTestCase):
    async def asyncTearDown(self): self.cluster.remove()
    async def test_bad(self): self.cluster.advance(5)

class TestClock(Base, unittest.TestCase):
    def tearDown(self):
        assert self.cluster.now == self.end
        self.cluster.remove()
    @pytest.mark.episode("loop.toml", images="images", until=5)
    def test_bad(self): self.end = self.cluster.now
    @pytest.mark.episode("declared.toml", images="images", until=5)
    def test_sound(self): self.end = self.cluster.now
"""


def test_a_tear_down_runs_as_written_on_the_cluster_that_the_body_left(pytester: pytest.Pytester) -> None:
    member = "{name = 'm', command = ['sh', '-c', 'sleep 2; false']}"
    fixed = "computing = 'free'\nseed = 1\ndate = '2030-01-01T00:00:00Z'\n"
    pytester.makefile(".toml", e=f"{fixed}member = [{member}]", loop=f"{fixed}compose = 'c.yaml'")
    pytester.makefile(".toml", declared=f"{fixed}compose = 'c.yaml'\nservice.db.may_crash = true")
    write_service(pytester, "exit 1")
    pytester.makepyfile(TEAR_DOWNS)
    result = pytester.runpytest_subprocess()
    result.assert_outcomes(failed=3, passed=1)
    findings = ["E*a write was lost", "*did not pass: m exited with 1*", "*did not pass: db keeps exiting*"]
    result.stdout.fnmatch_lines([*findings, *["FAILED *::test_bad*"] * 3])


def test_the_plugin_keeps_no_test_case_alive(pytester: pytest.Pytester) -> None:
    pytester.makepyfile("""
        import gc, unittest, weakref
        gc.disable()
        ended = weakref.WeakSet()
        class TestIt(unittest.TestCase):
            def test_one(self): ended.add(self)
            def test_two(self): assert not ended
    """)
    pytester.runpytest_subprocess().assert_outcomes(passed=2)
