"""The guests of an edited scenario. The server takes in its inputs as it boots, and the driver prints what both had."""

import contextlib
import hashlib
import json
import os
import select
import signal
import socket
import sys
import time

PORTS = [7000, 7001]


def read(path: str) -> str | None:
    with contextlib.suppress(FileNotFoundError), open(path) as file:
        return file.read()
    return None


def serve() -> int:
    signals: list[str] = []
    for number in signal.SIGUSR1, signal.SIGUSR2:
        signal.signal(number, lambda caught, _: signals.append(signal.Signals(caught).name[3:]))
    with open("/blob", "rb") as blob:
        state = {
            "boot": os.urandom(8).hex(),
            "blob": hashlib.sha256(blob.read()).hexdigest(),
            "setting": read("/conf/setting"),
            "argument": sys.argv[2],
            "variable": os.environ["VARIABLE"],
            "host_file": read(os.environ["HOST_FILE"]),
            "cpus": os.cpu_count(),
            "signals": signals,
        }
    for log in "a", "b":
        with open(f"/{log}.log", "w") as file:
            print("logged", file=file)
    links = [socket.socket(socket.AF_INET, socket.SOCK_DGRAM) for _ in PORTS]
    for link, port in zip(links, PORTS, strict=True):
        link.bind(("", port))
    while True:
        for link in select.select(links, [], [])[0]:
            link.sendto(json.dumps(state).encode(), link.recvfrom(1)[1])


def drive() -> int:
    time.sleep(1)
    state, ports = {}, []
    for port in PORTS:
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as link, contextlib.suppress(TimeoutError):
            link.settimeout(1)
            link.sendto(b"?", ("server", port))
            state = json.loads(link.recv(1000))
            ports.append(port)
    print(json.dumps(state | {"ports": ports, "script": read("/script"), "chance": os.urandom(8).hex()}))
    return int(sys.argv[2] != "pass")


if __name__ == "__main__":
    raise SystemExit(serve() if sys.argv[1] == "server" else drive())
