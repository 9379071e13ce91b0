#!/bin/sh
# Known issue: False pass: it misses memory that was made read-only.
# Expects: a group's memory is the anonymous pages that its processes have touched (docs/containers.md, "Control groups"), and
# a member over its `memory` loses its largest process (docs/sandbox.md, "Limits"). Here pages that were filled and then made
# read-only count for neither. A process holds 300 MiB under a `memory.max` of 100 MiB, and when it takes its member past
# the cap, a small bystander is killed. CONTROL=1 leaves the pages writable.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d) && cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
cat > test.py << 'E'
import ctypes, mmap, os, sys, time
def put(name, text):
    with open("/sys/fs/cgroup/" + name, "w") as file: file.write(text)
def start(job):
    if not (pid := os.fork()): job(); os._exit(0)
    return pid
def hog(blocks):
    held = []
    for _ in range(blocks):
        held.append(mmap.mmap(-1, 10 << 20, mmap.MAP_PRIVATE))
        at = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(held[-1])))
        ctypes.memset(at, 1, 10 << 20)
        if sys.argv[1] != "1": ctypes.CDLL(None).mprotect(at, 10 << 20, mmap.PROT_READ)
        time.sleep(0.1)
def bystander():
    held = b"x" * (40 << 20)
    time.sleep(30)
put("cgroup.subtree_control", "+memory"); os.mkdir("/sys/fs/cgroup/pod"); put("pod/memory.max", str(100 << 20))
if os.waitpid(start(lambda: (put("pod/cgroup.procs", "0"), hog(30))), 0)[1] == 0:
    print("BUG: a process held 300 MiB under a limit of 100 MiB", flush=True)
small = start(bystander); time.sleep(1)
large = start(lambda: hog(70))
if os.waitpid(small, 0)[1]: print("BUG: a process of 40 MiB was killed, and not the one that filled the member", flush=True)
E
printf '[[member]]\nname = "m"\nverdict = true\nmemory = "512MiB"\ncommand = ["python3", "/test.py", "%s"]\nfiles = { "/test.py" = "test.py" }\n' "${CONTROL:-0}" > e.toml
"$LOCKSTEP_BIN" run e.toml; status=$?
grep BUG out/e/m.stdout && exit 1
[ $status = 0 ] || exit 2
echo "the large process was killed both times"
