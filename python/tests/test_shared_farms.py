"""A farm that has a cap for the team, or whose controller restarts."""

import os
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import httpx
import pytest

from lockstep import Farm

IDLE = "member = [{ name = 'm', command = ['sleep', '1d'] }]"


def test_more_boots_than_the_teams_cap_fail_no_test(
    lockstep_farm: Farm, pytester: pytest.Pytester, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("LOCKSTEP_SERVER", lockstep_farm.server)
    monkeypatch.setenv("LOCKSTEP_TOKEN", str(lockstep_farm.create_token("capped").token))
    lockstep_farm.set_share("capped", max_cores=3)
    pytester.makefile(".toml", e=IDLE)
    pytester.makepyfile("""
        import pytest

        marked = lambda seed: pytest.param(seed, marks=pytest.mark.episode("e.toml", seed=seed))

        @pytest.mark.parametrize("seed", [marked(nth % 4) for nth in range(8)])
        def test_in_turns(cluster, seed):
            with cluster.fork() as copy: copy.advance(1)

        @pytest.mark.episode("e.toml", setup=lambda _: 1 / 0)
        def test_whose_setup_raises(cluster): pass

        @pytest.mark.episode("e.toml")
        def test_no_boot_outlasts_its_last_test(cluster, lockstep_farm): assert len(lockstep_farm.clusters()) == 2
    """)
    pytester.runpytest_subprocess().assert_outcomes(passed=9, errors=1)


def test_calls_outlast_a_restart_of_the_controller(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    # An address of its own keeps the port free for the next start.
    address, token = f"127.81.{os.getpid() // 250 % 250}.{os.getpid() % 250 + 1}:7480", os.urandom(16).hex()
    (tmp_path / "e.toml").write_text(IDLE)
    with ExitStack() as nodes, Farm(f"http://{address}", token) as farm, ThreadPoolExecutor(5) as pool:
        env = farm._connection.env | {"XDG_STATE_HOME": str(tmp_path)}

        def node(*args: str) -> subprocess.Popen[bytes]:
            process = nodes.enter_context(
                subprocess.Popen(["lockstep", *args, "--data", args[0]], cwd=tmp_path, env=env)
            )
            nodes.callback(process.kill)
            return process

        controller, _ = node("controller", "--new-farm", time.strftime("%F"), "--listen", address), node("agent")
        ready = ["curl", "-sf", "--retry", "8", "--retry-connrefused", "--oauth2-bearer", token]
        subprocess.run([*ready, f"{farm.server}/v1/hosts?up=1"], check=True)
        first, second, third = (farm.start(tmp_path / "e.toml", until=1, keep=True) for _ in range(3))
        controller.kill()
        controller.wait()
        gaps, wait = threading.Semaphore(0), farm._connection._closed.wait

        def count(seconds: float) -> bool:
            gaps.release()
            return wait(seconds)

        monkeypatch.setattr(farm._connection._closed, "wait", count)
        fork, record, fault = pool.submit(first.fork, keep=True), pool.submit(first._record), pool.submit(first.heal)
        advance, removal = pool.submit(second.advance, 5), pool.submit(third.remove)
        assert all(gaps.acquire(timeout=60) for _ in range(10))
        node("controller", "--listen", address)
        assert (fork.result().now, record.result()["clock_ns"], fault.result()) == (1, 10**9, 1)
        assert (advance.result().clock_ns, removal.exception()) == (6 * 10**9, None)


def test_a_request_that_the_farm_does_not_have_is_sent_again(
    lockstep_farm: Farm, monkeypatch: pytest.MonkeyPatch
) -> None:
    http, lost, done = lockstep_farm._connection._http, threading.Event(), threading.Event()
    send = http.send

    def lose_one(request: httpx.Request, *, stream: bool = False, **_: object) -> httpx.Response:
        if request.url.path.endswith("/hosts") and not lost.is_set():
            lost.set()
            assert done.wait(120)
            raise httpx.ReadError("the test is over")
        return send(request, stream=stream)

    monkeypatch.setattr(http, "send", lose_one)
    monkeypatch.setattr("lockstep.controllers.WATCH_GAP_S", 0.1)
    assert lockstep_farm.hosts()
    done.set()
