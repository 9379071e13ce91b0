// A stop takes a thread out of its call, which then goes on, fails or comes up short.
#include "check.h"
#include <linux/futex.h>
#include <mqueue.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>

static char data[1 << 22];

static pid_t stop(pid_t child) {
    int status;
    await_sleep(child);
    OK(kill(child, SIGSTOP));
    EQ(waitpid(child, &status, WUNTRACED), child);
    CHECK(WIFSTOPPED(status));
    return child;
}

static void finish(pid_t child) {
    OK(kill(child, SIGCONT));
    EQ(wait_status(child), 0);
}

static void a_splice_leaves_its_bytes_to_other_readers_in_order(void) {
    int ends[2], sockets[2];
    CHECK(!pipe(ends) && !socketpair(AF_UNIX, SOCK_STREAM, 0, sockets));
    while (send(sockets[0], data, sizeof data, MSG_DONTWAIT) > 0) {}
    EQ(write(ends[1], "abcd", 4), 4);
    pid_t splicer = stop(CHILD(EQ(splice(ends[0], NULL, sockets[0], NULL, 2, 0), 2)));
    CHECK(read(ends[0], data, 1) == 1 && data[0] == 'a');
    while (recv(sockets[1], data, sizeof data, MSG_DONTWAIT) > 0) {}
    finish(splicer);
    CHECK(read(sockets[1], data, 9) == 2 && read(ends[0], data + 2, 9) == 1 && !memcmp(data, "bcd", 3));
}

static void an_opener_of_a_fifo_is_no_end_of_it(void) {
    OK(mkfifo("fifo", 0600));
    pid_t reader = stop(CHILD(EQ(read(OK(open("fifo", O_RDONLY)), data, 9), 1)));
    FAILS(open("fifo", O_WRONLY | O_NONBLOCK), ENXIO);
    OK(kill(reader, SIGCONT));
    int end = OK(open("fifo", O_WRONLY));
    CHECK(write(end, "x", 1) == 1 && !close(end) && !wait_status(reader));

    pid_t writer = stop(CHILD(OK(open("fifo", O_WRONLY))));
    EQ(read(OK(open("fifo", O_RDONLY | O_NONBLOCK)), data, 9), 0);
    finish(writer);
}

static void a_transfer_that_has_begun_comes_up_short(void) {
    int ends[2], sockets[2];
    CHECK(!pipe(ends) && !socketpair(AF_UNIX, SOCK_STREAM, 0, sockets));
    finish(stop(CHILD(EQ(write(ends[1], data, sizeof data), fcntl(ends[1], F_GETPIPE_SZ)))));
    EQ(write(sockets[0], "x", 1), 1);
    finish(stop(CHILD(EQ(recv(sockets[1], data, 2, MSG_WAITALL), 1))));
    finish(stop(CHILD(CHECK(OK(write(sockets[0], data, sizeof data)) < sizeof data))));
}

static void a_lock_waiter_is_in_no_deadlock(void) {
    int file = OK(open("locks", O_RDWR | O_CREAT, 0600));
    struct flock first = {F_WRLCK, .l_len = 1}, second = {F_WRLCK, .l_start = 1, .l_len = 1};
    OK(fcntl(file, F_SETLK, &first));
    pid_t waiter = stop(CHILD(OK(fcntl(file, F_SETLK, &second)); fcntl(file, F_SETLKW, &first)));
    pid_t parent = getpid(), killer = CHILD(await_sleep(parent); OK(kill(waiter, SIGKILL)));
    OK(fcntl(file, F_SETLKW, &second));
    CHECK(wait_status(waiter) == SIGKILL && !wait_status(killer));
}

static void a_receiver_silences_no_notification(void) {
    sigset_t set = {};
    char name[32];
    sprintf(name, "/lockstep-stops-%d", getpid());
    mqd_t queue = OK(mq_open(name, O_RDWR | O_CREAT, 0600, &(struct mq_attr){.mq_maxmsg = 1, .mq_msgsize = 8}));
    OK(mq_unlink(name));
    pid_t receiver = stop(CHILD(EQ(mq_receive(queue, data, 8, NULL), 1)));
    sigaddset(&set, SIGUSR2), sigprocmask(SIG_BLOCK, &set, NULL);
    OK(mq_notify(queue, &(struct sigevent){.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGUSR2}));
    OK(mq_send(queue, "x", 1, 0));
    EQ(sigwaitinfo(&set, NULL), SIGUSR2);
    finish(receiver);
}

static void wait_half_a_second(int how) {
    static int word;
    struct timespec span = timespec_of(500 * MS);
    long long start = now_ns(CLOCK_MONOTONIC);
    if (how == 0) OK(nanosleep(&span, NULL));
    if (how == 1) OK(poll(NULL, 0, 500));
    if (how == 2) FAILS(syscall(SYS_futex, &word, FUTEX_WAIT, 0, &span), ETIMEDOUT);
    if (how == 3) OK(ppoll(NULL, 0, &span, NULL));
    CHECK(now_ns(CLOCK_MONOTONIC) - start >= 500 * MS);
}

// Stops, and ignored signals that a tracer sees, come faster than the time-out. So one that began anew would never end.
static void time_outs_do_not_begin_anew(void) {
    int status;
    for (int is_traced = 0; is_traced < 2; is_traced++) {
        for (int how = 0; how < 4; how++) {
            pid_t child = CHILD(if (is_traced) OK(ptrace(PTRACE_TRACEME)); wait_half_a_second(how); wait_half_a_second(how));
            do {
                sleep_ms(10);
                OK(kill(child, is_traced ? SIGWINCH : SIGSTOP));
                EQ(waitpid(child, &status, WUNTRACED), child);
            } while (WIFSTOPPED(status) && !OK(is_traced ? ptrace(PTRACE_CONT, child, 0, SIGWINCH) : kill(child, SIGCONT)));
            EQ(status, 0);
        }
    }
}

static void note(int signal) {}

static void a_signal_from_the_stop_ends_the_call(void) {
    signal(SIGUSR1, note);
    pid_t sleeper = stop(CHILD(FAILS(nanosleep(&(struct timespec){1000}, NULL), EINTR); wait_half_a_second(0)));
    OK(kill(sleeper, SIGUSR1));
    finish(sleeper);
}

static void a_time_out_that_cannot_be_updated_is_not_restarted(void) {
    static const struct timespec span = {1000};
    finish(stop(CHILD(FAILS(syscall(SYS_ppoll, NULL, 0, &span, NULL, 8), EINTR))));
}

static void a_tracer_interrupts_the_call_too(void) {
    int status;
    pid_t child = CHILD({
        prctl(PR_SET_PTRACER, PR_SET_PTRACER_ANY);
        FAILS(epoll_wait(epoll_create1(0), &(struct epoll_event){}, 1, -1), EINTR);
    });
    await_sleep(child);
    pid_t tracer = CHILD({
        OK(ptrace(PTRACE_ATTACH, child));
        CHECK(waitpid(child, &status, 0) == child && WIFSTOPPED(status));
        OK(ptrace(PTRACE_DETACH, child, 0, 0));
    });
    CHECK(!wait_status(tracer) && !wait_status(child));
}

static void a_fatal_signal_leaves_only_the_death_to_report(void) {
    OK(setrlimit(RLIMIT_CORE, &(struct rlimit){0, 0}));
    for (int round = 0; round < 20; round++) {
        int way = round % 4, status;
        pid_t child = CHILD(if (way == 2) OK(ptrace(PTRACE_TRACEME)); for (;;) pause());
        await_sleep(child);
        if (way == 3) OK(kill(child, SIGQUIT));
        OK(kill(child, SIGSTOP));
        if (way != 3) OK(waitid(P_PID, child, &(siginfo_t){}, WSTOPPED | WNOWAIT));
        if (way == 1) OK(kill(child, SIGCONT));
        if (way != 3) OK(kill(child, SIGKILL));
        EQ(waitpid(child, &status, WUNTRACED | WCONTINUED), child);
        CHECK(WIFSIGNALED(status));
        EQ(WTERMSIG(status), way == 3 ? SIGQUIT : SIGKILL);
    }
}

int main(void) {
    alarm(100);
    RUN(a_splice_leaves_its_bytes_to_other_readers_in_order);
    RUN(an_opener_of_a_fifo_is_no_end_of_it);
    RUN(a_transfer_that_has_begun_comes_up_short);
    RUN(a_lock_waiter_is_in_no_deadlock);
    RUN(a_receiver_silences_no_notification);
    RUN(time_outs_do_not_begin_anew);
    RUN(a_signal_from_the_stop_ends_the_call);
    RUN(a_time_out_that_cannot_be_updated_is_not_restarted);
    RUN(a_tracer_interrupts_the_call_too);
    RUN(a_fatal_signal_leaves_only_the_death_to_report);
}
