"""An agent's way to its controller, which a reproducer can watch, hold up and cut."""

import re
import socket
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
