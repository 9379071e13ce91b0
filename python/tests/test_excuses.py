"""Only the body of a test excuses a cluster's failure."""

import itertools

import pytest

EPISODE = """
computing = 'free'
seed = 1
member = [{ name = 'db', command = ['sh', '-c', 'sleep 5; exit 1'] }]
"""
CRASHES = ["set-up", "body", "copy", "workers copy", "clean-up"]
CALLS = ["may_fail", "remove", "status", "wait"]
PLACES = ["set-up", "body", "worker", "clean-up"]
TESTS = """
import multiprocessing, pytest, unittest

def in_worker(work):
    ours, theirs = multiprocessing.Pipe()
    worker = multiprocessing.get_context("fork").Process(target=lambda: theirs.send(work()))
    worker.start(), worker.join()
    assert worker.exitcode == 0
    return ours.recv()

class Case:
    def act(self, place):
        if self.crash == place:
            self.crashed.advance(10)
        if place == "body" and self.crash in ("copy", "workers copy"):
            def crash_a_copy():
                copy = self.crashed.fork()
                copy.advance(10)
                return copy.id
            self.crashed = self.farm.cluster(crash_a_copy() if self.crash == "copy" else in_worker(crash_a_copy))
        call = lambda: bool(getattr(self.crashed, self.call)())
        if self.place == place:
            call()
        if self.place == "worker" and place == "body":
            in_worker(call)

@pytest.mark.episode("e.toml", until=1)
class Plain(Case):
    @pytest.fixture(autouse=True)
    def around(self, cluster, lockstep_farm):
        self.crashed, self.farm = cluster, lockstep_farm
        self.act("set-up")
        yield
        self.act("clean-up")
    def test(self): self.act("body")

@pytest.mark.episode("e.toml", until=1)
class Unit(Case):
    @pytest.fixture(autouse=True)
    def before(self, cluster, lockstep_farm):
        self.crashed, self.farm = cluster, lockstep_farm
        self.act("set-up")
    def tearDown(self): self.act("clean-up")
    def test(self): self.act("body")

for number, (crash, call, place) in enumerate(CASES):
    for bases in [(Plain,), (Unit, unittest.TestCase)]:
        name = f"Test{bases[0].__name__}{number}"
        globals()[name] = type(name, bases, dict(crash=crash, call=call, place=place))
del bases
"""


def is_in_order(crash: str, call: str, place: str) -> bool:
    """A cluster cannot crash once it has been removed or has ended, and a copy is made only in the body."""
    phases = {"set-up": 0, "clean-up": 2}
    return phases.get(crash, 1) <= phases.get(place, 1) or (call in ("may_fail", "status") and "copy" not in crash)


def test_a_crash_in_any_place_passes_only_if_the_body_excuses_it(pytester: pytest.Pytester) -> None:
    cases = [case for case in itertools.product(CRASHES, CALLS, PLACES) if is_in_order(*case)]
    pytester.makefile(".toml", e=EPISODE)
    pytester.makepyfile(test_it=TESTS.replace("CASES", repr(cases)))
    lines = pytester.runpytest_subprocess("-rA", "--tb=line", "-vv").outlines
    for (number, (crash, call, place)), kind in itertools.product(enumerate(cases), ["Plain", "Unit"]):
        test = f"test_it.py::Test{kind}{number}::test"
        said = [
            line for line in lines if line.split()[1:2] == [test] and line.startswith(("PASSED", "FAILED", "ERROR"))
        ]
        # A clean-up answers for what it has broken itself.
        is_excused = call in ("may_fail", "remove") and (place in ("body", "worker") or place == crash == "clean-up")
        complaints = [line for line in said if not line.startswith("PASSED")]
        assert said and bool(complaints) != is_excused, (kind, crash, call, place, said)
        assert all("did not pass: db exited with 1" in line for line in complaints), complaints


COPIES = """
import pytest

pytestmark = pytest.mark.episode("e.toml", until=1)
FLUSH = ["dd", "if=/dev/zero", "of=/data", "count=1", "conv=fsync"]

@pytest.fixture
def slow(cluster):
    cluster.slow_disk("a", flush=0.5), cluster.slow_disk("b", flush=0.5)
    return cluster

def flush_in_a_copy(cluster, member):
    with cluster.fork() as copy: copy.exec(member, FLUSH)

def test_each_in_a_copy(slow): flush_in_a_copy(slow, "a"), flush_in_a_copy(slow, "b")

def test_in_a_copy_of_a_removed_copy(slow):
    copy = slow.fork()
    copy.exec("a", FLUSH), flush_in_a_copy(copy, "b"), copy.remove()

def test_bad_only_one(slow): flush_in_a_copy(slow, "a")

def test_bad_undone_in_a_copy(cluster):
    cluster.slow_disk("b", flush=0.5)
    copy = cluster.fork()
    copy.advance(1), copy.disk("b"), copy.exec("b", FLUSH), copy.remove()

def test_bad_copy_from_before(cluster):
    with cluster.fork() as copy:
        cluster.slow_disk("b", flush=0.5), copy.exec("b", FLUSH)
"""


def test_a_fault_must_act_in_its_cluster_or_in_one_later_copy(pytester: pytest.Pytester) -> None:
    members = ", ".join(f"{{ name = '{name}', command = ['sleep', '1d'] }}" for name in "ab")
    pytester.makefile(".toml", e=f"computing = 'free'\nseed = 1\nmember = [{members}]")
    pytester.makepyfile(COPIES)
    result = pytester.runpytest_subprocess()
    result.assert_outcomes(failed=3, passed=2)
    result.stdout.fnmatch_lines(['*member = "b"*did nothing*'] * 3 + ["FAILED *::test_bad*"] * 3)


POOLS = """
import concurrent.futures, multiprocessing, pytest

pytestmark = pytest.mark.episode("e.toml", until=1)

def in_a_copy(id, seconds, excuses=False):
    copy = FARM.cluster(id).fork()
    copy.advance(seconds)
    if excuses:
        copy.may_fail()

def end_it(id):
    FARM.cluster(id).exec("db", ["sh", "-c", "(sleep 0.005; kill -ABRT 2) > /dev/null 2>&1 &"])

@pytest.fixture(scope="module", params=["threads", "early processes", "late processes"])
def pool(request, lockstep_farm):
    global FARM
    FARM = lockstep_farm
    forking = concurrent.futures.ProcessPoolExecutor(2, multiprocessing.get_context("fork"))
    with concurrent.futures.ThreadPoolExecutor(2) if request.param == "threads" else forking as pool:
        if request.param == "early processes":
            pool.submit(int).result()
        yield pool

def test_sound(pool, cluster): pool.submit(in_a_copy, cluster.id, 1).result()
def test_bad_crash(pool, cluster): pool.submit(in_a_copy, cluster.id, 10).result()
def test_excused(pool, cluster): pool.submit(in_a_copy, cluster.id, 10, True).result()
def test_bad_last_command(pool, cluster): pool.submit(end_it, cluster.id).result()
def test_sound_after_those(pool, cluster): pool.submit(in_a_copy, cluster.id, 1).result()
"""


def test_what_a_pool_does_counts_for_the_test_that_is_running(pytester: pytest.Pytester) -> None:
    pytester.makefile(".toml", e=EPISODE)
    pytester.makepyfile(POOLS)
    result = pytester.runpytest_subprocess()
    result.assert_outcomes(failed=6, passed=9)
    result.stdout.fnmatch_lines(["*did not pass: db *"] * 6 + ["FAILED *::test_bad*"] * 6)
