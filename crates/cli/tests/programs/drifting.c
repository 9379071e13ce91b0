// Asks for drifts of its own date, and checks its clocks and timers under each.
#include "../guest/check.h"
#include <sys/timerfd.h>

static void drift(double by) {
    int faults = OK(open("/run/lockstep/fault", O_WRONLY));
    OK(dprintf(faults, "clock = { member = 'guest', drift = %f }\n", by)), close(faults);
}

static void await_by(int way, long long date) {
    struct itimerspec setting = {.it_value = timespec_of(date)};
    sigset_t alarms;
    timer_t timer;
    if (way == 0) {
        EQ(clock_nanosleep(CLOCK_REALTIME, TIMER_ABSTIME, &setting.it_value, NULL), 0);
    } else if (way == 1) {
        int fd = OK(timerfd_create(CLOCK_REALTIME, 0));
        OK(timerfd_settime(fd, TFD_TIMER_ABSTIME | TFD_TIMER_CANCEL_ON_SET, &setting, NULL));
        EQ(read(fd, &(uint64_t){0}, 8), 8);
    } else {
        sigemptyset(&alarms), sigaddset(&alarms, SIGALRM), sigprocmask(SIG_BLOCK, &alarms, NULL);
        OK(timer_create(CLOCK_REALTIME, NULL, &timer)), OK(timer_settime(timer, TIMER_ABSTIME, &setting, NULL));
        OK(sigwaitinfo(&alarms, NULL));
    }
    long long late = now_ns(CLOCK_REALTIME) - date;
    CHECK(0 <= late && late < SECOND);
}

int main(void) {
    double drifts[] = {1, -0.5, 0.01, 0}, before = 0;
    for (int nth = 0; nth < 4; before = drifts[nth++]) {
        long long began = now_ns(CLOCK_MONOTONIC), end = now_ns(CLOCK_REALTIME) + 300 * SECOND;
        pid_t waiters[3];
        for (int way = 0; way < 3; way++) waiters[way] = CHILD(await_by(way, end));
        sleep(10), drift(drifts[nth]), sleep(10);
        for (long long last = 0, turn = 0; turn < 3000; turn++) {
            struct timespec now;
            OK(turn % 3 ? clock_gettime(CLOCK_REALTIME, &now) : syscall(SYS_clock_gettime, CLOCK_REALTIME, &now));
            long long date = now.tv_sec * SECOND + now.tv_nsec;
            CHECK(!last || (last <= date && date < last + SECOND));
            last = date;
        }
        for (int way = 0; way < 3; way++) EQ(wait_status(waiters[way]), 0);
        double expected = 10 + (300 - 10 * (1 + before)) / (1 + drifts[nth]);
        CHECK(llabs(now_ns(CLOCK_MONOTONIC) - began - (long long)(expected * SECOND)) < SECOND);
    }
}
