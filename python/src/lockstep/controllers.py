"""Choosing among a farm's controllers. One that is stalled still accepts connections, so only a question shows it."""

import contextlib
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, as_completed, wait
from functools import partial
from typing import TypeVar

import httpx

T = TypeVar("T")

# A farm's certificate comes from its token, and has this name whatever its address.
FARMS_NAME = {"sni_hostname": "lockstep.invalid"}
# A controller that answered this lately is used without a question.
TRUST_S = 1.0
# Longer than a takeover. After this, the request itself finds out what is wrong.
CHOICE_PATIENCE_S = 6.0
CHOICE_GAP_S = 0.1
# A controller that keeps a request waiting is asked this often whether it is alive, and must say so in time.
WATCH_GAP_S = 1.0
STALL_S = 3.0
PING_GAP_S = 1.0
# Comes with the answer to a ping if nobody leads, and the farm can only be read.
LEADERLESS = "Lockstep-Leaderless"
# Has a request's number. The request is lost once the farm has denied so often in a row that it has it.
REQUEST = "Lockstep-Request"
MOST_DENIALS = 15
# A controller or a proxy could not get an answer, which says nothing of the request.
OUT_OF_REACH = (httpx.codes.BAD_GATEWAY, httpx.codes.SERVICE_UNAVAILABLE, httpx.codes.GATEWAY_TIMEOUT)


def _begin(work: Callable[[], T]) -> Future[T]:
    """An executor's threads would keep the program from ending while a controller is stalled."""
    future: Future[T] = Future()

    def run() -> None:
        try:
            future.set_result(work())
        except BaseException as error:
            future.set_exception(error)

    threading.Thread(target=run, name="lockstep-request", daemon=True).start()
    return future


class Controllers:
    def __init__(self, http: httpx.Client, urls: list[str], extensions: dict[str, str]) -> None:
        self.urls, self._extensions = urls, extensions
        self._http = http
        self._chosen, self._trusted_until = urls[0], 0.0
        self._led_at = self._pinged_at = 0.0
        self.unled_at = 0.0
        """When pings last found no leader."""

    def doubt(self) -> None:
        self._trusted_until = 0.0

    def choose(self) -> str:
        """A controller through which the leader answers."""
        if len(self.urls) > 1 and time.monotonic() > self._trusted_until and (url := self._first(self.urls, "v1/ping")):
            self._chosen, self._trusted_until = url, time.monotonic() + TRUST_S
        return self._chosen

    def has_been_led(self, *, since: float, within_s: float) -> bool:
        """Whether a leader has answered within this time, counted from ``since`` at the earliest, or answers now."""

        def is_recent() -> bool:
            return time.monotonic() - max(since, self._led_at) < within_s

        if not is_recent() or time.monotonic() - max(since, self._pinged_at) >= PING_GAP_S:
            pings = as_completed([_begin(partial(self._is_led, url)) for url in self.urls])
            is_led, self._pinged_at = any(ping.result() for ping in pings), time.monotonic()
            if is_led:
                self._led_at = time.monotonic()
                return True
            self.unled_at = time.monotonic()
        return is_recent()

    def _is_led(self, url: str) -> bool:
        with contextlib.suppress(httpx.HTTPError):
            answer = self._http.get(f"{url}/v1/ping", timeout=STALL_S, extensions=self._extensions)
            return answer.is_success and LEADERLESS not in answer.headers
        return False

    def unless_stalled(self, url: str, request: int, work: Callable[[], T]) -> T:
        """Waits for something from a controller, unless that stalls while another does not, even behind a balancer."""
        answer, others, denials = _begin(work), [other for other in self.urls if other != url], 0
        while not wait([answer], WATCH_GAP_S).done:
            is_alive = self._first([url], "healthz", STALL_S)
            if is_alive and (has_it := self._has(url, request)) is not None:
                denials = 0 if has_it else denials + 1
                self._led_at = time.monotonic()
            if (denials >= MOST_DENIALS if is_alive else self._first(others, "healthz")) and not answer.done():
                self.doubt()
                raise httpx.ReadTimeout(f"{url} has stalled")
        return answer.result()

    def _has(self, url: str, request: int) -> bool | None:
        with contextlib.suppress(httpx.HTTPError):
            answer = self._http.get(f"{url}/v1/requests/{request}", timeout=STALL_S, extensions=self._extensions)
            return {b"true": True, b"false": False}.get(answer.content)
        return None

    def _first(self, urls: list[str], path: str, patience_s: float = CHOICE_PATIENCE_S) -> str | None:
        """The first of these to give any answer but "unavailable"."""
        deadline = time.monotonic() + patience_s

        def ask(url: str) -> str | None:
            with contextlib.suppress(httpx.HTTPError):
                while (left_s := deadline - time.monotonic()) > 0:
                    answer = self._http.get(f"{url}/{path}", timeout=left_s, extensions=self._extensions)
                    if answer.status_code not in OUT_OF_REACH:
                        return url
                    time.sleep(CHOICE_GAP_S)
            return None

        answers = as_completed([_begin(partial(ask, url)) for url in urls])
        return next((url for answer in answers if (url := answer.result())), None)
