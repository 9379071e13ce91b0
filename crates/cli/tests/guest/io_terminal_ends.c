// A terminal's input beyond what its line discipline holds, and who hears that its master has closed.
#include "check.h"
#include <pty.h>
#include <termios.h>

static void typing_runs_ahead_of_the_reader(void) {
    static char typed[6000], line[64];
    int master, slave;
    OK(openpty(&master, &slave, NULL, &(struct termios){.c_lflag = ICANON, .c_cflag = CREAD | CS8}, NULL));
    for (int at = 0; at < sizeof typed; at++) typed[at] = at % 50 == 49 ? '\n' : 'a' + at / 50 % 26;
    for (int round = 0; round < 2; round++) {
        EQ(write(master, typed, sizeof typed), sizeof typed);
        for (int at = 0; at < sizeof typed; at += 50) CHECK(read(slave, line, 64) == 50 && !memcmp(line, typed + at, 50));
    }
}

static void only_the_leader_is_hung_up_on_until_it_exits(void) {
    int master, news[2], orders[2];
    char letter;
    sigset_t hangup = {};
    sigaddset(&hangup, SIGHUP);
    OK(sigprocmask(SIG_BLOCK, &hangup, NULL));
    CHECK(!pipe(news) && !pipe(orders));
    pid_t leader = OK(forkpty(&master, NULL, NULL, NULL));
    if (!leader) {
        CHILD(EQ(read(orders[0], &letter, 1), 1);
              EQ(write(news[1], sigtimedwait(&hangup, NULL, &(struct timespec){}) < 0 ? "s" : "h", 1), 1);
              EQ(sigwaitinfo(&hangup, NULL), SIGHUP);
              EQ(write(news[1], "l", 1), 1));
        EQ(write(news[1], "r", 1), 1);
        EQ(sigwaitinfo(&hangup, NULL), SIGHUP);
        EQ(write(orders[1], "x", 1), 1);
        for (;;) pause();
    }
    EQ(read(news[0], &letter, 1), 1);
    OK(close(master));
    CHECK(read(news[0], &letter, 1) == 1 && letter == 's');
    OK(kill(leader, SIGKILL));
    CHECK(read(news[0], &letter, 1) == 1 && letter == 'l');
}

static void a_hang_up_fails_only_the_read_that_it_cuts_short(void) {
    int master, slave, closed[2];
    char letter;
    OK(openpty(&master, &slave, NULL, NULL, NULL)), OK(pipe(closed));
    // Linux wakes the reader before it hangs up, so the second read waits for the close to return.
    pid_t reader = CHILD(OK(close(master)); FAILS(read(slave, &letter, 1), EIO);
                         EQ(read(closed[0], &letter, 1), 1); EQ(read(slave, &letter, 1), 0));
    await_sleep(reader);
    OK(close(master));
    EQ(write(closed[1], "", 1), 1);
    EQ(wait_status(reader), 0);
    FAILS(write(slave, "", 0), EIO);
    FAILS(tcgetpgrp(slave), EIO);
    FAILS(tcsetpgrp(slave, getpgrp()), ENOTTY);
}

int main(void) {
    alarm(100);
    RUN(typing_runs_ahead_of_the_reader);
    RUN(a_hang_up_fails_only_the_read_that_it_cuts_short);
    RUN(only_the_leader_is_hung_up_on_until_it_exits);
}
