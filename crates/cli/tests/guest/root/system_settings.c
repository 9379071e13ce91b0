// What /proc/sys sets, and the files that container runtimes and JVMs look for.
#include "cgroups.h"
#include <linux/nsfs.h>
#include <mqueue.h>
#include <sched.h>
#include <sys/inotify.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/msg.h>
#include <sys/resource.h>
#include <sys/sem.h>
#include <sys/shm.h>

#define RW (PROT_READ | PROT_WRITE)

static void *map(size_t len, int protection, int flags) { return mmap(NULL, len, protection, flags | MAP_ANONYMOUS, -1, 0); }

static void one_allocation_may_not_exceed_the_machine(void) {
    size_t all = sysconf(_SC_PHYS_PAGES) * 4096, huge = 4 * all;
    READS("vm/overcommit_memory", "0\n");
    FAILS(map(huge, RW, MAP_PRIVATE), ENOMEM);
    FAILS(map(huge, PROT_READ, MAP_SHARED), ENOMEM);
    FAILS(sbrk(huge), ENOMEM);
    FAILS(shmget(IPC_PRIVATE, huge, 0600), ENOMEM);
    FAILS(mremap(OK(map(4096, RW, MAP_PRIVATE)), 4096, huge, MREMAP_MAYMOVE), ENOMEM);
    FAILS(mprotect(OK(map(huge, PROT_NONE, MAP_PRIVATE)), huge, RW), ENOMEM);
    OK(mprotect(OK(map(huge, PROT_NONE, MAP_PRIVATE | MAP_NORESERVE)), huge, RW));
    EQ(wait_status(CHILD()), 0);
    PUT("vm/overcommit_memory", "1\n");
    OK(map(huge, RW, MAP_PRIVATE));
    EQ(wait_status(CHILD()), 0);
    PUT("vm/overcommit_memory", "0");
    FAILS(fork(), ENOMEM);
}

static int mappings_that_fit(void) {
    int count = 0;
    while (count < 1000 && map(4096, count % 2 ? PROT_READ : RW, MAP_PRIVATE) != MAP_FAILED) count++;
    return count;
}

static void mappings_are_counted(void) {
    READS("vm/max_map_count", "65530\n");
    PUT("vm/max_map_count", "500");
    EQ(mappings_that_fit() / 100, 4);
    PUT("vm/max_map_count", "262144");
    READS("vm/max_map_count", "262144\n");
    EQ(mappings_that_fit(), 1000);
    FAILS(put("vm/max_map_count", "many"), EINVAL);
    OK(setuid(1000));
    FAILS(put("vm/max_map_count", "1"), EACCES);
}

// Small pieces of memory alternate with views of a file.
static void a_raised_count_of_mappings_is_honoured(void) {
    enum { COUNT = 70000 };
    static int *pages[COUNT];
    int file = OK(memfd_create("", 0)), ends[2], word;
    PUT("vm/max_map_count", "262144");
    OK(pipe(ends)), EQ(write(file, &(int){-1}, sizeof word), sizeof word);
    for (int nth = 0; nth < COUNT; nth++) {
        pages[nth] = OK(nth % 2 ? mmap(NULL, 4096, PROT_READ, MAP_SHARED, file, 0) : map(4096, RW, MAP_PRIVATE));
        if (nth % 16 == 0) *pages[nth] = nth;
    }
    for (int nth = 0; nth < COUNT; nth++) {
        int expected = nth % 2 ? -1 : nth % 16 ? 0 : nth;
        if (nth % 101 == 0) {
            EQ(write(ends[1], pages[nth], sizeof word), sizeof word);
            EQ(read(ends[0], pages[COUNT - 2 - nth / 2 * 2] + 1, sizeof word), sizeof word);
            EQ(pages[COUNT - 2 - nth / 2 * 2][1], expected);
        }
        EQ(*pages[nth], expected);
    }
    EQ(WTERMSIG(wait_status(CHILD(*pages[1] = 0))), SIGSEGV);
    for (int nth = 0; nth < COUNT; nth += 1600) EQ(*(int *)OK(mremap(pages[nth], 4096, 2 << 20, MREMAP_MAYMOVE)), nth);
}

static void so_it_is_for_code_and_for_views_that_are_written(void) {
    enum { COUNT = 70000, KINDS = 5 };
    static unsigned char *pages[COUNT];
    int file = OK(memfd_create("", 0)), shared_file = OK(memfd_create("", 0));
    PUT("vm/max_map_count", "262144");
    EQ(write(file, "\xb8\7\0\0\0\xc3", 6), 6), OK(ftruncate(shared_file, 4096));
    for (int nth = 0; nth < COUNT; nth++) {
        int kind = nth % KINDS;
        pages[nth] = OK(kind == 0   ? map(4096, RW | PROT_EXEC, MAP_PRIVATE)
                        : kind == 1 ? mmap(NULL, 4096, RW | PROT_EXEC, MAP_PRIVATE, file, 0)
                        : kind == 2 ? mmap(NULL, 4096, RW, MAP_SHARED, shared_file, 0)
                        : kind == 3 ? map(4096, RW, MAP_SHARED)
                                    : map(2 << 20, RW, MAP_PRIVATE | MAP_NORESERVE));
        if (nth % 101 == 0 && kind == 0) memcpy(pages[nth], "\xb8\0\0\0\0\xc3", 6);
        if (nth % 101 == 0) pages[nth][kind == 2 ? nth / 101 : 1] = nth;
    }
    EQ(wait_status(CHILD(pages[3][2] = 9, pages[2][4000] = 9)), 0);
    CHECK(pages[3][2] == 9 && pages[7][4000] == 9);
    for (int nth = 0; nth < COUNT; nth += 101) {
        unsigned char byte = nth;
        if (nth % KINDS < 2) EQ(((int (*)(void))pages[nth])(), byte);
        else if (nth % KINDS > 2) EQ(pages[nth][1], byte);
        else CHECK(pread(shared_file, &byte, 1, nth / 101) == 1 && byte == (nth & 255));
    }
    EQ(((int (*)(void))pages[1])(), 7);
}

static int exists(int segment) { return shmctl(segment, IPC_STAT, &(struct shmid_ds){0}) == 0; }

static void segments_can_be_made_to_go_with_their_users(void) {
    OK(unshare(CLONE_NEWIPC));
    EQ(wait_status(CHILD(OK(shmget(1, 1, IPC_CREAT | 0600)))), 0);
    int orphan = OK(shmget(1, 1, 0)), own = OK(shmget(2, 1, IPC_CREAT | 0600));
    OK(shmdt(OK(shmat(own, NULL, 0))));
    PUT("kernel/shm_rmid_forced", "1");
    CHECK(!exists(orphan) && exists(own));
    EQ(wait_status(CHILD(OK(shmget(3, 1, IPC_CREAT | 0600)))), 0);
    FAILS(shmget(3, 1, 0), ENOENT);
    OK(shmdt(OK(shmat(own, NULL, 0))));
    CHECK(!exists(own));
    OK(unshare(CLONE_NEWIPC));
    READS("kernel/shm_rmid_forced", "0\n");
}

static void the_limits_of_ipc_act(void) {
    static struct { long kind; char text[20000]; } message = {1};
    OK(unshare(CLONE_NEWIPC));
    PUT("kernel/shmmax", "8192"), PUT("kernel/shmall", "3");
    FAILS(shmget(IPC_PRIVATE, 8193, 0600), EINVAL);
    OK(shmget(IPC_PRIVATE, 8192, 0600));
    FAILS(shmget(IPC_PRIVATE, 8192, 0600), ENOSPC);
    PUT("kernel/msgmax", "20000"), PUT("kernel/msgmnb", "30000"), PUT("kernel/msgmni", "1");
    int queue = OK(msgget(IPC_PRIVATE, 0600));
    FAILS(msgget(IPC_PRIVATE, 0600), ENOSPC);
    OK(msgsnd(queue, &message, 20000, IPC_NOWAIT));
    FAILS(msgsnd(queue, &message, 20000, IPC_NOWAIT), EAGAIN);
    PUT("kernel/sem", "4 6 1 8");
    READS("kernel/sem", "4\t6\t1\t8\n");
    FAILS(semget(IPC_PRIVATE, 5, 0600), EINVAL);
    FAILS(semop(OK(semget(IPC_PRIVATE, 4, 0600)), (struct sembuf[2]){0}, 2), E2BIG);
    FAILS(semget(IPC_PRIVATE, 4, 0600), ENOSPC);
}

static void a_users_queues_share_one_limit(void) {
    OK(setrlimit(RLIMIT_MSGQUEUE, &(struct rlimit){100000, 100000}));
    OK(mq_open("/first", O_CREAT | O_RDWR, 0600, NULL));
    FAILS(mq_open("/second", O_CREAT | O_RDWR, 0600, NULL), EMFILE);
}

static void names_and_watches_can_be_set(void) {
    char name[16];
    OK(unshare(CLONE_NEWUTS));
    PUT("kernel/hostname", "pod\n");
    OK(gethostname(name, sizeof name));
    CHECK(!strcmp(name, "pod"));
    PUT("fs/inotify/max_user_watches", "1");
    int watcher = OK(inotify_init());
    OK(inotify_add_watch(watcher, "/", IN_CREATE));
    FAILS(inotify_add_watch(watcher, "/tmp", IN_CREATE), ENOSPC);
}

static void runtimes_find_what_they_look_for(void) {
    CHECK(strstr(get("/proc/devices"), "\n136 pts\n"));
    for (const char **name = (const char *[]){"cpu", "cpuacct", "cpuset", "memory", "pids", NULL}; *name; name++)
        CHECK(strstr(get("/proc/cgroups"), format("\n%s\t0\t1\t1\n", *name)));
    printf("%s", get("/proc/self/uid_map")), printf("%s", get("/proc/self/gid_map")), printf("%s", get("/proc/self/setgroups"));
}

static ino_t inode_of(int fd) {
    struct stat status;
    OK(fstat(OK(fd), &status));
    return status.st_ino;
}

static void namespaces_lead_to_their_owner_and_parent(void) {
    int user = OK(open("/proc/self/ns/user", O_RDONLY)), pids = OK(open("/proc/self/ns/pid", O_RDONLY)), owner = 7;
    EQ(inode_of(ioctl(pids, NS_GET_USERNS)), inode_of(user));
    FAILS(ioctl(user, NS_GET_USERNS), EPERM);
    FAILS(ioctl(pids, NS_GET_PARENT), EPERM);
    FAILS(setns(user, 0), EINVAL);
    OK(ioctl(user, NS_GET_OWNER_UID, &owner));
    EQ(owner, 0);
    OK(unshare(CLONE_NEWPID));
    pid_t child = CHILD(pause());
    EQ(inode_of(ioctl(OK(open(format("/proc/%d/ns/pid", child), O_RDONLY)), NS_GET_PARENT)), inode_of(pids));
    end(child);
}

static long resident_kib(void) { return field("/proc/self/smaps_rollup", "Anonymous:"); }

static void locking_everything_brings_pages_in(void) {
    OK(map(8 << 20, RW, MAP_PRIVATE));
    OK(mlockall(MCL_CURRENT | MCL_FUTURE | MCL_ONFAULT));
    OK(map(8 << 20, RW, MAP_PRIVATE));
    EQ(resident_kib() / 8192, 0);
    OK(mlockall(MCL_CURRENT | MCL_FUTURE));
    EQ(resident_kib() / 8192, 2);
    OK(map(8 << 20, RW, MAP_PRIVATE));
    EQ(resident_kib() / 8192, 3);
}

static void numbers_have_a_sign_and_a_base(void) {
    PUT("kernel/panic", "-1"), READS("kernel/panic", "-1\n");
    PUT("kernel/shmmax", "0x7fffffff"), READS("kernel/shmmax", "2147483647\n");
    PUT("net/core/somaxconn", "0400"), READS("net/core/somaxconn", "256\n");
    FAILS(put("vm/swappiness", "+5"), EINVAL);
}

static void only_its_owner_binds_a_thread_to_cpus(void) {
    cpu_set_t cpus;
    CHECK(!sched_getaffinity(0, sizeof cpus, &cpus) && !setuid(1000));
    FAILS(sched_setaffinity(getppid(), sizeof cpus, &cpus), EPERM);
    OK(sched_setaffinity(0, sizeof cpus, &cpus));
}

static void every_terminal_that_is_made_can_be_opened(void) {
    int master;
    OK(setrlimit(RLIMIT_NOFILE, &(struct rlimit){4096, 4096}));
    for (int count = 0; count < 2100; count++) master = OK(open("/dev/ptmx", O_RDWR | O_NOCTTY));
    struct statx terminal;
    OK(unlockpt(master));
    OK(statx(OK(open(ptsname(master), O_RDWR | O_NOCTTY)), "", AT_EMPTY_PATH, STATX_BASIC_STATS, &terminal));
    CHECK(terminal.stx_rdev_major == 136 && terminal.stx_rdev_minor == 2099);
}

int main(void) {
    OK(chdir("/proc/sys"));
    RUN_APART(one_allocation_may_not_exceed_the_machine);
    RUN_APART(mappings_are_counted);
    RUN_APART(a_raised_count_of_mappings_is_honoured);
    RUN_APART(so_it_is_for_code_and_for_views_that_are_written);
    RUN_APART(segments_can_be_made_to_go_with_their_users);
    RUN_APART(the_limits_of_ipc_act);
    RUN_APART(a_users_queues_share_one_limit);
    RUN_APART(names_and_watches_can_be_set);
    RUN(runtimes_find_what_they_look_for);
    RUN_APART(namespaces_lead_to_their_owner_and_parent);
    RUN_APART(locking_everything_brings_pages_in);
    RUN_APART(only_its_owner_binds_a_thread_to_cpus);
    RUN_APART(every_terminal_that_is_made_can_be_opened);
    RUN(numbers_have_a_sign_and_a_base);
}
