#!/bin/bash
# Expects: with `real_limit = "5s"`, the run ends within 25 s (5 s, 10 s until it is stopped by force, and slack). CONTROL=1 nests 500 deep, not 16,000.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME=$work/cache
cat > v.c <<'END'
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int n, char **v) {
    static int depth;
    while (depth < atoi(v[1]) && vfork() == 0) depth++;
    dprintf(1, "depth %d\n", depth);
    pause();
}
END
gcc -O1 v.c -o v || exit 2
cat > e.toml <<END
real_limit = "5s"
[[member]]
name = "m"
command = ["/v", "$([ "$CONTROL" = 1 ] && echo 500 || echo "${DEPTH:-16000}")"]
files = { "/v" = "v" }
[[member]]
name = "driver"
command = ["sleep", "60"]
verdict = true
END
began=$SECONDS; timeout -k 1 -s KILL 70 "$LOCKSTEP_BIN" run e.toml > log 2>&1; code=$?
head -2 log; cat out/e/m.stdout; echo "exit $code after $((SECONDS - began)) s"
[ $code != 2 ] || exit 2
[ $((SECONDS - began)) -le 25 ]
