// Every way to wait for a time. None may end early.
//
// With two arguments, each wait lasts that many milliseconds and is repeated that many times, and the
// median and the worst lateness of each way are printed in nanoseconds.
#include "check.h"
#include <linux/futex.h>
#include <netinet/in.h>
#include <poll.h>
#include <semaphore.h>
#include <sys/epoll.h>
#include <sys/select.h>
#include <sys/socket.h>
#include <sys/time.h>
#include <sys/timerfd.h>

static long long wait_ms = 3;
static struct timespec length, deadline;
static struct timeval length_us;
static clockid_t clock_id;
static int epoll, timer_fd, udp, word;
static timer_t timer;
static sem_t semaphore;
static sigset_t alarm_only;
static pthread_cond_t condition = PTHREAD_COND_INITIALIZER;
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static struct epoll_event event;

static void await_alarm(void) { EQ(sigwaitinfo(&alarm_only, NULL), SIGALRM); }
static void await_timer_fd(void) { EQ(read(timer_fd, &(uint64_t){0}, 8), 8); }

static void by_nanosleep(void) { OK(syscall(SYS_nanosleep, &length, NULL)); }
static void by_clock_nanosleep(void) { EQ(clock_nanosleep(clock_id, 0, &length, NULL), 0); }
static void until_clock_nanosleep(void) { EQ(clock_nanosleep(clock_id, TIMER_ABSTIME, &deadline, NULL), 0); }
static void by_poll(void) { EQ(poll(&(struct pollfd){udp, POLLIN}, 1, wait_ms), 0); }
static void by_ppoll(void) { EQ(ppoll(NULL, 0, &length, NULL), 0); }
static void by_select(void) { EQ(syscall(SYS_select, 0, NULL, NULL, NULL, (struct timeval[]){length_us}), 0); }
static void by_pselect(void) { EQ(pselect(0, NULL, NULL, NULL, &length, NULL), 0); }
static void by_epoll_wait(void) { EQ(epoll_wait(epoll, &event, 1, wait_ms), 0); }
static void by_epoll_pwait2(void) { EQ(syscall(SYS_epoll_pwait2, epoll, &event, 1, &length, NULL, 8), 0); }
static void by_futex(void) { FAILS(syscall(SYS_futex, &word, FUTEX_WAIT, 0, &length), ETIMEDOUT); }
static void until_condition(void) { EQ(pthread_cond_clockwait(&condition, &mutex, clock_id, &deadline), ETIMEDOUT); }
static void until_mutex(void) { EQ(pthread_mutex_clocklock(&mutex, clock_id, &deadline), ETIMEDOUT); }
static void until_semaphore(void) { FAILS(sem_clockwait(&semaphore, clock_id, &deadline), ETIMEDOUT); }
static void by_sigtimedwait(void) { FAILS(sigtimedwait(&alarm_only, NULL, &length), EAGAIN); }
static void by_setitimer(void) { OK(setitimer(ITIMER_REAL, &(struct itimerval){{0}, length_us}, NULL)), await_alarm(); }
static void by_timer(void) { OK(timer_settime(timer, 0, &(struct itimerspec){{0}, length}, NULL)), await_alarm(); }
static void by_timerfd(void) { OK(timerfd_settime(timer_fd, 0, &(struct itimerspec){{0}, length}, NULL)), await_timer_fd(); }
static void by_socket_timeout(void) { FAILS(recv(udp, &word, 1, 0), EAGAIN); }

static void until_timer(void) {
    OK(timer_settime(timer, TIMER_ABSTIME, &(struct itimerspec){{0}, deadline}, NULL));
    await_alarm();
}

static void until_timerfd_in_epoll(void) {
    OK(timerfd_settime(timer_fd, TFD_TIMER_ABSTIME, &(struct itimerspec){{0}, deadline}, NULL));
    EQ(epoll_wait(epoll, &event, 1, -1), 1);
}

static int ascending(const void *a, const void *b) { return (*(long long *)a > *(long long *)b) - (*(long long *)a < *(long long *)b); }

static int repeats = 2, prints_lateness;

static void measure(const char *name, void (*wait)(void)) {
    long long late[repeats];
    for (int i = 0; i < repeats; i++) {
        long long due = now_ns(clock_id) + wait_ms * MS;
        deadline = timespec_of(due);
        wait();
        if ((late[i] = now_ns(clock_id) - due) < 0) FAIL("%s ended %lld ns early", name, -late[i]);
    }
    OK(timerfd_settime(timer_fd, 0, &(struct itimerspec){0}, NULL));
    qsort(late, repeats, sizeof *late, ascending);
    printf("%s/%s", name, clock_id == CLOCK_REALTIME ? "real" : "monotonic");
    prints_lateness ? printf(" %lld %lld\n", late[repeats / 2], late[repeats - 1]) : puts("");
}

#define MEASURE(wait) measure(#wait, wait)

static void some_clocks_have_no_timers(void) {
    for (int clock = CLOCK_MONOTONIC_RAW; clock <= CLOCK_MONOTONIC_COARSE; clock++)
        FAILS(syscall(SYS_timer_create, clock, NULL, &(int){0}), EOPNOTSUPP);
}

int main(int argc, char **argv) {
    if ((prints_lateness = argc == 3)) wait_ms = atoll(argv[1]), repeats = atoi(argv[2]);
    length = timespec_of(wait_ms * MS);
    length_us = (struct timeval){length.tv_sec, length.tv_nsec / 1000};
    sigaddset(&alarm_only, SIGALRM);
    OK(sigprocmask(SIG_BLOCK, &alarm_only, NULL));
    OK(sem_init(&semaphore, 0, 0));
    EQ(pthread_mutex_lock(&mutex), 0);
    udp = OK(socket(AF_INET, SOCK_DGRAM, 0));
    OK(setsockopt(udp, SOL_SOCKET, SO_RCVTIMEO, &length_us, sizeof length_us));
    for (clock_id = CLOCK_REALTIME; clock_id <= CLOCK_MONOTONIC; clock_id++) {
        epoll = OK(epoll_create1(0));
        timer_fd = OK(timerfd_create(clock_id, 0));
        OK(epoll_ctl(epoll, EPOLL_CTL_ADD, timer_fd, &(struct epoll_event){EPOLLIN}));
        OK(timer_create(clock_id, NULL, &timer));
        MEASURE(by_clock_nanosleep), MEASURE(until_clock_nanosleep);
        MEASURE(until_condition), MEASURE(until_mutex), MEASURE(until_semaphore);
        MEASURE(by_timer), MEASURE(until_timer), MEASURE(by_timerfd), MEASURE(until_timerfd_in_epoll);
    }
    clock_id = CLOCK_MONOTONIC;
    MEASURE(by_nanosleep), MEASURE(by_futex), MEASURE(by_sigtimedwait), MEASURE(by_setitimer);
    MEASURE(by_poll), MEASURE(by_ppoll), MEASURE(by_select), MEASURE(by_pselect);
    MEASURE(by_epoll_wait), MEASURE(by_epoll_pwait2), MEASURE(by_socket_timeout);
    if (!prints_lateness) RUN(some_clocks_have_no_timers);
}
