"""Orders that reach the farm after later ones."""

import httpx
import pytest

from lockstep import Cluster, LockstepError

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
