"""Uses the driver library on Redis, whose `appendfsync` decides whether a power loss can lose a write."""

import subprocess
from functools import partial

from lockstep_guest import History, fault, wait_for


def redis(*command: str) -> str:
    return subprocess.run(["redis-cli", "-e", "-h", "redis", *command], check=True, stdout=-1, text=True).stdout.strip()


def contents() -> dict[str, str]:
    return {key: redis("GET", key) for key in redis("KEYS", "*").split()}


history = History("redis")
wait_for("redis is up", partial(redis, "PING"), ignoring=subprocess.CalledProcessError)
for key in "abc":
    history.write(key, "é", partial(redis, "SET", key, "é"))
history.read("a", partial(redis, "GET", "a"))
history.compare_and_set("a", None, "new", lambda: redis("SETNX", "a", "new") == "1")
history.compare_and_set("d", None, "new", lambda: redis("SETNX", "d", "new") == "1")
fault(link={"from": "driver", "to": "redis", "latency": "1ms", "duplicate": 0.5})
fault(restart="redis", lose_unsynced=True)
wait_for("redis is back", partial(redis, "DBSIZE"), ignoring=subprocess.CalledProcessError)
history.read_all(contents)
history.check()
