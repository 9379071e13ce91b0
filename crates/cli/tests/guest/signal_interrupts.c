// Signals that meet blocked calls, job control, and timers that send signals.
#include "check.h"
#include <poll.h>
#include <semaphore.h>
#include <sys/time.h>

static int ends[2];
static volatile int calls;

static void feed_pipe(int signal) { calls += write(ends[1], "x", 1); }

static void alarm_soon(int flags) {
    OK(sigaction(SIGALRM, &(struct sigaction){.sa_handler = feed_pipe, .sa_flags = flags}, 0));
    ualarm(200000, 0);
}

static void a_read_restarts_only_if_asked(void) {
    char byte;
    OK(pipe(ends));
    alarm_soon(SA_RESTART);
    EQ(read(ends[0], &byte, 1), 1);
    alarm_soon(0);
    FAILS(read(ends[0], &byte, 1), EINTR);
}

static void a_sleep_never_restarts(void) {
    for (int restart = 0; restart < 2; restart++) {
        struct timespec left;
        alarm_soon(restart ? SA_RESTART : 0);
        FAILS(nanosleep(&(struct timespec){100, 0}, &left), EINTR);
        CHECK(left.tv_sec > 80 && left.tv_sec < 100);
    }
    alarm_soon(SA_RESTART);
    FAILS(poll(0, 0, -1), EINTR);
}

static void stop_and_continue(void) {
    int status;
    pid_t child = CHILD({
        long long start = now_ns(CLOCK_MONOTONIC);
        OK(nanosleep(&(struct timespec){1, 0}, 0));
        CHECK(now_ns(CLOCK_MONOTONIC) - start >= SECOND);
        OK(poll(0, 0, 100));
    });
    sleep_ms(20);
    OK(kill(child, SIGSTOP));
    EQ(waitpid(child, &status, WUNTRACED), child);
    CHECK(WIFSTOPPED(status) && WSTOPSIG(status) == SIGSTOP);
    EQ(waitpid(child, &status, WUNTRACED | WNOHANG), 0);
    OK(kill(child, SIGCONT));
    EQ(waitpid(child, &status, WCONTINUED), child);
    CHECK(WIFCONTINUED(status));
    EQ(wait_status(child), 0);

    child = CHILD(raise(SIGSTOP));
    OK(waitpid(child, 0, WUNTRACED));
    OK(kill(child, SIGUSR1));
    sleep_ms(20);
    EQ(waitpid(child, 0, WNOHANG), 0);
    OK(kill(child, SIGKILL));
    EQ(wait_status(child), SIGKILL);
}

static void *sleep_two_seconds(void *unused) {
    sigset_t none;
    sigemptyset(&none);
    pthread_sigmask(SIG_SETMASK, &none, 0);
    OK(nanosleep(&(struct timespec){2, 0}, 0));
    calls = 1;
    return 0;
}

// The first thread blocks the signal, so it is not simply dropped. A sleep that it restarted would never end.
static void an_ignored_signal_delays_no_sleep(void) {
    sigset_t all;
    pthread_t thread;
    sigfillset(&all);
    sigprocmask(SIG_BLOCK, &all, 0);
    calls = 0;
    pthread_create(&thread, 0, sleep_two_seconds, 0);
    for (int sent = 0; !calls; sent++) {
        CHECK(sent < 100);
        sleep_ms(100);
        OK(kill(getpid(), SIGWINCH));
    }
}

static void interval_timers(void) {
    struct itimerval left;
    EQ(alarm(100), 0);
    CHECK(alarm(0) >= 90);
    FAILS(setitimer(ITIMER_REAL, &(struct itimerval){{0, 0}, {0, 1000000}}, 0), EINVAL);
    int clocks[][2] = {{ITIMER_REAL, SIGALRM}, {ITIMER_VIRTUAL, SIGVTALRM}, {ITIMER_PROF, SIGPROF}};
    for (int i = 0; i < 3; i++) {
        calls = 0;
        signal(clocks[i][1], feed_pipe);
        OK(setitimer(clocks[i][0], &(struct itimerval){{0, 5000}, {0, 5000}}, 0));
        while (calls < 3) {}
        OK(setitimer(clocks[i][0], &(struct itimerval){}, &left));
        EQ(left.it_interval.tv_usec, 5000);
    }
}

static sem_t notified;
static void notify(union sigval value) { sem_post(value.sival_ptr); }

static void posix_timers(void) {
    timer_t timer;
    siginfo_t info;
    sigset_t set;
    struct itimerspec left;
    sigemptyset(&set);
    sigaddset(&set, SIGRTMIN);
    sigprocmask(SIG_BLOCK, &set, 0);
    OK(timer_create(CLOCK_REALTIME, &(struct sigevent){.sigev_signo = SIGRTMIN, .sigev_value = {7}}, &timer));
    long long due = now_ns(CLOCK_REALTIME) + 20 * MS;
    OK(timer_settime(timer, TIMER_ABSTIME, &(struct itimerspec){{0, 0}, timespec_of(due)}, 0));
    OK(sigwaitinfo(&set, &info));
    CHECK(now_ns(CLOCK_REALTIME) >= due && info.si_code == SI_TIMER && info.si_int == 7);
    OK(timer_gettime(timer, &left));
    CHECK(!left.it_value.tv_sec && !left.it_value.tv_nsec);

    OK(timer_settime(timer, 0, &(struct itimerspec){{0, 10 * MS}, {0, 10 * MS}}, 0));
    sleep_ms(105);
    OK(sigwaitinfo(&set, &info));
    CHECK(info.si_overrun >= 9);
    EQ(timer_getoverrun(timer), info.si_overrun);
    OK(timer_delete(timer));
    FAILS(timer_gettime(timer, &left), EINVAL);

    sem_init(&notified, 0, 0);
    struct sigevent event = {.sigev_notify = SIGEV_THREAD, .sigev_notify_function = notify, .sigev_value.sival_ptr = &notified};
    OK(timer_create(CLOCK_MONOTONIC, &event, &timer));
    OK(timer_settime(timer, 0, &(struct itimerspec){{0, 0}, {0, MS}}, 0));
    OK(sem_wait(&notified));
}

static void a_periodic_timer_that_began_long_ago_keeps_its_phase(void) {
    const long long period = 100000 * SECOND, first = 1234 * MS;
    timer_t timer;
    siginfo_t info;
    sigset_t set;
    struct itimerspec left;
    sigemptyset(&set), sigaddset(&set, SIGRTMIN + 1), sigprocmask(SIG_BLOCK, &set, 0);
    OK(timer_create(CLOCK_REALTIME, &(struct sigevent){.sigev_signo = SIGRTMIN + 1}, &timer));
    long long before = now_ns(CLOCK_REALTIME);
    OK(timer_settime(timer, TIMER_ABSTIME, &(struct itimerspec){timespec_of(period), timespec_of(first)}, 0));
    OK(sigwaitinfo(&set, &info)), OK(timer_gettime(timer, &left));
    long long after = now_ns(CLOCK_REALTIME), periods = (after - first) / period;
    long long asked = first + (periods + 1) * period - left.it_value.tv_sec * SECOND - left.it_value.tv_nsec;
    CHECK((before - first) / period != periods || (before <= asked && asked <= after && info.si_overrun == periods));
    OK(timer_delete(timer));
}

static __thread volatile int samples;
static void sample(int signal) { samples++; }
static void *compute_until_sampled(void *unused) {
    while (samples < 5) {}
    return NULL;
}

static void a_cpu_timer_signals_the_thread_that_computes(void) {
    int clocks[][2] = {{ITIMER_VIRTUAL, SIGVTALRM}, {ITIMER_PROF, SIGPROF}};
    for (int i = 0; i < 2; i++) {
        pthread_t worker;
        signal(clocks[i][1], sample);
        EQ(pthread_create(&worker, NULL, compute_until_sampled, NULL), 0);
        OK(setitimer(clocks[i][0], &(struct itimerval){{0, 5000}, {0, 5000}}, 0));
        EQ(pthread_timedjoin_np(worker, NULL, &(struct timespec){time(NULL) + 30}), 0);
        OK(setitimer(clocks[i][0], &(struct itimerval){}, NULL));
    }
}

int main(void) {
    RUN(a_read_restarts_only_if_asked);
    RUN(a_sleep_never_restarts);
    RUN(stop_and_continue);
    RUN_APART(an_ignored_signal_delays_no_sleep);
    RUN(interval_timers);
    RUN(posix_timers);
    RUN(a_periodic_timer_that_began_long_ago_keeps_its_phase);
    RUN(a_cpu_timer_signals_the_thread_that_computes);
}
