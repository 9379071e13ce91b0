#!/bin/bash
# Known issue: If a `sendfile` to a file in memory, or a `read` into anonymous shared memory, reaches a `memory.max` and kills a process that holds memory files, the caller can be killed too. Linux would free those files first.
# CONTROL=1 copies with `write`, which waits for the victim's end.
# Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache"
cat > job.py <<'END'
import mmap, os, sys, time
from pathlib import Path
MIB, root = 1 << 20, Path("/sys/fs/cgroup")
(root / "cgroup.subtree_control").write_text("+memory")
(root / "g").mkdir()
(root / "g/memory.max").write_text("128M")
def start(work):
    if not (pid := os.fork()):
        (root / "g/cgroup.procs").write_text("0")
        work()
        os._exit(0)
    return pid
def serve():
    os.ftruncate(file := os.memfd_create("cache"), 96 * MIB)
    cache = mmap.mmap(file, 96 * MIB)
    for _ in range(96): cache.write(bytes(MIB))
    time.sleep(100)
def copy():
    source, target = os.open("/tmp/source", os.O_RDWR | os.O_CREAT), os.memfd_create("copy")
    os.ftruncate(source, 64 * MIB)
    for _ in range(64):
        os.write(target, os.read(source, MIB)) if sys.argv[1] == "1" else os.sendfile(target, source, None, MIB)
server = start(serve)
time.sleep(10)
print("job", os.waitpid(start(copy), 0)[1], "server", os.waitpid(server, 0)[1])
END
cat > e.toml <<END
seed = 1
date = "2030-01-01T00:00:00Z"
computing = "free"
member = [{ name = 'm', command = ['/usr/bin/python3', '/job.py', '${CONTROL:-0}'], files = { '/job.py' = 'job.py' }, verdict = true }]
END
"$LOCKSTEP_BIN" run e.toml
cat out/e/m.stdout
grep -qx 'job 0 server 9' out/e/m.stdout && exit 0
grep -qx 'job 9 server 9' out/e/m.stdout && exit 1
exit 2
