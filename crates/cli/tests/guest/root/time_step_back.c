// What a step back of the date does. A guest sees it twice, by its own call and by a fault.
#include "../check.h"
#include <poll.h>
#include <sys/stat.h>
#include <sys/time.h>
#include <sys/timerfd.h>
#include <sys/timex.h>

#define STEP (20 * SECOND)

static int faults = -1;

static struct timespec in(long long ns) { return timespec_of(now_ns(CLOCK_REALTIME) + ns); }
static long long seconds(long long ns) { return (ns + (ns < 0 ? -SECOND : SECOND) / 2) / SECOND; }

static void step_back(void) {
    struct timespec date = in(-STEP);
    if (faults < 0) OK(clock_settime(CLOCK_REALTIME, &date));
    else OK(dprintf(faults, "clock = { member = 'guest', behind = '20s' }\n"));
}

static void only_the_date_moves(void) {
    long long before[12], now;
    struct stat made;
    for (int id = 0; id < 12; id++) before[id] = id < 8 || id == CLOCK_TAI ? now_ns(id) : 0;
    step_back();
    for (int id = 0; id < 12; id++) if (before[id]) printf("%d: %lld\n", id, seconds(now_ns(id) - before[id]));
    OK(fstat(OK(open(".", O_TMPFILE | O_RDWR, 0600)), &made)), now = now_ns(CLOCK_REALTIME) / SECOND;
    CHECK(llabs(time(NULL) - now) < 2 && llabs(syscall(SYS_time, NULL) - now) < 2 && llabs(made.st_mtime - now) < 2);
}

static void waits_for_a_date_end_later_and_others_do_not(void) {
    long long began = now_ns(CLOCK_MONOTONIC);
    struct timespec date = in(2 * SECOND), duration = {3, 0};
    pid_t relative = CHILD(EQ(clock_nanosleep(CLOCK_REALTIME, 0, &duration, NULL), 0));
    pid_t absolute = CHILD(EQ(clock_nanosleep(CLOCK_REALTIME, TIMER_ABSTIME, &date, NULL), 0));
    sleep(1), step_back();
    EQ(wait_status(relative), 0), EQ(seconds(now_ns(CLOCK_MONOTONIC) - began), 3);
    EQ(wait_status(absolute), 0), EQ(seconds(now_ns(CLOCK_MONOTONIC) - began), 22);
}

static void show(int fd) {
    uint64_t count = 0;
    struct itimerspec left;
    int is_ready = poll(&(struct pollfd){fd, POLLIN, 0}, 1, 0);
    const char *outcome = !is_ready ? "waits" : read(fd, &count, 8) < 0 ? strerror(errno) : "read";
    OK(timerfd_gettime(fd, &left));
    printf("%s, %lu, %lld s left\n", outcome, count, seconds(left.it_value.tv_sec * SECOND + left.it_value.tv_nsec));
}

static void timer_files_of_every_kind(void) {
    int fds[16];
    for (int kind = 0; kind < 16; kind++) {
        struct itimerspec setting = {{kind & 1 ? 100 : 0, 0}, in(kind & 2 ? SECOND : 4 * SECOND)};
        fds[kind] = OK(timerfd_create(CLOCK_REALTIME, kind & 8 ? TFD_NONBLOCK : 0));
        OK(timerfd_settime(fds[kind], TFD_TIMER_ABSTIME | (kind & 4 ? TFD_TIMER_CANCEL_ON_SET : 0), &setting, NULL));
    }
    sleep(2), step_back(), sleep_ms(10);
    for (int round = 0; round < 3; round++, sleep(12))
        for (int kind = 0; kind < 16; kind++) printf("%d %d: ", round, kind), show(fds[kind]);
}

static void a_signal_timer_waits_for_its_date(void) {
    sigset_t alarms;
    timer_t timer;
    long long began = now_ns(CLOCK_MONOTONIC);
    sigemptyset(&alarms), sigaddset(&alarms, SIGUSR1), sigprocmask(SIG_BLOCK, &alarms, NULL);
    OK(timer_create(CLOCK_REALTIME, &(struct sigevent){.sigev_signo = SIGUSR1}, &timer));
    OK(timer_settime(timer, TIMER_ABSTIME, &(struct itimerspec){{2, 0}, in(SECOND)}, NULL));
    OK(sigwaitinfo(&alarms, NULL)), step_back(), OK(sigwaitinfo(&alarms, NULL));
    EQ(seconds(now_ns(CLOCK_MONOTONIC) - began), 23), EQ(timer_getoverrun(timer), 0);
    OK(timer_delete(timer));
}

static void other_calls_step_it_too(void) {
    long long before = now_ns(CLOCK_REALTIME);
    OK(adjtimex(&(struct timex){.modes = ADJ_SETOFFSET, .time = {-6, 900000}}));
    EQ(seconds(now_ns(CLOCK_REALTIME) - before), -5);
    FAILS(adjtimex(&(struct timex){.modes = ADJ_SETOFFSET, .time = {0, -1}}), EINVAL);
    OK(syscall(SYS_settimeofday, &(struct timeval){1000, 0}, NULL));
    EQ(seconds(now_ns(CLOCK_REALTIME)), 1000);
}

static void wrong_settings_are_refused(void) {
    FAILS(clock_settime(CLOCK_REALTIME, &(struct timespec){1, 0}), EINVAL);
    FAILS(clock_settime(CLOCK_REALTIME, &(struct timespec){9000000000, 0}), EINVAL);
    FAILS(clock_settime(CLOCK_MONOTONIC, &(struct timespec){5000, 0}), EINVAL);
    OK(setuid(1000));
    FAILS(clock_settime(CLOCK_REALTIME, &(struct timespec){5000, 0}), EPERM);
    FAILS(adjtimex(&(struct timex){.modes = ADJ_SETOFFSET}), EPERM);
}

int main(void) {
    for (int pass = 0; pass < 2; pass++, faults = open("/run/lockstep/fault", O_WRONLY)) {
        RUN(only_the_date_moves);
        RUN(waits_for_a_date_end_later_and_others_do_not);
        RUN_APART(timer_files_of_every_kind);
        RUN(a_signal_timer_waits_for_its_date);
    }
    RUN(other_calls_step_it_too);
    RUN_APART(wrong_settings_are_refused);
}
