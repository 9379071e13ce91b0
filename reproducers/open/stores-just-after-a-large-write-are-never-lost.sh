#!/bin/bash
# Known issue: For a second after a member has had a fifth of its `memory` dirty, stores to a large mapped file can survive a power loss without an `msync`.
# CONTROL=1 waits for 2 s before the store.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; work=$(realpath "$(mktemp -d)") && cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" XDG_STATE_HOME="$work/state"
cat > a.py <<'END'
import mmap, os, sys, time
if os.path.exists("/srv/data"):
    first = open("/srv/data", "rb").read(3)
    print("after the power loss:", first.decode())
    sys.exit(first != b"new")
fault = os.open("/run/lockstep/fault", os.O_WRONLY)
fd = os.open("/srv/data", os.O_RDWR | os.O_CREAT)
os.ftruncate(fd, 6 << 20)
os.sync()
data = mmap.mmap(fd, 0)
data[:] = b"old" * (2 << 20)
with open("/srv/snapshot", "wb") as other:
    for _ in range(32):
        other.write(b"x" * (1 << 20))
os.fsync(os.open("/srv", os.O_RDONLY))
time.sleep(2 if sys.argv[1] == "1" else 0.01)
data[0:3] = b"new"    # and the msync is missing
os.write(fault, b'restart = "m", lose_unsynced = true\n')
time.sleep(100)
END
cat > e.toml <<END
guest_faults = true
computing = "free"
member = [{ name = "m", memory = "128MiB", files = { "/a.py" = "a.py" }, command = ["python3", "/a.py", "${CONTROL:-0}"], verdict = true }]
END
timeout 200 "$LOCKSTEP_BIN" run e.toml > log 2>&1; code=$?
case $code,$("$LOCKSTEP_BIN" logs out/e m) in
0,*'loss: new'*) echo "wrong: the store outlasted lose_unsynced, and the run passed"; exit 1 ;;
1,*'loss: old'*) echo "right: the store was lost, and the run failed" ;;
*) cat log; echo "it could not run"; exit 2 ;;
esac
