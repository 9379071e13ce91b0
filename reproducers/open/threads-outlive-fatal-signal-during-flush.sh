#!/bin/sh
# Known issue: Threads run on after a fatal signal during a flush.
# A process's first thread waits in a slow fsync, and a second thread answers every 10 ms. The process gets SIGTERM, for which it has no handler.
# Expected: as on Linux, a fatal signal stops every thread at once, and only the exit waits for the disk (G2). CONTROL=1 sends SIGKILL.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
d=$(mktemp -d) && trap 'rm -rf "$d"' EXIT && mkdir "$d/app" || exit 2
export XDG_CACHE_HOME="$d/cache"
cat > "$d/a.c" <<'END'
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>
static volatile int *answers;
static void *serve(void *unused) { for (;;) usleep(10000), ++*answers; }
int main(void) {
    answers = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    dprintf(open("/run/lockstep/fault", O_WRONLY), "disk = { member = \"m\", flush = \"2s\" }\n");
    pid_t server = fork();
    if (!server) {
        pthread_t thread;
        pthread_create(&thread, 0, serve, 0);
        int fd = open("/var/log/wal", O_WRONLY | O_CREAT, 0644);
        for (;;) write(fd, "x", 1), fsync(fd);
    }
    usleep(105000);
    kill(server, atoi(getenv("CONTROL")) ? SIGKILL : SIGTERM);
    int before = *answers;
    waitpid(server, 0, 0);
    printf("%s: the second thread answered %d times after the fatal signal\n", *answers > before + 1 ? "WRONG" : "RIGHT", *answers - before);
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
