#!/bin/sh
# Known issue: So does saving the x87 state on AMD.
# fegetenv shows the last x87 instruction's address, which an AMD host clears when it switches tasks. On a busy AMD host
# the report says that the run can be replayed, and the replay differs. (Linux has no replays.)
d=$(mktemp -d) && trap 'rm -rf "$d"' EXIT && mkdir "$d/app" || exit 2
export XDG_CACHE_HOME="$d/cache"
cat > "$d/app/a.c" <<'END'
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>
static double now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec + t.tv_nsec * 1e-9; }
static volatile unsigned long sink;
static void __attribute__((noinline)) work(long n) { unsigned long x = sink | 1; while (n--) x = x * 6364136223846793005UL + (x >> 29); sink = x; }
/* How many rounds of work() take this long. */
static long rounds(double seconds) { double t = now(); for (int i = 0; i < 100; i++) { work(2000000); now(); } return 2e8 * seconds / (now() - t); }
#include <fenv.h>
int main() {
    for (int i = 0; i < 400; i++) { volatile long double d = i; d = d * d + 1; work(1000000); fenv_t e; fegetenv(&e); putchar(e.__eip ? '1' : '0'); fflush(stdout); }
}
END
(cd "$d/app" && gcc -O2 -w -pthread -o a a.c -lm) || { echo "cannot compile a.c"; exit 2; }
cat > "$d/e.toml" <<'END'
limit = "5m"
[[member]]
name = "app"
command = ["/app/a"]
verdict = true
files = { "/app" = "app" }
END
timeout 55 "$LOCKSTEP_BIN" run "$d/e.toml" --out "$d/out" > "$d/log" 2>&1
status=$?
[ $status = 0 ] || { cat "$d/log"; echo "the episode did not run to its end"; exit 2; }
grep -q '"not_replayable": *"' "$d"/out/*/report.json && { echo "the report says that it cannot be replayed"; exit 0; }
for i in 1 2 3; do
    timeout 15 "$LOCKSTEP_BIN" replay "$d/out/e" --out "$d/replays" > "$d/log" 2>&1 || { status=$?; cat "$d/log"; echo "a run that was reported as replayable ended its replay with $status"; exit 1; }
done
echo "it replays"
