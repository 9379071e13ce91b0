// Mounting, binding, remounting and unmounting, and what each flag of a mount forbids.
#include "mounts.h"
#include <linux/magic.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/inotify.h>
#include <sys/ioctl.h>
#include <sys/sysmacros.h>
#include <sys/xattr.h>

static void a_mount_covers_its_folder(void) {
    FOLDERS("a");
    put("a/under", "");
    OK(TMPFS("a", 0, NULL));
    SAME(listing("a"), ". .. ");
    CHECK(status("a").st_dev != status(".").st_dev);
    EQ(status("a/..").st_ino, status(".").st_ino);
    EQ(status("a").st_mode, S_IFDIR | 01777);
    put("a/first", "");
    OK(TMPFS("a", 0, NULL));
    SAME(listing("a"), ". .. ");
    OK(umount("a"));
    FAILS(rename("a/first", "first"), EXDEV);
    FAILS(rmdir("a"), EBUSY);
    FAILS(rename("a", "b"), EBUSY);
    OK(umount("a"));
    SAME(listing("a"), ". .. under ");
    FAILS(umount("a"), EINVAL);
    FAILS(TMPFS("a/under", 0, NULL), ENOTDIR);
    FAILS(TMPFS("absent", 0, NULL), ENOENT);
    FAILS(mount("x", "a", "nosuchfs", 0, NULL), ENODEV);
    FAILS(mount("x", "a", NULL, 0, NULL), EINVAL);
    FAILS(MARK("a", MS_PRIVATE), EINVAL);
    FAILS(umount2("a", 0x100), EINVAL);
    OK(seteuid(1000));
    FAILS(TMPFS("a", 0, NULL), EPERM);
}

static void a_bind_has_its_own_path(void) {
    FOLDERS("a", "a/inner", "b", "c", "d e");
    put("a/file", "one");
    put("spot", "");
    OK(TMPFS("a/inner", 0, NULL));
    put("a/inner/deep", "");
    OK(BIND("a", "b", 0));
    OK(BIND("a", "c", MS_REC));
    CHECK(!exists("b/inner/deep") && exists("c/inner/deep"));
    FAILS(link("a/file", "b/link"), EXDEV);
    int fd = OK(open("b/file", O_RDONLY));
    OK(rename("a/file", "a/moved"));
    SAME(target(PATH("/proc/self/fd/%d", fd)), "/work/a_bind_has_its_own_path/b/moved");

    // As runc does it: onto a descriptor, and only onto one of a file's names.
    OK(link("spot", "twin"));
    OK(BIND("a/moved", PATH("/proc/self/fd/%d", OK(open("spot", O_PATH))), 0));
    SAME(get("spot"), "one");
    SAME(get("twin"), "");
    FAILS(unlink("spot"), EBUSY);
    OK(unlink("a/moved"));
    SAME(get("spot"), "one");
    CHECK(strstr(get("/proc/self/mountinfo"), "/a/moved//deleted "));
    FAILS(BIND("a", "twin", 0), ENOTDIR);
    OK(BIND("a", "d e", 0));
    CHECK(strstr(get("/proc/self/mounts"), "/d\\040e "));
    struct statx outer, inner;
    OK(statx(AT_FDCWD, "a", 0, STATX_MNT_ID, &outer));
    OK(statx(AT_FDCWD, "b", 0, STATX_MNT_ID, &inner));
    CHECK(outer.stx_mnt_id != inner.stx_mnt_id && outer.stx_ino == inner.stx_ino);
    EQ((inner.stx_attributes & ~outer.stx_attributes), STATX_ATTR_MOUNT_ROOT);
}

static void a_mount_in_use_only_detaches(void) {
    FOLDERS("a", "b");
    OK(TMPFS("a", 0, NULL));
    FOLDERS("a/inner");
    put("a/file", "kept");
    int folder = OK(open("a", O_PATH));
    FAILS(umount("a"), EBUSY);
    OK(TMPFS("a/inner", 0, NULL));
    put("a/inner/deep", "");
    FAILS(mount("a", "a/inner", NULL, MS_MOVE, NULL), ELOOP);
    OK(mount("a", "b", NULL, MS_MOVE, NULL));
    CHECK(exists("b/inner/deep") && !exists("a/file"));
    OK(umount2("b", MNT_DETACH));
    CHECK(!exists("b/file"));
    OK(fchdir(folder));
    SAME(get("file"), "kept");
    SAME(listing("inner"), ". .. ");
    FAILS(TMPFS("inner", 0, NULL), EINVAL);
}

static void read_only_refuses_every_change(void) {
    FOLDERS("a", "b");
    OK(TMPFS("a", 0, NULL));
    FOLDERS("a/folder");
    put("a/file", "one");
    OK(mknod("a/null", S_IFCHR | 0666, makedev(1, 3)));
    OK(BIND("a", "b", MS_RDONLY));
    int writer = OK(open("b/file", O_WRONLY));
    FAILS(MARK("b", MS_REMOUNT | MS_BIND | MS_RDONLY), EBUSY);
    FAILS(MARK("a", MS_REMOUNT | MS_RDONLY), EBUSY);
    OK(close(writer));
    OK(MARK("b", MS_REMOUNT | MS_BIND | MS_RDONLY));
    FAILS(open("b/file", O_WRONLY), EROFS);
    FAILS(open("b/file", O_RDONLY | O_TRUNC), EROFS);
    FAILS(open("b/new", O_CREAT | O_RDONLY, 0644), EROFS);
    FAILS(open("b", O_TMPFILE | O_RDWR, 0644), EROFS);
    FAILS(mkdir("b/folder", 0755), EEXIST);
    FAILS(mkdir("b/new", 0755), EROFS);
    FAILS(symlink("x", "b/new"), EROFS);
    FAILS(link("b/file", "b/new"), EROFS);
    FAILS(rename("b/file", "b/new"), EROFS);
    FAILS(unlink("b/absent"), EROFS);
    FAILS(rmdir("b/folder"), EROFS);
    FAILS(truncate("b/file", 0), EROFS);
    FAILS(chmod("b/file", 0600), EROFS);
    FAILS(fchown(OK(open("b/file", O_RDONLY)), 1, 1), EROFS);
    FAILS(utimensat(AT_FDCWD, "b/file", NULL, 0), EROFS);
    FAILS(setxattr("b/file", "trusted.x", "", 0, 0), EROFS);
    FAILS(access("b/file", W_OK), EROFS);
    put("b/null", "a device is not changed by writes");
    put("a/file", "two");
    SAME(get("b/file"), "two");
    struct statfs volume;
    OK(statfs("b", &volume));
    CHECK(volume.f_flags & ST_RDONLY);

    // Without MS_BIND it is the volume that changes, under every mount.
    OK(MARK("b", MS_REMOUNT | MS_BIND));
    OK(MARK("a", MS_REMOUNT | MS_RDONLY));
    FAILS(mkdir("b/new", 0755), EROFS);
    CHECK(strstr(mount_line("b"), "rw,relatime - tmpfs tmp ro"));
    OK(MARK("a", MS_REMOUNT));
    OK(mkdir("b/new", 0755));

    OK(BIND("/proc/self/comm", "a/file", 0));
    OK(MARK("a/file", MS_REMOUNT | MS_BIND | MS_RDONLY));
    FAILS(open("a/file", O_WRONLY), EROFS);
}

static int user_of(const char *program) {
    return WEXITSTATUS(wait_status(CHILD(OK(setuid(7)); execl(program, "user", NULL); _exit(100 + errno))));
}

static void flags_forbid_what_they_name(void) {
    FOLDERS("a");
    OK(TMPFS("a", 0, NULL));
    int from = OK(open("/proc/self/exe", O_RDONLY)), to = OK(open("a/program", O_WRONLY | O_CREAT, 04755));
    char chunk[65536];
    for (ssize_t got; (got = OK(read(from, chunk, sizeof chunk)));) EQ(write(to, chunk, got), got);
    OK(close(to));
    OK(mknod("a/null", S_IFCHR | 0666, makedev(1, 3)));
    OK(symlink("null", "a/link"));
    EQ(user_of("a/program"), 0);
    OK(MARK("a", MS_REMOUNT | MS_BIND | MS_NOSUID));
    EQ(user_of("a/program"), 7);
    OK(MARK("a", MS_REMOUNT | MS_BIND | MS_NOEXEC | MS_NODEV | MS_NOSYMFOLLOW));
    EQ(user_of("a/program"), 100 + EACCES);
    FAILS(access("a/program", X_OK), EACCES);
    int fd = OK(open("a/program", O_RDONLY));
    FAILS(mmap(NULL, 4096, PROT_EXEC, MAP_PRIVATE, fd, 0), EPERM);
    FAILS(mprotect(OK(mmap(NULL, 4096, PROT_READ, MAP_PRIVATE, fd, 0)), 4096, PROT_EXEC), EACCES);
    FAILS(open("a/null", O_RDONLY), EACCES);
    FAILS(open("a/link", O_RDONLY), ELOOP);
    CHECK(strstr(mount_line("a"), "rw,nodev,noexec,relatime,nosymfollow - "));
}

// Whether a read renews an access time that is this far from the last write.
static int renews(unsigned long flags, long offset_s) {
    OK(TMPFS("a", flags, NULL));
    put("a/file", "x");
    struct timespec times[] = {{time(NULL) + offset_s, 0}, {0, UTIME_OMIT}};
    OK(utimensat(AT_FDCWD, "a/file", times, 0));
    get("a/file");
    return status("a/file").st_atime != times[0].tv_sec;
}

static void access_times_follow_the_mount(void) {
    FOLDERS("a");
    CHECK(renews(0, -100) && !renews(0, 100) && renews(MS_STRICTATIME, 100) && !renews(MS_NOATIME, -100));
}

static void tmpfs_keeps_to_its_caps(void) {
    FOLDERS("a");
    OK(TMPFS("a", 0, "size=0x10k,nr_inodes=3,mode=710,uid=3,gid=0x4"));
    struct stat root = status("a");
    CHECK(root.st_mode == (S_IFDIR | 0710) && root.st_uid == 3 && root.st_gid == 4);
    int fd = OK(open("a/one", O_WRONLY | O_CREAT, 0644));
    char page[4096] = {0};
    for (int i = 0; i < 4; i++) EQ(write(fd, page, sizeof page), sizeof page);
    FAILS(write(fd, page, 1), ENOSPC);
    OK(mkdir("a/two", 0755));
    FAILS(mkdir("a/three", 0755), ENOSPC);
    FAILS(mount(NULL, "a", NULL, MS_REMOUNT, "size=8k"), EINVAL);
    FAILS(mount(NULL, "a", NULL, MS_REMOUNT, "size=1m,nonsense"), EINVAL);
    OK(mount(NULL, "a", NULL, MS_REMOUNT, "size=32k"));
    EQ(write(fd, page, 1), 1);
    struct statfs volume;
    OK(statfs("a", &volume));
    CHECK(volume.f_type == TMPFS_MAGIC && volume.f_blocks == 8 && volume.f_bfree == 3 && volume.f_ffree == 0);
    CHECK(strstr(mount_line("a"), "rw,size=32k,nr_inodes=3,mode=710,uid=3,gid=4"));
}

static void each_devpts_has_its_own_terminals(void) {
    FOLDERS("pts", "other");
    OK(mount("devpts", "pts", "devpts", 0, "newinstance,ptmxmode=0666,mode=0620,gid=5"));
    OK(mount("devpts", "other", "devpts", 0, "max=1"));
    SAME(mount_line("pts"), "rw,relatime - devpts devpts rw,gid=5,mode=620,ptmxmode=666");
    OK(mknod("ptmx", S_IFCHR | 0666, makedev(5, 2)));
    int first = OK(open("pts/ptmx", O_RDWR | O_NOCTTY)), second = OK(open("ptmx", O_RDWR | O_NOCTTY));
    OK(open("other/ptmx", O_RDWR | O_NOCTTY));
    FAILS(open("other/ptmx", O_RDWR | O_NOCTTY), ENOSPC);
    SAME(listing("pts"), ". .. 0 1 ptmx ");
    SAME(listing("other"), ". .. 0 ptmx ");
    CHECK(status("pts/1").st_mode == (S_IFCHR | 0620) && status("pts/1").st_gid == 5);
    OK(unlockpt(second));
    int slave = OK(ioctl(second, TIOCGPTPEER, O_RDWR | O_NOCTTY));
    SAME(target(PATH("/proc/self/fd/%d", slave)), "/work/each_devpts_has_its_own_terminals/pts/1");
    OK(fchown(slave, 9, -1));
    EQ(status("pts/1").st_uid, 9);
    char text[8];
    EQ(write(slave, "hi", 2), 2);
    EQ(read(second, text, sizeof text), 2);
    FAILS(unlink("pts/0"), EPERM);
    OK(close(first));
    SAME(listing("pts"), ". .. 1 ptmx ");
}

static void the_table_can_be_polled(void) {
    FOLDERS("a");
    struct pollfd table = {OK(open("/proc/self/mountinfo", O_RDONLY)), POLLPRI, 0};
    int epoll = OK(epoll_create1(0));
    struct epoll_event event = {.events = EPOLLPRI};
    OK(epoll_ctl(epoll, EPOLL_CTL_ADD, OK(open("/proc/mounts", O_RDONLY)), &event));
    OK(epoll_ctl(epoll, EPOLL_CTL_ADD, OK(open("/dev/random", O_RDONLY)), &event));
    EQ(poll(&table, 1, 0), 0);
    pid_t child = CHILD(sleep_ms(10); OK(TMPFS("a", 0, NULL)));
    EQ(epoll_wait(epoll, &event, 1, -1), 1);
    EQ(event.events, EPOLLPRI | EPOLLERR);
    EQ(wait_status(child), 0);
    EQ(poll(&table, 1, 0), 1);
    EQ(poll(&table, 1, 0), 0);
}

static void a_namespace_keeps_its_mounts(void) {
    FOLDERS("a", "b");
    OK(TMPFS("a", 0, NULL));
    int ready[2], done[2];
    OK(pipe(ready));
    OK(pipe(done));
    char byte;
    pid_t child = CHILD(OK(unshare(CLONE_NEWNS)); OK(umount("a")); OK(TMPFS("b", 0, NULL)); put("b/file", "");
                        EQ(write(ready[1], "", 1), 1); EQ(read(done[0], &byte, 1), 1); SAME(mount_line("b"), ""));
    EQ(read(ready[0], &byte, 1), 1);
    CHECK(*mount_line("a") && !exists("b/file") && exists(PATH("/proc/%d/cwd/b/file", child)));
    FAILS(BIND(PATH("/proc/%d/cwd/b", child), "a", 0), EINVAL);
    // A mount in another namespace does not protect its folder.
    OK(rmdir("b"));
    EQ(write(done[1], "", 1), 1);
    EQ(wait_status(child), 0);
}

static void pivot_root_as_runc_does(void) {
    FOLDERS("new", "new/proc", "new/old");
    put("new/mark", "");
    FAILS(syscall(SYS_pivot_root, "new", "new/old"), EBUSY);
    OK(BIND("new", "new", MS_REC));
    OK(MARK("new", MS_SHARED));
    FAILS(syscall(SYS_pivot_root, "new", "new/old"), EINVAL);
    OK(MARK("new", MS_PRIVATE));
    FAILS(syscall(SYS_pivot_root, "new", "/proc"), EINVAL);
    OK(mount("proc", "new/proc", "proc", MS_NOSUID | MS_NODEV | MS_NOEXEC, NULL));
    int old = OK(open("/", O_DIRECTORY));
    OK(chdir("new"));
    OK(syscall(SYS_pivot_root, ".", "."));
    OK(fchdir(old));
    OK(MARK(".", MS_SLAVE | MS_REC));
    OK(umount2(".", MNT_DETACH));
    OK(chdir("/"));
    SAME(listing("/.."), ". .. mark old proc ");
    SAME(strchr(get("/proc/mounts"), '\n'), "\nproc /proc proc rw,nosuid,nodev,noexec,relatime 0 0\n");
    EQ(status("/proc").st_ino, 1);
}

// The kubelet learns of its pods' control groups so.
static void a_generated_folder_can_be_watched(void) {
    FOLDERS("/sys/fs/cgroup/outer");
    int queue = OK(inotify_init1(IN_NONBLOCK)), watch = OK(inotify_add_watch(queue, "/sys/fs/cgroup/outer", IN_CREATE));
    EQ(inotify_add_watch(queue, "/sys/fs/cgroup/outer", IN_CREATE | IN_DELETE), watch);
    FOLDERS("/sys/fs/cgroup/outer/inner");
    OK(rmdir("/sys/fs/cgroup/outer/inner"));
    struct { uint32_t watch, mask, cookie, length; char name[16]; } events[3];
    EQ(read(queue, events, sizeof events), 2 * sizeof *events);
    CHECK(events[0].mask == (IN_CREATE | IN_ISDIR) && events[1].mask == (IN_DELETE | IN_ISDIR));
    SAME(events[1].name, "inner");
}

static void the_kernels_log_keeps_what_is_written(void) {
    int log = OK(open("/dev/kmsg", O_RDWR | O_NONBLOCK));
    char record[1024] = {0};
    OK(lseek(log, 0, SEEK_END));
    EQ(write(log, "<7>a\tb\n", 7), 7);
    do OK(read(log, record, sizeof record - 1));
    while (strncmp(record, "15,", 3));
    CHECK(strstr(record, ";a\\x09b\n"));
}

int main(int, char **arguments) {
    if (!strcmp(arguments[0], "user")) return geteuid();
    RUN_ALONE(a_mount_covers_its_folder);
    RUN_ALONE(a_bind_has_its_own_path);
    RUN_ALONE(a_mount_in_use_only_detaches);
    RUN_ALONE(read_only_refuses_every_change);
    RUN_ALONE(flags_forbid_what_they_name);
    RUN_ALONE(access_times_follow_the_mount);
    RUN_ALONE(tmpfs_keeps_to_its_caps);
    RUN_ALONE(each_devpts_has_its_own_terminals);
    RUN_ALONE(the_table_can_be_polled);
    RUN_ALONE(a_namespace_keeps_its_mounts);
    RUN_ALONE(pivot_root_as_runc_does);
    RUN_ALONE(a_generated_folder_can_be_watched);
    RUN_ALONE(the_kernels_log_keeps_what_is_written);
}
