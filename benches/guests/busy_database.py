"""Reads and raises counters, a few of which are far busier than the rest, and checks every answer."""

import random
import time
from typing import Any

import psycopg2  # type: ignore[import-untyped]

from lockstep_guest import fault, sleep_until, wait_for

SERVERS = ["pg0", "pg1", "pg2", "pg3"]
COUNTERS = 10_000
REQUESTS_A_SECOND = 200
SHARE_OF_WRITES = 0.3
BEGIN, KILL, RESTART, END = 40, 200, 320, 540


def connect(server: str) -> Any:
    connection = psycopg2.connect(host=server, user="postgres", connect_timeout=2, tcp_user_timeout=5000)
    connection.autocommit = True
    return connection.cursor()


def ask(cursor: Any, sql: str, *values: object) -> list[int]:
    cursor.execute(sql, values)
    return [row[0] for row in cursor] if cursor.description else []


def find_primary() -> tuple[str, Any] | None:
    """The server that has a synchronous replica, and a cursor on it."""
    for server in SERVERS:
        try:
            cursor = connect(server)
            if ask(cursor, "SELECT 1 FROM pg_stat_replication WHERE sync_state = 'sync'"):
                return server, cursor
        except psycopg2.Error:
            continue
    return None


def serve(cursor: Any, counts: list[int], dice: random.Random, until: float) -> int:
    """Makes requests until that long after boot, and says how many."""
    began, requests = time.monotonic(), 0
    while (due := began + requests / REQUESTS_A_SECOND) < until:
        sleep_until(due)
        key = int(COUNTERS ** dice.random()) - 1
        if dice.random() < SHARE_OF_WRITES:
            counts[key] += 1
            found = ask(cursor, "UPDATE counters SET count = count + 1 WHERE key = %s RETURNING count", key)
        else:
            found = ask(cursor, "SELECT count FROM counters WHERE key = %s", key)
        assert found == [counts[key]], f"counter {key} is {found}, and not {counts[key]}"
        requests += 1
    return requests


def main() -> None:
    counts, dice = [0] * COUNTERS, random.Random()
    old, cursor = wait_for("a primary", find_primary, within=180, every=2)
    ask(cursor, "CREATE TABLE counters (key int PRIMARY KEY, count int)")
    ask(cursor, "INSERT INTO counters SELECT generate_series(0, %s), 0", COUNTERS - 1)
    sleep_until(BEGIN)
    requests = serve(cursor, counts, dice, KILL)
    fault(kill=old)
    new, cursor = wait_for("a new primary", find_primary, within=100, every=2)
    requests += serve(cursor, counts, dice, RESTART)
    fault(restart=old)
    requests += serve(cursor, counts, dice, END)
    for server in SERVERS:

        def is_whole(server: str = server) -> bool:
            return ask(connect(server), "SELECT count FROM counters ORDER BY key") == counts

        wait_for(f"every count on {server}", is_whole, ignoring=psycopg2.Error)
    print(f"PASS: {requests} requests, and {new} took over from {old}")


if __name__ == "__main__":
    main()
