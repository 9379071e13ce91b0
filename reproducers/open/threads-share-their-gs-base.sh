#!/bin/sh
# Known issue: A process's threads share the base that `wrgsbase` sets, so a program that keeps one for each thread reads another's data.
# Expects: a thread's GS base stays its own when another thread sets one. CONTROL=1 has the other set none.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache"
cat > a.c <<'T'
#include <immintrin.h>
#include <pthread.h>
#include <stdio.h>
static void *other(void *unused) { if (!CONTROL) _writegsbase_u64(0x2000); return 0; }
int main(void) {
    pthread_t thread;
    _writegsbase_u64(0x1000);
    pthread_create(&thread, 0, other, 0);
    pthread_join(thread, 0);
    puts(_readgsbase_u64() == 0x1000 ? "RIGHT" : "WRONG: it has the other thread's base");
}
T
cc -mfsgsbase -pthread -DCONTROL="${CONTROL:-0}" a.c -o a || exit 2
[ "$(./a)" = RIGHT ] || exit 2
printf '[[member]]\nname = "m"\ncommand = ["/a"]\nfiles = { "/a" = "a" }\nverdict = true\n' > e.toml
timeout 55 "$LOCKSTEP_BIN" run e.toml || exit 2
! grep WRONG out/e/m.stdout
