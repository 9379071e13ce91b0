#!/bin/bash
# Known issue: If you run a copy of a farm on a machine that runs one of the real farm's controllers, a token that you revoke in the copy is also revoked in the real farm.
# CONTROL=1 leaves the revocations out.
PYTHONPATH=$LOCKSTEP_TREE/reproducers exec python3 -B - <<'PY'
from nodes import *

def stop(process):
    process.terminate()
    process.wait()

def steps(farm):
    def serve(store):
        process = farm.spawn("controller", "--listen", farm.address, "--data", store)
        until(lambda: farm.get("batches") is not None, 300, f"the farm in {store}")
        return process

    def revoke(store, token):
        process = serve(store)
        if not CONTROL:
            farm.must("token", "revoke", token)
        stop(process)

    def is_refused(store, token):
        process = serve(store)
        code = farm.command("batches", "--token", token).returncode
        stop(process)
        return code != 0

    real = serve("real")
    first, second = (farm.must("token", "create", "--team", team) for team in ["red", "blue"])
    farm.must("backup", "--data", "real", "backup")
    stop(real)
    subprocess.run(["cp", "-a", "real", "copy"], check=True)
    revoke("copy", first)
    by_copy = is_refused("real", first)
    farm.must("restore", "--data", "trial", "backup")
    revoke("trial", second)
    farm.must("restore", "--data", "restored", "backup")
    by_restore = is_refused("restored", second)
    done(int(by_copy or by_restore), f"revoked by a copy: {by_copy}; by a later restore: {by_restore}")

run(steps)
PY
