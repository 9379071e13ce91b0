#!/bin/sh
# Known issue: `splice` repeats and drops a pipe's bytes.
# Two threads splice records from one pipe, each into a file of its own that is opened with O_DSYNC. Expected: each record lands
# in exactly one file, as on Linux (G1, G2: pipes and splice). Any destination whose write waits will do. CONTROL=1 opens the files without O_DSYNC.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
d=$(mktemp -d) && trap 'rm -rf "$d"' EXIT && mkdir "$d/app" || exit 2
export XDG_CACHE_HOME="$d/cache"
cat > "$d/a.c" <<'END'
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static int ends[2], files[2], seen[100];
static void *drain(void *file) { while (splice(ends[0], 0, *(int *)file, 0, 4, 0) > 0) {} return 0; }
int main(void) {
    pthread_t threads[2];
    int record, lost = 0, doubled = 0, flags = O_RDWR | O_CREAT | (atoi(getenv("CONTROL")) ? 0 : O_DSYNC);
    pipe(ends);
    for (record = 0; record < 100; record++) write(ends[1], &record, 4);
    close(ends[1]);
    files[0] = open("/var/a", flags, 0644), files[1] = open("/var/b", flags, 0644);
    for (int i = 0; i < 2; i++) pthread_create(&threads[i], 0, drain, &files[i]);
    for (int i = 0; i < 2; i++) pthread_join(threads[i], 0);
    for (int i = 0; i < 2; i++) for (long at = 0; pread(files[i], &record, 4, at) == 4; at += 4) seen[record]++;
    for (record = 0; record < 100; record++) lost += !seen[record], doubled += seen[record] > 1;
    printf("%s: of 100 records, %d were lost and %d written twice\n", lost + doubled ? "WRONG" : "RIGHT", lost, doubled);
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
