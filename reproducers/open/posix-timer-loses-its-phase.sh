#!/bin/sh
# Known issue: A periodic absolute timer ticks up to a period late, against the brief.
# Expects: no guest timer fires earlier or later than on a stock clock (B2; G2 "every clock and timer").
# Plain use: a program arms a POSIX timer to tick on each whole minute, in the usual way: TIMER_ABSTIME on CLOCK_REALTIME, with the
# minute that has just begun as its value and 60 s as its interval. Linux fires it at once and then at each hh:mm:00.
# If that value is before the cluster's date at time 0, the guest's timer takes its phase from the cluster's start instead.
# CONTROL=1 starts the cluster on a whole minute, so that the value is not before its start.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME=$work/cache
cat > tick.c <<'T'
#include <signal.h>
#include <stdio.h>
#include <time.h>
int main(void) {
    sigset_t set; sigemptyset(&set); sigaddset(&set, SIGALRM); sigprocmask(SIG_BLOCK, &set, 0);
    timer_t timer; struct timespec now; int wrong = 0;
    clock_gettime(CLOCK_REALTIME, &now);
    struct itimerspec minutes = {{60, 0}, {now.tv_sec / 60 * 60, 0}};
    if (timer_create(CLOCK_REALTIME, 0, &timer) || timer_settime(timer, TIMER_ABSTIME, &minutes, 0)) return 2;
    sigwaitinfo(&set, 0);
    for (int nth = 1; nth <= 3; nth++) {
        sigwaitinfo(&set, 0);
        clock_gettime(CLOCK_REALTIME, &now);
        double late = now.tv_sec - (minutes.it_value.tv_sec + 60 * nth) + now.tv_nsec / 1e9;
        printf("tick %d came %.3f s after its time\n", nth, late);
        wrong |= late < 0 || late > 0.1;
    }
    return wrong;
}
T
gcc -o tick tick.c || exit 2
second=25; [ "$CONTROL" = 1 ] && second=00
printf 'date = "2027-01-05T12:00:%sZ"\n[[member]]\nname = "a"\nverdict = true\nfiles = { "/tick" = "tick" }\ncommand = ["/tick"]\n' $second > e.toml
timeout 60 "$LOCKSTEP_BIN" run e.toml --out out > /dev/null 2>&1; code=$?
grep -q 'tick 3' out/e/a.stdout || { echo "the program did not get through (exit code $code)"; exit 2; }
[ $code = 0 ] && { echo "each tick came on its minute"; exit 0; }
echo "a timer for each whole minute is off: $(tail -1 out/e/a.stdout)"; exit 1
