// PID namespaces: the numbers on every way in and out, and the rules for the first process.
#include "../check.h"
#include <linux/futex.h>
#include <pty.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/resource.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <sys/socket.h>
#include <sys/uio.h>

// Runs statements as the first process of a new namespace. Gives its pid outside.
#define INIT(...) ({ fflush(stdout); pid_t init_ = OK(syscall(SYS_clone, CLONE_NEWPID | SIGCHLD, 0, 0, 0, 0)); \
    if (!init_) { __VA_ARGS__; _exit(0); } init_; })
#define INSIDE(...) EQ(wait_status(INIT(__VA_ARGS__)), 0)

static void *give_tid(void *unused) { return (void *)(long)gettid(); }

static siginfo_t await(int signal) {
    sigset_t set;
    siginfo_t info;
    sigemptyset(&set);
    sigaddset(&set, signal);
    EQ(sigwaitinfo(&set, &info), signal);
    return info;
}

static void block(int signal) {
    sigset_t set;
    sigemptyset(&set);
    sigaddset(&set, signal);
    OK(sigprocmask(SIG_BLOCK, &set, NULL));
}

static void numbers_start_at_one(void) {
    pid_t outside = getpid();
    INSIDE(
        EQ(getpid(), 1); EQ(gettid(), 1); EQ(getppid(), 0); EQ(getpgrp(), 0); EQ(getsid(0), 0);
        EQ(syscall(SYS_set_tid_address, NULL), 1);
        FAILS(kill(outside, 0), ESRCH); FAILS(getpgid(outside), ESRCH); FAILS(kill(-1, 0), ESRCH);
        FAILS(syscall(SYS_pidfd_open, outside, 0), ESRCH); FAILS(sched_getscheduler(outside), ESRCH);
        pid_t child = CHILD(EQ(getpid(), 2); EQ(getppid(), 1));
        EQ(child, 2); EQ(wait_status(child), 0);
        EQ(wait_status(CHILD(
            pthread_t thread; void *tid;
            EQ(pthread_create(&thread, NULL, give_tid, NULL), 0); EQ(pthread_join(thread, &tid), 0); EQ(tid, 4))), 0));
}

static void clone_tells_each_side_its_own_number(void) {
    pid_t outer = 0, inner = 0;
    pid_t child = OK(syscall(SYS_clone, CLONE_NEWPID | CLONE_PARENT_SETTID | CLONE_CHILD_SETTID | SIGCHLD, 0, &outer, &inner, 0));
    if (!child) _exit(inner);
    EQ(outer, child);
    EQ(wait_status(child), 1 << 8);
}

static void groups_and_sessions(void) {
    INSIDE(
        EQ(setsid(), 1); EQ(getsid(1), 1);
        pid_t leader = CHILD(pause()), member = CHILD(pause());
        OK(setpgid(leader, 0)); OK(setpgid(member, leader));
        int master, slave;
        pid_t session;
        OK(openpty(&master, &slave, NULL, NULL, NULL)); OK(ioctl(slave, TIOCSCTTY, 0));
        EQ(tcgetpgrp(slave), 1); OK(ioctl(slave, TIOCGSID, &session)); EQ(session, 1);
        OK(tcsetpgrp(slave, leader)); EQ(tcgetpgrp(master), leader);
        OK(fcntl(master, F_SETOWN, member)); EQ(fcntl(master, F_GETOWN), member); FAILS(fcntl(master, F_SETOWN, 99), ESRCH);
        // The group keeps its number after its leader has gone.
        OK(kill(leader, SIGKILL)); EQ(wait_status(leader), SIGKILL);
        EQ(getpgid(member), leader);
        OK(setpriority(PRIO_PGRP, leader, 3)); EQ(getpriority(PRIO_PROCESS, member), 3);
        OK(kill(-leader, SIGTERM)); EQ(waitpid(-leader, NULL, 0), member));
}

static void signals_name_their_sender(void) {
    block(SIGUSR1), block(SIGCHLD);
    pid_t init = INIT(
        EQ(await(SIGUSR1).si_pid, 0);
        pid_t child = CHILD(OK(syscall(SYS_tgkill, 1, 1, SIGUSR1)));
        EQ(await(SIGUSR1).si_pid, child); EQ(await(SIGCHLD).si_pid, child);
        siginfo_t info;
        OK(waitid(P_PID, child, &info, WEXITED)); EQ(info.si_pid, child);
        OK(sigqueue(1, SIGUSR1, (union sigval){0})); EQ(await(SIGUSR1).si_pid, 1);
        timer_t timer;
        struct sigevent event = {.sigev_notify = SIGEV_THREAD_ID, .sigev_signo = SIGUSR1, ._sigev_un._tid = 1};
        OK(timer_create(CLOCK_MONOTONIC, &event, &timer)));
    OK(kill(init, SIGUSR1));
    EQ(await(SIGCHLD).si_pid, init);
    EQ(wait_status(init), 0);
}

static void init_takes_only_what_it_handles(void) {
    int ready[2], status;
    OK(pipe(ready));
    pid_t init = INIT(
        EQ(wait_status(CHILD(OK(kill(1, 0)); OK(kill(1, SIGTERM)); OK(kill(1, SIGKILL)); OK(kill(1, SIGSTOP)); OK(kill(1, SIGTSTP)))), 0);
        OK(write(ready[1], "", 1)); for (;;) pause());
    OK(read(ready[0], &status, 1));
    OK(kill(init, SIGTERM));
    OK(kill(init, SIGSTOP));
    EQ(waitpid(init, &status, WUNTRACED), init);
    CHECK(WIFSTOPPED(status));
    OK(kill(init, SIGKILL));
    EQ(wait_status(init), SIGKILL);
    EQ(WTERMSIG(wait_status(INIT(*(volatile int *)8 = 0))), SIGSEGV);
}

static void init_adopts_orphans(void) {
    OK(prctl(PR_SET_CHILD_SUBREAPER, 1));
    INSIDE(
        EQ(wait_status(CHILD(CHILD(while (getppid() != 1) sleep_ms(1); _exit(7)))), 0);
        EQ(wait_status(3), 7 << 8));
}

static void init_takes_the_others_with_it(void) {
    int held[2];
    char byte;
    OK(pipe2(held, O_NONBLOCK));
    pid_t init = INIT(CHILD(setsid(); INIT(pause()); pause()); sleep_ms(20));
    close(held[1]);
    EQ(wait_status(init), 0);
    EQ(read(held[0], &byte, 1), 0);
}

static void unshare_is_for_children(void) {
    pid_t own = getpid();
    pthread_t thread;
    OK(unshare(CLONE_NEWPID));
    EQ(getpid(), own);
    FAILS(unshare(CLONE_NEWPID), EINVAL);
    EQ(pthread_create(&thread, NULL, give_tid, NULL), EINVAL);
    pid_t init = CHILD(FAILS(syscall(SYS_clone, CLONE_PARENT | SIGCHLD, 0, 0, 0, 0), EINVAL); pause());
    pid_t second = CHILD(EQ(getpid(), 2); EQ(getppid(), 0); pause());
    sleep_ms(20);
    OK(kill(init, SIGKILL));
    // The first process is not gone until all others have been reaped.
    siginfo_t info;
    OK(waitid(P_PID, second, &info, WEXITED | WNOWAIT));
    EQ(waitpid(init, NULL, WNOHANG), 0);
    EQ(wait_status(second), SIGKILL);
    EQ(wait_status(init), SIGKILL);
    FAILS(fork(), ENOMEM);
}

static pid_t sender_to(int socket) {
    char byte, room[CMSG_SPACE(sizeof(struct ucred))];
    struct msghdr message = {.msg_iov = &(struct iovec){&byte, 1}, .msg_iovlen = 1, .msg_control = room, .msg_controllen = sizeof room};
    EQ(recvmsg(socket, &message, 0), 1);
    return ((struct ucred *)CMSG_DATA(CMSG_FIRSTHDR(&message)))->pid;
}

static void sockets_name_their_peers(void) {
    int pair[2];
    OK(socketpair(AF_UNIX, SOCK_STREAM, 0, pair));
    for (int end = 0; end < 2; end++) OK(setsockopt(pair[end], SOL_SOCKET, SO_PASSCRED, &(int){1}, sizeof(int)));
    OK(write(pair[0], "", 1));
    pid_t init = INIT(
        struct ucred peer;
        OK(getsockopt(pair[1], SOL_SOCKET, SO_PEERCRED, &peer, &(socklen_t){sizeof peer})); EQ(peer.pid, 0);
        EQ(sender_to(pair[1]), 0);
        EQ(wait_status(CHILD(OK(write(pair[0], "", 1)))), 0);
        EQ(sender_to(pair[1]), 2);
        OK(write(pair[1], "", 1)));
    EQ(wait_status(init), 0);
    EQ(sender_to(pair[0]), init);
}

static pid_t holder_of(int fd, off_t byte) {
    struct flock lock = {.l_type = F_WRLCK, .l_start = byte, .l_len = 1};
    OK(fcntl(fd, F_GETLK, &lock));
    EQ(lock.l_type, F_WRLCK);
    return lock.l_pid;
}

static void locks_and_system_v_objects_name_their_users(void) {
    int fd = OK(open("locked", O_RDWR | O_CREAT, 0600));
    int set = OK(semget(IPC_PRIVATE, 1, 0600)), segment = OK(shmget(IPC_PRIVATE, 1, 0600));
    struct shmid_ds status;
    OK(fcntl(fd, F_SETLK, &(struct flock){.l_type = F_WRLCK, .l_len = 1}));
    pid_t init = INIT(
        EQ(holder_of(fd, 0), 0);
        OK(fcntl(fd, F_SETLK, &(struct flock){.l_type = F_WRLCK, .l_start = 1, .l_len = 1}));
        EQ(wait_status(CHILD(EQ(holder_of(fd, 1), 1); OK(semctl(set, 0, SETVAL, 1)); OK(shmat(segment, NULL, 0)))), 0);
        EQ(semctl(set, 0, GETPID), 2);
        OK(shmctl(segment, IPC_STAT, &status)); EQ(status.shm_cpid, 0); EQ(status.shm_lpid, 2);
        OK(semctl(set, 0, SETVAL, 1)));
    EQ(wait_status(init), 0);
    EQ(semctl(set, 0, GETPID), init);
}

static void other_calls_take_numbers(void) {
    INSIDE(
        int word = 0, copy;
        OK(syscall(SYS_futex, &word, FUTEX_LOCK_PI, 0, NULL)); EQ(word, 1); OK(syscall(SYS_futex, &word, FUTEX_UNLOCK_PI));
        pid_t child = CHILD(pause());
        EQ(process_vm_readv(child, &(struct iovec){&copy, 4}, 1, &(struct iovec){&word, 4}, 1, 0), 4);
        OK(ptrace(PTRACE_ATTACH, child, 0, 0)); CHECK(WIFSTOPPED(wait_status(child))); OK(ptrace(PTRACE_DETACH, child, 0, 0));
        clockid_t clock;
        EQ(clock_getcpuclockid(child, &clock), 0); now_ns(clock);
        OK(prlimit(child, RLIMIT_NOFILE, NULL, &(struct rlimit){0}));
        OK(syscall(SYS_pidfd_send_signal, OK(syscall(SYS_pidfd_open, child, 0)), SIGKILL, NULL, 0));
        EQ(wait_status(child), SIGKILL));
}

static int depth(void) {
    pid_t child = syscall(SYS_clone, CLONE_NEWPID | SIGCHLD, 0, 0, 0, 0);
    if (child == -1) return EQ(errno, ENOSPC), 0;
    if (!child) _exit(depth() + 1);
    return WEXITSTATUS(wait_status(child));
}

static void limits_and_privilege(void) {
    EQ(depth(), 32);
    OK(setuid(1000));
    FAILS(unshare(CLONE_NEWPID), EPERM);
}

int main(void) {
    // So that no process inside has this one's number.
    for (int count = 0; count < 10; count++) wait_status(CHILD());
    RUN_APART(numbers_start_at_one);
    RUN(clone_tells_each_side_its_own_number);
    RUN(groups_and_sessions);
    RUN_APART(signals_name_their_sender);
    RUN(init_takes_only_what_it_handles);
    RUN_APART(init_adopts_orphans);
    RUN(init_takes_the_others_with_it);
    RUN_APART(unshare_is_for_children);
    RUN(sockets_name_their_peers);
    RUN(locks_and_system_v_objects_name_their_users);
    RUN(other_calls_take_numbers);
    RUN_APART(limits_and_privilege);
}
