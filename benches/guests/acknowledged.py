"""Writes numbers to a database for a minute, and then checks that it has all those that it acknowledged."""

import itertools
import sys
import time
from typing import Any

import psycopg2  # type: ignore[import-untyped]

acknowledged: set[int] = set()
connections: list[Any] = []


def execute(statement: str) -> Any:
    try:
        if not connections:
            connections.append(psycopg2.connect(host="db", user="postgres", connect_timeout=2, tcp_user_timeout=2000))
            connections[0].autocommit = True
        with connections[0].cursor() as cursor:
            cursor.execute(statement)
            return cursor.fetchall() if cursor.description else []
    except psycopg2.Error:
        connections.clear()
        time.sleep(0.2)
        return None


def insist(statement: str) -> Any:
    while (rows := execute(statement)) is None:
        pass
    return rows


insist("create table if not exists numbers (n int)")
insist("checkpoint")
for number in itertools.takewhile(lambda _: time.monotonic() < 60, itertools.count()):
    if execute(f"insert into numbers values ({number})") is not None:
        acknowledged.add(number)
    time.sleep(0.1)
if lost := acknowledged - {number for (number,) in insist("select n from numbers")}:
    sys.exit(f"lost {len(lost)} of {len(acknowledged)} acknowledged writes")
