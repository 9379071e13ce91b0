"""What ``History`` records is what the driver did."""

from pathlib import Path

import pytest

from lockstep import Farm
from lockstep_guest import _WORKLOADS, wait_for

EPISODE = """
guest_faults = true
[[member]]
name = 'm'
verdict = true
command = ['python3', '/driver.py']
files = { '/driver.py' = 'driver.py' }
env = { PYTHONPATH = '/run/lockstep' }
"""
DRIVER = """
import asyncio, enum, multiprocessing
from lockstep_guest import History, fault

h = History()
class Key(str, enum.Enum): A = "a"

async def give(value):
    await asyncio.sleep(1)
    return value

def write(): h.write("a", 1, lambda: None)

def in_child(method):
    child = multiprocessing.get_context(method).Process(target=write)
    child.start()
    child.join()

if __name__ == "__main__":
    STEPS
    h.check()
"""
BROKEN = "linearizable"


@pytest.mark.parametrize(
    ("steps", "reason"),
    [
        ("h.write(Key.A, 1, int); h.read_all(lambda: {'a': 1}); h.read_all(lambda: {b'a': 1})", None),
        ("asyncio.run(h.compare_and_set('a', 5, 6, lambda: give(False))); write(); h.read('a', lambda: 1)", None),
        ("asyncio.run(h.write('a', 1, lambda: give(0))); asyncio.run(h.read('a', lambda: give(None)))", BROKEN),
        ("h.write('a', 2**62, int); h.read('a', lambda: 2.0**62)", None),
        ("n = 1700000000123456800; h.write('a', n, int); h.read('a', lambda: float(n))", BROKEN),
        ("in_child('fork'); h.read_all(lambda: {'a': 1})", None),
        ("in_child('fork'); h.read_all(dict)", BROKEN),
        ("in_child('spawn'); h.read_all(dict)", BROKEN),
        ("in_child('forkserver'); h.read_all(dict)", BROKEN),
        ("import pickle; g = pickle.loads(pickle.dumps(h)); write(); g.read_all(dict)", BROKEN),
        ("import copy; g = copy.copy(h); in_child('fork'); g.read_all(dict)", BROKEN),
        (
            "fault(clock={'member': 'm', 'ahead': '1s', 'drift': None}, optional=None);write();h.read('a', lambda: 1)",
            None,
        ),
    ],
)
def test_a_driver_gets_the_verdict_of_what_it_did(
    lockstep_farm: Farm, tmp_path: Path, steps: str, reason: str | None
) -> None:
    (tmp_path / "e.toml").write_text(EPISODE)
    (tmp_path / "driver.py").write_text(DRIVER.replace("STEPS", steps))
    (report,) = lockstep_farm.run(tmp_path / "e.toml", out=tmp_path / "out").values()
    assert report.outcome == ("fail" if reason else "pass") and (reason or "") in (report.reason or ""), report.failures


def test_a_probe_that_never_ran_ends_no_wait() -> None:
    async def never() -> bool:
        return False

    pytest.raises(TypeError, wait_for, "a leader", never, ignoring=Exception)
    assert wait_for("a leader", iter([0, None, "a"]).__next__, within=float("inf"), every=0) == "a"


REFUSED = """
import contextlib
def refuse(): raise ConnectionRefusedError
async def refuse_later(): refuse()
def attempt(do):
    with contextlib.suppress(OSError):
        do()
h = History(failed_on=FAILED_ON)
"""
IDLE = "none of its operations completed"


@pytest.mark.parametrize(
    ("failed_on", "steps", "outcome", "reason"),
    [
        ("()", "pass", "incomplete", IDLE),
        ("()", "attempt(lambda: h.write('a', 1, refuse)); attempt(lambda: h.read('a', refuse))", "incomplete", IDLE),
        ("OSError", "attempt(lambda: h.write('a', 1, refuse))", "incomplete", IDLE),
        (
            "()",
            "h.check(); attempt(lambda: h.write('a', 1, refuse)); h.write('b', 1, int); h.read('b', lambda: 1)",
            "pass",
            "",
        ),
        ("KeyError", "attempt(lambda: h.write('a', 1, refuse)); h.read('a', lambda: 1)", "pass", ""),
        ("OSError", "attempt(lambda: h.write('a', 1, refuse)); h.read('a', lambda: 1)", "fail", BROKEN),
        (
            "OSError",
            "attempt(lambda: h.write('a', 1, refuse)); h.write('b', 1, int); h.read_all(lambda: {'b': 1})",
            "pass",
            "",
        ),
        (
            "OSError",
            "in_child('fork'); attempt(lambda: asyncio.run(h.compare_and_set('a', 1, 2, refuse_later)));"
            "h.read('a', lambda: 2)",
            "fail",
            BROKEN,
        ),
    ],
)
def test_only_an_operation_of_unknown_outcome_explains_a_read_and_one_must_complete(
    lockstep_farm: Farm, tmp_path: Path, failed_on: str, steps: str, outcome: str, reason: str
) -> None:
    (tmp_path / "e.toml").write_text(EPISODE)
    driver = DRIVER.replace("h = History()", REFUSED.replace("FAILED_ON", failed_on))
    (tmp_path / "driver.py").write_text(driver.replace("STEPS", steps))
    (report,) = lockstep_farm.run(tmp_path / "e.toml", out=tmp_path / "out").values()
    assert report.outcome == outcome and reason in (report.reason or ""), report.reason


def test_a_sets_history_grows_in_proportion_to_its_operations() -> None:
    workload = _WORKLOADS["set"]("items")
    read = sum(size for size in range(100_000) if workload.draw().f == "read")
    assert 1_000_000 < read < 5_000_000
