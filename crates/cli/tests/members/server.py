"""`serve` counts its starts without flushing, and greets. `watch` says each second what becomes of connections."""

import os
import socket
import sys
import time


def serve() -> None:
    with open("/starts", "a") as starts:
        starts.write("x")
    # The child keeps the port too, so a new start can bind it only once both are gone.
    server, clients = socket.create_server(("", 80)), []
    if os.fork() == 0:
        time.sleep(9999)
    while True:
        clients.append(server.accept()[0])
        clients[-1].sendall(f"start {os.path.getsize('/starts')} after {time.monotonic() // 10:.0f}0 s".encode())


def watch() -> None:
    link = None
    time.sleep(2.5)
    while time.monotonic() < 40:
        try:
            link = link or socket.create_connection(("server", 80), timeout=0.2)
            link.sendall(b"never read")
            print(link.recv(100).decode())
        except TimeoutError:
            print("silence")
        except OSError as error:
            print(type(error).__name__)
            link = None
        time.sleep(1)


{"serve": serve, "watch": watch}[sys.argv[1]]()
