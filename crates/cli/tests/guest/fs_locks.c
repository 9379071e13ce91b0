// The three kinds of advisory lock.
#include "files.h"
#include <sys/file.h>
#include <sys/time.h>

static int reopen(void) { return OK(open("locked", O_RDWR | O_CREAT, 0600)); }

static int lock(int fd, int command, short type, off_t start, off_t length) {
    return fcntl(fd, command, &(struct flock){.l_type = type, .l_start = start, .l_len = length});
}

// The lock that would stop a write lock on one byte.
static struct flock blocker(int fd, off_t offset) {
    struct flock found = {.l_type = F_WRLCK, .l_start = offset, .l_len = 1};
    OK(fcntl(fd, F_OFD_GETLK, &found));
    return found;
}

static void whole_files(void) {
    int one = reopen(), two = reopen(), copy = OK(dup(one));
    OK(flock(one, LOCK_SH));
    OK(flock(two, LOCK_SH));
    OK(flock(two, LOCK_UN));
    OK(flock(one, LOCK_EX));
    FAILS(flock(two, LOCK_SH | LOCK_NB), EWOULDBLOCK);
    FAILS(flock(two, 0), EINVAL);
    OK(lock(two, F_OFD_SETLK, F_WRLCK, 0, 0));
    OK(close(one));
    FAILS(flock(two, LOCK_EX | LOCK_NB), EWOULDBLOCK);
    pid_t holder = CHILD(sleep_ms(20));
    OK(close(copy));
    OK(flock(two, LOCK_EX));
    EQ(wait_status(holder), 0);
    OK(close(two));
}

static void ranges(void) {
    int one = reopen(), two = reopen();
    OK(lock(one, F_OFD_SETLK, F_WRLCK, 10, 30));
    OK(lock(one, F_OFD_SETLK, F_UNLCK, 20, 10));
    struct flock found = blocker(two, 35);
    CHECK(found.l_type == F_WRLCK && found.l_start == 30 && found.l_len == 10 && found.l_pid == -1);
    EQ(blocker(two, 25).l_type, F_UNLCK);
    EQ(blocker(one, 35).l_type, F_UNLCK);
    OK(lock(one, F_OFD_SETLK, F_WRLCK, 30, -10));
    EQ(blocker(two, 35).l_len, 30);
    OK(lock(one, F_OFD_SETLK, F_RDLCK, 0, 0));
    EQ(blocker(two, 1LL << 50).l_len, 0);
    OK(lock(two, F_OFD_SETLK, F_RDLCK, 0, 1));
    FAILS(lock(two, F_OFD_SETLK, F_WRLCK, 0, 1), EAGAIN);
    FAILS(lock(two, F_SETLK, F_WRLCK, 5, 1), EAGAIN);
    FAILS(lock(two, F_SETLK, F_WRLCK, -1, 1), EINVAL);
    int reader = OK(open("locked", O_RDONLY));
    FAILS(lock(reader, F_SETLK, F_WRLCK, 0, 1), EBADF);
    OK(close(one) | close(two) | close(reader));
}

static void processes_own_theirs(void) {
    int one = reopen(), two = reopen();
    OK(lock(one, F_SETLK, F_WRLCK, 0, 0));
    OK(lock(two, F_SETLK, F_WRLCK, 0, 0));
    EQ(blocker(two, 0).l_pid, getpid());
    EQ(wait_status(CHILD(FAILS(lock(one, F_SETLK, F_RDLCK, 0, 1), EAGAIN))), 0);
    EQ(blocker(two, 0).l_type, F_WRLCK);
    OK(close(OK(dup(two))));
    EQ(blocker(two, 0).l_type, F_UNLCK);
    EQ(wait_status(CHILD(OK(lock(one, F_SETLK, F_WRLCK, 0, 0)))), 0);
    EQ(blocker(two, 0).l_type, F_UNLCK);
}

// Whichever of the two waits second is refused, and lets the other go on.
static int cross(int fd, off_t wanted) {
    int refused = lock(fd, F_SETLKW, F_WRLCK, wanted, 1) == -1;
    if (refused) EQ(errno, EDEADLK);
    OK(lock(fd, F_SETLK, F_UNLCK, 0, 0));
    return refused;
}

static void deadlock(void) {
    int fd = reopen();
    OK(lock(fd, F_SETLK, F_WRLCK, 0, 1));
    pid_t child = CHILD(OK(lock(fd, F_SETLK, F_WRLCK, 1, 1)); _exit(cross(fd, 0)));
    while (blocker(fd, 1).l_type == F_UNLCK) sleep_ms(1);
    int refused = cross(fd, 1);
    EQ(refused + WEXITSTATUS(wait_status(child)), 1);
}

static void ignore(int signal) {}

static void signals_end_waits(void) {
    OK(flock(reopen(), LOCK_EX));
    OK(sigaction(SIGALRM, &(struct sigaction){.sa_handler = ignore}, NULL));
    OK(setitimer(ITIMER_REAL, &(struct itimerval){{0, 10000}, {0, 10000}}, NULL));
    FAILS(flock(reopen(), LOCK_EX), EINTR);
    OK(setitimer(ITIMER_REAL, &(struct itimerval){0}, NULL));
}

int main(void) {
    RUN(whole_files);
    RUN(ranges);
    RUN(processes_own_theirs);
    RUN(deadlock);
    RUN_APART(signals_end_waits);
}
