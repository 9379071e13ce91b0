#!/bin/bash
# Known issue: If the answer to the release of a hold is lost, as at a restart of the leader, Python's `hold()` and `forward()` blocks say that the lease ran out, though it lasted.
# CONTROL=1 loses no answer.
PATH=$(realpath "$LOCKSTEP_TREE")/.venv/bin:$PATH
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$LOCKSTEP_TREE/reproducers:$LOCKSTEP_TREE/python/src" exec python3 - <<'PY'
from nodes import *
import httpx, lockstep

def steps(farm):
    farm.start()
    os.environ.update(farm.env, LOCKSTEP_BINARY=BINARY)
    open("e.toml", "w").write('[[member]]\nname = "m"\ncommand = ["sleep", "1000"]\n')
    send, lost = httpx.Client.send, []

    def lose_first_release(client, request, **options):
        response = send(client, request, **options)
        if request.method == "DELETE" and response.is_success and not (lost or CONTROL):
            lost.append(request)
            raise httpx.ReadError("the connection is cut")
        return response

    httpx.Client.send = lose_first_release
    cluster = lockstep.Farm().start("e.toml", until=1)
    try:
        with cluster.hold():
            pass
    except lockstep.LockstepError as error:
        done(1 if lost else COULD_NOT_RUN, f"the block raised {error!r}")
    done(0, "the hold lasted")

run(steps)
PY
