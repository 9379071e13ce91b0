#!/bin/bash
# Known issue: It misses stores through a shared mapping.
# Expects: a private mapping shows its file's present bytes in each page that it has not stored to, as on Linux (G1, B9). A file is
# mapped privately and writably, and never stored to there. It is then changed through a shared mapping, and flushed.
# CONTROL=1 changes it with pwrite.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" CONTROL=${CONTROL:-0}
mkdir -p app; cat > a.c <<'END'
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

int main(void) {
    int fd = open("file", O_RDWR | O_CREAT | O_TRUNC, 0644); char file[4] = "";
    write(fd, "old", 3);
    char *private = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE, fd, 0), *shared = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    if (atoi(getenv("CONTROL"))) pwrite(fd, "new", 3, 0); else memcpy(shared, "new", 3);
    msync(shared, 4096, MS_SYNC); pread(fd, file, 3, 0);
    printf("%s: the file has \"%s\" and its untouched private mapping \"%.3s\"\n", memcmp(file, private, 3) ? "WRONG" : "RIGHT", file, private);
}
END
gcc -O1 -w -D_GNU_SOURCE -pthread  a.c -o app/a || { echo 'harness: cannot compile'; exit 2; }
linux=$(timeout 30 app/a | tail -n 1); echo "Linux: $linux"
case $linux in RIGHT*) ;; *) echo "harness: the program is not right on this Linux"; exit 2;; esac
cat > e.toml <<END
real_limit = "90s"
[[member]]
name = "m"
command = ["/app/a"]
env = { CONTROL = "$CONTROL" }
files = { "/app" = "app" }
verdict = true
END
timeout 100 "$LOCKSTEP_BIN" run e.toml --out out > log 2>&1; status=$?
head -n -1 out/e/m.stdout; said=$(grep -h '^RIGHT\|^WRONG' out/e/m.stdout | tail -n 1)
case "$status $said" in "0 RIGHT"*) echo "$said"; exit 0;; *" WRONG"*) echo "$said"; exit 1;; esac
cat log
grep -q '^CLUSTER-FAILED' log && { echo "WRONG: the cluster failed:$(sed -n 2p log | tr -s ' ')"; exit 1; }
echo "harness: the guest gave no answer"; exit 2
