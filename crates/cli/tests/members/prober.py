"""With no arguments, answers each datagram. With members' names, asks each of those five times a second."""

import os
import select
import signal
import socket
import sys
import threading
import time

own = socket.socket(type=socket.SOCK_DGRAM)
if len(sys.argv) == 1:
    signal.signal(signal.SIGTERM, lambda *_: threading.Timer(1, os._exit, [0]).start())
    own.bind(("", 7))
    while True:
        asked, peer = own.recvfrom(9)
        own.sendto(asked + (b" 2" if os.path.exists("/tmp/mark") else b" 1"), peer)

addresses = [socket.gethostbyname(name) for name in sys.argv[2:]]
for tick in range(5, 5 * int(sys.argv[1])):
    time.sleep(max(0, tick / 5 - time.monotonic()))
    states = dict.fromkeys(addresses, 0)
    for address in addresses:
        own.sendto(b"%d" % tick, (address, 7))
    time.sleep(0.1)
    while select.select([own], [], [], 0)[0]:
        answer, (address, _) = own.recvfrom(99)
        if int(answer.split()[0]) == tick:
            states[address] = int(answer.split()[1])
    print("probed", tick * 200, *states.values())
