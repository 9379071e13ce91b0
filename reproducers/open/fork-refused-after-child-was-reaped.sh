#!/bin/sh
# Known issue: Near the process limit `EAGAIN` depends on the host, and replays differ.
# A process forks until it gets EAGAIN, and then, 200 times, kills and reaps one child and forks another. Expected: each such fork succeeds, since
# the member is under its limit again (G6), whatever the host's scheduler does (B9). CONTROL=1 stays 50 processes under the limit.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
d=$(mktemp -d) && trap 'rm -rf "$d"' EXIT && mkdir "$d/app" || exit 2
export XDG_CACHE_HOME="$d/cache"
cat > "$d/a.c" <<'END'
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>
static pid_t children[2000];
static pid_t start(void) { pid_t child = fork(); if (!child) for (;;) pause(); return child; }
static void end(pid_t child) { kill(child, SIGKILL), waitpid(child, 0, 0); }
int main(void) {
    int count = 0, refused = 0;
    while (count < 2000 && (children[count] = start()) > 0) count++;
    for (int spare = atoi(getenv("CONTROL")) * 50; spare > 0; spare--) end(children[--count]);
    int most = count;
    for (int round = 0; round < 200; round++) {
        end(children[--count]);
        while (count < most && (children[count] = start()) > 0) count++;
        refused += count < most;
    }
    printf("%s: fork was refused under the limit of %d children in %d of 200 rounds\n", refused ? "WRONG" : "RIGHT", most, refused);
}
END
gcc -O1 -w -D_GNU_SOURCE -pthread "$d/a.c" -o "$d/app/a" || { echo "harness: cannot compile"; exit 2; }
cat > "$d/e.toml" <<END
limit = "1h"
real_limit = "60s"
guest_faults = true
[[member]]
name = "m"
command = ["/app/a"]
env = { PYTHONPATH = "/run/lockstep", CONTROL = "${CONTROL:-0}" }
files = { "/app" = "app" }
verdict = true
END
timeout 110 "$LOCKSTEP_BIN" run "$d/e.toml" --out "$d/out" > "$d/log" 2>&1
status=$?
said=$(grep -h '^RIGHT\|^WRONG' "$d"/out/*/m.stdout 2>/dev/null | tail -n 1)
case "$status $said" in
"0 RIGHT"*) printf '%s\n' "$said"; exit 0 ;;
*" WRONG"*) printf '%s\n' "$said"; exit 1 ;;
esac
cat "$d/log"
if grep -q '^CLUSTER-FAILED' "$d/log"; then
    echo "WRONG: the cluster failed:$(sed -n 2,3p "$d/log" | tr -s ' \n' ' ')"; exit 1
fi
if grep -q 'out of memory' "$d/log"; then
    echo "WRONG:$(grep -m 1 'out of memory' "$d/log" | tr -s ' ')"; exit 1
fi
echo "harness: the guest gave no answer"; exit 2
