#!/bin/bash
# Known issue: The streams of a command under `exec` pass for pipes, but refuse `F_GETPIPE_SZ`, and `splice` unless its other side is a real pipe.
# CONTROL=1 runs the program on this machine instead, between two pipes.
LOCKSTEP_BIN=$(realpath "$(command -v "${LOCKSTEP_BIN:-lockstep}")") || exit 2
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'kill $farm 2> /dev/null; wait; cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache"
cat > a.c <<'EOF'
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <sys/stat.h>
static void say(const char *what, int is_right) { fprintf(stderr, "%s: %s\n", is_right ? "RIGHT" : "WRONG", what); }
int main(void) {
    struct stat input;
    FILE *file = tmpfile();
    if (!file || fputs("x", file) < 0 || fflush(file) || fstat(0, &input) || !S_ISFIFO(input.st_mode)) return 2;
    say("F_GETPIPE_SZ", fcntl(1, F_GETPIPE_SZ) > 0);
    say("splice from the input to a file", splice(0, NULL, fileno(file), NULL, 1, 0) == 1);
    say("splice from a file to the output", splice(fileno(file), &(off64_t){0}, 1, NULL, 1, 0) == 1);
    say("splice from the input to the output", splice(0, NULL, 1, NULL, 1, 0) == 1);
}
EOF
gcc -O1 a.c -o a || exit 2
echo input | ./a 2> said | cat > /dev/null
[ "$(grep -c RIGHT said)" = 4 ] || { echo "harness: the program is not right on this Linux"; exit 2; }
[ "${CONTROL:-0}" = 1 ] && exit 0
"$LOCKSTEP_BIN" up --data farm > log 2>&1 & farm=$!
for _ in $(seq 200); do [ -s farm/env ] && break; sleep 0.1; done
. ./farm/env || exit 2
echo "member = [{ name = 'm', command = ['sleep', '999'], files = { '/a' = 'a' } }]" > e.toml
id=$(timeout 20 "$LOCKSTEP_BIN" start e.toml --until 1s) || exit 2
echo input | timeout 20 "$LOCKSTEP_BIN" exec "$id" m -- /a 2> said > /dev/null || { cat said; exit 2; }
! grep WRONG said
