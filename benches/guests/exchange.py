"""Serves, or with a host's name, measures. Someone is always busy, so cluster time is real time."""

import socket
import sys
import time

PORT = 7000
ROUND_TRIPS = 50_000
CHUNKS = 4000
CHUNK = bytearray(256 * 1024)


def serve() -> None:
    peer = socket.create_server(("", PORT)).accept()[0]
    for _ in range(ROUND_TRIPS):
        peer.send(peer.recv(100))
    while peer.recv_into(CHUNK):
        pass


def measure(host: str) -> None:
    peer = socket.create_connection((host, PORT))
    start = time.monotonic()
    for _ in range(ROUND_TRIPS):
        peer.send(b"x" * 100)
        peer.recv(100)
    middle = time.monotonic()
    for _ in range(CHUNKS):
        peer.sendall(CHUNK)
    peer.shutdown(socket.SHUT_WR)
    peer.recv(1)
    print(f"round trip: {(middle - start) / ROUND_TRIPS * 1e6:.1f} us")
    print(f"bulk: {CHUNKS * len(CHUNK) / (time.monotonic() - middle) / 1e6:.0f} MB/s")


if __name__ == "__main__":
    if sys.argv[1:]:
        measure(sys.argv[1])
    else:
        serve()
