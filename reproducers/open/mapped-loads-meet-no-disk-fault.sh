#!/bin/bash
# Known issue: Loads through a mapped file never wait for the disk or fail, so a program that reads that way, as bbolt and LMDB do, survives a `read`, `stall` or `fail_reads` fault that only its other requests meet.
# Expects: a load from a page that is not cached gives SIGBUS while the disk fails all reads, as on Linux. CONTROL=1 reads with a call.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache"
cat > a.py <<END
import mmap, os
file = os.open("/table", os.O_RDWR | os.O_CREAT)
os.write(file, b"row"), os.fsync(file), os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)
with open("/run/lockstep/fault", "w") as faults:
    faults.write("disk = { member = 'm', fail_reads = 1 }")
if os.fork() == 0:
    os.pread(file, 1, 0) if ${CONTROL:-0} else mmap.mmap(file, 0)[0]
else:
    print("refused" if os.wait()[1] else "read")
END
printf 'guest_faults = true\n[[member]]\nname = "m"\ncommand = ["python3", "/a.py"]\nfiles = { "/a.py" = "a.py" }\nverdict = true\n' > e.toml
timeout 60 "$LOCKSTEP_BIN" run e.toml --out out > log 2>&1
case $(cat out/e/m.stdout) in
    refused) echo 'the page could not be read';;
    read) echo 'the page was read from a disk that fails all reads'; exit 1;;
    *) cat log; echo 'harness: the program did not end'; exit 2;;
esac
