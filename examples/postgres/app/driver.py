import sys
from typing import Any

import psycopg2  # type: ignore[import-untyped]

from lockstep_guest import History, Operation, wait_for

APPEND = "INSERT INTO lists VALUES (%s, %s) ON CONFLICT (key) DO UPDATE SET list = lists.list || excluded.list"


def connect(node: str) -> Any:
    timeouts = "connect_timeout=2 tcp_user_timeout=2000 keepalives_idle=1 keepalives_interval=1"
    return psycopg2.connect(timeouts, host=node, user="postgres")


def perform(db: Any, operation: Operation) -> list[Any]:
    with db, db.cursor() as sql:
        sql.execute(f"SET TRANSACTION ISOLATION LEVEL {sys.argv[1]}")
        return [step(sql, *each) for each in operation.value]


def step(sql: Any, f: str, key: str, value: int) -> list[Any]:
    sql.execute(*(APPEND, [key, [value]]) if f == "append" else ("SELECT list FROM lists WHERE key = %s", [key]))
    return [f, key, value if f == "append" else (sql.fetchone() or [[]])[0]]


with wait_for("the server", lambda: connect("db"), ignoring=psycopg2.Error) as db:
    db.cursor().execute("CREATE TABLE lists (key text PRIMARY KEY, list int[])")
rolled_back = psycopg2.extensions.TransactionRollbackError
history = History(model="list-append", level=sys.argv[2], failed_on=rolled_back, recovers_within=10)
history.run(perform, ["db"], connect=connect, seconds=30, clients=8, rate=200)
