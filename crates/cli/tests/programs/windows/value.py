"""Three processes, which wake together, add to a value with no lock. Prints how many additions were lost."""

import multiprocessing
import time

total = multiprocessing.Value("i", 0)


def add() -> None:
    for _ in range(200):
        time.sleep(0.001 - time.monotonic() % 0.001)
        total.value += 1


workers = [multiprocessing.Process(target=add) for _ in range(3)]
for worker in workers:
    worker.start()
for worker in workers:
    worker.join()
print(600 - total.value)
