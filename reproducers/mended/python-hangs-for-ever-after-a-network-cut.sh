#!/bin/bash
# Python's `wait` gives the verdict though the client's network was down meanwhile, for long enough that the controller hung up.
# It needs root, and runs in a network namespace of its own. CONTROL=1 leaves the cut out.
[ -n "$OWN_NETWORK" ] || { unshare -n true || exit 2; OWN_NETWORK=1 exec unshare -n bash -c 'ip link set lo up && exec "$0"' "$0"; }
LOCKSTEP_TREE=$(realpath "${LOCKSTEP_TREE:-.}") || exit 2
for PY in "$LOCKSTEP_TREE/.venv/bin/python" python3 ""; do "$PY" -B -c 'import httpx, pydantic' 2> /dev/null && break; done
[ -n "$PY" ] && [ -d "$LOCKSTEP_TREE/python/src" ] || { echo "harness: needs LOCKSTEP_TREE, httpx and pydantic"; exit 2; }
client() { LOCKSTEP_BINARY=$LOCKSTEP_BIN PYTHONPATH=$LOCKSTEP_TREE/python/src "$PY" -B "$@"; }
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; T=$(mktemp -d); cd "$T" || exit 2; export XDG_CACHE_HOME=$T/cache
lockstep() { "$LOCKSTEP_BIN" "$@"; }
broken() { echo "harness: $*"; exit 2; }
trap 'exec 2> /dev/null; kill -CONT $OTHERS $FARM; kill $OTHERS $FARM; wait; cd /; rm -rf "$T"' EXIT
"$LOCKSTEP_BIN" up --new-farm "$(date -I)" --hosts ${HOSTS:-1} --data farm > up.log 2>&1 & FARM=$!
for _ in $(seq 200); do [ -s farm/env ] && . farm/env && lockstep hosts 2> /dev/null | grep -qw up && break; sleep 0.1; done
lockstep hosts | grep -qw up || broken "the farm did not start"
# The client's packets, and only those, are dropped both ways for 16 s, which is well within its 30 s lease.
command -v nft > /dev/null || broken "needs nft"
printf 'warp = "off"\n[[member]]\nname = "m"\ncommand = ["sleep", "20"]\nverdict = true\n' > e.toml
nft -f - <<'END' || broken "nft failed"
table inet t { chain mark_it { type filter hook output priority -10; meta skgid 5999 ct mark set 1; }; chain cut { type filter hook output priority 0; }; }
END
client - <<'END'
import os, socket, sys, threading, time, traceback
CONTROL = bool(os.environ.get("CONTROL"))
try:
    from lockstep import ClusterEnded, Farm, LockstepError
    import subprocess
    os.setegid(5999)
    with Farm() as farm:
        cluster, got = farm.start("e.toml"), []
        def wait():
            try:
                got.append(cluster.wait().outcome)
            except LockstepError as error:
                got.append(repr(error))
        thread = threading.Thread(target=wait, daemon=True)
        thread.start()
        time.sleep(1)
        if not CONTROL:
            subprocess.run("nft add rule inet t cut ct mark 1 drop".split(), check=True)
        time.sleep(16)
        subprocess.run("nft flush chain inet t cut".split(), check=True)
        thread.join(90)
        print(f"the cluster is {cluster.status().state}; wait() gave {got or 'nothing yet'}")
        bug = got != ["pass"]
except Exception:
    traceback.print_exc()
    sys.exit(2)
sys.exit(int(bug))
END
