#!/bin/sh
# Known issue: A signal during a lease break spins the guest kernel, and `real_limit` does not end it.
# One process holds a lease on a file, and gives it up 3 s after it is asked to. Another opens the file, and so waits. One second into that wait
# it gets a signal that has a handler with SA_RESTART. Expected: the handler runs and the open succeeds, as on Linux (G1, G2, D8); and
# in any case `real_limit` ends the episode (V5). CONTROL=1 sends no signal.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
d=$(mktemp -d) && trap 'rm -rf "$d"' EXIT && mkdir "$d/app" || exit 2
export XDG_CACHE_HOME="$d/cache"
cat > "$d/a.c" <<'END'
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static void note(int number) {}
int main(void) {
    close(open("/var/file", O_WRONLY | O_CREAT, 0644));
    signal(SIGIO, note), signal(SIGALRM, note);
    if (!fork()) {
        if (fcntl(open("/var/file", O_RDONLY), F_SETLEASE, F_RDLCK) == 0) pause(), sleep(3);
        _exit(0);
    }
    sleep(1);
    if (!atoi(getenv("CONTROL"))) alarm(1);
    puts(open("/var/file", O_WRONLY) >= 0 ? "RIGHT: the open succeeded" : "WRONG: the open failed");
}
END
gcc -O1 -w -D_GNU_SOURCE -pthread "$d/a.c" -o "$d/app/a" || { echo "harness: cannot compile"; exit 2; }
cat > "$d/e.toml" <<END
limit = "1h"
real_limit = "5s"
guest_faults = true
[[member]]
name = "m"
command = ["/app/a"]
env = { PYTHONPATH = "/run/lockstep", CONTROL = "${CONTROL:-0}" }
files = { "/app" = "app" }
verdict = true
END
timeout -s KILL 30 "$LOCKSTEP_BIN" run "$d/e.toml" --out "$d/out" > "$d/log" 2>&1
status=$?
said=$(grep -h '^RIGHT\|^WRONG' "$d"/out/*/m.stdout 2>/dev/null | tail -n 1)
case "$status $said" in
"0 RIGHT"*) printf '%s\n' "$said"; exit 0 ;;
*" WRONG"*) printf '%s\n' "$said"; exit 1 ;;
esac
cat "$d/log"
if [ $status = 137 ] || grep -q 'of real time' "$d/log"; then
    echo "WRONG: the guest hung (status $status; 137 is no verdict after 30 s, with a real_limit of 5 s)"; exit 1
fi
if grep -q '^CLUSTER-FAILED' "$d/log"; then
    echo "WRONG: the cluster failed:$(sed -n 2,3p "$d/log" | tr -s ' \n' ' ')"; exit 1
fi
if grep -q 'out of memory' "$d/log"; then
    echo "WRONG:$(grep -m 1 'out of memory' "$d/log" | tr -s ' ')"; exit 1
fi
echo "harness: the guest gave no answer"; exit 2
