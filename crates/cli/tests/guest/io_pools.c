// Several processes wait for the same thing. Whatever becomes of the one that is woken, nothing is left lying.
#include "check.h"
#include <sys/epoll.h>
#include <sys/socket.h>

#define WORKERS 4
#define EACH for (int nth = 0; nth < WORKERS; nth++)

static int ends[2], poller;
static pid_t workers[WORKERS];

// They fall asleep in order, and each ends after its job.
static void start_workers(void (*job)(void)) { EACH workers[nth] = CHILD(close(ends[1]), job()), await_sleep(workers[nth]); }
static void reap_workers(void) { EACH EQ(wait_status(workers[nth]), 0); }

static void take_a_byte(void) { EQ(read(ends[0], &(char){0}, 1), 1); }
static void see_the_end(void) { EQ(read(ends[0], &(char){0}, 1), 0); }
static void take_an_event(void) { EQ(TEMP_FAILURE_RETRY(epoll_wait(poller, &(struct epoll_event){0}, 1, -1)), 1); }

static void watch_a_pipe(unsigned modes) {
    OK(pipe(ends)), poller = OK(epoll_create1(0));
    OK(epoll_ctl(poller, EPOLL_CTL_ADD, ends[0], &(struct epoll_event){EPOLLIN | modes}));
}

static void one_write_feeds_many_readers(void) {
    OK(pipe(ends)), start_workers(take_a_byte);
    OK(write(ends[1], "1234", WORKERS)), reap_workers();
}

static void one_read_makes_room_for_many_writers(void) {
    static char bytes[65536];
    OK(pipe(ends)), OK(fcntl(ends[1], F_SETPIPE_SZ, sizeof bytes)), OK(write(ends[1], bytes, sizeof bytes));
    EACH workers[nth] = CHILD(EQ(write(ends[1], bytes, 4096), 4096)), await_sleep(workers[nth]);
    OK(read(ends[0], bytes, sizeof bytes)), reap_workers();
}

static void all_see_a_close(void) { OK(pipe(ends)), start_workers(see_the_end), close(ends[1]), reap_workers(); }

static void all_see_a_shutdown(void) {
    OK(socketpair(AF_UNIX, SOCK_DGRAM, 0, ends)), start_workers(see_the_end);
    OK(shutdown(ends[0], SHUT_RD)), reap_workers();
}

static void a_reader_that_fails_leaves_it_to_the_next(void) {
    OK(pipe(ends));
    pid_t clumsy = CHILD(FAILS(syscall(SYS_read, ends[0], 8, 1), EFAULT));
    await_sleep(clumsy), start_workers(take_a_byte);
    OK(write(ends[1], "1234", WORKERS)), reap_workers();
    OK(write(ends[1], "", 1)), EQ(wait_status(clumsy), 0);
}

static void stopped_and_killed_waiters_are_passed_over(void) {
    for (int spared = 0; spared < WORKERS; spared++) {
        watch_a_pipe(EPOLLET), start_workers(spared % 2 ? take_a_byte : take_an_event);
        EACH if (nth != spared) OK(kill(workers[nth], nth < 2 ? SIGSTOP : SIGKILL));
        EACH if (nth != spared) OK(waitid(P_PID, workers[nth], &(siginfo_t){0}, WSTOPPED | WEXITED | WNOWAIT));
        OK(write(ends[1], "", 1)), EQ(wait_status(workers[spared]), 0);
        EACH if (nth != spared) OK(kill(workers[nth], SIGKILL)), wait_status(workers[nth]);
    }
}

static void a_level_reaches_all(void) {
    watch_a_pipe(0), start_workers(take_an_event);
    OK(write(ends[1], "", 1)), reap_workers();
}

static void an_edge_reaches_the_latest_sleeper(void) {
    watch_a_pipe(EPOLLET), start_workers(take_an_event);
    EACH {
        OK(write(ends[1], "", 1)), EQ(wait(0), workers[WORKERS - 1 - nth]), take_a_byte();
        for (int left = 0; left < WORKERS - 1 - nth; left++) await_sleep(workers[left]);
    }
}

int main(void) {
    RUN(one_write_feeds_many_readers);
    RUN(one_read_makes_room_for_many_writers);
    RUN(all_see_a_close);
    RUN(all_see_a_shutdown);
    RUN(a_reader_that_fails_leaves_it_to_the_next);
    RUN(stopped_and_killed_waiters_are_passed_over);
    RUN(a_level_reaches_all);
    RUN(an_edge_reaches_the_latest_sleeper);
}
