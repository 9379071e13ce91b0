"""Writes to etcd until it is given a name in /name, then writes under that name and checks what etcd holds.

Each fork of the cluster can be given its own name. It must then find every write that was acknowledged before, and
none of its source's later writes or of a sibling's.
"""

import base64
import http.client
import itertools
import json
import sys
import time
from pathlib import Path
from typing import Any

MEMBERS = [http.client.HTTPConnection(f"etcd{index}", 2379, timeout=2) for index in range(7)]
NAME = Path("/name")


def call(member: http.client.HTTPConnection, path: str, **fields: str) -> Any:
    """The reply, or None if the member could not give one."""
    request = {name: base64.b64encode(text.encode()).decode() for name, text in fields.items()}
    try:
        member.request("POST", f"/v3/kv/{path}", json.dumps(request).encode())
        response = member.getresponse()
        body = response.read()
    except (OSError, http.client.HTTPException):
        member.close()
        return None
    return json.loads(body) if response.status == 200 else None


def write(key: str) -> str:
    time.sleep(0.05)
    while call(MEMBERS[0], "put", key=key, value=key) is None:
        MEMBERS.append(MEMBERS.pop(0))
        time.sleep(0.05)
    print("acknowledged", key)
    return key


def main() -> None:
    numbers = itertools.count()
    written = set()
    while not NAME.exists():
        written.add(write(f"source-{next(numbers)}"))
    name = NAME.read_text().strip()
    written |= {write(f"{name}-{number}") for number in range(10)}
    replies = [reply for member in MEMBERS if (reply := call(member, "range", key="\0", range_end="\0"))]
    for reply in replies:
        if (held := {base64.b64decode(pair["key"]).decode() for pair in reply["kvs"]}) != written:
            sys.exit(f"lost {written - held}, and gained {held - written}")
    print("agreed", len(replies))


main()
