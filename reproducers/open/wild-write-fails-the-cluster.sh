#!/bin/bash
# Known issue: A program's bad stack index fails the cluster, and not the program.
# Expects: a program's ordinary wild write ends that program, and its episode gets a verdict (G1, G4, B9). A child fills 1 MiB of an
# array on its stack from a garbage index of some 8 million. On Linux it gets SIGSEGV. In a guest it overwrites the kernel's heap,
# every attempt is lost, and the outcome is `cluster-failed`, which says that the farm is at fault.
# CONTROL=1 makes the index negative.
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

/* Whether a child that stores `count` numbers far past the end of an array on its stack gets a fatal signal. */
static int crashes(long index, int count) {
    int status;
    if (!fork()) { volatile int table[16]; for (int i = 0; i < count; i++) table[atoi(getenv("CONTROL")) ? -index - i : index + i] = 0x41414141; _exit(0); }
    wait(&status); return WIFSIGNALED(status);
}

int main(void) { puts(crashes(8400000, 1 << 18) ? "RIGHT: the child crashed" : "WRONG: the child lived"); }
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
