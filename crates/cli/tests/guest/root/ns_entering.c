// The namespaces' files, setns, what IPC and UTS namespaces keep apart, and /proc in a PID namespace.
#include "cgroups.h"
#include <dirent.h>
#include <linux/magic.h>
#include <sys/mount.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <sys/utsname.h>
#include <sys/vfs.h>

#define ALL (CLONE_NEWCGROUP | CLONE_NEWIPC | CLONE_NEWNS | CLONE_NEWPID | CLONE_NEWUTS)

static const char *link_of(const char *path) {
    char *target = calloc(1, 64);
    OK(readlink(path, target, 63));
    return target;
}

static int is_named(const char *name) {
    struct utsname names;
    OK(uname(&names));
    return !strcmp(names.nodename, name) && !strcmp(get("/proc/sys/kernel/hostname"), format("%s\n", name));
}

// Starts a process in new namespaces, with a name, a semaphore and a /proc of its own.
static pid_t start_container(void) {
    int ready[2];
    OK(pipe(ready));
    pid_t init = OK(syscall(SYS_clone, ALL | SIGCHLD, 0, 0, 0, 0));
    if (!init) {
        CHECK(is_named("outer"));
        OK(sethostname("inner", 5));
        FAILS(semget(1, 1, 0), ENOENT), FAILS(shmget(1, 1, 0), ENOENT);
        OK(semget(2, 1, IPC_CREAT | 0600));
        OK(mount("proc", "/proc", "proc", 0, NULL));
        OK(write(ready[1], "", 1));
        for (;;) pause();
    }
    close(ready[1]);
    EQ(read(ready[0], &(char){0}, 1), 1);
    CHECK(is_named("outer"));
    FAILS(semget(2, 1, 0), ENOENT);
    return init;
}

static void files_tell_namespaces_apart(void) {
    pid_t init = start_container();
    for (const char *const *kind = (const char *[]){"cgroup", "ipc", "mnt", "net", "pid", "uts", NULL}; *kind; kind++) {
        const char *own = format("/proc/self/ns/%s", *kind);
        struct stat file;
        struct statfs volume;
        int fd = OK(open(own, O_RDONLY));
        OK(fstat(fd, &file)), OK(fstatfs(fd, &volume));
        EQ(file.st_mode, S_IFREG | 0444), EQ(volume.f_type, NSFS_MAGIC);
        EQ(strcmp(link_of(own), format("%s:[%lu]", *kind, file.st_ino)), 0);
        EQ(strcmp(link_of(own), link_of(format("/proc/self/fd/%d", fd))), 0);
        EQ(strcmp(link_of(own), link_of(format("/proc/1/ns/%s", *kind))), 0);
        EQ(!strcmp(link_of(own), link_of(format("/proc/%d/ns/%s", init, *kind))), !strcmp(*kind, "net"));
        FAILS(read(fd, &file, 1), EINVAL);
    }
    CHECK(strstr(get(format("/proc/%d/status", init)), format("\nNSpid:\t%d\t1\n", init)));
    end(init);
}

static void check_inside(void) {
    CHECK(is_named("inner"));
    OK(semget(2, 1, 0));
    EQ(strcmp(getcwd(NULL, 0), "/"), 0);
    // This process has no number there, but its children do.
    FAILS(access("/proc/self/", F_OK), ENOENT);
    EQ(wait_status(CHILD(
        EQ(getppid(), 0);
        EQ(strcmp(link_of("/proc/thread-self"), format("%d/task/%d", getpid(), getpid())), 0);
        EQ(field("/proc/self/status", "Pid:"), getpid()); EQ(field("/proc/self/status", "PPid:"), 0);
        EQ(atoi(get("/proc/1/task/1/stat")), 1);
        int count = 0;
        DIR *proc = opendir("/proc");
        for (struct dirent *entry; (entry = readdir(proc));) count += atoi(entry->d_name) > 0;
        EQ(count, 2);
        EQ(strncmp(get("/sys/fs/cgroup/cgroup.procs"), "0\n", 2), 0);
        FAILS(syscall(SYS_pidfd_send_signal, OK(open("/proc/self", O_RDONLY)), 99, NULL, 0), EINVAL))), 0);
}

static void entering(void) {
    pid_t init = start_container();
    int process = OK(syscall(SYS_pidfd_open, init, 0)), own = OK(open("/proc/self/ns/pid", O_RDONLY));
    EQ(wait_status(CHILD(
        for (const char *const *kind = (const char *[]){"ipc", "uts", "pid", "mnt", NULL}; *kind; kind++)
            OK(setns(OK(open(format("/proc/%d/ns/%s", init, *kind), O_RDONLY)), 0));
        check_inside();
        // There is no way back up for one that was born there.
        EQ(wait_status(CHILD(FAILS(setns(own, 0), EINVAL))), 0);
        OK(setns(own, CLONE_NEWPID)))), 0);
    EQ(wait_status(CHILD(OK(setns(process, ALL)); check_inside())), 0);
    FAILS(setns(own, CLONE_NEWUTS), EINVAL), FAILS(setns(process, 0), EINVAL), FAILS(setns(0, 0), EINVAL), FAILS(setns(99, 0), EBADF);
    EQ(wait_status(CHILD(OK(setuid(1000)); FAILS(setns(own, 0), EPERM))), 0);
    end(init);
    FAILS(setns(process, CLONE_NEWUTS), ESRCH);
}

static void *leave_alone(void *unused) {
    int mounts = OK(open("/proc/self/ns/mnt", O_RDONLY));
    FAILS(setns(mounts, 0), EINVAL);
    OK(unshare(CLONE_FS)), OK(setns(mounts, 0));
    OK(unshare(CLONE_NEWUTS)), OK(sethostname("kept", 4));
    CHECK(strcmp(link_of("/proc/self/ns/uts"), link_of("/proc/thread-self/ns/uts")));
    OK(mount("/proc/thread-self/ns/uts", "/work/bound", NULL, MS_BIND, NULL));
    return NULL;
}

static void a_bind_keeps_a_threads_namespace(void) {
    pthread_t thread;
    close(OK(creat("bound", 0600)));
    EQ(pthread_create(&thread, NULL, leave_alone, NULL), 0), EQ(pthread_join(thread, NULL), 0);
    CHECK(is_named("outer"));
    OK(setns(OK(open("bound", O_RDONLY)), CLONE_NEWUTS));
    CHECK(is_named("kept"));
    CHECK(strstr(get("/proc/self/mountinfo"), format(" %s /work/bound ", link_of("/proc/self/ns/uts"))));
    OK(umount2("bound", MNT_DETACH));
}

static void leaving_undoes_changes_to_semaphores(void) {
    int set = OK(semget(1, 1, 0)), home = OK(open("/proc/self/ns/ipc", O_RDONLY));
    OK(semop(set, &(struct sembuf){0, 1, SEM_UNDO}, 1));
    OK(unshare(CLONE_NEWIPC)), OK(setns(home, 0));
    EQ(semctl(set, 0, GETVAL), 0);
    FAILS(syscall(SYS_clone, CLONE_NEWIPC | CLONE_SYSVSEM, 0, 0, 0, 0), EINVAL);
}

int main(void) {
    OK(mount(NULL, "/", NULL, MS_REC | MS_PRIVATE, NULL));
    OK(sethostname("outer", 5));
    OK(semget(1, 1, IPC_CREAT | 0600)), OK(shmget(1, 1, IPC_CREAT | 0600));
    RUN(files_tell_namespaces_apart);
    RUN(entering);
    RUN_APART(a_bind_keeps_a_threads_namespace);
    RUN_APART(leaving_undoes_changes_to_semaphores);
}
