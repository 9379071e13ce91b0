#!/bin/bash
# Known issue: A member that passes its `memory` within 10 ms of real work and then idles is never killed, so the run passes.
# Needs luck: the host must run the member's work in under 10 ms of real time.
# CONTROL=1 keeps computing afterwards, so that it is measured.
# Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache"
cat > a.c <<'END'
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
int main(void) {
    for (int round = 0; round < 8; round++) memset(malloc(1 << 20), 1, 1 << 20);
    sleep(3000);
    for (volatile long step = 0; CONTROL && step < 500000000; step++);
}
END
cc -w -fno-builtin -DCONTROL="${CONTROL:-0}" a.c -o a || exit 2
echo "member = [{ name = 'm', command = ['/a'], files = { '/a' = 'a' }, memory = '4MiB', verdict = true }]" > e.toml
"$LOCKSTEP_BIN" run e.toml --repeat 20 --jobs 1 > log
code=$?; grep -E '^(pass|FAIL|[0-9]+ (passed|failed))' log
[ $code -le 1 ] || exit 2
! grep -q '^pass' log
