#!/bin/bash
# Known issue: False pass: a bad stack index that crashes on Linux lands in the guest kernel's heap.
# Expects: a program that crashes on Linux crashes here too (G1, B9). A child stores to an array on its stack at a garbage index,
# such as an unchecked length from a peer. Nothing lies above the stack on Linux, so all eight indexes give a fatal signal. In a
# guest the kernel's heap of 16 GiB lies just above the stack, and is writable.
# CONTROL=1 makes the indexes negative.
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

int main(void) {
    long indexes[] = { 10000000, 16777215, 50000000, 100000000, 0x12345678, 0x41414141, 2000000000, 0x7fffffff }; int lived = 0;
    for (int i = 0; i < 8; i++) lived += !crashes(indexes[i], 1);
    printf("%s: %d of 8 wild stores went unpunished\n", lived ? "WRONG" : "RIGHT", lived);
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
