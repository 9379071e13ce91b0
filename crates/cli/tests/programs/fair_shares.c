// What a busy thread gets of one CPU, beside threads that come and go. usage: fair_shares NAME
// Work is a loop on the thread's own CPU clock, so that it takes time with free computing too.
#include "../guest/check.h"
#include <sys/stat.h>

static void work_us(long us) {
    for (long long end_ns = now_ns(CLOCK_THREAD_CPUTIME_ID) + us * 1000; now_ns(CLOCK_THREAD_CPUTIME_ID) < end_ns;) {}
}

static void expect_percent(int least) {
    long long began_ns = now_ns(CLOCK_MONOTONIC), had_ns = now_ns(CLOCK_THREAD_CPUTIME_ID);
    while (now_ns(CLOCK_MONOTONIC) < began_ns + 300 * MS) {}
    long long percent = 100 * (now_ns(CLOCK_THREAD_CPUTIME_ID) - had_ns) / (now_ns(CLOCK_MONOTONIC) - began_ns);
    if (percent < least) FAIL("it had %lld%%, not %d%%", percent, least);
}

static void start(void *(*body)(void *)) {
    pthread_t thread;
    EQ(pthread_create(&thread, 0, body, 0), 0), pthread_detach(thread);
}

static void put(const char *path, const char *text) { OK(write(OK(open(path, O_WRONLY)), text, strlen(text))); }

static void join_new_group(const char *path, const char *weight) {
    put("/sys/fs/cgroup/cgroup.subtree_control", "+cpu");
    OK(mkdir(path, 0755)), OK(chdir(path));
    put("cpu.weight", weight), put("cgroup.procs", "0");
}

static void *work_then_start(void *_) { return work_us(200), start(work_then_start), _; }
static void *start_then_work(void *_) { return start(start_then_work), work_us(200), _; }
static void *start_work_and_sleep(void *_) { return start(start_work_and_sleep), work_us(400), pause(), _; }
static void *nap(void *_) { for (;;) work_us(500), usleep(20); return _; }

static void threads_that_start_the_next_last(void) { start(work_then_start), expect_percent(40); }
static void threads_that_start_the_next_first(void) { start(start_then_work), expect_percent(20); }
static void threads_that_stay_asleep(void) { start(start_work_and_sleep), expect_percent(20); }

static void processes_that_start_the_next(void) {
    CHILD(do work_us(1000); while (!OK(fork())));
    expect_percent(40);
}

static void napping_equals(void) { start(nap), expect_percent(35); }

static void nice_nappers(void) {
    CHILD(OK(nice(19)), start(nap), start(nap), nap(0));
    expect_percent(80);
}

static void nappers_of_a_light_group(void) {
    CHILD(join_new_group("/sys/fs/cgroup/light", "1"), start(nap), start(nap), nap(0));
    join_new_group("/sys/fs/cgroup/heavy", "1000"), expect_percent(80);
}

static void expect_punctual_naps(long work_in_us) {
    for (int round = 0; round < 300; round++) {
        work_us(work_in_us);
        long long due_ns = now_ns(CLOCK_MONOTONIC) + MS;
        sleep_ms(1), CHECK(now_ns(CLOCK_MONOTONIC) < due_ns + MS / 10);
    }
}

static void a_thread_within_its_share_wakes_on_time(void) {
    CHILD(for (;;) work_us(1000));
    expect_punctual_naps(300);
}

static void a_group_within_its_share_wakes_on_time(void) {
    CHILD(join_new_group("/sys/fs/cgroup/light", "10"); for (;;) work_us(1000));
    join_new_group("/sys/fs/cgroup/heavy", "1000"), expect_punctual_naps(2000);
}

int main(int count, char **arguments) {
#define OFFER(check) if (!strcmp(arguments[1], #check)) return check(), 0
    OFFER(threads_that_start_the_next_last);
    OFFER(threads_that_start_the_next_first);
    OFFER(threads_that_stay_asleep);
    OFFER(processes_that_start_the_next);
    OFFER(napping_equals);
    OFFER(nice_nappers);
    OFFER(nappers_of_a_light_group);
    OFFER(a_thread_within_its_share_wakes_on_time);
    OFFER(a_group_within_its_share_wakes_on_time);
    return 2;
}
