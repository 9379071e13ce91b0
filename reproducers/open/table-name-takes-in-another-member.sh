#!/bin/sh
# Known issue: In a guest's or caller's fault, the table `db` takes in a member `db3`, so packets cross a partition.
# Expects: wherever a fault names a table, that stands for its `count` members and no others (docs/episodes.md, promises N3, C18).
# The table `db` has db0 to db2, and db3 is a member of its own, as a replica that joins later is. A guest asks for a partition
# between the table on one side, and db3 and the driver on the other, so db3 must not reach db0. Then it asks to kill the table, and db3 must stay up.
# CONTROL=1 calls the fourth member `joiner`.
T=$(mktemp -d) && cd "$T" || exit 2; trap 'cd /; rm -rf "$T"' EXIT
fourth=db3; [ "$CONTROL" = 1 ] && fourth=joiner
cat > m.py <<'PY'
import socket, sys, time
from lockstep_guest import fault
def reaches(name):
    try: return bool(socket.create_connection((name, 80), 2))
    except OSError: return False
listener = socket.create_server(("", 80)); time.sleep(1)
if sys.argv[1] == "fourth":
    assert reaches("db0")
    fault(partition=[["db"], [sys.argv[2], "driver"]]); print("crossed" if reaches("db0") else "cut", flush=True)
if sys.argv[1] == "driver":
    time.sleep(10); fault(kill="db"); print("spared" if reaches(sys.argv[2]) else "killed"); sys.exit()
time.sleep(100)
PY
member() { printf '[[member]]\nname = "%s"\n%s\ncommand = ["python3", "/m.py", "%s", "%s"]\nfiles = { "/m.py" = "m.py" }\nenv = { PYTHONPATH = "/run/lockstep" }\n' "$1" "$3" "$2" $fourth; }
{ echo 'guest_faults = true'; member db db 'count = 3'; member $fourth fourth; member driver driver 'verdict = true'; } > e.toml
XDG_CACHE_HOME=$T/cache "$LOCKSTEP_BIN" run e.toml --real-limit 60s --out out || { echo "the episode itself did not pass"; exit 2; }
got="$(tail -1 out/e/$fourth.stdout) $(tail -1 out/e/driver.stdout)"
echo "a connection between the sides of the partition, and the fourth member after the table's kill: $got"
[ "$got" = "cut spared" ]
