"""The commands that the client runs: their ends, their notices and their environment."""

import os
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from lockstep import Farm, LockstepError, LogTimeout, Status
from lockstep.commands import program


@pytest.fixture(autouse=True)
def in_own_folder(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)


def episode(script: str, name: str = "e.toml", keys: str = "") -> str:
    Path(name).parent.mkdir(exist_ok=True)
    Path(name).write_text(f"{keys}\nmember = [{{ name = 'm', verdict = true, command = ['sh', '-c', '{script}'] }}]")
    return name


def slow(name: str = "e.toml") -> str:
    return episode("echo so far; sleep 50m", name, "warp = 'off'")


def until(probe: Callable[[], object]) -> None:
    deadline = time.monotonic() + 120
    while not probe():
        assert time.monotonic() < deadline
        time.sleep(0.05)


@pytest.mark.parametrize("end", ["kill -9 $$", "exit 101", "exit 137"])
def test_a_command_that_dies_after_a_pass_raises(
    lockstep_farm: Farm, monkeypatch: pytest.MonkeyPatch, end: str
) -> None:
    Path("dying").write_text(f'#!/bin/sh\n{program()} "$@"\n{end}\n')
    Path("dying").chmod(0o755)
    monkeypatch.setenv("LOCKSTEP_BINARY", "./dying")
    with pytest.raises(LockstepError, match="killed by signal 9|exited with 1"):
        lockstep_farm.run(episode("true"), out="out")


def test_what_a_suite_skips_is_a_warning(lockstep_farm: Farm) -> None:
    episode("true", "suite/good.toml")
    Path("suite/common").symlink_to(".")
    with pytest.warns(RuntimeWarning, match="suite/common"):
        lockstep_farm.run("suite", out="out")


def test_a_compose_file_gets_the_calls_variables_and_images(
    lockstep_farm: Farm, monkeypatch: pytest.MonkeyPatch
) -> None:
    Path("images/box/bin").mkdir(parents=True)
    shutil.copy("/bin/busybox", "images/box/bin/test")
    Path("c.yaml").write_text('services: {app: {image: box, command: [/bin/test, "${KIND:-sound}", "=", sound]}}')
    assert [it.outcome for it in lockstep_farm.run("c.yaml", out="out", images="images").values()] == ["incomplete"]
    for kind, outcome in [("sound", "pass"), ("broken", "fail")]:
        monkeypatch.setenv("KIND", kind)
        reports = lockstep_farm.run("c.yaml", out="out", images="images", verdict=["app"])
        assert [it.outcome for it in reports.values()] == [outcome]


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGKILL])
def test_a_run_whose_caller_leaves_cancels_its_batch_and_saves_its_results(lockstep_farm: Farm, number: int) -> None:
    script = """if True:
        import lockstep, signal, sys
        signal.signal(signal.SIGINT, signal.default_int_handler)
        lockstep.Farm().run(*sys.argv[1:], out="out")
    """

    def running() -> list[Status]:
        return [it for it in lockstep_farm.clusters() if (it.name, it.state) == ("left", "running")]

    command = [sys.executable, "-c", script, episode("true"), slow("left.toml")]
    with subprocess.Popen(command, env=lockstep_farm._connection.env) as caller:
        try:
            until(Path("out/e/report.json").exists)
            until(lambda: [line for it in running() for line in lockstep_farm.cluster(it.id).logs()])
        finally:
            caller.send_signal(number)
    until(Path("out/left/report.json").exists)
    assert (Path("out/left/m.stdout").read_text(), running()) == ("so far\n", [])


def test_a_start_that_another_caller_stops_short_raises(lockstep_farm: Farm) -> None:
    with ThreadPoolExecutor() as pool:
        start = pool.submit(lockstep_farm.start, slow("stopped.toml"), until=2000, fresh=True)
        until(
            lambda: [
                lockstep_farm.cluster(it.id).pause()
                for it in lockstep_farm.clusters()
                if (it.name, it.state) == ("stopped", "running")
            ]
        )
        pytest.raises(LockstepError, start.result).match("on its way to 2000")


def test_a_time_that_has_passed_cannot_be_advanced_to(lockstep_farm: Farm) -> None:
    with lockstep_farm.start(episode("sleep 600"), until=145) as cluster:
        assert cluster.advance_to(145).clock_ns == 145 * 10**9
        pytest.raises(LockstepError, cluster.advance_to, 5).match("past 5")


def test_a_saved_clusters_old_lines_end_no_wait(lockstep_farm: Farm) -> None:
    with lockstep_farm.start(episode("echo old; sleep 15; echo new; sleep 600"), until=10) as source:
        source.save("saved")
    with lockstep_farm.start("saved", until=20) as copy:
        assert copy.wait_for_log("old|new").text == "new"
        pytest.raises(LogTimeout, copy.wait_for_log, "old", within=1)


def test_long_lines_and_rare_letters_stay_whole(lockstep_farm: Farm) -> None:
    script = 'echo data > /tmp/😀; printf "€%.0s" $(seq 50000); echo; sleep 600'
    with lockstep_farm.start(episode(script), until=100) as cluster:
        assert [line.text == "€" * 50000 for line in cluster.logs()] == [True]
        cluster.corrupt("m", "/tmp/😀", bits=1)


def test_a_share_keeps_what_is_not_given(lockstep_farm: Farm) -> None:
    lockstep_farm.set_share("kept", max_cores=2)
    shares = [lockstep_farm.set_share("kept", weight=3), lockstep_farm.set_share("kept", max_cores=None)]
    assert [(share.weight, share.max_cores) for share in shares] == [(3, 2), (3, None)]


def test_a_temporary_farms_folder_goes_with_a_killed_process(tmp_path: Path) -> None:
    script = (
        "import lockstep, os\nwith lockstep.Farm.local(): print(*os.listdir(), flush=True); os.kill(os.getpid(), 9)"
    )
    env = os.environ | {"TMPDIR": str(tmp_path)}
    assert b"lockstep-" in subprocess.run([sys.executable, "-c", script], env=env, stdout=subprocess.PIPE).stdout
    until(lambda: not os.listdir())


def test_a_terminals_interrupt_reaches_a_run_in_a_thread(lockstep_farm: Farm) -> None:
    script = """if True:
        import concurrent.futures, lockstep, signal, sys
        signal.signal(signal.SIGINT, signal.default_int_handler)
        concurrent.futures.ThreadPoolExecutor().submit(lockstep.Farm().run, sys.argv[1], out="out").result()
    """
    command = [sys.executable, "-c", script, slow("threaded.toml")]

    def is_running() -> bool:
        return any((it.name, it.state) == ("threaded", "running") for it in lockstep_farm.clusters())

    with subprocess.Popen(command, env=lockstep_farm._connection.env, start_new_session=True) as caller:
        try:
            until(is_running)
            os.killpg(caller.pid, signal.SIGINT)
            until(lambda: caller.poll() is not None and not is_running())
        finally:
            caller.kill()
