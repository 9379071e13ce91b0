// Waits in three ways for the date that is 100 s ahead. Each prints the seconds that it took.
#include "../guest/check.h"
#include <sys/timerfd.h>

static long long began;

static void report(void) { printf("%lld\n", (now_ns(CLOCK_MONOTONIC) - began + SECOND / 2) / SECOND); }

static void ignore(int unused) {}

int main(void) {
    began = now_ns(CLOCK_MONOTONIC);
    struct itimerspec setting = {.it_value = timespec_of(now_ns(CLOCK_REALTIME) + 100 * SECOND)};
    int fd = OK(timerfd_create(CLOCK_REALTIME, 0));
    long count;
    timer_t timer;
    signal(SIGALRM, ignore);
    CHILD(EQ(clock_nanosleep(CLOCK_REALTIME, TIMER_ABSTIME, &setting.it_value, NULL), 0); report());
    CHILD(OK(timerfd_settime(fd, TFD_TIMER_ABSTIME, &setting, NULL)); OK(read(fd, &count, sizeof count)); report());
    CHILD(OK(timer_create(CLOCK_REALTIME, NULL, &timer)); OK(timer_settime(timer, TIMER_ABSTIME, &setting, NULL)); pause(); report());
    while (wait(NULL) > 0) {}
    sleep(60);
}
