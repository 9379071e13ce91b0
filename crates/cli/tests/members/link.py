"""Measures a link. `receive` prints what arrives, and `send HOST` sends datagrams at 2 s and a stream at 12 s."""

import socket
import sys
import threading
import time

PORT = 7000
DATAGRAMS = 100
STREAM_BYTES = 2_000_000
BEGAN = time.monotonic()


def receive_datagrams() -> None:
    line = socket.socket(type=socket.SOCK_DGRAM)
    line.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 20)
    line.bind(("", PORT))
    while True:
        number, sent_ns = line.recv(2000).split()
        print("datagram", int(number), time.time_ns() - int(sent_ns), flush=True)


def receive() -> None:
    threading.Thread(target=receive_datagrams, daemon=True).start()
    with socket.create_server(("", PORT)) as server:
        stream, began_ns = server.accept()[0], time.monotonic_ns()
        print("stream", len(stream.makefile("rb").read()), time.monotonic_ns() - began_ns, flush=True)


def send(host: str) -> None:
    line, address = socket.socket(type=socket.SOCK_DGRAM), (socket.gethostbyname(host), PORT)
    time.sleep(BEGAN + 2 - time.monotonic())
    for number in range(DATAGRAMS):
        # With its headers, each takes 1,000 bytes.
        line.sendto(f"{number} {time.time_ns()}".ljust(972).encode(), address)
    time.sleep(BEGAN + 12 - time.monotonic())
    with socket.create_connection(address) as stream:
        stream.sendall(bytes(STREAM_BYTES))


receive() if sys.argv[1] == "receive" else send(sys.argv[2])
