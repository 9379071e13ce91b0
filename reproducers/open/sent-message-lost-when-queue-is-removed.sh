#!/bin/sh
# Known issue: A System V message that was sent to a waiting receiver is lost when its queue is removed.
# Expects: a System V message that is sent to a waiting receiver reaches it (promises G1, G2 and B9). Linux hands it over within msgsnd, so a
# sender may send its last message and remove the queue at once. A POSIX queue hands over in the same way, so a waiting receiver gets the
# first message sent, whatever the priority of the next.
# CONTROL=1 waits 10 ms after the first send.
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
#include <mqueue.h>
#include <sys/msg.h>
int main(int argc, char **argv) {
    int trigger = atoi(argv[1]), lost = 0, overtaken = 0, status;
    for (int round = 0; round < 50; round++) {
        struct { long type; char text[8]; } message = {1, "last"};
        int queue = msgget(IPC_PRIVATE, 0600);
        if (!fork()) _exit(msgrcv(queue, &message, 8, 0, 0) != 8);
        usleep(50000);
        if (msgsnd(queue, &message, 8, 0)) return 2;
        if (!trigger) usleep(10000);
        msgctl(queue, IPC_RMID, 0);
        wait(&status), lost += status != 0;

        char text[8192];
        mqd_t named = mq_open("/q", O_RDWR | O_CREAT, 0600, NULL);
        mq_unlink("/q");
        if (!fork()) _exit(mq_receive(named, text, sizeof text, NULL) != 5);
        usleep(50000);
        if (mq_send(named, "first", 5, 0)) return 2;
        if (!trigger) usleep(10000);
        mq_send(named, "urgent", 6, 9);
        wait(&status), overtaken += status != 0;
        mq_close(named);
    }
    printf("%s: of 50 messages sent to a waiting receiver, %d never reached it; on a POSIX queue %d were overtaken\n", lost || overtaken ? "WRONG" : "right", lost, overtaken);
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
XDG_CACHE_HOME=$T/cache "$LOCKSTEP_BIN" run e.toml --repeat 8 --real-limit 60s --out out || { echo "harness: the episode itself did not pass"; exit 2; }
wrong=$(cat out/*/m.stdout | grep '^WRONG' | head -n 1)
[ -n "$wrong" ] && { echo "$wrong"; exit 1; }
cat out/*/m.stdout | grep '^right' | head -n 1 | grep . || { echo "harness: the program gave no answer"; exit 2; }
