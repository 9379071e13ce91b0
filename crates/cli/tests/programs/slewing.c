// Asks at 9.5 s for the date to gain 0.1 s. Prints the milliseconds that it has gained after a sleep of 10 s, and after one of 100.
#include <stdio.h>
#include <sys/timex.h>
#include <time.h>
#include <unistd.h>

static double lead_ms(void) {
    struct timespec date, uptime;
    clock_gettime(CLOCK_REALTIME, &date), clock_gettime(CLOCK_MONOTONIC_RAW, &uptime);
    return (date.tv_sec - uptime.tv_sec) * 1e3 + (date.tv_nsec - uptime.tv_nsec) / 1e6;
}

int main(void) {
    double before_ms = lead_ms();
    clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &(struct timespec){9, 500000000}, NULL);
    int modes = ADJ_STATUS | ADJ_NANO | ADJ_TIMECONST | ADJ_OFFSET;
    if (adjtimex(&(struct timex){.modes = modes, .status = STA_PLL, .offset = 100000000}) < 0) return 1;
    for (int seconds = 10; seconds <= 100; seconds *= 10) sleep(seconds), printf("%.0f\n", lead_ms() - before_ms);
}
