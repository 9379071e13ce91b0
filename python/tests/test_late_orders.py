"""Orders that reach the farm after later ones."""

import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from pathlib import Path

import httpx
import pytest

from lockstep import Cluster, Farm, LockstepError

pytestmark = pytest.mark.episode("counter.toml")


def test_a_resume_that_was_given_up_undoes_no_later_pause(cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    http, kept = cluster._connection._http, []
    send = http.send

    def keep(request: httpx.Request, *, stream: bool = False, **_: object) -> httpx.Response:
        if not request.url.path.endswith("/resume"):
            return send(request, stream=stream)
        kept.append(request)
        raise httpx.ReadError("the connection is cut")

    monkeypatch.setattr(http, "send", keep)
    with pytest.raises(LockstepError):
        cluster.resume()
    cluster.pause()
    send(kept[0])
    assert cluster.status().state == "paused"


def test_a_late_copy_of_a_blocks_request_to_run_undoes_no_pause(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    http, kept = cluster._connection._http, []
    send = http.send

    def keep(request: httpx.Request, *, stream: bool = False, **_: object) -> httpx.Response:
        if b"true" in request.content:
            kept.append(request)
        return send(request, stream=stream)

    monkeypatch.setattr(http, "send", keep)
    with cluster.hold():
        paused = cluster.pause()
        send(kept[0])
        assert cluster.status() == paused


def test_an_order_is_obeyed_however_often_it_is_overtaken(cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    http = cluster._connection._http
    send = http.send

    def overtake(request: httpx.Request, *, stream: bool = False, **_: object) -> httpx.Response:
        if request.url.path.endswith("/faults"):
            cluster.pause()
        return send(request, stream=stream)

    monkeypatch.setattr(http, "send", overtake)
    cluster.kill("redis")
    assert cluster.status().members["redis"].state != "running"


def test_an_advance_that_another_order_stops_short_raises(cluster: Cluster) -> None:
    with ThreadPoolExecutor() as pool, cluster.hold():
        cluster.pause()
        advance = pool.submit(cluster.advance, 600)
        while not advance.done():
            cluster.pause()
    with pytest.raises(LockstepError, match="on its way to"):
        advance.result()


@pytest.mark.parametrize("kind", ["not_found", "unavailable"])
def test_a_pause_in_a_block_lasts_after_an_error(cluster: Cluster, monkeypatch: pytest.MonkeyPatch, kind: str) -> None:
    call, renewals = cluster._connection.call, threading.Semaphore(0)

    def count(method: str, path: str, body: object = None, unless: threading.Event | None = None) -> object:
        if path.endswith("/resume"):
            raise LockstepError("it failed", kind)
        if method == "PUT":
            renewals.release()
        return call(method, path, body, unless)

    monkeypatch.setattr(cluster._connection, "call", count)
    monkeypatch.setattr("lockstep.cluster._lease", lambda run=False: {"lease_ms": 20_000, "run": run})
    monkeypatch.setattr("lockstep.cluster.HOLD_LEASE_S", 0.1)
    with cluster.hold():
        pytest.raises(LockstepError, cluster.advance, 1)
        paused_ns = cluster.pause().clock_ns
        renewals = threading.Semaphore(0)
        assert all(renewals.acquire(timeout=60) for _ in range(3))
        assert (cluster.status().state, cluster.status().clock_ns) == ("paused", paused_ns)


def test_a_pause_comes_after_a_renewers_request_to_run_that_is_on_its_way(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    http, on_its_way, paused, landed = cluster._connection._http, *(threading.Event() for _ in range(3))
    send = http.send

    def delay(request: httpx.Request, *, stream: bool = False, **_: object) -> httpx.Response:
        if b"true" not in request.content:
            return send(request, stream=stream)
        on_its_way.set()
        # Only a pause that fails to wait ends this early.
        paused.wait(1)
        response = send(request, stream=stream)
        if response.is_success:
            landed.set()
        return response

    monkeypatch.setattr("lockstep.cluster._lease", lambda run=False: {"lease_ms": 20_000, "run": run})
    monkeypatch.setattr("lockstep.cluster.HOLD_LEASE_S", 0.1)
    with cluster.hold():
        cluster.pause()
        monkeypatch.setattr(http, "send", delay)
        for owed in cluster._holds().values():
            owed.set()
        assert on_its_way.wait(60)
        cluster.pause()
        paused.set()
        assert landed.wait(60)
        assert cluster.status().state == "paused"


def test_an_order_that_was_often_overtaken_names_its_leader_until_pings_prove_stale(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    http, moments = cluster._connection._http, []
    send = http.send

    def stale(request: httpx.Request, *, stream: bool = False, **_: object) -> httpx.Response:
        if request.url.path.endswith("/ping"):
            return httpx.Response(200, headers={"Lockstep-Moment": "1.2"})
        if request.url.path.endswith("/pause"):
            moments.append(request.headers.get("Lockstep-Moment"))
        return send(request, stream=stream)

    monkeypatch.setattr(http, "send", stale)
    assert cluster.pause().state == "paused"
    assert moments == ["1.2"] * 3 + [f"1.{2**64 - 1}"] * 3 + [None]


def test_a_pause_that_stops_an_advance_short_lasts_in_a_block(cluster: Cluster) -> None:
    with ThreadPoolExecutor() as pool, cluster.hold():
        cluster.pause()
        advance = pool.submit(cluster.advance, 600)
        while cluster.status().state == "paused":
            assert not advance.done()
        paused = cluster.pause()
        pytest.raises(LockstepError, advance.result)
        assert cluster.status() == paused


def test_a_hold_is_renewed_after_a_proxys_error(cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    http, renewals = cluster._connection._http, threading.Semaphore(0)
    send = http.send

    def fail(request: httpx.Request, *, stream: bool = False, **_: object) -> httpx.Response:
        if request.method != "PUT" or b"false" not in request.content:
            return send(request, stream=stream)
        renewals.release()
        return httpx.Response(502, text="Bad Gateway")

    monkeypatch.setattr(http, "send", fail)
    monkeypatch.setattr("lockstep.cluster._lease", lambda run=False: {"lease_ms": 20_000, "run": run})
    monkeypatch.setattr("lockstep.cluster.HOLD_LEASE_S", 0.1)
    with cluster.hold():
        assert all(renewals.acquire(timeout=10) for _ in range(2))


@pytest.mark.parametrize("begins_a_block", [False, True])
@pytest.mark.parametrize("after", ["/logs", "/ping"])
def test_a_pause_between_the_steps_of_a_wait_for_a_line_lasts(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch, after: str, begins_a_block: bool
) -> None:
    http, waits, goes_on = cluster._connection._http, threading.Event(), threading.Event()
    send = http.send

    def delay(request: httpx.Request, *, stream: bool = False, **_: object) -> httpx.Response:
        response = send(request, stream=stream)
        if request.url.path.endswith(after) and not waits.is_set():
            waits.set()
            assert goes_on.wait(60)
        return response

    monkeypatch.setattr(http, "send", delay)
    with ThreadPoolExecutor() as pool:
        line = pool.submit(cluster.wait_for_log, "never printed", within=3)
        assert waits.wait(60)
        paused = cluster.pause()
        with cluster.hold() if begins_a_block else nullcontext():
            goes_on.set()
            pytest.raises(LockstepError, line.result).match("another thread paused")
            status = cluster.status()
            assert status.state == "running" if begins_a_block else status == paused


def test_a_wait_outlasts_a_proxys_time_outs(
    lockstep_farm: Farm, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    episode = tmp_path / "episode.toml"
    episode.write_text("member = [{ name = 'm', verdict = true, command = ['sleep', '5'] }]")
    http, errors = lockstep_farm._connection._http, [504, 502, 503] * 2
    send = http.send

    def fail(request: httpx.Request, *, stream: bool = False, **_: object) -> httpx.Response:
        if request.url.path.endswith("/wait") and errors:
            return httpx.Response(errors.pop(), text="Sorry")
        return send(request, stream=stream)

    monkeypatch.setattr(http, "send", fail)
    with lockstep_farm.start(episode) as cluster:
        assert cluster.wait().outcome == "pass"
    assert not errors


def test_wait_resumes_a_cluster_whose_host_was_away_for_its_status(
    lockstep_farm: Farm, monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> None:
    (tmp_path / "e.toml").write_text("[[member]]\nname = 'm'\nverdict = true\ncommand = ['sleep', '100']")
    with lockstep_farm.start(tmp_path / "e.toml", until=1) as cluster:
        http = cluster._connection._http
        send, paths = http.send, []

        def cut(request: httpx.Request, *, stream: bool = False, **_: object) -> httpx.Response:
            paths.append(last := request.url.path.rpartition("/")[2])
            if last == cluster.id and "resume" not in paths:
                assert request.headers["prefer"] == "wait=0"
                return httpx.Response(409, json={"kind": "conflict", "message": "its host is lost"})
            assert last != "wait" or "resume" in paths
            return send(request, stream=stream)

        monkeypatch.setattr(http, "send", cut)
        assert cluster.wait().outcome == "pass"
