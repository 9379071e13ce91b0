"""Inserts rows through each server in turn, and then checks that every server has all that were committed."""

import itertools
import time
from typing import Any

import pymysql  # type: ignore[import-untyped]

SERVERS = ["db0", "db1", "db2"]
BEGIN_AT, END_AT = 50, 150


def ask(server: str, statement: str) -> Any:
    with pymysql.connect(host=server, user="root", autocommit=True, connect_timeout=3, read_timeout=20) as link:
        cursor = link.cursor()
        cursor.execute("set wsrep_sync_wait = 1")
        cursor.execute(statement)
        return cursor.fetchall()


def main() -> None:
    time.sleep(BEGIN_AT)
    ask("db0", "create table test.rows_seen (id int primary key)")
    committed = set()
    for number, server in itertools.takewhile(lambda _: time.monotonic() < END_AT, enumerate(itertools.cycle(SERVERS))):
        try:
            ask(server, f"insert into test.rows_seen values ({number})")
            committed.add(number)
        except pymysql.MySQLError as error:
            print(f"row {number} through {server}: {error}")
        time.sleep(1)

    for server in SERVERS:
        found = {number for (number,) in ask(server, "select id from test.rows_seen")}
        assert committed <= found, f"{server} lacks {sorted(committed - found)}"
    print(f"all {len(SERVERS)} servers hold all {len(committed)} committed rows")


main()
