// fork, clone, exit, wait, groups, sessions and pidfds.
#include "files.h"
#include <linux/sched.h>
#include <poll.h>
#include <sched.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>

static void fork_copies_memory(void) {
    static int copied = 1;
    int *shared = OK(mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
    pid_t parent = getpid();
    pid_t child = CHILD(EQ(getppid(), parent); EQ(gettid(), getpid()); copied = 2; *shared = getpid(); _exit(0x107));
    EQ(wait_status(child), 7 << 8);
    EQ(copied, 1);
    EQ(*shared, child);
    FAILS(wait(0), ECHILD);
}

static void wait_options(void) {
    pid_t child = CHILD(pause());
    siginfo_t info = {.si_pid = 1};
    EQ(waitpid(child, 0, WNOHANG), 0);
    OK(waitid(P_ALL, 0, &info, WEXITED | WNOHANG));
    EQ(info.si_pid, 0);
    FAILS(waitid(P_ALL, 0, &info, WNOHANG), EINVAL);
    FAILS(waitpid(child, 0, 0x100000), EINVAL);
    FAILS(waitpid(getpid(), 0, 0), ECHILD);
    OK(kill(child, SIGTERM));
    OK(waitid(P_PID, child, &info, WEXITED | WNOWAIT));
    CHECK(info.si_signo == SIGCHLD && info.si_code == CLD_KILLED && info.si_status == SIGTERM);
    OK(kill(child, 0));
    EQ(wait_status(child), SIGTERM);
    FAILS(kill(child, 0), ESRCH);
}

static void spin_ms(int ms) {
    for (long long end = now_ns(CLOCK_THREAD_CPUTIME_ID) + ms * MS; now_ns(CLOCK_THREAD_CPUTIME_ID) < end;)
        for (volatile int i = 0; i < 100000; i++) {}
}

static long used_us(struct rusage *usage) {
    return (usage->ru_utime.tv_sec + usage->ru_stime.tv_sec) * 1000000 + usage->ru_utime.tv_usec + usage->ru_stime.tv_usec;
}

static void children_are_charged(void) {
    struct rusage usage;
    OK(wait4(CHILD(spin_ms(30)), 0, 0, &usage));
    CHECK(used_us(&usage) >= 25000);
    OK(getrusage(RUSAGE_CHILDREN, &usage));
    CHECK(used_us(&usage) >= 25000);
    long long before = now_ns(CLOCK_PROCESS_CPUTIME_ID);
    sleep_ms(200);
    CHECK(now_ns(CLOCK_PROCESS_CPUTIME_ID) - before < 100 * MS);
}

static void groups_and_sessions(void) {
    pid_t leader = CHILD(pause()), member = CHILD(pause());
    OK(setpgid(leader, 0));
    OK(setpgid(member, leader));
    EQ(getpgid(member), leader);
    EQ(getsid(member), getsid(0));
    FAILS(setpgid(leader, member), EPERM);
    FAILS(setpgid(getppid(), 0), ESRCH);
    OK(kill(-leader, SIGKILL));
    OK(waitpid(-leader, 0, 0));
    OK(waitpid(-leader, 0, 0));
    FAILS(waitpid(-leader, 0, 0), ECHILD);
    EQ(wait_status(CHILD(EQ(setsid(), getpid()); EQ(getpgrp(), getpid()); FAILS(setsid(), EPERM))), 0);
}

static void orphans_go_to_a_subreaper(void) {
    OK(prctl(PR_SET_CHILD_SUBREAPER, 1));
    pid_t reaper = getpid();
    EQ(wait_status(CHILD(CHILD(while (getppid() != reaper) sleep_ms(1); _exit(9)))), 0);
    int status;
    OK(wait(&status));
    EQ(status, 9 << 8);

    int ready[2];
    OK(pipe(ready));
    char byte;
    EQ(wait_status(CHILD(CHILD(OK(prctl(PR_SET_PDEATHSIG, SIGUSR1)); OK(write(ready[1], "x", 1)); pause());
                         OK(read(ready[0], &byte, 1)))), 0);
    OK(wait(&status));
    EQ(status, SIGUSR1);
}

static void ignoring_sigchld_reaps(void) {
    signal(SIGCHLD, SIG_IGN);
    CHILD(sleep_ms(5));
    FAILS(wait(0), ECHILD);
}

static void *exit_group_soon(void *unused) {
    sleep_ms(5);
    _exit(3);
}

static void *spin(void *unused) {
    for (;;) {}
    return 0;
}

static void threads_end_together(void) {
    pthread_t thread;
    EQ(wait_status(CHILD(pthread_create(&thread, 0, spin, 0); pthread_create(&thread, 0, exit_group_soon, 0); pause())), 3 << 8);
    EQ(wait_status(CHILD(pthread_create(&thread, 0, exit_group_soon, 0); syscall(SYS_exit, 0))), 3 << 8);
}

static void *fork_here(void *unused) { return (void *)(long)CHILD(EQ(gettid(), getpid()); _exit(5)); }

static void a_thread_forks(void) {
    pthread_t thread;
    void *child;
    EQ(pthread_create(&thread, 0, fork_here, 0), 0);
    EQ(pthread_join(thread, &child), 0);
    EQ(wait_status((long)child), 5 << 8);
}

static int set_flag(void *flag) { return *(int *)flag = 4; }

static void raw_clones(void) {
    static char stack[65536] __attribute__((aligned(16)));
    int flag = 0, status;
    pid_t told = 0, child = OK(clone(set_flag, stack + sizeof stack, CLONE_VM | CLONE_PARENT_SETTID, &flag, &told));
    EQ(told, child);
    FAILS(waitpid(child, 0, 0), ECHILD);
    OK(waitpid(child, &status, __WALL));
    EQ(status, 4 << 8);
    EQ(flag, 4);
    FAILS(clone(set_flag, stack + sizeof stack, CLONE_THREAD | CLONE_VM, &flag), EINVAL);
    FAILS(clone(set_flag, stack + sizeof stack, CLONE_SIGHAND, &flag), EINVAL);
}

static void pidfds(void) {
    int pidfd = -1;
    struct clone_args args = {.flags = CLONE_PIDFD, .pidfd = (uintptr_t)&pidfd, .exit_signal = SIGCHLD};
    FAILS(syscall(SYS_clone3, &args, 8), EINVAL);
    pid_t child = OK(syscall(SYS_clone3, &args, sizeof args));
    if (!child) for (;;) pause();
    EQ(fcntl(pidfd, F_GETFD), FD_CLOEXEC);
    int quick = OK(syscall(SYS_pidfd_open, child, O_NONBLOCK));
    siginfo_t info;
    FAILS(waitid(P_PIDFD, quick, &info, WEXITED), EAGAIN);
    struct pollfd watch = {quick, POLLIN};
    EQ(poll(&watch, 1, 0), 0);
    OK(syscall(SYS_pidfd_send_signal, pidfd, SIGTERM, 0, 0));
    EQ(poll(&watch, 1, -1), 1);
    OK(waitid(P_PIDFD, pidfd, &info, WEXITED));
    EQ(info.si_pid, child);
    FAILS(syscall(SYS_pidfd_send_signal, pidfd, SIGTERM, 0, 0), ESRCH);
    FAILS(syscall(SYS_pidfd_send_signal, 1, SIGTERM, 0, 0), EBADF);
}

static void descriptors_close_before_the_parent_hears(void) {
    for (int i = 0; i < 50; i++) {
        int ends[2];
        char byte;
        OK(pipe2(ends, O_NONBLOCK));
        pid_t child = CHILD();
        close(ends[1]);
        wait_status(child);
        EQ(read(ends[0], &byte, 1), 0);
        close(ends[0]);
    }
}

static void what_proc_calls_a_zombie_holds_no_lock_and_can_be_reaped(void) {
    int ready[2], lock = OK(open("lock", O_RDWR | O_CREAT, 0600));
    OK(pipe(ready));
    pid_t child = CHILD(OK(flock(OK(open("lock", O_RDWR)), LOCK_EX)); EQ(write(ready[1], "x", 1), 1); pause());
    EQ(read(ready[0], &(char){0}, 1), 1);
    OK(kill(child, SIGKILL));
    while (!strstr(get(PATH("/proc/%d/status", child)), "zombie")) {}
    OK(flock(lock, LOCK_EX | LOCK_NB));
    EQ(waitpid(child, NULL, WNOHANG), child);
}

int main(void) {
    RUN(fork_copies_memory);
    RUN(wait_options);
    RUN(children_are_charged);
    RUN(groups_and_sessions);
    RUN_APART(orphans_go_to_a_subreaper);
    RUN_APART(ignoring_sigchld_reaps);
    RUN(threads_end_together);
    RUN(a_thread_forks);
    RUN(raw_clones);
    RUN(pidfds);
    RUN(descriptors_close_before_the_parent_hears);
    RUN(what_proc_calls_a_zombie_holds_no_lock_and_can_be_reaped);
}
