#!/bin/sh
# Known issue: A terminal deadlocks at 4 KiB of input.
# Expects: what works on Linux's terminals works in a guest (promises G1, G2 and B9). A driver types 8,000 bytes of short lines to a program
# that prints 40,000 bytes before it reads, and only then collects the output. Linux takes that much input without waiting.
# CONTROL=1 types 2,000 bytes.
T=$(mktemp -d) && cd "$T" || exit 2; trap 'cd /; rm -rf "$T"' EXIT
cat > m.c <<'C'
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>
#include <pty.h>
#include <termios.h>
static void wake(int signal) {}
int main(int argc, char **argv) {
    static char text[40000];
    int trigger = atoi(argv[1]), size = trigger ? 8000 : 2000, master, slave, got = 0;
    struct termios settings;
    if (openpty(&master, &slave, 0, 0, 0) || tcgetattr(slave, &settings)) return 2;
    settings.c_lflag &= ~ECHO, tcsetattr(slave, TCSANOW, &settings);
    for (int n = 0; n < sizeof text; n++) text[n] = n % 50 == 49 ? '\n' : 'x';
    if (!fork()) {
        close(master);
        write(slave, text, sizeof text);
        while (got < size) { int more = read(slave, text, sizeof text); if (more <= 0) break; got += more; }
        _exit(0);
    }
    close(slave);
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = wake}, 0);
    alarm(60);
    if ((got = write(master, text, size)) != size) return printf("WRONG: both sides were stuck for 60 s, after %d of %d bytes of input\n", got, size), 0;
    while (read(master, text, sizeof text) > 0);
    puts("right: the exchange finished");
}
C
gcc -O1 -w -pthread m.c -o m || { echo "harness: cannot compile"; exit 2; }
trigger=1; [ "$CONTROL" = 1 ] && trigger=0
cat > e.toml <<TOML
[[member]]
name = "m"
command = ["/m", "$trigger"]
working_dir = "/root"
files = { "/m" = "m" }
verdict = true
TOML
XDG_CACHE_HOME=$T/cache "$LOCKSTEP_BIN" run e.toml --real-limit 60s --out out || { echo "harness: the episode itself did not pass"; exit 2; }
wrong=$(cat out/*/m.stdout | grep '^WRONG' | head -n 1)
[ -n "$wrong" ] && { echo "$wrong"; exit 1; }
cat out/*/m.stdout | grep '^right' | head -n 1 | grep . || { echo "harness: the program gave no answer"; exit 2; }
