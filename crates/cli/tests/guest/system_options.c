// What prctl and its kin set has an effect, and /proc has what programs look for.
#include "check.h"
#include <linux/kcmp.h>
#include <linux/membarrier.h>
#include <linux/securebits.h>
#include <limits.h>
#include <sys/file.h>
#include <sys/personality.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/select.h>
#include <sys/uio.h>

static void *make_a_child_and_end(void *child) {
    int ready[2];
    OK(pipe(ready));
    *(pid_t *)child = CHILD(
        sigset_t set = {};
        siginfo_t info;
        sigaddset(&set, SIGUSR1);
        OK(sigprocmask(SIG_BLOCK, &set, NULL));
        OK(prctl(PR_SET_PDEATHSIG, SIGUSR1));
        EQ(write(ready[1], "x", 1), 1);
        OK(sigwaitinfo(&set, &info));
        CHECK(info.si_pid == getppid() && info.si_code == SI_USER));
    EQ(read(ready[0], &(char){0}, 1), 1);
    return NULL;
}

static void the_parent_that_dies_is_a_thread(void) {
    pthread_t thread;
    pid_t child;
    EQ(pthread_create(&thread, NULL, make_a_child_and_end, &child), 0);
    EQ(pthread_join(thread, NULL), 0);
    EQ(wait_status(child), 0);
    FAILS(waitpid(INT_MIN, NULL, 0), ESRCH);
}

static void a_childs_first_slack_is_its_parents(void) {
    OK(prctl(PR_SET_TIMERSLACK, 70000));
    EQ(wait_status(CHILD(OK(prctl(PR_SET_TIMERSLACK, 0)); EQ(prctl(PR_GET_TIMERSLACK), 70000))), 0);
}

static void secure_bits_keep_capabilities_and_lock(void) {
    if (getuid() || prctl(PR_SET_SECUREBITS, SECBIT_NO_SETUID_FIXUP | SECBIT_KEEP_CAPS_LOCKED)) return;
    FAILS(prctl(PR_SET_KEEPCAPS, 1), EPERM);
    OK(prctl(PR_SET_PDEATHSIG, SIGUSR1));
    OK(setuid(65534));
    int signal;
    OK(prctl(PR_GET_PDEATHSIG, &signal));
    CHECK(signal == 0 && prctl(PR_GET_DUMPABLE) != 1);
    OK(setuid(0));
}

static void time_outs_can_be_sticky(void) {
    struct timeval wait = {0, 10};
    // Container runtimes forbid it.
    if (personality(STICKY_TIMEOUTS) == -1) return;
    EQ(select(0, NULL, NULL, NULL, &wait), 0);
    EQ(wait.tv_usec, 10);
}

static void a_private_barrier_needs_registering(void) {
    FAILS(syscall(SYS_membarrier, MEMBARRIER_CMD_PRIVATE_EXPEDITED, 0), EPERM);
    OK(syscall(SYS_membarrier, MEMBARRIER_CMD_REGISTER_PRIVATE_EXPEDITED, 0));
    OK(syscall(SYS_membarrier, MEMBARRIER_CMD_PRIVATE_EXPEDITED, 0));
}

static void a_parent_sees_signals_first_and_may_change_memory(void) {
    static volatile long words[2];
    pid_t child = CHILD(OK(ptrace(PTRACE_TRACEME)); raise(SIGTERM); raise(words[0] + words[1]));
    EQ(wait_status(child), W_STOPCODE(SIGTERM));
    OK(ptrace(PTRACE_POKEDATA, child, &words[0], 4));
    EQ(process_vm_writev(child, &(struct iovec){&(long){SIGUSR1 - 4}, 8}, 1, &(struct iovec){(void *)&words[1], 8}, 1, 0), 8);
    EQ(syscall(SYS_kcmp, getpid(), child, KCMP_FILE, 1, 1), 0);
    CHECK(syscall(SYS_kcmp, getpid(), child, KCMP_VM, 0, 0) > 0);
    OK(ptrace(PTRACE_CONT, child, NULL, 0));
    EQ(wait_status(child), W_STOPCODE(SIGUSR1));
    OK(ptrace(PTRACE_CONT, child, NULL, SIGUSR2));
    EQ(wait_status(child), SIGUSR2);
}

static void the_usual_files_are_there(void) {
    const char *paths[] = {
        "/proc/self/oom_score_adj", "/proc/diskstats", "/proc/sys/kernel/threads-max", "/proc/sys/kernel/core_pattern",
        "/proc/sys/fs/file-nr", "/proc/sys/vm/swappiness", "/proc/sysvipc/shm",
        "/sys/devices/system/cpu/cpu0/topology/core_cpus", "/sys/devices/system/cpu/cpu0/topology/thread_siblings",
        "/sys/devices/system/cpu/cpu0/topology/package_cpus", "/sys/devices/system/cpu/cpu0/topology/core_siblings",
    };
    for (int index = 0; index < sizeof paths / sizeof *paths; index++) OK(open(paths[index], O_RDONLY));
    char line[256], wanted[64];
    OK(flock(OK(creat("locked", 0600)), LOCK_EX));
    sprintf(wanted, ": FLOCK  ADVISORY  WRITE %d ", getpid());
    FILE *locks = fopen("/proc/locks", "r");
    do CHECK(locks && fgets(line, sizeof line, locks)); while (!strstr(line, wanted));
}

int main(void) {
    RUN(the_parent_that_dies_is_a_thread);
    RUN_APART(a_childs_first_slack_is_its_parents);
    RUN_APART(secure_bits_keep_capabilities_and_lock);
    RUN_APART(time_outs_can_be_sticky);
    RUN(a_private_barrier_needs_registering);
    RUN(a_parent_sees_signals_first_and_may_change_memory);
    RUN(the_usual_files_are_there);
}
