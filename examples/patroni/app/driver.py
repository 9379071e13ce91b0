"""Writes rows, takes the primary away, and checks that a replica takes over with every acknowledged row."""

import itertools
import time
from collections.abc import Callable
from contextlib import closing
from pathlib import Path
from typing import Any, TypeVar

import psycopg2  # type: ignore[import-untyped]

SERVERS = ["pg0", "pg1", "pg2"]
BYSTANDERS = ["etcd0", "etcd1", "etcd2", "driver"]
T = TypeVar("T")

row_ids = itertools.count()
acknowledged: set[int] = set()


def query(server: str, sql: str) -> list[Any] | None:
    """The first column of the answer, or None if the server gave none."""
    try:
        with closing(psycopg2.connect(host=server, user="postgres", connect_timeout=2)) as connection:
            connection.autocommit = True
            cursor = connection.cursor()
            cursor.execute(sql)
            return [row[0] for row in cursor] if cursor.description else []
    except psycopg2.Error:
        return None


def wait_for(what: str, probe: Callable[[], T | None]) -> T:
    began = time.monotonic()
    while not (found := probe()):
        assert time.monotonic() - began < 180, f"gave up waiting for {what}"
        time.sleep(2)
    print(f"{what} after {time.monotonic() - began:.0f} s", flush=True)
    return found


def is_primary(server: str) -> bool:
    return query(server, "SELECT pg_is_in_recovery()") == [False]


def write_row(server: str) -> None:
    row = next(row_ids)
    assert query(server, f"INSERT INTO rows VALUES ({row})") is not None, f"{server} refused row {row}"
    acknowledged.add(row)


def has_every_row(server: str) -> bool:
    return acknowledged <= set(query(server, "SELECT id FROM rows") or [])


def fault(line: str) -> None:
    print(line, flush=True)
    Path("/run/lockstep/fault").write_text(line + "\n")


def main() -> None:
    old = wait_for("a primary", lambda: next(filter(is_primary, SERVERS), None))
    standby = "SELECT 1 FROM pg_stat_replication WHERE sync_state = 'sync'"
    wait_for("a synchronous replica", lambda: query(old, standby))
    assert query(old, "CREATE TABLE rows (id int PRIMARY KEY)") is not None
    write_row(old)
    while not (branch := Path("/run/lockstep/branch").read_text().strip()):
        write_row(old)
        time.sleep(2)

    others = [server for server in SERVERS if server != old]
    harm, repair = {
        "cut-off": (f"partition = {[[old], others + BYSTANDERS]}", "heal = true"),
        "power-loss": (f'kill = "{old}", lose_unsynced = true', f'restart = "{old}"'),
    }[branch]
    fault(harm)
    new = wait_for("a promotion", lambda: next(filter(is_primary, others), None))
    assert has_every_row(new), f"{new} lost acknowledged rows"
    for _ in range(10):
        write_row(new)

    fault(repair)
    wait_for("every row on every server", lambda: all(map(has_every_row, SERVERS)))
    assert list(filter(is_primary, SERVERS)) == [new], "there must be exactly one primary"
    print(f"PASS: {new} took over from {old}, with all {len(acknowledged)} rows")


if __name__ == "__main__":
    main()
