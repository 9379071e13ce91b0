// A date that drifts or is slewed, against the raw clock. A guest sees each drift twice, by its own call and by a fault.
#include "../check.h"
#include <sys/stat.h>
#include <sys/time.h>
#include <sys/timerfd.h>
#include <sys/timex.h>

#define ADJUST(...) ({ struct timex timex = {__VA_ARGS__}; OK(adjtimex(&timex)); timex; })

static int faults = -1;

static long long rounded(long long ns, long long unit) { return (ns + (ns < 0 ? -unit : unit) / 2) / unit; }
static long long lead(void) { return now_ns(CLOCK_REALTIME) - now_ns(CLOCK_MONOTONIC_RAW); }

// An idle Linux has no tick, and so keeps to a slew for too long.
static void doze(int seconds) { for (int nth = 0; nth < 20 * seconds; nth++) usleep(50000); }

static void drift(int tenths) {
    if (faults < 0) ADJUST(.modes = ADJ_TICK, .tick = 10000 + 1000 * tenths);
    else OK(dprintf(faults, "clock = { member = 'guest', drift = %.1f }\n", tenths / 10.0));
}

static void await_date(int way, struct timespec date) {
    if (way == 0) return (void)EQ(clock_nanosleep(CLOCK_REALTIME, TIMER_ABSTIME, &date, NULL), 0);
    int timer = OK(timerfd_create(CLOCK_REALTIME, 0));
    OK(timerfd_settime(timer, TFD_TIMER_ABSTIME | TFD_TIMER_CANCEL_ON_SET, &(struct itimerspec){.it_value = date}, NULL));
    EQ(read(timer, &(uint64_t){0}, 8), 8);
}

static void timers_and_files_follow_a_drift_which_is_no_step(void) {
    for (int tenths = 1; tenths >= -1; tenths -= 2) {
        long long began = now_ns(CLOCK_MONOTONIC_RAW), end = now_ns(CLOCK_REALTIME) + (21 + 2 * tenths) * SECOND;
        pid_t waiters[2];
        for (int way = 0; way < 2; way++) {
            waiters[way] = CHILD(await_date(way, timespec_of(end)); EQ(rounded(now_ns(CLOCK_MONOTONIC_RAW) - began, SECOND), 21));
        }
        sleep(1), drift(tenths);
        EQ(wait_status(waiters[0]) | wait_status(waiters[1]), 0);
        struct stat made;
        OK(fstat(OK(open(".", O_TMPFILE | O_RDWR, 0600)), &made));
        long long dates[] = {made.st_mtime * SECOND + made.st_mtim.tv_nsec, now_ns(CLOCK_REALTIME_COARSE), now_ns(CLOCK_TAI)};
        for (int nth = 0; nth < 3; nth++) EQ(rounded(dates[nth] - end, SECOND), 0);
        drift(0);
    }
}

static void adjtime_gains_half_a_millisecond_each_second(void) {
    long long before = lead();
    struct timeval left;
    OK(adjtime(&(struct timeval){0, 40000}, NULL));
    for (int seconds = 40; seconds <= 60; seconds += 20) {
        doze(seconds), OK(adjtime(NULL, &left));
        printf("%lld %lld\n", rounded(lead() - before, 10 * MS), rounded(left.tv_usec * 1000, 10 * MS));
    }
}

static void the_loop_corrects_phase_and_frequency(void) {
    long long before = lead();
    struct timex now = ADJUST(.modes = ADJ_STATUS | ADJ_NANO | ADJ_TIMECONST | ADJ_OFFSET, .status = STA_PLL, .offset = -20 * MS);
    printf("%x %ld %ld\n", now.status, now.constant, now.freq);
    doze(30);
    printf("%lld %ld\n", rounded(lead() - before, MS), ADJUST(.modes = ADJ_OFFSET, .offset = 8 * MS).freq);
    now = ADJUST(.modes = ADJ_SETOFFSET, .time = {1, 0});
    printf("%x %ld %ld %ld\n", now.status, now.offset, now.freq, now.maxerror);
}

static void a_small_correction_outlasts_many_calls(void) {
    ADJUST(.modes = ADJ_STATUS | ADJ_FREQUENCY);
    long long before = lead();
    for (int nth = 0; nth < 20000; nth++) ADJUST(.modes = ADJ_FREQUENCY, .freq = 1 << 15), usleep(1000);
    CHECK(lead() - before > 5000);
}

static void settings_are_bounded_and_need_root(void) {
    struct timex now = ADJUST(.modes = ADJ_STATUS | ADJ_FREQUENCY | ADJ_TIMECONST | ADJ_MAXERROR, .freq = 1L << 30, .constant = 3, .maxerror = 15999000);
    printf("%x %ld %ld\n", now.status, now.freq, now.constant);
    sleep(5);
    EQ(adjtimex(&(struct timex){0}), TIME_ERROR);
    FAILS(adjtimex(&(struct timex){.modes = ADJ_TICK, .tick = 11001}), EINVAL);
    OK(setuid(1000));
    FAILS(adjtime(&(struct timeval){0, 1}, NULL), EPERM);
}

int main(void) {
    RUN(timers_and_files_follow_a_drift_which_is_no_step);
    faults = open("/run/lockstep/fault", O_WRONLY);
    RUN(timers_and_files_follow_a_drift_which_is_no_step);
    RUN(adjtime_gains_half_a_millisecond_each_second);
    RUN(the_loop_corrects_phase_and_frequency);
    RUN(a_small_correction_outlasts_many_calls);
    RUN_APART(settings_are_bounded_and_need_root);
}
