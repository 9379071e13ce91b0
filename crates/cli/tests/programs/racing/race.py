"""Computing that a thread or a handler must interrupt. It prints how far each loop got."""

import json
import signal
import threading
import time

ROUNDS = 30_000_000
balance = "0"


def deposit(rounds: list[int]) -> None:
    global balance
    while time_is_left:
        balance = json.dumps(json.loads(balance) + 1)
        rounds.append(0)


def expire(*_: object) -> None:
    raise TimeoutError


time_is_left = True
deposits: list[int] = []
threads = [threading.Thread(target=deposit, args=[deposits]) for _ in range(3)]
for thread in threads:
    thread.start()
while len(deposits) - int(balance) <= len(threads):
    time.sleep(0.01)
time_is_left = False
for thread in threads:
    thread.join()
print("lost", len(deposits) - int(balance))

signal.signal(signal.SIGALRM, expire)
data, outer = list(range(20_000)), 0
try:
    signal.setitimer(signal.ITIMER_REAL, 0.02)
    # Each sum goes through the same registers and the same stack.
    for outer in range(ROUNDS):  # noqa: B007
        sum(data)
    raise SystemExit("the loop beat its alarm")
except TimeoutError:
    print("summed", outer)
