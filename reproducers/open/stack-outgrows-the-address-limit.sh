#!/bin/bash
# Known issue: The first stack can grow past what a process's other mappings leave of `RLIMIT_AS`, where Linux gives `SIGSEGV`.
# Expects: unmodified programs behave as on Linux. A program maps all but 1 MiB of its limit on addresses, and then takes 4 MiB of stack.
# CONTROL=1 sets a limit of 1 MiB on the stack too.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" CONTROL=${CONTROL:-0}
mkdir -p app; cat > a.c <<'END'
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#define MIB (1L << 20)
static int descend(long bytes) { volatile char frame[4096]; frame[0] = 1; return bytes <= 0 ? 0 : descend(bytes - sizeof frame) + frame[0]; }
static void *take(void) { return mmap(NULL, MIB / 2, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0); }
int main(void) {
    int status;
    if (!fork()) {
        setrlimit(RLIMIT_CORE, &(struct rlimit){0, 0});
        if (setrlimit(RLIMIT_AS, &(struct rlimit){64 * MIB, 64 * MIB})) _exit(2);
        if (atoi(getenv("CONTROL"))) setrlimit(RLIMIT_STACK, &(struct rlimit){MIB, MIB});
        void *spare = take();
        while (take() != MAP_FAILED) {}
        munmap(spare, MIB / 2);
        _exit(!descend(4 * MIB));
    }
    wait(&status);
    puts(!status ? "WRONG: its stack grew past its limit on addresses" : WTERMSIG(status) == SIGSEGV ? "RIGHT: it got SIGSEGV" : "it failed otherwise");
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
