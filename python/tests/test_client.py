"""The client and the `cluster` fixture, against a real farm."""

import os
import pickle
import select
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest
import redis

from lockstep import Cluster, ClusterEnded, Farm, LockstepError, LogTimeout
from lockstep.commands import background
from lockstep.kubernetes import hit_pods

boots: list[Cluster] = []


def load(cluster: Cluster) -> None:
    boots.append(cluster)
    cluster.wait_for_log("Ready to accept", "redis")
    cluster.exec("redis", ["redis-cli", "set", "counter", "41"])
    cluster.advance_to(305)


pytestmark = pytest.mark.episode("counter.toml", setup=load)


@pytest.mark.parametrize("step", [1, 2, 3])
def test_each_test_gets_its_own_fork_of_one_boot(cluster: Cluster, step: int) -> None:
    assert (len(boots), cluster.now, cluster.status().source) == (1, 305, boots[0].id)
    assert cluster.exec("redis", ["redis-cli", "incrby", "counter", str(step)]).stdout == f"{41 + step}\n"


def test_time_passes_only_when_asked(cluster: Cluster) -> None:
    time.sleep(0.2)
    assert cluster.advance(600).clock_ns == 905 * 10**9
    assert 55 <= len(list(cluster.logs("watcher", since=305))) <= 60


def test_a_real_client_talks_under_a_hold(cluster: Cluster) -> None:
    warps = list(cluster.warps())
    with cluster.forward("redis", 6379) as address, redis.Redis(*address) as client:
        assert client.set("brief", "x", ex=100)
        time.sleep(0.3)
        assert client.get("brief") == b"x"
    assert (cluster.status().state, list(cluster.warps())) == ("paused", warps)
    cluster.advance(100)
    assert cluster.exec("redis", ["redis-cli", "exists", "brief"]).stdout == "0\n"


def test_a_hold_outlasts_its_lease(cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("lockstep.cluster.HOLD_LEASE_S", 4)
    warps = cluster.status().warps
    with cluster.hold():
        time.sleep(5)
        assert cluster.status().warps == warps


def test_a_connection_still_works_after_a_wait_in_its_block(cluster: Cluster) -> None:
    with cluster.forward("redis", 6379) as address, redis.Redis(*address) as client:
        assert client.ping()
        cluster.advance(0.1)
        assert cluster.status().state == "running" and client.ping()
        cluster.wait_for_log("counter", "watcher")
        assert cluster.status().state == "running" and client.ping()
    assert cluster.status().state == "paused"


def test_an_advance_warps_past_a_connection_that_is_kept_alive(lockstep_farm: Farm, tmp_path: Path) -> None:
    episode = tmp_path / "episode.toml"
    episode.write_text("limit = '1d'\nmember = [{ name = 'm', command = ['redis-server', '--protected-mode', 'no'] }]")
    with (
        lockstep_farm.start(episode, until=5) as cluster,
        cluster.forward("m", 6379) as address,
        redis.Redis(*address) as client,
    ):
        connection, warps = client.client_id(), cluster.status().warps
        with cluster.hold():
            assert cluster.advance(1.5).warps == warps
        assert client.set("brief", "x", ex=10)
        assert cluster.advance(20).warps > warps
        assert (client.get("brief"), client.client_id()) == (None, connection)


def test_a_command_whose_output_is_cut_warns(cluster: Cluster) -> None:
    with pytest.warns(RuntimeWarning, match="output is cut off"):
        done = cluster.exec("redis", ["sh", "-c", "echo started; sleep 1d &"])
    assert (done.returncode, done.stdout, done.stderr) == (0, "started\n", "")


def test_a_wait_beside_a_command_runs_to_the_verdict(lockstep_farm: Farm, tmp_path: Path) -> None:
    episode = tmp_path / "episode.toml"
    episode.write_text("member = [{ name = 'm', verdict = true, command = ['sleep', '600'] }]")
    with lockstep_farm.start(episode, until=1) as cluster, ThreadPoolExecutor() as pool:
        command = pool.submit(cluster.exec, "m", ["sleep", "2"])
        while cluster.status().state == "paused" and not command.done():
            time.sleep(0.01)
        assert cluster.wait().outcome == "pass"
        with pytest.raises(ClusterEnded):
            cluster.advance(1)


def test_a_hold_that_begins_beside_a_command_runs_on_after_it(cluster: Cluster) -> None:
    with ThreadPoolExecutor() as pool:
        command = pool.submit(cluster.exec, "redis", ["redis-cli", "blpop", "go", "0"])
        while cluster.status().state == "paused" and not command.done():
            time.sleep(0.01)
        with cluster.hold():
            cluster.exec("redis", ["redis-cli", "lpush", "go", "now"])
            command.result()
            assert cluster.status().state == "running"
    assert cluster.status().state == "paused"


def test_a_block_that_begins_beside_a_command_and_advances_leaves_it_paused(cluster: Cluster) -> None:
    with ThreadPoolExecutor() as pool:
        command = pool.submit(cluster.exec, "redis", ["redis-cli", "blpop", "go", "0"])
        while cluster.status().state == "paused" and not command.done():
            time.sleep(0.01)
        with cluster.hold():
            cluster.advance(0.1)
            cluster.exec("redis", ["redis-cli", "lpush", "go", "now"])
            command.result()
    assert cluster.status().state == "paused"


def test_a_cluster_runs_until_the_last_of_its_blocks_ends(cluster: Cluster) -> None:
    with ExitStack() as first, ExitStack() as second:
        first.enter_context(cluster.hold())
        second.enter_context(cluster.hold())
        cluster.advance(0.1)
        first.close()
        assert cluster.status().state == "running"
    assert cluster.status().state == "paused"


def test_a_command_that_begins_in_a_block_outlives_it(cluster: Cluster) -> None:
    with ThreadPoolExecutor() as pool:
        with cluster.hold():
            command = pool.submit(cluster.exec, "redis", ["redis-cli", "blpop", "go", "0"])
            while "blocked_clients:1" not in cluster.exec("redis", ["redis-cli", "info", "clients"]).stdout:
                pass
        state = cluster.status().state
        cluster.exec("redis", ["redis-cli", "lpush", "go", "now"])
        command.result()
    assert (state, cluster.status().state) == ("running", "paused")


def test_an_advance_ends_though_new_connections_run_the_cluster_again(cluster: Cluster) -> None:
    done = threading.Event()

    def connect(address: tuple[str, int]) -> None:
        while not done.is_set():
            with redis.Redis(*address) as client:
                client.ping()

    with ThreadPoolExecutor() as pool, cluster.forward("redis", 6379) as address:
        clients = [pool.submit(connect, address) for _ in range(3)]
        steps = pool.submit(lambda: [cluster.advance(0.001).clock_ns for _ in range(500)])
        try:
            assert len(set(steps.result(timeout=240))) == 500
        finally:
            done.set()
        for client in clients:
            client.result()


def test_a_block_runs_on_after_an_advance_that_was_cut_short(cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    resume, until_ns = cluster._resume, cluster.status().clock_ns + 2 * 10**9
    with ThreadPoolExecutor() as pool, cluster.hold():

        def cut_short(*_: object) -> None:
            cluster.pause()
            paused_ns = cluster.status().clock_ns
            pool.submit(resume, max(until_ns, paused_ns + 10**9))
            while cluster.status().clock_ns == paused_ns:
                time.sleep(0.01)
            raise LockstepError("the controller has gone")

        monkeypatch.setattr(cluster, "_resume", cut_short)
        with pytest.raises(LockstepError):
            cluster.advance(2)
        deadline = time.monotonic() + 120
        while cluster.status().clock_ns <= until_ns + 2 * 10**9:
            assert time.monotonic() < deadline
            time.sleep(0.1)


def test_a_connection_that_is_backed_up_does_not_outlive_its_block(lockstep_farm: Farm, tmp_path: Path) -> None:
    episode = tmp_path / "episode.toml"
    script = "import socket, time; kept = socket.create_server((str(), 7)).accept(); time.sleep(600)"
    episode.write_text(f"member = [{{ name = 'm', command = ['python3', '-c', '{script}'] }}]")
    with lockstep_farm.start(episode, until=5) as cluster:
        with cluster.forward("m", 7) as address, socket.create_connection(address, 0.5) as client:
            pytest.raises(TimeoutError, client.sendall, bytes(100_000_000))
        assert cluster.status().state == "paused"


@pytest.mark.parametrize(
    "work",
    [lambda it: it.advance(5), Cluster.wait, lambda it: it.exec("m", ["sleep", "60"])],
    ids=["advance", "wait", "exec"],
)
def test_a_verdict_in_a_block_comes_with_its_report(
    lockstep_farm: Farm, tmp_path: Path, work: Callable[[Cluster], object]
) -> None:
    episode = tmp_path / "episode.toml"
    episode.write_text("member = [{ name = 'm', verdict = true, command = ['sleep', '2'] }]")
    with lockstep_farm.start(episode, until=1) as cluster, pytest.raises(ClusterEnded) as ended, cluster.hold():
        work(cluster)
    assert ended.value.report.outcome == "pass"


@pytest.mark.parametrize(("rest", "fault"), [("", ""), ("; sleep 600", "fault = [{ at = '5s', restart = 'm' }]")])
def test_a_line_that_can_no_longer_grow_matches_at_once(
    lockstep_farm: Farm, tmp_path: Path, rest: str, fault: str
) -> None:
    episode = tmp_path / "episode.toml"
    episode.write_text(f"{fault}\nmember = [{{ name = 'm', command = ['sh', '-c', 'sleep 2; printf done{rest}'] }}]")
    with lockstep_farm.start(episode) as cluster:
        assert cluster.wait_for_log("done").text == "done"
        assert cluster.now <= 6


def test_half_a_line_matches_only_once_the_time_is_up(lockstep_farm: Farm, tmp_path: Path) -> None:
    episode = tmp_path / "episode.toml"
    script = "printf value=12; sleep 5; echo 34; printf prompt; sleep 600"
    episode.write_text(f"member = [{{ name = 'm', command = ['sh', '-c', '{script}'] }}]")
    with lockstep_farm.start(episode) as cluster:
        assert cluster.wait_for_log(r"value=\d+").text == "value=1234"
        assert cluster.wait_for_log("prompt", within=3).text == "prompt"


def test_errors_can_cross_to_another_process(lockstep_farm: Farm, tmp_path: Path) -> None:
    episode = tmp_path / "episode.toml"
    episode.write_text("member = [{ name = 'm', verdict = true, command = ['sleep', '5'] }]")
    with lockstep_farm.start(episode) as cluster, pytest.raises(ClusterEnded) as ended:
        cluster.advance(10)
    for error in ended.value, LockstepError("gone", "not_found"):
        copy = pickle.loads(pickle.dumps(error))
        assert (type(copy), str(copy), vars(copy)) == (type(error), str(error), vars(error))


def test_the_token_never_goes_to_another_machine_in_the_clear() -> None:
    with pytest.raises(LockstepError, match="needs https"):
        Farm("https://127.0.0.1:1,http://farm.invalid:1", "x" * 32)


def test_any_loopback_address_needs_no_tls(tmp_path: Path) -> None:
    up = ["lockstep", "up", "--json", "--supervised", "--listen", "127.0.0.2:0", "--data", str(tmp_path)]
    with background(up) as ready, Farm(ready["server"], ready["token"]) as farm:
        assert farm.server.startswith("http://127.0.0.2:") and len(farm.hosts()) == 1
    with pytest.raises(LockstepError, match="needs https"):
        Farm("http://127.0.0.1.invalid:1", "x" * 32)


def test_any_number_of_open_replies_leaves_a_connection_for_the_next_request(
    lockstep_farm: Farm, tmp_path: Path
) -> None:
    episode = tmp_path / "episode.toml"
    episode.write_text("member = [{ name = 'm', command = ['sh', '-c', 'echo up; sleep 600'] }]")
    with Farm(lockstep_farm.server, lockstep_farm.token) as farm, farm.start(episode, until=1) as cluster:
        unfinished = [cluster.logs() for _ in range(120)]
        assert [next(lines).text for lines in unfinished] == ["up"] * 120


def test_a_refusal_has_the_apis_kind(cluster: Cluster, tmp_path: Path) -> None:
    cluster.kill("redis")
    for refused in (
        lambda: cluster.exec("redis", ["true"]),
        lambda: cluster.cp("redis", "/missing", tmp_path),
        lambda: cluster.core("redis", 2, tmp_path / "core"),
    ):
        with pytest.raises(LockstepError) as raised:
            refused()
        assert raised.value.kind == "conflict"


def test_faults_show_in_the_logs(cluster: Cluster) -> None:
    def counter_is(value: str) -> None:
        line = cluster.wait_for_log(f"counter: {value}", "watcher", within=30)
        assert line.at <= cluster.now <= line.at + 1

    assert cluster.kill("redis", lose_unsynced=True) == 305
    counter_is("unknown")
    cluster.restart("redis")
    counter_is("41")
    cluster.partition(["redis"], ["watcher"])
    counter_is("unknown")
    cluster.heal()
    counter_is("41")
    cluster.freeze("redis")
    counter_is("unknown")
    cluster.thaw("redis")
    counter_is("41")
    cluster.link("redis", "watcher", latency=5)
    counter_is("unknown")


def test_overrides_and_every_kind_of_fault_reach_the_report(lockstep_farm: Farm, tmp_path: Path) -> None:
    episode = tmp_path / "episode.toml"
    episode.write_text(
        "vars = { word = 'no' }\nmember = [{ name = 'n', count = 2, command = ['sleep', '1h'] },"
        "{ name = 'judge', verdict = true, command = ['sh', '-c', 'date -u +%Y-{word}; sleep 9'] }]"
    )
    with lockstep_farm.start(episode, until=1, seed=7, date="2031-06-01T00:00:00Z", vars={"word": "yes"}) as cluster:
        cluster.signal("n1", "sleep", "STOP")
        cluster.crash("n")
        cluster.relaunch("n0")
        cluster.partition(["n0"], ["n1"], one_way=True)
        cluster.link("n0", "n1", jitter=0.01, duplicate=0.5, bandwidth="1Mbit/s")
        cluster.disk("n0", full=True, fail=0.25)
        cluster.clock("n0", ahead=30)
        cluster.throttle("n0", by=10)
        cluster.clock("n0", behind=60, drift=-0.5)
        cluster.disk("n0", flush=1, read=2, write=3, fail_reads=0.5, stall=True)
        cluster.kill("n0")
        cluster.corrupt("n0", "/etc/host*", cut=3)
        cluster.wipe("n0")
        cluster.shutdown("n1", grace=5)
        cluster.reboot("n1")
        cluster.may_fail()
        report = cluster.wait()
        assert [line.text for line in cluster.logs()] == ["2031-yes"]
    assert (report.outcome, report.seed) == ("incomplete", 7)
    assert "the disk had no such request" in str(report.reason)
    assert [fault.action.replace('"', "") for fault in report.faults] == [
        "signal = { member = n1, process = sleep, signal = STOP }",
        "crash = n0",
        "crash = n1",
        "relaunch = n0",
        "partition = [[n0], [n1]], one_way = true",
        "link = { from = n0, to = n1, latency = 0s, loss = 0.0, jitter = 10ms, duplicate = 0.5, bandwidth = 1Mbit/s }",
        "disk = { member = n0, full = true, fail = 0.25 }",
        "clock = { member = n0, ahead = 30s }",
        "throttle = { member = n0, by = 10.0 }",
        "clock = { member = n0, behind = 1m, drift = -0.5 }",
        "disk = { member = n0, flush = 1s, read = 2s, write = 3s, fail_reads = 0.5, stall = true }",
        "kill = n0",
        "corrupt = { member = n0, path = /etc/host*, cut = 3B }",
        "wipe = n0",
        "shutdown = n1, grace = 5s",
        "reboot = n1",
    ]


def test_a_search_gives_its_findings_and_raises_if_it_could_not_look(lockstep_farm: Farm, tmp_path: Path) -> None:
    episode = tmp_path / "episode.toml"
    episode.write_text(
        "seed = 1\ncomputing = 'free'\n"
        "member = [{ name = 'once', command = ['sh', '-c', 'mkdir /booted && sync && sleep 1h'] },"
        "{ name = 'judge', verdict = true, command = ['sleep', '60'] }]"
    )
    search = lockstep_farm.search(episode, seconds=600, out=tmp_path, first=True)
    assert [(found.failure.member, found.faults) for found in search.findings] == [("once", 1)]
    assert search.folders == [tmp_path / "episode.failure-1"]
    assert search.outcomes.failed >= 1 and search.coverage.faults["kill"]["once"] >= 1
    episode.write_text(episode.read_text().replace("mkdir", "mkdir -p"))
    retry = lockstep_farm.retry(search.folders[0], episode, runs=10, out=tmp_path)
    assert (retry.conclusion, retry.after.passed, retry.folders) == ("fixed", 10, [])
    with pytest.raises(LockstepError, match="no branch ended in time"):
        lockstep_farm.search(episode, seconds=0, out=tmp_path)


def test_a_search_ends_after_its_branches(lockstep_farm: Farm, tmp_path: Path) -> None:
    episode = tmp_path / "episode.toml"
    episode.write_text(
        "seed = 1\ncomputing = 'free'\nsweep = [{ actions = ['freeze'], faults = 1 }]\n"
        "member = [{ name = 'm', command = ['sleep', '1h'] },"
        "{ name = 'judge', verdict = true, command = ['sleep', '600'] }]"
    )
    assert lockstep_farm.search(episode, seconds=3600, branches=10, out=tmp_path).branches >= 10


def test_a_slow_disk_slows_a_flushed_write(cluster: Cluster) -> None:
    before = cluster.slow_disk("redis", flush=0.5)
    cluster.exec("redis", ["redis-cli", "incr", "counter"])
    assert cluster.now >= before + 0.5


@pytest.mark.parametrize("fault", ["restart", "relaunch"])
def test_an_old_prompt_does_not_end_a_wait(lockstep_farm: Farm, tmp_path: Path, fault: str) -> None:
    episode = tmp_path / "episode.toml"
    script = "if [ -e /used ]; then echo broken; else touch /used; sync; printf ready; fi; sleep 1h"
    episode.write_text(f"member = [{{ name = 'm', command = ['sh', '-c', '{script}'] }}]")
    with lockstep_farm.start(episode, until=60) as cluster:
        getattr(cluster, fault)("m")
        with pytest.raises(LogTimeout):
            cluster.wait_for_log("ready", within=10)
        assert [line.text for line in cluster.logs()] == ["ready", "broken"]


@pytest.mark.parametrize("action", ["kill", "TERM"])
def test_a_line_from_before_hit_pods_does_not_end_a_wait(lockstep_farm: Farm, tmp_path: Path, action: str) -> None:
    (tmp_path / "hit-pods").write_text("#!/bin/sh\necho shop\n")
    (tmp_path / "hit-pods").chmod(0o755)
    episode = tmp_path / "episode.toml"
    command = "['sh', '-c', 'echo ready; sleep 90; echo ready; sleep 1h']"
    episode.write_text(f"[[member]]\nname = 'test'\ncommand = {command}\nfiles.'/lockstep/hit-pods' = 'hit-pods'")
    with lockstep_farm.start(episode, until=60) as cluster:
        assert hit_pods(cluster, "app=shop", action) == ["shop"]
        assert cluster.wait_for_log("ready", within=60).at_ns > 60e9


def test_an_old_line_does_not_end_a_wait(cluster: Cluster) -> None:
    with pytest.raises(LogTimeout):
        cluster.wait_for_log("Ready to accept", within=20)
    assert cluster.now == 325
    assert cluster.wait_for_log("Ready to accept", since=0).member == "redis"


def test_exec_passes_on_input_and_failure(cluster: Cluster) -> None:
    assert cluster.exec("watcher", ["cat"], input="é\u2028x").stdout == "é\u2028x"
    assert cluster.exec("watcher", ["sh", "-c", "exit 3"], check=False).returncode == 3
    with pytest.raises(subprocess.CalledProcessError, match="status 1"):
        cluster.exec("watcher", ["false"])
    with pytest.raises(LockstepError, match="nobody"):
        cluster.exec("nobody", ["true"])


def test_the_limit_ends_an_advance(cluster: Cluster) -> None:
    cluster.may_fail()
    with pytest.raises(ClusterEnded) as ended:
        cluster.advance(7200)
    assert ended.value.report.outcome == cluster.wait().outcome == "timeout"


def test_refusals_say_why(lockstep_farm: Farm, cluster: Cluster, tmp_path: Path) -> None:
    with pytest.raises(LockstepError, match="did you mean `redis`"):
        cluster.kill("reddis")
    (tmp_path / "bad.toml").write_text("limt = '1s'")
    with pytest.raises(LockstepError, match="bad.toml:1: unknown key"):
        lockstep_farm.start(tmp_path / "bad.toml")
    with Farm(lockstep_farm.server, "a-token-of-some-other-farm") as stranger, pytest.raises(LockstepError) as refused:
        stranger.hosts()
    assert refused.value.kind == "unauthorized"


def test_a_controller_that_is_down_is_passed_over(lockstep_farm: Farm) -> None:
    with Farm(f"http://127.0.0.1:1,{lockstep_farm.server}", lockstep_farm.token) as farm:
        assert {host.state for host in farm.hosts()} == {"up"}


def test_off_loopback_only_the_farms_own_certificate_is_trusted(tmp_path: Path, port: int) -> None:
    server, token = f"https://127.0.0.1:{port}", os.urandom(16).hex()
    command = ["lockstep", "controller", "--listen", f"0.0.0.0:{port}", "--data", str(tmp_path), "--token", token]
    env = os.environ | {"XDG_STATE_HOME": str(tmp_path), "LOCKSTEP_NEW_FARM": time.strftime("%F")}
    with subprocess.Popen(command, env=env, stderr=subprocess.PIPE) as controller:
        try:
            assert controller.stderr and b"listening" in controller.stderr.readline()
            subprocess.run(["lockstep", "hosts", "--server", server, "--token", token], check=True)
            with Farm(server, token) as farm:
                assert farm.hosts() == []
                new, share = farm.create_token("storage"), farm.set_share("storage", weight=2)
                with Farm(server, new.token) as team:
                    assert team.teams() == [share]
                    with pytest.raises(LockstepError, match="the farm's own token"):
                        team.tokens()
                    farm.revoke_token(farm.tokens()[0].id)
                    with pytest.raises(LockstepError, match="revoked"):
                        team.teams()
            with Farm(server, token[::-1]) as stranger, pytest.raises(LockstepError, match="CERTIFICATE_VERIFY_FAILED"):
                stranger.hosts()
        finally:
            controller.terminate()


def test_a_temporary_farm_ends_with_a_killed_test_process(tmp_path: Path) -> None:
    script = "from lockstep import Farm\nwith Farm.local() as farm: print(farm.hosts()[0].pid, flush=True); input()"
    env = os.environ | {"TMPDIR": str(tmp_path)}
    with subprocess.Popen(
        [sys.executable, "-c", script], env=env, stdin=subprocess.PIPE, stdout=subprocess.PIPE
    ) as test:
        assert test.stdout
        with open(os.pidfd_open(int(test.stdout.readline()))) as agent:
            test.kill()
            assert select.select([agent], [], [], 60)[0]


def test_a_forked_process_that_is_left_behind_keeps_no_temporary_farm_alive(tmp_path: Path) -> None:
    script = """if True:
        import lockstep, os
        with lockstep.Farm.local() as farm:
            if os.fork() == 0:
                print(farm.hosts()[0].pid, flush=True)
            os.read(0, 1)
            os._exit(0)
    """
    env, pipe = os.environ | {"TMPDIR": str(tmp_path)}, subprocess.PIPE
    with subprocess.Popen([sys.executable, "-c", script], env=env, stdin=pipe, stdout=pipe) as test:
        assert test.stdout
        with open(os.pidfd_open(int(test.stdout.readline()))) as agent:
            test.kill()
            assert select.select([agent], [], [], 60)[0]


def test_a_farm_and_a_block_outlast_a_ctrl_c_that_is_caught(tmp_path: Path) -> None:
    (tmp_path / "one.toml").write_text("[[member]]\nname = 'a'\ncommand = ['redis-server', '--protected-mode', 'no']")
    script = """if True:
        import lockstep, os, pathlib, redis, signal
        signal.signal(signal.SIGINT, lambda *_: None)
        with lockstep.Farm.local() as farm, farm.start("one.toml", until=5).forward("a", 6379) as address:
            children = pathlib.Path(f"/proc/self/task/{os.getpid()}/children").read_text().split()
            assert [os.getpgid(int(child)) == os.getpgrp() for child in children] == [False, False]
            os.killpg(0, signal.SIGINT)
            assert redis.Redis(*address).ping() and farm.clusters()
    """
    subprocess.run([sys.executable, "-c", script], cwd=tmp_path, start_new_session=True, check=True, timeout=240)


def test_a_blocks_port_closes_with_a_killed_test_process(lockstep_farm: Farm, cluster: Cluster) -> None:
    script = """if True:
        import lockstep, os, pathlib, sys
        with lockstep.Farm(*sys.argv[1:3]).cluster(sys.argv[3]).forward("redis", 6379):
            print(pathlib.Path(f"/proc/self/task/{os.getpid()}/children").read_text(), flush=True)
            input()
    """
    command = [sys.executable, "-c", script, lockstep_farm.server, lockstep_farm.token, cluster.id]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as test:
        assert test.stdout
        with open(os.pidfd_open(int(test.stdout.readline()))) as forward:
            test.kill()
            assert select.select([forward], [], [], 60)[0]
    assert not cluster.status().report


def test_a_failed_test_shows_the_clusters_last_lines(pytester: pytest.Pytester) -> None:
    pytester.makefile(".toml", one="[[member]]\nname = 'a'\ncommand = ['sh', '-c', 'echo a clue; sleep 9999']")
    pytester.makepyfile("""
        import pytest

        @pytest.mark.episode("one.toml", until=60)
        def test_it(cluster):
            assert cluster.now == 0
    """)
    result = pytester.runpytest_subprocess()
    result.assert_outcomes(failed=1)
    result.stdout.fnmatch_lines(["*Last lines of the cluster*", "* a | a clue"])


def test_marks_share_a_boot_only_if_their_variables_are_spelled_alike(pytester: pytest.Pytester) -> None:
    member = "[[member]]\nname = 'a'\ncommand = ['sh', '-c', 'echo {v} $(od -An -N8 -tx8 /dev/urandom); sleep 9999']"
    pytester.makefile(".toml", one=f"[vars]\nv = 0\n{member}")
    pytester.makepyfile("""
        import pytest

        boots = {}
        marked = lambda v: pytest.param(v, marks=pytest.mark.episode("one.toml", until=1, vars={"v": v}))

        @pytest.mark.parametrize("value", [marked(v) for v in [1, 1.0, True, "1"]])
        def test_it(cluster, value):
            text, boot = next(iter(cluster.logs())).text.split()
            assert text == str(value).lower() and boots.setdefault(text, boot) == boot
    """)
    pytester.runpytest_subprocess().assert_outcomes(passed=4)


def test_a_killed_process_takes_its_clusters_with_it_unless_it_kept_them(lockstep_farm: Farm, tmp_path: Path) -> None:
    (tmp_path / "one.toml").write_text("[[member]]\nname = 'a'\ncommand = ['sleep', '9999']")
    script = """if True:
        import lockstep, sys, time
        lockstep.connection.OWNER_LEASE_S = 4
        farm = lockstep.Farm(*sys.argv[1:])
        source = farm.start("one.toml")
        clusters = [source, source.fork(), source.fork(keep=True), farm.start("one.toml", keep=True)]
        time.sleep(6)
        print(*(cluster.status().id for cluster in clusters), flush=True)
        time.sleep(9999)
    """
    command = [sys.executable, "-c", script, lockstep_farm.server, lockstep_farm.token]
    env = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
    with subprocess.Popen(command, cwd=tmp_path, env=env, stdout=subprocess.PIPE, text=True) as caller:
        assert caller.stdout
        source, fork, *kept = caller.stdout.readline().split()
        caller.kill()
    deadline = time.monotonic() + 120
    while {source, fork} & {status.id for status in lockstep_farm.clusters()}:
        assert time.monotonic() < deadline
        time.sleep(0.1)
    for id in kept:
        with lockstep_farm.cluster(id) as cluster:
            assert cluster.status().state == "paused"


def test_an_advance_gives_its_own_pause_though_other_threads_begin_blocks(lockstep_farm: Farm, tmp_path: Path) -> None:
    episode = tmp_path / "episode.toml"
    episode.write_text("member = [{ name = 'm', command = ['sleep', '9999'] }]")
    with lockstep_farm.start(episode, until=1) as cluster, ThreadPoolExecutor() as pool:

        def step() -> set[str]:
            return {cluster.advance(0.02).state for _ in range(60)}

        def hold_often() -> None:
            while not steps.done():
                with cluster.hold():
                    time.sleep(0.003)

        steps = pool.submit(step)
        for holder in [pool.submit(hold_often) for _ in range(4)]:
            holder.result()
        assert steps.result() == {"paused"}


def test_a_forward_that_is_refused_says_why(cluster: Cluster) -> None:
    with pytest.raises(LockstepError, match="no member `nobody`") as refused, cluster.forward("nobody", 7):
        pass
    assert refused.value.kind == "bad_input"


def test_a_batch_can_keep_less_of_its_passes(lockstep_farm: Farm, tmp_path: Path) -> None:
    files = [tmp_path / f"{name}.toml" for name in ("true", "false")]
    for file in files:
        file.write_text(f"member = [{{ name = 'm', verdict = true, command = ['{file.stem}'] }}]")
    reports = lockstep_farm.run(*files, out=tmp_path / "out", keep_passes="output")
    kept = {it.outcome: [(at / name).exists() for name in ("m.stdout", "recording")] for at, it in reports.items()}
    assert kept == {"pass": [True, False], "fail": [True, True]}


def test_a_batch_that_fails_fast_gives_the_reports_so_far(lockstep_farm: Farm, tmp_path: Path) -> None:
    file = tmp_path / "false.toml"
    file.write_text("member = [{ name = 'm', verdict = true, command = ['false'] }]")
    reports = lockstep_farm.run(
        file, out=tmp_path / "out", repeat=9000, fail_fast=1, priority=-1, supersede="-a/b", cancel_on_disconnect=True
    )
    assert len(reports) < 9000
    assert "fail" in {report.outcome for report in reports.values()}
