// While a thread computes, all that waits on a clock must be on time. usage: charges ROUNDS
// A call follows each ROUNDS of computing. With 0, there is never one.
#include "../guest/check.h"
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/time.h>
#include <sys/timerfd.h>

#define NOW now_ns(CLOCK_MONOTONIC)
// A short slice and the timer slack are 50 microseconds each. A thread has its CPU by then, every time. Its timer shows that
// by the periods that it has missed, which the kernel counts before the program goes on.
#define PERIOD_NS 1000
#define ON_TIME(late_ns) ({ long long late_ = (late_ns); if (late_ < 0 || late_ > MS / 8) FAIL("%s is %lld ns", #late_ns, late_); })
// The work between that and a reading is charged too, and a busy host now and then slows it. Beside a thread that computes,
// a third of Linux's readings are later than the above, by up to a tick of its scheduler. Here one in a run may be.
#define READ_ON_TIME(at_ns, due_ns) ({ long long late_ = (at_ns) - (due_ns); \
    if (late_ < 0 || late_ > 4 * MS || (late_ > MS / 8 && (*late_readings)++)) FAIL("%s is %lld ns late", #at_ns, late_); })

static long rounds, *late_readings;
static volatile long long handled_ns, missed_periods;
static timer_t timer;
static clockid_t handlers_clock;

static void *compute(void *unused) {
    while (!handled_ns) {
        for (volatile long round = 0; round < rounds; round++) {}
        if (rounds) getppid();
    }
    return unused;
}

static void note_time(int number, siginfo_t *info, void *context) {
    handled_ns = now_ns(handlers_clock), missed_periods = info->si_overrun;
    signal(SIGALRM, SIG_IGN), timer_delete(timer);
}

static void timer_interrupts(clockid_t clock) {
    handlers_clock = clock;
    OK(sigaction(SIGALRM, &(struct sigaction){.sa_sigaction = note_time, .sa_flags = SA_SIGINFO}, 0));
    OK(timer_create(clock, 0, &timer));
    sleep_ms(200);
    // Work that the sleep has paid for becomes CPU time at the next step.
    OK(write(1, "", 0));
    long long due_ns = now_ns(clock) + 30 * MS;
    OK(timer_settime(timer, TIMER_ABSTIME, &(struct itimerspec){timespec_of(PERIOD_NS), timespec_of(due_ns)}, 0));
    compute(0);
    ON_TIME(missed_periods * PERIOD_NS);
    READ_ON_TIME(handled_ns, due_ns);
}

static void an_alarm(void) { timer_interrupts(CLOCK_MONOTONIC); }
static void a_cpu_timer(void) { timer_interrupts(CLOCK_PROCESS_CPUTIME_ID); }

// The deadlines are absolute, since this thread may be charged too, but never between its timer and its reading.
static void sleep_on_time(void) {
    int descriptor = OK(timerfd_create(CLOCK_MONOTONIC, 0));
    long long periods;
    OK(timerfd_settime(descriptor, 0, &(struct itimerspec){timespec_of(PERIOD_NS), timespec_of(20 * MS)}, 0));
    EQ(read(descriptor, &periods, sizeof periods), sizeof periods);
    ON_TIME((periods - 1) * PERIOD_NS);
    OK(close(descriptor));

    long long due_ns = NOW + 20 * MS;
    struct timespec due = timespec_of(due_ns);
    EQ(clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &due, 0), 0);
    READ_ON_TIME(NOW, due_ns);
}

static void a_sibling(void) {
    pthread_t thread;
    EQ(pthread_create(&thread, 0, compute, 0), 0);
    for (int beat = 0; beat < 5; beat++) sleep_on_time();
}

static void a_stop_and_a_kill(void) {
    pid_t child = CHILD(compute(0));
    clockid_t childs_clock;
    int status;
    EQ(clock_getcpuclockid(child, &childs_clock), 0);
    sleep_on_time();
    OK(kill(child, SIGSTOP));
    EQ(waitpid(child, &status, WUNTRACED), child);
    long long used_ns = now_ns(childs_clock);
    sleep_ms(1000);
    ON_TIME(now_ns(childs_clock) - used_ns);
    OK(kill(child, SIGCONT));
    sleep_on_time();
    CHECK(now_ns(childs_clock) > used_ns + 10 * MS);
    OK(kill(child, SIGTERM));
    EQ(wait_status(child), SIGTERM);
}

static void a_cpu_limit(void) {
    struct rusage usage;
    int status;
    OK(wait4(CHILD(OK(setrlimit(RLIMIT_CPU, &(struct rlimit){1, 1})); compute(0)), &status, 0, &usage));
    long long used_ms = (usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) * 1000;
    EQ(status, SIGKILL);
    EQ(used_ms + (usage.ru_utime.tv_usec + usage.ru_stime.tv_usec + 5000) / 10000 * 10, 1000);
}

int main(int count, char **arguments) {
    rounds = atol(arguments[1]);
    late_readings = mmap(0, sizeof *late_readings, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    RUN_APART(an_alarm);
    RUN_APART(a_cpu_timer);
    RUN_APART(a_sibling);
    RUN_APART(a_stop_and_a_kill);
    RUN_APART(a_cpu_limit);
}
