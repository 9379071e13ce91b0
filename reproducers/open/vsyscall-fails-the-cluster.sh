#!/bin/bash
# Known issue: So does a `vsyscall`.
# Expects: what a program does to itself gives a verdict, and not `cluster-failed` (G1, G4, B9). A child calls `time` in the
# vsyscall page, as static programs from before glibc 2.14 do. Linux answers it, or gives the child SIGSEGV; either would do.
# CONTROL=1 calls an address that is not mapped.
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
    int status;
    if (!fork()) { ((long (*)(long *))(atoi(getenv("CONTROL")) ? 4096 : 0xffffffffff600400))(0); _exit(0); }
    wait(&status); printf("RIGHT: the child ended with status %d\n", status & 127);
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
