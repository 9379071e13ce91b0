// Ids, capabilities, limits, scheduling and what a program learns about its machine.
#include "check.h"
#include <asm/prctl.h>
#include <grp.h>
#include <linux/capability.h>
#include <linux/membarrier.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/random.h>
#include <sys/resource.h>
#include <sys/sysinfo.h>
#include <sys/utsname.h>

static unsigned effective_capabilities(void) {
    struct __user_cap_data_struct sets[2];
    OK(syscall(SYS_capget, &(struct __user_cap_header_struct){_LINUX_CAPABILITY_VERSION_3, 0}, sets));
    return sets[0].effective;
}

static void dropping_root(void) {
    if (getuid() == 0) {
        gid_t groups[4] = {7, 5};
        OK(setgroups(2, groups));
        EQ(getgroups(4, groups), 2);
        EQ(groups[0], 5);
        FAILS(getgroups(1, groups), EINVAL);
        OK(seteuid(1000));
        EQ(effective_capabilities(), 0);
        FAILS(setgid(1000), EPERM);
        OK(setuid(0));
        CHECK(effective_capabilities() & 1 << CAP_SETUID);
        OK(setgid(1000));
        OK(setuid(1000));
        FAILS(kill(getppid(), 0), EPERM);
    }
    uid_t real, effective, saved;
    OK(getresuid(&real, &effective, &saved));
    CHECK(real && real == effective && real == saved);
    FAILS(setuid(0), EPERM);
    FAILS(setreuid(-1, 0), EPERM);
    FAILS(setgroups(0, 0), EPERM);
    OK(setrlimit(RLIMIT_NPROC, &(struct rlimit){1, 1}));
    FAILS(fork(), EAGAIN);
    OK(setrlimit(RLIMIT_NOFILE, &(struct rlimit){10, 20}));
    FAILS(setrlimit(RLIMIT_NOFILE, &(struct rlimit){10, 30}), EPERM);
}

static void limits(void) {
    struct rlimit limit;
    FAILS(setrlimit(RLIMIT_NOFILE, &(struct rlimit){20, 10}), EINVAL);
    FAILS(getrlimit(99, &limit), EINVAL);
    OK(setrlimit(RLIMIT_NOFILE, &(struct rlimit){10, 20}));
    FAILS(dup2(1, 10), EBADF);
    pid_t child = CHILD(pause());
    OK(prlimit(child, RLIMIT_NOFILE, 0, &limit));
    CHECK(limit.rlim_cur == 10 && limit.rlim_max == 20);
    kill(child, SIGKILL);
}

static void memory_and_cpu_limits(void) {
    struct rusage usage;
    OK(setrlimit(RLIMIT_AS, &(struct rlimit){100 << 20, 100 << 20}));
    memset(OK(mmap(0, 60 << 20, PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)), 1, 10 << 20);
    FAILS(mmap(0, 60 << 20, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), ENOMEM);
    FAILS(sbrk(60 << 20), ENOMEM);
    OK(getrusage(RUSAGE_SELF, &usage));
    CHECK(usage.ru_maxrss > 8 << 10 && usage.ru_maxrss < 50 << 10);

    OK(setrlimit(RLIMIT_CORE, &(struct rlimit){0, 0}));
    OK(setrlimit(RLIMIT_CPU, &(struct rlimit){1, 2}));
    pid_t heeds = CHILD(for (;;) {}), ignores = CHILD(signal(SIGXCPU, SIG_IGN); for (;;) {});
    EQ(WTERMSIG(wait_status(heeds)), SIGXCPU);
    EQ(wait_status(ignores), SIGKILL);
}

static void scheduling(void) {
    cpu_set_t cpus;
    OK(sched_getaffinity(0, sizeof cpus, &cpus));
    CHECK(CPU_ISSET(sched_getcpu(), &cpus));
    OK(sched_setaffinity(0, sizeof cpus, &cpus));
    CPU_ZERO(&cpus);
    FAILS(sched_setaffinity(0, sizeof cpus, &cpus), EINVAL);
    OK(sched_setscheduler(0, SCHED_BATCH, &(struct sched_param){0}));
    EQ(sched_getscheduler(0), SCHED_BATCH);
    FAILS(sched_setscheduler(0, SCHED_OTHER, &(struct sched_param){1}), EINVAL);
    EQ(sched_get_priority_max(SCHED_FIFO), 99);
    OK(setpriority(PRIO_PROCESS, 0, 50));
    EQ(wait_status(CHILD(EQ(getpriority(PRIO_PROCESS, 0), 19))), 0);
    OK(syscall(SYS_membarrier, MEMBARRIER_CMD_REGISTER_PRIVATE_EXPEDITED, 0, 0));
    OK(syscall(SYS_membarrier, MEMBARRIER_CMD_PRIVATE_EXPEDITED, 0, 0));
}

static void the_machine(void) {
    struct utsname names;
    struct sysinfo info;
    char name[16], first[300], second[300];
    unsigned long base;
    OK(uname(&names));
    printf("%s %s\n", names.sysname, names.machine);
    OK(sysinfo(&info));
    CHECK(info.freeram <= info.totalram && info.procs > 0 && llabs(info.uptime - now_ns(CLOCK_BOOTTIME) / SECOND) < 5);
    OK(prctl(PR_SET_NAME, "a name that is too long"));
    OK(prctl(PR_GET_NAME, name));
    puts(name);
    FAILS(prctl(9999), EINVAL);
    OK(syscall(SYS_arch_prctl, ARCH_GET_FS, &base));
    EQ(base, pthread_self());
    EQ(getrandom(first, 300, 0), 300);
    EQ(getrandom(second, 300, GRND_NONBLOCK), 300);
    CHECK(memcmp(first + 280, second + 280, 20));
    FAILS(getrandom(first, 1, 0x100), EINVAL);
}

int main(void) {
    RUN_APART(dropping_root);
    RUN_APART(limits);
    RUN_APART(memory_and_cpu_limits);
    RUN_APART(scheduling);
    RUN(the_machine);
}
