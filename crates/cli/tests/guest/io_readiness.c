// poll, select and epoll.
#include "check.h"
#include <poll.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/select.h>

static struct epoll_event found[8];

static int change(int epoll, int operation, int fd, uint32_t events) {
    return epoll_ctl(epoll, operation, fd, &(struct epoll_event){events, {.fd = fd}});
}

static int watching(int fd, uint32_t events) {
    int epoll = OK(epoll_create1(0));
    OK(change(epoll, EPOLL_CTL_ADD, fd, events));
    return epoll;
}

static int ready(int epoll) { return OK(epoll_wait(epoll, found, 8, 0)); }

static void poll_reports_each_entry(void) {
    int ends[2];
    OK(pipe(ends));
    struct pollfd list[] = {{ends[0], POLLIN, 1}, {ends[1], POLLOUT}, {-1, POLLIN, 1}, {999}, {ends[1], POLLWRNORM}};
    EQ(poll(list, 5, -1), 3);
    short expected[] = {0, POLLOUT, 0, POLLNVAL, POLLWRNORM};
    for (int i = 0; i < 5; i++) EQ(list[i].revents, expected[i]);
    pid_t child = CHILD(sleep_ms(5));
    OK(close(ends[1]));
    list[0].events = 0;
    EQ(poll(list, 1, -1), 1);
    EQ(list[0].revents, POLLHUP);
    EQ(wait_status(child), 0);
    FAILS(syscall(SYS_poll, list, 1 << 30, 0), EINVAL);
    FAILS(ppoll(list, 1, &(struct timespec){0, -1}, NULL), EINVAL);
}

static void select_fills_its_sets(void) {
    int ends[2], both = OK(fcntl(OK(eventfd(1, 0)), F_DUPFD, 130));
    OK(pipe(ends));
    fd_set in = {0}, out = {0}, odd = {0};
    FD_SET(ends[0], &in), FD_SET(both, &in), FD_SET(both, &out), FD_SET(both, &odd);
    EQ(select(both + 1, &in, &out, &odd, NULL), 2);
    CHECK(!FD_ISSET(ends[0], &in) && FD_ISSET(both, &in) && FD_ISSET(both, &out) && !FD_ISSET(both, &odd));

    // A hang-up makes a file readable, but is no exception.
    OK(close(ends[1]));
    FD_SET(ends[0], &odd);
    struct timeval timeout = {0, 2000};
    EQ(select(both, NULL, NULL, &odd, &timeout), 0);
    CHECK(timeout.tv_sec == 0 && timeout.tv_usec == 0 && !FD_ISSET(ends[0], &odd));
    FD_SET(ends[0], &in);
    EQ(select(both, &in, NULL, NULL, NULL), 1);
    FD_SET(ends[1], &in);
    FAILS(select(both, &in, NULL, NULL, NULL), EBADF);
    FAILS(select(-1, NULL, NULL, NULL, NULL), EINVAL);
}

static void level_edge_and_one_shot(void) {
    int fd = OK(eventfd(1, 0));
    int level = watching(fd, EPOLLIN), edge = watching(fd, EPOLLIN | EPOLLET), once = watching(fd, EPOLLIN | EPOLLONESHOT);
    CHECK(ready(level) == 1 && ready(edge) == 1 && ready(once) == 1);
    CHECK(found[0].events == EPOLLIN && found[0].data.fd == fd);
    CHECK(ready(level) == 1 && ready(edge) == 0 && ready(once) == 0);
    // The counter was never read, and still this is a new edge.
    pid_t child = CHILD(sleep_ms(5); OK(eventfd_write(fd, 1)));
    EQ(epoll_wait(edge, found, 8, -1), 1);
    EQ(wait_status(child), 0);
    EQ(ready(once), 0);
    OK(change(once, EPOLL_CTL_MOD, fd, EPOLLOUT | EPOLLONESHOT));
    CHECK(ready(once) == 1 && found[0].events == EPOLLOUT);
}

static void an_event_that_has_passed_wakes_nobody(void) {
    int fd = OK(eventfd(0, 0)), epoll = watching(fd, EPOLLIN | EPOLLET);
    OK(eventfd_write(fd, 1));
    OK(eventfd_read(fd, &(eventfd_t){0}));
    long long start = now_ns(CLOCK_MONOTONIC);
    EQ(poll(&(struct pollfd){epoll, POLLIN}, 1, 0), 0);
    EQ(epoll_wait(epoll, found, 8, 20), 0);
    CHECK(now_ns(CLOCK_MONOTONIC) - start >= 20 * MS);
}

static void ready_files_take_turns(void) {
    int fds[3], epoll = OK(epoll_create(1));
    for (int i = 0; i < 3; i++) OK(change(epoll, EPOLL_CTL_ADD, fds[i] = OK(eventfd(1, 0)), EPOLLIN));
    for (int i = 0; i < 7; i++) EQ(epoll_wait(epoll, found, 1, 0), 1), EQ(found[0].data.fd, fds[i % 3]);
}

static void an_entry_lasts_as_long_as_its_file(void) {
    int fd = OK(eventfd(1, 0)), copy = OK(dup(fd)), epoll = watching(fd, EPOLLIN);
    OK(close(fd));
    EQ(ready(epoll), 1);
    EQ(eventfd(1, 0), fd);
    FAILS(change(epoll, EPOLL_CTL_DEL, fd, 0), ENOENT);
    OK(change(epoll, EPOLL_CTL_ADD, fd, EPOLLIN));
    EQ(ready(epoll), 2);
    OK(close(copy));
    EQ(ready(epoll), 1);
    OK(epoll_ctl(epoll, EPOLL_CTL_DEL, fd, NULL));
    EQ(ready(epoll), 0);
}

static void epolls_nest_but_do_not_loop(void) {
    int fd = OK(eventfd(0, 0)), inner = watching(fd, EPOLLIN), outer = watching(inner, EPOLLIN);
    EQ(ready(outer), 0);
    pid_t child = CHILD(sleep_ms(5); OK(eventfd_write(fd, 1)));
    EQ(epoll_wait(outer, found, 8, -1), 1);
    EQ(found[0].data.fd, inner);
    EQ(wait_status(child), 0);
    OK(eventfd_read(fd, &(eventfd_t){0}));
    EQ(ready(outer), 0);
    FAILS(change(inner, EPOLL_CTL_ADD, outer, EPOLLIN), ELOOP);
    FAILS(change(inner, EPOLL_CTL_ADD, inner, EPOLLIN), EINVAL);
}

static void bad_requests_are_refused(void) {
    int fd = OK(eventfd(1, 0)), epoll = watching(fd, EPOLLIN | EPOLLEXCLUSIVE);
    FAILS(change(epoll, EPOLL_CTL_ADD, fd, EPOLLIN), EEXIST);
    FAILS(change(epoll, EPOLL_CTL_MOD, fd, EPOLLIN), EINVAL);
    FAILS(change(epoll, EPOLL_CTL_ADD, OK(creat("plain", 0600)), EPOLLIN), EPERM);
    FAILS(change(fd, EPOLL_CTL_ADD, epoll, EPOLLIN), EINVAL);
    FAILS(epoll_wait(fd, found, 1, 0), EINVAL);
    FAILS(syscall(SYS_epoll_wait, epoll, found, 0, 0), EINVAL);
    FAILS(syscall(SYS_epoll_wait, epoll, 8, 1, 0), EFAULT);
    FAILS(epoll_create(0), EINVAL);
    EQ(ready(epoll), 1);
}

static volatile int handled;
static void count_signal(int number) { handled++; }

static void a_mask_lasts_for_the_wait(void) {
    sigset_t none = {0}, blocked = {0};
    sigaddset(&blocked, SIGUSR1);
    signal(SIGUSR1, count_signal);
    OK(sigprocmask(SIG_SETMASK, &blocked, NULL));
    raise(SIGUSR1);
    FAILS(ppoll(NULL, 0, NULL, &none), EINTR);
    raise(SIGUSR1);
    EQ(handled, 1);
    FAILS(pselect(0, NULL, NULL, NULL, NULL, &none), EINTR);
    raise(SIGUSR1);
    FAILS(ppoll(NULL, 0, &(struct timespec){0}, &none), EINTR);
    raise(SIGUSR1);
    FAILS(epoll_pwait(OK(epoll_create1(0)), found, 1, -1, &none), EINTR);
    raise(SIGUSR1);
    EQ(ppoll(&(struct pollfd){OK(eventfd(1, 0)), POLLIN}, 1, NULL, &none), 1);
    EQ(handled, 4);
}

static void one_event_wakes_one_exclusive_waiter(void) {
    int ends[2], woken[2];
    pid_t waiters[4];
    char marks[4];
    OK(pipe(ends));
    OK(pipe(woken));
    for (int index = 0; index < 4; index++) {
        waiters[index] = CHILD(
            int set = OK(epoll_create1(0));
            struct epoll_event event = {EPOLLIN | EPOLLET | EPOLLEXCLUSIVE};
            OK(epoll_ctl(set, EPOLL_CTL_ADD, ends[0], &event));
            EQ(epoll_wait(set, &event, 1, -1), 1);
            EQ(write(woken[1], "x", 1), 1);
            pause());
        await_sleep(waiters[index]);
    }
    EQ(write(ends[1], "x", 1), 1);
    for (int index = 0; index < 4; index++) await_sleep(waiters[index]);
    EQ(read(woken[0], marks, 4), 1);
    for (int index = 0; index < 4; index++) kill(waiters[index], SIGKILL), wait_status(waiters[index]);
}

static void a_stop_ends_a_wait_for_events(void) {
    pid_t child = CHILD(FAILS(epoll_wait(OK(epoll_create1(0)), &(struct epoll_event){}, 1, -1), EINTR));
    await_sleep(child);
    OK(kill(child, SIGSTOP));
    OK(waitpid(child, NULL, WUNTRACED));
    OK(kill(child, SIGCONT));
    EQ(wait_status(child), 0);
}

// Stops a child in its wait, for longer than that wait's timeout. `fd` then gets a byte.
static void stop_for_long(pid_t child, int fd) {
    await_sleep(child);
    OK(kill(child, SIGSTOP)), OK(waitpid(child, NULL, WUNTRACED));
    sleep_ms(2100);
    OK(write(fd, "x", 1)), OK(kill(child, SIGCONT));
    EQ(wait_status(child), 0);
}

static void what_comes_during_a_stop_is_too_late(void) {
    int ends[2], epoll = OK(epoll_create1(0));
    OK(pipe(ends)), OK(epoll_ctl(epoll, EPOLL_CTL_ADD, ends[0], &(struct epoll_event){EPOLLIN}));
    stop_for_long(CHILD(FAILS(epoll_wait(epoll, &(struct epoll_event){}, 1, 2000), EINTR)), ends[1]);
}

static void a_stop_uses_none_of_selects_time(void) {
    int ends[2];
    OK(pipe(ends));
    long long began = now_ns(CLOCK_MONOTONIC);
    stop_for_long(CHILD(EQ(select(0, NULL, NULL, NULL, &(struct timeval){2, 0}), 0)), ends[1]);
    CHECK(now_ns(CLOCK_MONOTONIC) - began > 4 * SECOND);
}

int main(void) {
    RUN(poll_reports_each_entry);
    RUN(select_fills_its_sets);
    RUN(level_edge_and_one_shot);
    RUN(an_event_that_has_passed_wakes_nobody);
    RUN(ready_files_take_turns);
    RUN(an_entry_lasts_as_long_as_its_file);
    RUN(epolls_nest_but_do_not_loop);
    RUN(bad_requests_are_refused);
    RUN_APART(a_mask_lasts_for_the_wait);
    RUN(one_event_wakes_one_exclusive_waiter);
    RUN(a_stop_ends_a_wait_for_events);
    RUN(what_comes_during_a_stop_is_too_late);
    RUN(a_stop_uses_none_of_selects_time);
}
