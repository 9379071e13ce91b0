// What a busy thread gets of one CPU, beside threads that come and go. usage: fair_shares NAME
// Work is a loop on the thread's own CPU clock, so that it takes time with free computing too.
#include "../guest/check.h"
#include <netinet/in.h>
#include <sys/resource.h>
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

static void *tick(void *_) {
    for (long long due_ns = now_ns(CLOCK_MONOTONIC) / MS * MS + MS;; due_ns += MS) {
        EQ(clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &(struct timespec){due_ns / SECOND, due_ns % SECOND}, 0), 0);
        CHECK(now_ns(CLOCK_MONOTONIC) < due_ns + 10 * MS), work_us(20);
    }
    return _;
}

static void a_group_owes_nothing_for_ticking_alone(void) {
    pid_t rival = CHILD(join_new_group("/sys/fs/cgroup/late", "100"), sleep_ms(1000), work_us(100000));
    join_new_group("/sys/fs/cgroup/early", "100");
    for (int count = 0; count < 8; count++) start(tick);
    EQ(wait_status(rival), 0), sleep_ms(10);
}

static int ends[2];

// A job on an idle CPU, which may end by waking a rival for a moment. The rival is busy when the next timer is due.
static void expect_no_debt(int wakes, void (*become_light)(void)) {
    OK(pipe(ends));
    pid_t rival = CHILD(if (wakes) OK(read(ends[0], &(char){0}, 1)); sleep_ms(100), work_us(200000));
    pid_t light = CHILD({
        become_light(), sleep_ms(10), work_us(900), OK(write(ends[1], "", 1));
        long long due_ns = now_ns(CLOCK_MONOTONIC) + 105 * MS;
        sleep_ms(105), CHECK(now_ns(CLOCK_MONOTONIC) < due_ns + MS);
    });
    EQ(wait_status(light), 0), EQ(wait_status(rival), 0);
}

static void become_nice(void) { sleep_ms(1), OK(nice(19)); }
static void join_light_group(void) { sleep_ms(1), join_new_group("/sys/fs/cgroup/light", "1"); }
static void a_thread_owes_nothing_for_an_idle_cpu(void) { expect_no_debt(0, become_nice); }
static void a_thread_owes_nothing_for_work_before_a_wake(void) { for (int round = 0; round < 4; round++) expect_no_debt(1, become_nice); }
static void a_group_owes_nothing_for_work_before_a_wake(void) { expect_no_debt(1, join_light_group); }
static void (*await_end)(void);

static void *await_nicely(void *_) { return OK(setpriority(PRIO_PROCESS, gettid(), 19)), work_us(2500), await_end(), _; }
static void *await_plainly(void *_) { return await_end(), _; }

// The first to wait is so nice that it will not run for a while.
static void expect_prompt_end(void (*await)(void), void (*end)(void)) {
    pthread_t first, second;
    await_end = await;
    EQ(pthread_create(&first, 0, await_nicely, 0), 0), sleep_ms(10);
    EQ(pthread_create(&second, 0, await_plainly, 0), 0), sleep_ms(10);
    end(), work_us(10000);
    EQ(pthread_tryjoin_np(second, 0), 0), EQ(pthread_join(first, 0), 0);
}

static void read_nothing(void) { EQ(read(ends[0], &(char){0}, 1), 0); }
static void write_in_vain(void) { FAILS(write(ends[1], "", 1), EPIPE); }
static void accept_in_vain(void) { FAILS(accept(ends[0], 0, 0), EINVAL); }
static void close_reader(void) { OK(close(ends[0])); }
static void close_writer(void) { OK(close(ends[1])); }
static void shut_reader(void) { shutdown(ends[0], SHUT_RD); }

static void all_readers_hear_of_a_close(void) { OK(pipe(ends)), expect_prompt_end(read_nothing, close_writer); }

static void all_writers_hear_of_a_close(void) {
    signal(SIGPIPE, SIG_IGN), OK(pipe(ends)), OK(fcntl(ends[1], F_SETPIPE_SZ, 4096)), OK(write(ends[1], (char[4096]){0}, 4096));
    expect_prompt_end(write_in_vain, close_reader);
}

static void bind_any(int family, int kind) {
    ends[0] = OK(socket(family, kind, 0));
    OK(bind(ends[0], &(struct sockaddr_in){family}, family == AF_UNIX ? sizeof(sa_family_t) : sizeof(struct sockaddr_in)));
}

static void all_receivers_hear_of_a_shutdown(void) {
    bind_any(AF_UNIX, SOCK_DGRAM), expect_prompt_end(read_nothing, shut_reader);
    bind_any(AF_INET, SOCK_DGRAM), expect_prompt_end(read_nothing, shut_reader);
}

static void all_acceptors_hear_of_a_shutdown(void) {
    bind_any(AF_UNIX, SOCK_STREAM), OK(listen(ends[0], 1)), expect_prompt_end(accept_in_vain, shut_reader);
    bind_any(AF_INET, SOCK_STREAM), OK(listen(ends[0], 1)), expect_prompt_end(accept_in_vain, shut_reader);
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
    OFFER(a_group_owes_nothing_for_ticking_alone);
    OFFER(a_thread_owes_nothing_for_an_idle_cpu);
    OFFER(a_thread_owes_nothing_for_work_before_a_wake);
    OFFER(a_group_owes_nothing_for_work_before_a_wake);
    OFFER(all_readers_hear_of_a_close);
    OFFER(all_writers_hear_of_a_close);
    OFFER(all_receivers_hear_of_a_shutdown);
    OFFER(all_acceptors_hear_of_a_shutdown);
    return 2;
}
