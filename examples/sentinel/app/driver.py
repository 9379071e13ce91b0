"""Starts a slow background save, writes on top of it, and checks what each branch's fault leaves."""

import socket
import subprocess
from functools import partial

from lockstep_guest import branch, sleep_until, wait_for

KEYS = 1000
SAVE_STARTS_AT_SECONDS = 20
SAVE_SECONDS = 20
SENTINELS = ["sentinel0", "sentinel1", "sentinel2"]

await_that = partial(wait_for, within=180)


def redis(host: str, *commands: str, port: int = 6379) -> list[str]:
    """The lines that the commands print. A server that is down prints none."""
    client = ["timeout", "3", "redis-cli", "-h", host, "-p", str(port)]
    return subprocess.run(client, input="\n".join(commands), capture_output=True, text=True).stdout.splitlines()


def info(host: str) -> dict[str, str]:
    return {key: value for key, _, value in (line.partition(":") for line in redis(host, "INFO"))}


def masters() -> set[str]:
    """The address that each sentinel gives."""
    return {redis(host, "SENTINEL get-master-addr-by-name main", port=26379)[0] for host in SENTINELS}


def values(host: str) -> list[str]:
    return redis(host, "MGET " + " ".join(f"key{key}" for key in range(KEYS)))


def write_all(value: str) -> None:
    pairs = " ".join(f"key{key} {value}" for key in range(KEYS))
    assert redis("master", f"MSET {pairs}", "WAIT 2 2000") == ["OK", "2"]


def check_failover() -> None:
    old = socket.gethostbyname("master")
    await_that("the sentinels agree on a new master", lambda: len(found := masters()) == 1 and old not in found)
    (new,) = masters()
    assert values(new) == ["after"] * KEYS, "the new master lost acknowledged writes"
    await_that("the old master follows it", lambda: info("master").get("master_link_status") == "up")
    assert info("master")["master_host"] == new and values("master") == ["after"] * KEYS


def check_power_blip(first_run: str) -> None:
    await_that("the save has ended", lambda: info("master").get("rdb_bgsave_in_progress") == "0")
    assert info("master")["rdb_last_bgsave_status"] == "ok"
    await_that("the master has restarted", lambda: info("master").get("run_id", first_run) != first_run)
    await_that("it has loaded its dump", lambda: info("master").get("loading") == "0")
    assert values("master") == ["before"] * KEYS, "the dump is not the data as it was when the save began"


def main() -> None:
    await_that("both replicas are in step", lambda: redis("master", "SET ready 1", "WAIT 2 500") == ["OK", "2"])
    write_all("before")
    sleep_until(SAVE_STARTS_AT_SECONDS)
    slow_down = f"CONFIG SET rdb-key-save-delay {SAVE_SECONDS * 1_000_000 // KEYS}"
    assert redis("master", slow_down, "BGSAVE") == ["OK", "Background saving started"]
    write_all("after")
    first_run = info("master")["run_id"]

    wait_for("the fork", branch, every=0.1)
    assert info("master")["rdb_bgsave_in_progress"] == "1", "the fork was meant to catch the save"
    if branch() == "failover":
        check_failover()
    else:
        check_power_blip(first_run)
    print("PASS")


if __name__ == "__main__":
    main()
