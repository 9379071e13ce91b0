// Work that is far shorter than a host's tick, and who pays for it. usage: short_work NAME
// Each check is of ratios or medians, with wide bounds, since a core's speed changes from one moment to the next.
#include "../guest/check.h"
#include <sys/resource.h>
#include <sys/stat.h>

#define NOW now_ns(CLOCK_MONOTONIC)
#define CPU now_ns(CLOCK_PROCESS_CPUTIME_ID)
#define TIMES(count) for (long round = 0; round < (count); round++)
#define NEAR(actual, expected) ({ long long is_ = (actual), near_ = (expected); \
    if (is_ < near_ / 2 || is_ > near_ * 3) FAIL("%s is %lld, not near %lld", #actual, is_, near_); })

static long steps_per_ms = 100000000;

// Each step waits for the last, so a busy sibling core slows it little.
static void compute_us(long us) {
    unsigned long value = 1;
    TIMES(steps_per_ms * us / 1000) asm volatile("imul %0, %0" : "+r"(value));
}

static int rising(const void *a, const void *b) { return *(const long long *)a - *(const long long *)b; }

#define MEDIAN(count, before, ...) ({ long long took_[count]; \
    TIMES(count) { before; long long began_ = NOW; __VA_ARGS__; took_[round] = NOW - began_; } \
    qsort(took_, count, sizeof *took_, rising); took_[count / 2]; })

static void put(const char *path, const char *text) { OK(write(OK(open(path, O_WRONLY)), text, strlen(text))); }

static void recurring_jobs(void) {
    for (long us = 200; us < 2000; us *= 3) NEAR(MEDIAN(51, sleep_ms(5), compute_us(us)), us * 1000);
}

static void jobs_among_many_readings(void) {
    NEAR(MEDIAN(201, TIMES(100) (compute_us(1), NOW), compute_us(150)), 150000);
}

// Every one of them counts, whatever came before it.
#define NONE_IS_SHORT(before, job_us, expected_us, ...) TIMES(12) { \
    before; long long began_ = NOW; compute_us(job_us); __VA_ARGS__; long long took_ = NOW - began_; \
    if (took_ < (expected_us) * 1000LL - (job_us) * 750) FAIL("%d us after %s read %lld ns", job_us, #before, took_); }

static void *rare_jobs(void *unused) {
    NONE_IS_SHORT(TIMES(300) (usleep(100), NOW, NOW), 1400, 1400);
    NONE_IS_SHORT(TIMES(300) (usleep(100), NOW, NOW), 300, 300);
    NONE_IS_SHORT(TIMES(20000) NOW, 300, 300);
    NONE_IS_SHORT(TIMES(20000) getppid(), 300, 300);
    NONE_IS_SHORT(TIMES(20000) NOW, 400, 400, TIMES(5) getppid());
    NONE_IS_SHORT(TIMES(300) usleep(100), 1000, 3000, sleep_ms(2));
    return unused;
}

static void every_rare_job(void) { rare_jobs(0); }

static void every_rare_job_of_two_threads(void) {
    pthread_t other;
    EQ(pthread_create(&other, 0, rare_jobs, 0), 0);
    rare_jobs(0);
    EQ(pthread_join(other, 0), 0);
}

static void every_job_in_pieces_after_long_work(void) {
    NONE_IS_SHORT(compute_us(5000 + 300 * round), 300, 300);
    TIMES(12) {
        long long began_ns = NOW;
        TIMES(40) compute_us(10), NOW;
        CHECK(NOW - began_ns > 100000);
    }
}

static void sleeps_of_no_time(void) {
    struct timespec at;
    NEAR(MEDIAN(9, , usleep(0)), 50000);
    NEAR(MEDIAN(9, clock_gettime(CLOCK_MONOTONIC, &at), clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &at, 0)), 50000);
}

static void a_lone_job_before_a_write(void) {
    int sink = OK(open("/dev/null", O_WRONLY));
    NEAR(MEDIAN(9, TIMES(1000) sleep_ms(1), compute_us(500), OK(write(sink, "", 1))), MS / 2);
}

static void cpu_time_of_a_server_that_mostly_waits(void) {
    long long began_ns = CPU;
    TIMES(2000) compute_us(40), sleep_ms(2);
    NEAR(CPU - began_ns, 80 * MS);
}

static void cpu_time_of_two_that_take_turns(void) {
    int there[2], back[2];
    struct rusage light;
    OK(pipe(there)), OK(pipe(back));
    pid_t child = CHILD(TIMES(100) OK(read(there[0], &(char){0}, 1)), compute_us(500), OK(write(back[1], "", 1)));
    TIMES(100) compute_us(4000), OK(write(there[1], "", 1)), OK(read(back[0], &(char){0}, 1));
    OK(wait4(child, 0, 0, &light));
    NEAR(light.ru_utime.tv_sec * SECOND + light.ru_utime.tv_usec * 1000, 50 * MS);
}

static void a_quota(void) {
    put("/sys/fs/cgroup/cgroup.subtree_control", "+cpu");
    OK(mkdir("/sys/fs/cgroup/slow", 0755));
    put("/sys/fs/cgroup/slow/cpu.max", "5000 100000"), put("/sys/fs/cgroup/slow/cgroup.procs", "0");
    NEAR(MEDIAN(1, , TIMES(100) compute_us(1000), sleep_ms(2)), 2 * SECOND);
}

static void niceness(void) {
    pid_t others[4];
    TIMES(4) others[round] = CHILD(OK(nice(19)); for (;;) compute_us(20), getppid());
    sleep_ms(50);
    long long began_ns = CPU, took_ns = MEDIAN(1, , TIMES(10000) compute_us(20), getppid());
    CHECK(took_ns < (CPU - began_ns) * 5 / 4);
    TIMES(4) OK(kill(others[round], SIGKILL));
}

static void ignore(int signal) {}
static void send_another(int signal) { kill(getpid(), SIGUSR1); }

static void nested_handlers(void) {
    signal(SIGALRM, send_another), signal(SIGUSR1, ignore);
    NEAR(MEDIAN(21, (sleep_ms(5), ualarm(200, 0)), compute_us(1500), getppid()), 3 * MS / 2);
}

static void failed_calls(void) {
    CHECK(MEDIAN(5, , TIMES(10000) unlink("/absent")) < 3 * MEDIAN(5, , TIMES(10000) FAILS(access("/absent", 0), ENOENT)));
}

static long peak_mib(void) {
    struct rusage own;
    OK(getrusage(RUSAGE_SELF, &own));
    return own.ru_maxrss >> 10;
}

static void a_slow_leak(void) {
    volatile char *room = malloc(32 << 20);
    long before = peak_mib();
    TIMES(8192) room[round * 4096] = 1, sleep_ms(20);
    NEAR(peak_mib() - before, 32);
}

static pthread_mutex_t gate = PTHREAD_MUTEX_INITIALIZER;
static void *pass_gate(void *unused) { return pthread_mutex_lock(&gate), pthread_mutex_unlock(&gate), unused; }

static void run_threads(int count) {
    static pthread_t threads[8000];
    pthread_attr_t small;
    pthread_attr_init(&small), pthread_attr_setstacksize(&small, 65536), pthread_mutex_lock(&gate);
    TIMES(count) EQ(pthread_create(threads + round, &small, pass_gate, 0), 0);
    pthread_mutex_unlock(&gate);
    TIMES(count) EQ(pthread_join(threads[round], 0), 0);
}

static void many_threads(void) {
    long long few_ns = MEDIAN(3, , run_threads(500));
    CHECK(MEDIAN(1, , run_threads(8000)) < 4 * 16 * few_ns);
}

int main(int count, char **arguments) {
    steps_per_ms = steps_per_ms * MS / MEDIAN(1, , compute_us(1000));
#define OFFER(check) if (!strcmp(arguments[1], #check)) return check(), 0
    OFFER(recurring_jobs);
    OFFER(jobs_among_many_readings);
    OFFER(every_rare_job);
    OFFER(every_rare_job_of_two_threads);
    OFFER(every_job_in_pieces_after_long_work);
    OFFER(sleeps_of_no_time);
    OFFER(a_lone_job_before_a_write);
    OFFER(cpu_time_of_a_server_that_mostly_waits);
    OFFER(cpu_time_of_two_that_take_turns);
    OFFER(a_quota);
    OFFER(niceness);
    OFFER(nested_handlers);
    OFFER(failed_calls);
    OFFER(a_slow_leak);
    OFFER(many_threads);
    return 2;
}
