// Leases, and the signals of F_NOTIFY.
#include "check.h"

static sigset_t wanted;

static void expect_signal(int fd) {
    siginfo_t info;
    EQ(sigwaitinfo(&wanted, &info), SIGRTMIN);
    EQ(info.si_fd, fd);
}

static void an_open_waits_for_a_lease_to_be_given_up(void) {
    int writer = OK(open("file", O_CREAT | O_WRONLY, 0600)), holder = OK(open("file", O_RDONLY));
    FAILS(fcntl(holder, F_SETLEASE, F_RDLCK), EAGAIN);
    OK(close(writer));
    OK(fcntl(holder, F_SETSIG, SIGRTMIN));
    OK(fcntl(holder, F_SETLEASE, F_WRLCK));
    EQ(fcntl(holder, F_GETLEASE), F_WRLCK);
    pid_t child = CHILD(OK(open("file", O_RDONLY)); FAILS(open("file", O_WRONLY | O_NONBLOCK), EAGAIN); OK(open("file", O_WRONLY)));
    expect_signal(holder);
    EQ(fcntl(holder, F_GETLEASE), F_RDLCK);
    OK(fcntl(holder, F_SETLEASE, F_RDLCK));
    expect_signal(holder);
    await_sleep(child);
    OK(fcntl(holder, F_SETLEASE, F_UNLCK));
    EQ(wait_status(child), 0);
}

static void do_nothing(int signal) {}

static void a_signal_ends_the_wait_for_a_lease(void) {
    int holder = OK(open("other", O_CREAT | O_RDONLY, 0600));
    OK(fcntl(holder, F_SETSIG, SIGRTMIN));
    OK(fcntl(holder, F_SETLEASE, F_RDLCK));
    OK(sigaction(SIGUSR1, &(struct sigaction){.sa_handler = do_nothing}, NULL));
    pid_t child = CHILD(FAILS(open("other", O_WRONLY), EINTR));
    expect_signal(holder);
    OK(kill(child, SIGUSR1));
    EQ(wait_status(child), 0);
    OK(close(holder));
}

static void a_folder_signals_once_unless_asked_for_more(void) {
    int folder = OK(open(".", O_RDONLY));
    OK(fcntl(folder, F_SETSIG, SIGRTMIN));
    for (int more = 0; more < 2; more++) {
        OK(fcntl(folder, F_NOTIFY, DN_CREATE | DN_DELETE | (more ? DN_MULTISHOT : 0)));
        OK(symlink("x", "link"));
        OK(unlink("link"));
        for (int count = 0; count <= more; count++) expect_signal(folder);
        FAILS(sigtimedwait(&wanted, NULL, &(struct timespec){}), EAGAIN);
    }
}

int main(void) {
    sigaddset(&wanted, SIGRTMIN);
    OK(sigprocmask(SIG_BLOCK, &wanted, NULL));
    RUN(an_open_waits_for_a_lease_to_be_given_up);
    RUN(a_signal_ends_the_wait_for_a_lease);
    RUN(a_folder_signals_once_unless_asked_for_more);
}
