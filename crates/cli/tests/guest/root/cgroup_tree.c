// The tree of control groups: its folders, settings and members, the limit on tasks, freezing, and namespaces.
#include "cgroups.h"
#include <sys/epoll.h>
#include <linux/magic.h>
#include <linux/sched.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/vfs.h>

static void folders_and_delegation(void) {
    struct statfs volume;
    OK(statfs(".", &volume));
    EQ(volume.f_type, CGROUP2_SUPER_MAGIC);
    FAILS(access("memory.max", F_OK), ENOENT);
    OK(mkdir("a", 0755)), OK(mkdir("a/b", 0755));
    struct stat status;
    CHECK(!stat("a", &status) && status.st_nlink == 3 && !stat("a/b", &status) && status.st_nlink == 2);
    FAILS(mkdir("a", 0755), EEXIST), FAILS(mkdir("a/x\ny", 0755), EINVAL);
    FAILS(rmdir("a"), EBUSY), FAILS(open("a/new", O_CREAT | O_WRONLY, 0600), EACCES), FAILS(unlink("a/cpu.max"), EPERM);
    READS("a/cgroup.controllers", "cpuset cpu memory pids\n");
    READS("a/b/cgroup.controllers", "");
    READS("a/cgroup.type", "domain\n");
    EQ(field("a/cgroup.stat", "nr_descendants"), 1);
    FAILS(put("a/b/cgroup.subtree_control", "+pids"), ENOENT);
    FAILS(put("a/cgroup.subtree_control", "+pids +bogus"), EINVAL), FAILS(put("a/cgroup.subtree_control", "pids"), EINVAL);
    FAILS(access("a/b/pids.max", F_OK), ENOENT);
    PUT("a/cgroup.subtree_control", "+pids +memory\n");
    READS("a/cgroup.subtree_control", "memory pids\n");
    FAILS(put("cgroup.subtree_control", "-pids"), EBUSY);
    FAILS(put("a/cgroup.procs", "0"), EBUSY);
    PUT("a/b/pids.max", "5");
    PUT("a/cgroup.subtree_control", "-pids"), PUT("a/cgroup.subtree_control", "+pids");
    READS("a/b/pids.max", "max\n");
    pid_t member = CHILD_IN("a/b", pause());
    FAILS(put("a/b/cgroup.subtree_control", "+memory"), EBUSY), FAILS(rmdir("a/b"), EBUSY);
    end(member);
    int stale = OK(open("a/b/pids.max", O_RDWR));
    OK(rmdir("a/b")), OK(rmdir("a"));
    FAILS(write(stale, "1", 1), ENODEV);
}

// Prints how each is taken, for the two kernels' outputs to be compared.
static void settings(void) {
    static const char *const cases[][9] = {
        {"memory.max", "5000", "2M\n", "1g", "-1", "1x", "max", "9223372036854775807"},
        {"memory.high", "8192", "max"}, {"memory.low", "4096"}, {"memory.min", "max"}, {"memory.swap.max", "0"},
        {"memory.oom.group", "1", "2"},
        {"pids.max", "0", "4194304", "4194305", "-1", "many", "max"},
        {"cpu.weight", "1", "10000", "0", "10001", "x"},
        {"cpu.max", "5000", "2000 50000", "999 50000", "5000 999", "5000 1000001", "max 20000", "x"},
        {"cpuset.cpus", "0", "1", "x", "0-0", "\n"}, {"cpuset.mems", "0", "1"},
        {"cgroup.freeze", "2", "x"}, {"cgroup.type", "domain"}, {"cgroup.procs", "99999", "-1", "x"},
    };
    OK(mkdir("set", 0755));
    for (int row = 0; row < sizeof cases / sizeof *cases; row++) {
        const char *path = format("set/%s", cases[row][0]);
        printf("%s: %s", path, get(path));
        for (const char *const *value = cases[row] + 1; *value; value++) {
            int error = put(path, "%s", *value) == -1 ? errno : 0;
            printf("  %s gives %d: %s", *value, error, get(path));
        }
    }
    FAILS(put("set/cgroup.kill", "0"), ERANGE);
    EQ(wait_status(CHILD(OK(setuid(1000)); FAILS(put("set/pids.max", "1"), EACCES); FAILS(mkdir("set/x", 0755), EACCES))), 0);
}

static void *sleep_forever(void *unused) { return pause(), NULL; }

static void membership(void) {
    OK(mkdir("team", 0755)), OK(mkdir("team/inner", 0755));
    READS("/proc/self/cgroup", "0::/\n");
    pid_t member = CHILD(pause());
    PUT("team/inner/cgroup.procs", "%d\n", member);
    READS(format("/proc/%d/cgroup", member), "0::/team/inner\n");
    READS("team/inner/cgroup.procs", format("%d\n", member));
    READS("team/inner/cgroup.threads", format("%d\n", member));
    READS("team/cgroup.procs", "");
    READS("team/cgroup.events", "populated 1\nfrozen 0\n");
    OK(kill(member, SIGKILL));
    await_field("team/cgroup.events", "populated", 0);
    // A zombie is still counted, but holds nothing up.
    READS("team/pids.current", "1\n");
    OK(rmdir("team/inner"));
    READS(format("/proc/%d/cgroup", member), "0::/team/inner (deleted)\n");
    wait_status(member);

    struct clone_args into = {.flags = CLONE_INTO_CGROUP, .exit_signal = SIGCHLD, .cgroup = OK(open("team", O_PATH))};
    if (!(member = OK(syscall(SYS_clone3, &into, sizeof into)))) {
        EQ(wait_status(CHILD(READS("/proc/self/cgroup", "0::/team\n"))), 0);
        _exit(0);
    }
    EQ(wait_status(member), 0);
    into.cgroup = OK(open("/", O_PATH));
    FAILS(syscall(SYS_clone3, &into, sizeof into), EBADF);
    member = CHILD_IN("team", CHILD(pause()); pause());
    PUT("team/cgroup.kill", "1");
    EQ(wait_status(member), SIGKILL);
    await_field("team/cgroup.events", "populated", 0);
}

static void tasks_are_limited(void) {
    OK(mkdir("few", 0755)), OK(mkdir("few/inner", 0755));
    PUT("few/pids.max", "3");
    join("few/inner");
    pthread_t thread;
    EQ(pthread_create(&thread, NULL, sleep_forever, NULL), 0);
    pid_t zombie = CHILD();
    sleep_ms(10);
    READS("few/pids.current", "3\n");
    FAILS(fork(), EAGAIN);
    EQ(pthread_create(&thread, NULL, sleep_forever, NULL), EAGAIN);
    READS("few/pids.events", "max 2\n");
    wait_status(zombie);
    wait_status(CHILD());
    READS("few/pids.peak", "3\n");
}

static void freezing(void) {
    volatile long *count = OK(mmap(NULL, 8, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
    OK(mkdir("cold", 0755)), OK(mkdir("cold/inner", 0755));
    pid_t member = CHILD_IN("cold/inner", for (;; ++*count) sleep_ms(1));
    PUT("cold/cgroup.freeze", "1");
    await_field("cold/cgroup.events", "frozen", 1);
    READS("cold/inner/cgroup.freeze", "0\n");
    long before = *count;
    sleep_ms(50);
    EQ(*count, before);
    EQ(waitpid(member, NULL, WNOHANG | WUNTRACED), 0);
    PUT("cold/cgroup.freeze", "0");
    while (*count == before) sleep_ms(1);
    PUT("cold/cgroup.freeze", "1");
    await_field("cold/inner/cgroup.events", "frozen", 1);
    OK(kill(member, SIGTERM));
    EQ(wait_status(member), SIGTERM);
    // One that joins is frozen at once, and thaws when it is taken out.
    member = CHILD(join("cold/inner"); _exit(5));
    sleep_ms(50);
    EQ(waitpid(member, NULL, WNOHANG), 0);
    PUT("cgroup.procs", "%d", member);
    EQ(wait_status(member), 5 << 8);
}

static void a_freeze_takes_threads_out_of_their_calls(void) {
    int ends[2];
    pid_t waiters[2];
    struct epoll_event event = {EPOLLIN | EPOLLEXCLUSIVE};
    OK(pipe(ends)), OK(mkdir("icy", 0755)), OK(mkdir("mild", 0755));
    for (int is_mild = 0; is_mild < 2; is_mild++) {
        await_sleep(waiters[is_mild] = CHILD_IN(is_mild ? "mild" : "icy", {
            int epoll = OK(epoll_create1(0));
            OK(epoll_ctl(epoll, EPOLL_CTL_ADD, ends[0], &event));
            if (is_mild) EQ(epoll_wait(epoll, &event, 1, 100000), 1);
            else FAILS(epoll_wait(epoll, &event, 1, 100000), EINTR);
        }));
    }
    struct pollfd events = {OK(open("icy/cgroup.events", O_RDONLY)), POLLPRI};
    char text[64] = "";
    PUT("icy/cgroup.freeze", "1");
    while (OK(pread(events.fd, text, sizeof text - 1, 0)), !strstr(text, "frozen 1")) EQ(poll(&events, 1, 10000), 1);
    EQ(write(ends[1], "x", 1), 1);
    EQ(wait_status(waiters[1]), 0);
    PUT("icy/cgroup.freeze", "0");
    EQ(wait_status(waiters[0]), 0);
}

static void a_namespace_has_its_own_root(void) {
    OK(mkdir("pod", 0755)), OK(mkdir("pod/inner", 0755));
    join("pod");
    OK(unshare(CLONE_NEWCGROUP | CLONE_NEWNS));
    READS("/proc/self/cgroup", "0::/\n");
    READS(format("/proc/%d/cgroup", getppid()), "0::/..\n");
    OK(mount("none", "/tmp", "cgroup2", 0, NULL));
    READS("/tmp/cgroup.procs", format("%d\n", getpid()));
    join("/tmp/inner");
    READS("/proc/self/cgroup", "0::/inner\n");
    OK(setns(OK(open("/proc/1/ns/cgroup", O_RDONLY)), CLONE_NEWCGROUP));
    READS("/proc/self/cgroup", "0::/pod/inner\n");
}

int main(void) {
    start_in_root();
    RUN(folders_and_delegation);
    RUN(settings);
    RUN(membership);
    RUN_APART(tasks_are_limited);
    RUN(freezing);
    RUN(a_freeze_takes_threads_out_of_their_calls);
    RUN_APART(a_namespace_has_its_own_root);
}
