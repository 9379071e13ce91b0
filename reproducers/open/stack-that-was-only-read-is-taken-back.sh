#!/bin/bash
# Known issue: A program that has grown its first stack by reading it, and then maps all that `RLIMIT_AS` allows, gets `SIGSEGV` in that stack, which Linux would keep.
# CONTROL=1 grows it by writing.
LOCKSTEP_BIN=$(realpath "$(command -v "${LOCKSTEP_BIN:-lockstep}")") || exit 2
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" CONTROL=${CONTROL:-0}
mkdir app; cat > a.c <<'END'
#include <alloca.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>
#define MIB (1L << 20)
static int descend(long bytes) { volatile char frame[4096]; frame[0] = 1; return bytes <= 0 ? 0 : descend(bytes - sizeof frame) + frame[0]; }
__attribute__((noinline)) static void reserve(int writes) {
    volatile char *room = alloca(3 * MIB);
    for (long at = 3 * MIB - 1; at >= 0; at -= 4096) if (writes) room[at] = 0; else (void)room[at];
}
int main(void) {
    int status;
    if (!fork()) {
        setrlimit(RLIMIT_CORE, &(struct rlimit){0, 0});
        if (setrlimit(RLIMIT_AS, &(struct rlimit){64 * MIB, 64 * MIB})) _exit(2);
        reserve(atoi(getenv("CONTROL")));
        while (mmap(NULL, MIB / 2, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) != MAP_FAILED) {}
        _exit(!descend(2 * MIB));
    }
    wait(&status);
    puts(!status ? "RIGHT: it kept its stack" : WIFSIGNALED(status) ? "WRONG: it crashed in a part of its stack that it had touched" : "it failed otherwise");
}
END
gcc -O1 -w -fno-stack-clash-protection -static a.c -o app/a || exit 2
case $(timeout 30 app/a) in RIGHT*) ;; *) echo "harness: the program is not right on this Linux"; exit 2;; esac
printf '[[member]]\nname = "m"\ncommand = ["/app/a"]\nenv = { CONTROL = "%s" }\nfiles = { "/app" = "app" }\nverdict = true\n' "$CONTROL" > e.toml
timeout 100 "$LOCKSTEP_BIN" run e.toml --out out > log 2>&1
said=$(cat out/e/m.stdout); echo "$said"
case $said in RIGHT*) exit 0;; WRONG*) exit 1;; esac; cat log; exit 2
