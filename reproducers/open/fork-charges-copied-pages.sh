#!/bin/sh
# Known issue: After a fork, 5 ms of work read as 500 ms.
# Expects: a branch gets the verdict that the same run gives with no fork (V10), and the host's work never shows on a
# guest's clock (B9, T11, F1). Every 3 s a server marks each page of a 512 MiB heap, which takes about 5 ms, and it fails if
# that takes 100 ms. In a forked branch the host copies each page at its first write, and the guest is charged for that.
# CONTROL=1: the fork comes before the heap is made.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT; export XDG_CACHE_HOME="$work/cache"
cat > server.c <<'E'
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>
static double now_ms(void) { struct timespec at; clock_gettime(CLOCK_MONOTONIC, &at); return at.tv_sec * 1e3 + at.tv_nsec / 1e6; }
int main(void) {
    sleep(2);
    size_t bytes = 512 << 20; volatile char *heap = malloc(bytes);
    memset((char *)heap, 1, bytes);
    for (int round = 0; round < 6; round++) {
        sleep(3);
        double began_ms = now_ms();
        for (size_t at = 0; at < bytes; at += 4096) heap[at]++;
        double took_ms = now_ms() - began_ms;
        printf("round %d took %.1f ms\n", round, took_ms);
        if (took_ms > 100) return 1;
    }
}
E
cc -O1 -o server server.c || exit 2
fork_at=13s; [ "$CONTROL" = 1 ] && fork_at=1s
cat > e.toml <<E
fork_at = "$fork_at"
[[member]]
name = "server"
command = ["/server"]
files = { "/server" = "server" }
verdict = true
[[branch]]
name = "a"
[[branch]]
name = "b"
E
"$LOCKSTEP_BIN" run e.toml --branch a --fresh --out alone > alone.log 2>&1 || { cat alone.log; echo "it did not pass with no fork"; exit 2; }
echo "with no fork:" $(cat alone/e.a/server.stdout)
"$LOCKSTEP_BIN" run e.toml --out forked > forked.log 2>&1; code=$?
echo "forked:" $(cat forked/e.a/server.stdout)
[ $code = 0 ] && { echo "the forked branches passed too"; exit 0; }
[ $code = 1 ] || { echo "run exited $code"; exit 2; }
echo "a branch with no faults failed when it was forked, and passed alone: $(tail -qn1 forked/*/server.stdout | sort -rnk4 | head -1)"; exit 1
