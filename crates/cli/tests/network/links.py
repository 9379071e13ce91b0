"""What Linux's TCP does to programs on real links. Both members run `links.py NAME`, and the client checks the case."""

import socket
import subprocess
import sys
import threading
import time
from contextlib import suppress

from cases import IS_SERVER, fault

DOWNLOADS, REQUESTS, IGNORED, OTHER = 7000, 7001, 7002, 7003


def read(peer: socket.socket, size: int) -> None:
    while size:
        size -= len(peer.recv(min(size, 1 << 20)) or sys.exit())


def serve() -> None:
    def answer(peer: socket.socket, port: int) -> None:
        with suppress(OSError), peer:
            while port in (REQUESTS, OTHER):
                read(peer, 104)
                peer.send(b"ok")
            peer.sendall(bytes(int(peer.recv(20)) if port == DOWNLOADS else 1_000_000))

    def listen(port: int) -> None:
        listener = socket.create_server(("", port))
        while True:
            threading.Thread(target=answer, args=(listener.accept()[0], port)).start()

    for port in (DOWNLOADS, REQUESTS, IGNORED, OTHER):
        threading.Thread(target=listen, args=(port,)).start()
    datagrams = socket.socket(type=socket.SOCK_DGRAM)
    datagrams.bind(("", REQUESTS))
    while True:
        datagrams.sendto(b"k", datagrams.recvfrom(65536)[1])


def set_links(conditions: str) -> None:
    for sender, receiver in (("client", "server"), ("server", "client")):
        fault(f'link = {{ from = "{sender}", to = "{receiver}", {conditions} }}')


def dial(port: int) -> socket.socket:
    return socket.create_connection(("server", port))


def ask_for(size: int) -> socket.socket:
    peer = dial(DOWNLOADS)
    peer.send(b"%d" % size)
    return peer


def download_seconds(size: int) -> float:
    peer, began = ask_for(size), time.monotonic()
    read(peer, size)
    return time.monotonic() - began


def request_seconds(peer: socket.socket, *parts: int) -> float:
    began = time.monotonic()
    for size in parts:
        peer.send(bytes(size))
    peer.recv(2)
    return time.monotonic() - began


def within(least: float, value: float, most: float) -> None:
    assert least <= value <= most, value


def a_request_in_two_writes_waits_for_a_delayed_ack() -> None:
    peer = dial(REQUESTS)
    within(0.04, sorted(request_seconds(peer, 4, 100) for _ in range(21))[10], 0.045)
    peer.setsockopt(socket.SOL_TCP, socket.TCP_NODELAY, 1)
    within(0, sorted(request_seconds(peer, 4, 100) for _ in range(21))[10], 0.005)


def a_new_connection_starts_slowly_and_its_window_grows() -> None:
    set_links('latency = "50ms"')
    within(0.7, download_seconds(1_000_000), 0.81)
    within(2, download_seconds(50_000_000), 3.5)


def a_long_reply_comes_in_pieces() -> None:
    set_links('latency = "5ms"')
    assert len(ask_for(30_000).recv(65_536)) == 14_480


def loss_slows_a_transfer() -> None:
    set_links('latency = "20ms", loss = 0.02')
    within(15, download_seconds(10_000_000), 70)


def a_rule_that_drops_a_share_slows_a_transfer() -> None:
    set_links('latency = "5ms"')
    subprocess.run("iptables -A INPUT -m statistic --mode random --probability 0.05 -j DROP", shell=True, check=True)
    within(18, download_seconds(20_000_000), 70)


def a_slow_link_is_never_silent_for_long() -> None:
    set_links('bandwidth = "128kbit/s"')
    peer, times = ask_for(150_000), [time.monotonic()]
    while peer.recv(1 << 20):
        times.append(time.monotonic())
    within(0.05, max(later - earlier for earlier, later in zip(times, times[1:], strict=False)), 0.3)
    within(9.5, times[-1] - times[0], 10.5)


def a_download_leaves_room_for_heartbeats() -> None:
    set_links('bandwidth = "1Mbit/s"')
    peer, download, slowest = dial(REQUESTS), threading.Thread(target=download_seconds, args=(1_000_000,)), 0.0
    download.start()
    while download.is_alive():
        slowest = max(slowest, request_seconds(peer, 104))
        time.sleep(0.1)
    within(0.3, slowest, 3.6)


def a_writer_soon_blocks_on_a_peer_that_is_cut_off() -> None:
    peer, sent = dial(REQUESTS), 0
    fault('partition = [["server"], ["client"]]')
    peer.setblocking(False)
    with suppress(BlockingIOError):
        while True:
            sent += peer.send(bytes(1000))
    within(40_000, sent, 90_000)


def two_ends_that_both_write_first_are_stuck() -> None:
    peer = dial(IGNORED)
    peer.settimeout(60)
    with suppress(TimeoutError):
        peer.sendall(bytes(1_000_000))
        raise AssertionError("it all fitted")


def answers(size: int, tries: int) -> int:
    peer, count = socket.socket(type=socket.SOCK_DGRAM), 0
    peer.settimeout(1)
    for _ in range(tries):
        peer.sendto(bytes(size), ("server", REQUESTS))
        with suppress(TimeoutError):
            count += len(peer.recv(9))
    return count


def a_datagram_needs_all_its_fragments() -> None:
    fault('link = { from = "client", to = "server", loss = 0.1 }')
    within(150, answers(1472, 200), 199)
    within(0, answers(60_000, 200), 15)


def a_partition_of_one_port_spares_the_others() -> None:
    cut, spared = dial(REQUESTS), dial(OTHER)
    fault(f'partition = [["server"], ["client"]], port = {REQUESTS}')
    cut.send(bytes(104))
    within(0, request_seconds(spared, 104), 0.1)
    assert answers(1, 3) == 0
    with suppress(BlockingIOError):
        raise AssertionError(cut.recv(2, socket.MSG_DONTWAIT))
    fault("heal = true")
    assert cut.recv(2) == b"ok" and answers(1, 3) == 3


if __name__ == "__main__":
    serve() if IS_SERVER else globals()[sys.argv[1]]()
