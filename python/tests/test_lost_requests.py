"""A call outlasts the loss of its requests and their answers, for as long as a leader answers."""

import collections
import logging
import os
import signal
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import httpx
import pytest

from lockstep import Farm, LockstepError, connection

# It stands for the minute that a call waits for a leader.
PATIENCE_S = 0.25
EPISODE = "[[member]]\nname = 'm'\nverdict = true\ncommand = ['sh', '-c', 'echo hi; sleep 100']"


@pytest.fixture
def farm(monkeypatch: pytest.MonkeyPatch, tmp_path: Path) -> Iterator[Farm]:
    """A farm of its own, which the client takes for a lasting one."""
    monkeypatch.setattr(connection, "FAILOVER_PATIENCE_S", PATIENCE_S)
    (tmp_path / "e.toml").write_text(EPISODE)
    with Farm.local() as local, Farm(local.server, local.token) as farm:
        yield farm


def test_each_call_outlasts_two_lost_requests_and_two_lost_answers(
    farm: Farm, monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> None:
    cluster, http = farm.start(tmp_path / "e.toml", until=1), farm._connection._http
    send, counts = http.send, collections.Counter[str]()

    def lose(request: httpx.Request, *, stream: bool = False, **_: object) -> httpx.Response:
        path = request.url.path
        if path.endswith(("/ping", "/healthz")) or "/requests/" in path or "/owners/" in path:
            return send(request, stream=stream)
        counts[line := f"{request.method} {path.replace(cluster.id, 'ID')}"] += 1
        if (nth := counts[line]) > 2:
            response = send(request, stream=stream)
            if nth > 4:
                return response
            response.close()
        time.sleep((PATIENCE_S + 0.05) * (nth % 2 == 0))
        raise httpx.ReadError("the connection is cut")

    monkeypatch.setattr(http, "send", lose)
    assert cluster.advance(4).clock_ns == 5 * 10**9
    with cluster.fork() as copy:
        assert copy.now == 5
    with cluster.hold():
        pass
    assert cluster.pause().state == "paused"
    assert [line.text for line in cluster.logs()] == ["hi"]
    assert cluster.wait().outcome == "pass"
    cluster.remove()
    assert min(counts.values()) >= 5
    assert any(line.startswith("DELETE /v1/clusters/ID/holds/") for line in counts)


def test_a_call_gives_up_once_no_leader_has_answered_for_its_patience(
    farm: Farm, monkeypatch: pytest.MonkeyPatch
) -> None:
    def lose(*_: object, **__: object) -> httpx.Response:
        raise httpx.ReadError("the connection is cut")

    farm.hosts()
    monkeypatch.setattr(farm._connection._http, "send", lose)
    began = time.monotonic()
    pytest.raises(LockstepError, farm.hosts).match("cannot reach the farm")
    assert time.monotonic() - began >= PATIENCE_S


def test_a_cluster_waits_for_a_silent_host_for_its_patience(
    farm: Farm, tmp_path: Path, caplog: pytest.LogCaptureFixture
) -> None:
    hasty, patient = (farm.start(tmp_path / "e.toml", until=1, patience=it) for it in (10, None))
    (host,) = farm.hosts()
    os.kill(host.pid, signal.SIGSTOP)
    with ThreadPoolExecutor() as pool, caplog.at_level(logging.WARNING):
        try:
            waiting = pool.submit(patient.wait)
            assert "`patience` of 10s" in str(hasty.wait().reason)
            while not (waiting.done() or "waiting: the farm does not hear host" in caplog.text):
                time.sleep(0.1)
        finally:
            os.kill(host.pid, signal.SIGCONT)
        assert waiting.result().outcome == "pass"


def test_a_call_that_always_fails_under_a_leader_is_given_up_unless_it_waits_for_its_cluster(
    farm: Farm, monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> None:
    monkeypatch.setattr(connection, "LONGEST_FAILURE_S", 0)
    cluster, http = farm.start(tmp_path / "e.toml", until=1), farm._connection._http
    send, cuts = http.send, iter(range(3))

    def through_proxy(request: httpx.Request, *, stream: bool = False, **_: object) -> httpx.Response:
        path = request.url.path
        if path.endswith("/hosts") or (path.endswith("/resume") and next(cuts, None) is not None):
            return httpx.Response(502, text="bad gateway")
        return send(request, stream=stream)

    monkeypatch.setattr(http, "send", through_proxy)
    pytest.raises(LockstepError, farm.hosts).match("keeps failing, though a leader answers: .* bad gateway")
    assert cluster.advance(4).clock_ns == 5 * 10**9


INTERRUPTED_TEST = """
import os, signal, pytest

@pytest.mark.episode("e.toml", until=1)
def test_interrupted(cluster, lockstep_farm):
    with cluster.fork():
        os.kill(lockstep_farm.hosts()[0].pid, signal.SIGSTOP)
        pytest.fail("out of time")
"""


def test_a_test_that_is_interrupted_does_not_wait_for_a_silent_host(
    farm: Farm, monkeypatch: pytest.MonkeyPatch, pytester: pytest.Pytester
) -> None:
    monkeypatch.setenv("LOCKSTEP_SERVER", farm.server)
    monkeypatch.setenv("LOCKSTEP_TOKEN", farm.token)
    pytester.makefile(".toml", e=EPISODE)
    pytester.makepyfile(INTERRUPTED_TEST)
    (host,) = farm.hosts()
    try:
        pytester.runpytest_subprocess(timeout=120).assert_outcomes(failed=1)
    finally:
        os.kill(host.pid, signal.SIGCONT)
    assert not farm.clusters()
