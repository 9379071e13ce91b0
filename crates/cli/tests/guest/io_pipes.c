// Pipes, FIFOs and eventfds.
#include "check.h"
#include <poll.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/uio.h>

static char buffer[1 << 20];

static int events(int fd) {
    struct pollfd watch = {fd, POLLIN | POLLOUT};
    OK(poll(&watch, 1, 0));
    return watch.revents;
}

static void a_pipe_fills_and_ends(void) {
    int ends[2], waiting;
    OK(pipe2(ends, O_NONBLOCK));
    FAILS(read(ends[0], buffer, 1), EAGAIN);
    EQ(read(ends[0], buffer, 0), 0);
    FAILS(read(ends[1], buffer, 1), EBADF);
    FAILS(lseek(ends[0], 0, SEEK_SET), ESPIPE);
    FAILS(pwrite(ends[1], "x", 1, 0), ESPIPE);
    EQ(fcntl(ends[0], F_GETPIPE_SZ), 65536);
    EQ(write(ends[1], buffer, 65000), 65000);
    EQ(events(ends[1]), 0);
    FAILS(write(ends[1], buffer, 1000), EAGAIN);
    FAILS(fcntl(ends[1], F_SETPIPE_SZ, 4096), EBUSY);
    EQ(fcntl(ends[1], F_SETPIPE_SZ, 100000), 131072);
    EQ(events(ends[1]), POLLOUT);
    OK(ioctl(ends[0], FIONREAD, &waiting));
    EQ(waiting, 65000);
    OK(close(ends[1]));
    EQ(events(ends[0]), POLLIN | POLLHUP);
    FAILS(syscall(SYS_read, ends[0], NULL, 1), EFAULT);
    EQ(read(ends[0], buffer, sizeof buffer), 65000);
    EQ(events(ends[0]), POLLHUP);
    EQ(read(ends[0], buffer, 1), 0);
}

static void a_pipe_with_no_reader_signals(void) {
    int ends[2];
    OK(pipe(ends));
    OK(close(ends[0]));
    EQ(events(ends[1]), POLLOUT | POLLERR);
    EQ(wait_status(CHILD(OK(write(ends[1], "x", 1)))), SIGPIPE);
    signal(SIGPIPE, SIG_IGN);
    FAILS(write(ends[1], "x", 1), EPIPE);
    EQ(write(ends[1], "", 0), 0);
}

static void a_long_write_arrives_in_order(void) {
    int ends[2];
    OK(pipe(ends));
    for (size_t i = 0; i < sizeof buffer; i++) buffer[i] = i % 251;
    pid_t writer = CHILD(EQ(write(ends[1], buffer, sizeof buffer), sizeof buffer));
    OK(close(ends[1]));
    char piece[7001];
    size_t total = 0;
    for (ssize_t len; (len = OK(read(ends[0], piece, sizeof piece))); total += len) CHECK(!memcmp(piece, buffer + total, len));
    EQ(total, sizeof buffer);
    EQ(wait_status(writer), 0);
}

static void short_writes_are_never_split(void) {
    enum { RECORD = 3000, RECORDS = 100 };
    int ends[2];
    OK(pipe(ends));
    for (int letter = 'a'; letter < 'e'; letter++)
        CHILD(for (int i = 0; i < RECORDS; i++) EQ(write(ends[1], memset(buffer, letter, RECORD), RECORD), RECORD));
    OK(close(ends[1]));
    FILE *stream = fdopen(ends[0], "r");
    int records = 0;
    for (; fread(buffer, RECORD, 1, stream); records++) CHECK(!memcmp(buffer, buffer + 1, RECORD - 1));
    EQ(records, 4 * RECORDS);
}

static void the_ends_of_a_fifo_meet(void) {
    OK(mkfifo("fifo", 0600));
    FAILS(open("fifo", O_WRONLY | O_NONBLOCK), ENXIO);
    int reader = OK(open("fifo", O_RDONLY | O_NONBLOCK));
    EQ(events(reader), 0);
    EQ(read(reader, buffer, 1), 0);
    struct stat by_name, by_descriptor;
    OK(stat("fifo", &by_name)), OK(fstat(reader, &by_descriptor));
    CHECK(S_ISFIFO(by_descriptor.st_mode) && by_name.st_ino == by_descriptor.st_ino);
    int writer = OK(open("fifo", O_WRONLY));
    EQ(write(writer, "lost", 4), 4);
    OK(close(writer));
    EQ(events(reader), POLLIN | POLLHUP);
    OK(close(reader));

    pid_t child = CHILD(sleep_ms(10); EQ(write(OK(open("fifo", O_WRONLY)), "hi", 2), 2));
    reader = OK(open("fifo", O_RDONLY));
    EQ(read(reader, buffer, 9), 2);
    EQ(wait_status(child), 0);
}

static void an_eventfd_counts(void) {
    eventfd_t count;
    int fd = OK(eventfd(3, EFD_NONBLOCK));
    OK(eventfd_write(fd, 4));
    FAILS(read(fd, &count, 7), EINVAL);
    OK(eventfd_read(fd, &count));
    EQ(count, 7);
    FAILS(eventfd_read(fd, &count), EAGAIN);
    EQ(events(fd), POLLOUT);
    FAILS(eventfd_write(fd, UINT64_MAX), EINVAL);
    OK(eventfd_write(fd, UINT64_MAX - 1));
    EQ(events(fd), POLLIN);
    FAILS(eventfd_write(fd, 1), EAGAIN);
    FAILS(eventfd(0, 2), EINVAL);

    fd = OK(eventfd(0, EFD_SEMAPHORE));
    pid_t child = CHILD(sleep_ms(5); OK(eventfd_write(fd, 2)));
    for (int i = 0; i < 2; i++) OK(eventfd_read(fd, &count)), EQ(count, 1);
    EQ(wait_status(child), 0);
}

static void a_pipe_signals_its_owner(void) {
    int ends[2];
    sigset_t both = {0};
    siginfo_t info;
    sigaddset(&both, SIGIO), sigaddset(&both, SIGRTMIN);
    OK(sigprocmask(SIG_BLOCK, &both, NULL));
    OK(pipe(ends));
    OK(fcntl(ends[0], F_SETOWN, getpid()));
    EQ(fcntl(ends[0], F_GETOWN), getpid());
    OK(fcntl(ends[0], F_SETFL, O_ASYNC));
    EQ(write(ends[1], "x", 1), 1);
    EQ(sigwaitinfo(&both, &info), SIGIO);
    OK(fcntl(ends[0], F_SETSIG, SIGRTMIN));
    EQ(write(ends[1], "x", 1), 1);
    EQ(sigwaitinfo(&both, &info), SIGRTMIN);
    CHECK(info.si_fd == ends[0] && info.si_code == POLL_IN && info.si_band & POLLIN);
    OK(ioctl(ends[0], FIOASYNC, &(int){0}));
    EQ(write(ends[1], "x", 1), 1);
    FAILS(sigtimedwait(&both, &info, &(struct timespec){0}), EAGAIN);
}

static void packets_keep_their_bounds(void) {
    int ends[2];
    char got[8];
    OK(pipe2(ends, O_DIRECT | O_NONBLOCK));
    for (int round = 0; round < 16; round++) EQ(write(ends[1], "abc", 3), 3);
    FAILS(write(ends[1], "abc", 3), EAGAIN);
    EQ(read(ends[0], got, sizeof got), 3);
    EQ(read(ends[0], got, 2), 2);
    EQ(read(ends[0], got, sizeof got), 3);
    EQ(got[0], 'a');
}

static void errors_come_in_linuxs_order(void) {
    int ends[2];
    struct iovec halves[] = {{"\1\0\0", 4}, {"\0\0\0", 4}};
    OK(pipe(ends));
    FAILS(pwritev(ends[0], halves, 1, 0), ESPIPE);
    FAILS(splice(ends[0], NULL, OK(epoll_create1(0)), NULL, 1, 0), EINVAL);
    FAILS(writev(OK(eventfd(0, 0)), halves, 2), EINVAL);
}

int main(void) {
    RUN(a_pipe_fills_and_ends);
    RUN_APART(a_pipe_with_no_reader_signals);
    RUN(a_long_write_arrives_in_order);
    RUN_APART(short_writes_are_never_split);
    RUN(the_ends_of_a_fifo_meet);
    RUN_APART(a_pipe_signals_its_owner);
    RUN(an_eventfd_counts);
    RUN(packets_keep_their_bounds);
    RUN(errors_come_in_linuxs_order);
}
