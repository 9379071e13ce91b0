"""Writes rows, takes the primary away, and checks that a replica takes over with every acknowledged row."""

import itertools
import time
from contextlib import closing
from typing import Any

import psycopg2  # type: ignore[import-untyped]

from lockstep_guest import branch, fault, wait_for

SERVERS = ["pg0", "pg1", "pg2"]
BYSTANDERS = ["etcd0", "etcd1", "etcd2", "driver"]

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


def is_primary(server: str) -> bool:
    return query(server, "SELECT pg_is_in_recovery()") == [False]


def write_row(server: str) -> None:
    row = next(row_ids)
    assert query(server, f"INSERT INTO rows VALUES ({row})") is not None, f"{server} refused row {row}"
    acknowledged.add(row)


def has_every_row(server: str) -> bool:
    return acknowledged <= set(query(server, "SELECT id FROM rows") or [])


def main() -> None:
    old = wait_for("a primary", lambda: next(filter(is_primary, SERVERS), None), within=180, every=2)
    standby = "SELECT 1 FROM pg_stat_replication WHERE sync_state = 'sync'"
    wait_for("a synchronous replica", lambda: query(old, standby), within=180, every=2)
    assert query(old, "CREATE TABLE rows (id int PRIMARY KEY)") is not None
    write_row(old)
    while not branch():
        write_row(old)
        time.sleep(2)

    others = [server for server in SERVERS if server != old]
    if branch() == "cut-off":
        fault(partition=[[old], others + BYSTANDERS])
    else:
        fault(kill=old, lose_unsynced=True)
    new = wait_for("a promotion", lambda: next(filter(is_primary, others), None), within=180, every=2)
    assert has_every_row(new), f"{new} lost acknowledged rows"
    for _ in range(10):
        write_row(new)

    if branch() == "cut-off":
        fault(heal=True)
    else:
        fault(restart=old)
    wait_for("every row on every server", lambda: all(map(has_every_row, SERVERS)), within=180, every=2)
    assert list(filter(is_primary, SERVERS)) == [new], "there must be exactly one primary"
    print(f"PASS: {new} took over from {old}, with all {len(acknowledged)} rows")


if __name__ == "__main__":
    main()
