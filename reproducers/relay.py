"""An agent's way to its controller, which a reproducer can watch, hold up and cut."""

import re
import socket
import subprocess
import threading
from collections.abc import Callable
from contextlib import suppress

FETCHES_A_PART = re.compile(rb"GET /v1/link/moves/\w+/\d+/\d+\W")
AWAITS_A_DECISION = re.compile(rb"GET /v1/link/moves/\w+/\d+[ ?]")


class Relay:
    def __init__(self, controller: str) -> None:
        host, port = controller.split(":")
        self.controller = host, int(port)
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.url = f"http://127.0.0.1:{self.listener.getsockname()[1]}"
        self.is_cut = False
        self.watch: Callable[[bytes], object] = lambda _: None
        """Gets what the agent sends, before it is passed on. It holds that connection up for as long as it takes."""
        threading.Thread(target=self.serve, daemon=True).start()

    def serve(self) -> None:
        while True:
            near = self.listener.accept()[0]
            try:
                far = socket.create_connection(self.controller)
            except OSError:
                near.close()
                continue
            for ends in (near, far, True), (far, near, False):
                threading.Thread(target=self.copy, args=ends, daemon=True).start()

    def copy(self, source: socket.socket, sink: socket.socket, is_from_agent: bool) -> None:
        with suppress(OSError):
            while data := source.recv(65536):
                if is_from_agent:
                    self.watch(data)
                if self.is_cut:
                    break
                sink.sendall(data)
        with suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


def cut_as_a_part_arrives(old_way: Relay, new_way: Relay) -> threading.Event:
    """The leader hears of the next move's arrival only once the old host is cut off. The event is set then."""
    is_fetching, has_arrived = threading.Event(), threading.Event()

    def watch(data: bytes) -> None:
        if FETCHES_A_PART.match(data):
            is_fetching.set()
        elif AWAITS_A_DECISION.match(data) and not has_arrived.is_set():
            old_way.is_cut = True
            has_arrived.set()
        elif is_fetching.is_set():
            has_arrived.wait(2)

    new_way.watch = watch
    return has_arrived


def kill_at(request: re.Pattern[bytes], way: Relay, leader: subprocess.Popen[bytes]) -> None:
    """The leader dies before the next such request reaches it."""

    def watch(data: bytes) -> None:
        if request.match(data):
            leader.kill()
            leader.wait()

    way.watch = watch
