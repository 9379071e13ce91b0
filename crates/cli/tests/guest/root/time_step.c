// What a step of the date does to those who wait. Linux's clock is set, and a guest asks for the fault.
#include "../check.h"
#include <sys/timex.h>
#include <poll.h>
#include <semaphore.h>
#include <sys/timerfd.h>

#define HOUR (3600 * SECOND)

static struct timespec in(clockid_t clock, long long ns) {
    ns += now_ns(clock);
    return (struct timespec){ns / SECOND, ns % SECOND};
}

static void step_an_hour(void) {
    int fault = open("/run/lockstep/fault", O_WRONLY);
    struct timespec date = in(CLOCK_REALTIME, HOUR);
    if (fault < 0) OK(clock_settime(CLOCK_REALTIME, &date));
    else OK(dprintf(fault, "clock = { member = 'guest', ahead = '1h' }\n")), close(fault);
}

static void only_the_date_moves(void) {
    long long date = now_ns(CLOCK_REALTIME), uptime = now_ns(CLOCK_BOOTTIME);
    step_an_hour();
    EQ((now_ns(CLOCK_REALTIME) - date) / (10 * SECOND), 360);
    EQ((now_ns(CLOCK_BOOTTIME) - uptime) / (10 * SECOND), 0);
}

static void sleep_to_a_date(void) {
    struct timespec end = in(CLOCK_REALTIME, HOUR + 20 * SECOND);
    EQ(clock_nanosleep(CLOCK_REALTIME, TIMER_ABSTIME, &end, NULL), 0);
}

static void wait_to_a_date(void) {
    sem_t never;
    struct timespec end = in(CLOCK_REALTIME, HOUR / 2);
    OK(sem_init(&never, 0, 0));
    FAILS(sem_timedwait(&never, &end), ETIMEDOUT);
}

static void sleep_for_a_while(void) {
    EQ(clock_nanosleep(CLOCK_REALTIME, 0, &(struct timespec){30, 0}, NULL), 0);
}

static void waits_for_a_date_end_sooner_and_others_do_not(void) {
    long long began = now_ns(CLOCK_MONOTONIC);
    pid_t children[] = {CHILD(wait_to_a_date()), CHILD(sleep_to_a_date()), CHILD(sleep_for_a_while())};
    sleep(10);
    step_an_hour();
    for (int nth = 0; nth < 3; nth++) {
        EQ(wait_status(children[nth]), 0);
        EQ((now_ns(CLOCK_MONOTONIC) - began) / (10 * SECOND), nth + 1);
    }
}

static int timer_file(int flags, struct timespec first, int period_s) {
    int fd = OK(timerfd_create(CLOCK_REALTIME, TFD_NONBLOCK));
    OK(timerfd_settime(fd, flags, &(struct itimerspec){{period_s, 0}, first}, NULL));
    return fd;
}

static void timer_files_expire_or_are_cancelled(void) {
    const int cancelling = TFD_TIMER_ABSTIME | TFD_TIMER_CANCEL_ON_SET;
    struct itimerspec later = {.it_value = in(CLOCK_REALTIME, 2 * HOUR)};
    int periodic = timer_file(TFD_TIMER_ABSTIME, in(CLOCK_REALTIME, 30 * SECOND), 60);
    int relative = timer_file(0, (struct timespec){30, 0}, 0);
    int watcher = timer_file(cancelling, later.it_value, 0), unread = timer_file(cancelling, later.it_value, 0);
    uint64_t count;
    step_an_hour();
    usleep(10000);
    OK(read(periodic, &count, 8));
    EQ(count, 60);
    FAILS(read(relative, &count, 8), EAGAIN);
    EQ(poll(&(struct pollfd){watcher, POLLIN, 0}, 1, 0), 1);
    FAILS(read(watcher, &count, 8), ECANCELED);
    FAILS(read(watcher, &count, 8), EAGAIN);
    FAILS(timerfd_settime(unread, cancelling, &later, NULL), ECANCELED);
    OK(timerfd_gettime(watcher, &later));
    EQ(later.it_value.tv_sec / 60, 59);
}

static void signal_timers_count_what_was_skipped(void) {
    sigset_t alarms;
    siginfo_t info;
    timer_t periodic, relative;
    struct itimerspec left;
    sigemptyset(&alarms), sigaddset(&alarms, SIGALRM), sigprocmask(SIG_BLOCK, &alarms, NULL);
    OK(timer_create(CLOCK_REALTIME, NULL, &periodic)), OK(timer_create(CLOCK_REALTIME, NULL, &relative));
    OK(timer_settime(periodic, TIMER_ABSTIME, &(struct itimerspec){{60, 0}, in(CLOCK_REALTIME, 30 * SECOND)}, NULL));
    OK(timer_settime(relative, 0, &(struct itimerspec){.it_value = {600, 0}}, NULL));
    step_an_hour();
    EQ(sigtimedwait(&alarms, &info, &(struct timespec){5, 0}), SIGALRM);
    EQ(info.si_overrun, 59);
    OK(timer_gettime(periodic, &left));
    EQ(left.it_value.tv_sec / 10, 2);
    OK(timer_gettime(relative, &left));
    EQ(left.it_value.tv_sec / 10, 59);
}

static void a_stepped_clock_is_out_of_step(void) {
    struct timex clock = {0};
    EQ(adjtimex(&clock), TIME_ERROR);
    printf("%d %ld %ld\n", clock.status, clock.maxerror, clock.esterror);
}

int main(void) {
    // Linux is told that its clock is right, as a time daemon would tell it.
    adjtimex(&(struct timex){.modes = ADJ_STATUS | ADJ_MAXERROR | ADJ_ESTERROR});
    EQ(adjtimex(&(struct timex){0}), TIME_OK);
    RUN(only_the_date_moves);
    RUN(waits_for_a_date_end_sooner_and_others_do_not);
    RUN(timer_files_expire_or_are_cancelled);
    RUN(signal_timers_count_what_was_skipped);
    RUN(a_stepped_clock_is_out_of_step);
}
