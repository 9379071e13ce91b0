#!/bin/bash
# Known issue: A program that takes a checksum of its own machine code can find that the code has changed.
# Expects: unmodified programs behave as on Linux (G1, B9). A static program takes a checksum of one function, makes 1,000 calls of
# it, and checks the sum again, as a test for hooks does. The guest kernel has rewritten the busy call site meanwhile.
# CONTROL=1 makes one call.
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

static unsigned long checksum(void) { unsigned long sum = 0; for (const volatile unsigned char *at = (void *)getppid; at < (unsigned char *)getppid + 8; at++) sum = sum * 31 + *at; return sum; }
int main(void) {
    unsigned long before = checksum();
    for (int calls = atoi(getenv("CONTROL")) ? 1 : 1000; calls--;) getppid();
    puts(checksum() == before ? "RIGHT: its text is as it was" : "WRONG: its read-only text has changed");
}
END
gcc -O1 -w -D_GNU_SOURCE -pthread -static a.c -o app/a || { echo 'harness: cannot compile'; exit 2; }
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
