// Modes, owners, times and extended attributes, and the checks that rest on them.
#include "files.h"
#include <grp.h>
#include <sys/statvfs.h>
#include <sys/time.h>
#include <sys/xattr.h>
#include <utime.h>

static long long ns(struct timespec time) { return time.tv_sec * SECOND + time.tv_nsec; }

static void times(void) {
    put("file", "x");
    CHECK(llabs(ns(status("file").st_mtim) - now_ns(CLOCK_REALTIME)) < 30 * SECOND);
    OK(utimensat(AT_FDCWD, "file", (struct timespec[]){{100, 1}, {-200, 2}}, 0));
    EQ(ns(status("file").st_atim), 100 * SECOND + 1);
    EQ(ns(status("file").st_mtim), -200 * SECOND + 2);
    int fd = OK(open("file", O_WRONLY));
    OK(futimens(fd, (struct timespec[]){{0, UTIME_OMIT}, {0, UTIME_NOW}}));
    EQ(ns(status("file").st_atim), 100 * SECOND + 1);
    CHECK(status("file").st_mtime > 1000000);
    FAILS(futimens(fd, (struct timespec[]){{0, SECOND}, {0, 0}}), EINVAL);
    OK(syscall(SYS_utimes, "file", (struct timeval[]){{1, 2}, {3, 4}}));
    EQ(ns(status("file").st_mtim), 3 * SECOND + 4000);
    OK(syscall(SYS_utime, ".", &(struct utimbuf){5, 6}));
    EQ(status(".").st_mtime, 6);
    EQ(write(fd, "y", 1), 1);
    CHECK(status("file").st_mtime > 1000000);
    EQ(status(".").st_mtime, 6);
    OK(symlink("file", "link"));
    CHECK(status(".").st_mtime > 1000000);
    OK(utimensat(AT_FDCWD, "link", (struct timespec[]){{7, 0}, {8, 0}}, AT_SYMLINK_NOFOLLOW));
    CHECK(status("link").st_mtime == 8 && status("file").st_mtime != 8);
}

static void descriptions(void) {
    struct statx wide;
    OK(statx(AT_FDCWD, "link", 0, STATX_BASIC_STATS, &wide));
    EQ(wide.stx_mask & STATX_BASIC_STATS, STATX_BASIC_STATS);
    CHECK(wide.stx_ino == status("file").st_ino && wide.stx_size == 1 && wide.stx_mode == (S_IFREG | 0644));
    int ends[2];
    OK(pipe(ends));
    OK(statx(ends[0], "", AT_EMPTY_PATH, STATX_TYPE, &wide));
    CHECK(S_ISFIFO(wide.stx_mode));
    struct statvfs disk;
    OK(fstatvfs(ends[0], &disk));
    OK(statvfs(".", &disk));
    CHECK(disk.f_bavail > 0 && disk.f_bavail <= disk.f_blocks && disk.f_namemax == 255);
}

static void extended_attributes(void) {
    char value[16];
    FAILS(getxattr("file", "user.a", value, sizeof value), ENODATA);
    FAILS(setxattr("file", "user.a", "one", 3, XATTR_REPLACE), ENODATA);
    OK(setxattr("link", "user.a", "one", 3, XATTR_CREATE));
    FAILS(setxattr("file", "user.a", "two", 3, XATTR_CREATE), EEXIST);
    FAILS(lsetxattr("link", "user.a", "one", 3, 0), EPERM);
    FAILS(setxattr("file", "odd.a", "one", 3, 0), EOPNOTSUPP);
    EQ(getxattr("file", "user.a", NULL, 0), 3);
    FAILS(getxattr("file", "user.a", value, 2), ERANGE);
    EQ(fgetxattr(OK(open("file", O_RDONLY)), "user.a", value, sizeof value), 3);
    CHECK(!memcmp(value, "one", 3));
    EQ(listxattr("file", value, sizeof value), 7);
    SAME(value, "user.a");
    OK(removexattr("file", "user.a"));
    FAILS(removexattr("file", "user.a"), ENODATA);
}

static void permissions(void) {
    OK(mkdir("home", 0755));
    if (geteuid() == 0) {
        put("home/roots", "x");
        OK(chmod("home/roots", 0));
        OK(access("home/roots", R_OK | W_OK));
        FAILS(access("home/roots", X_OK), EACCES);
        OK(mkdir("home/sticky", 0));
        OK(chmod("home/sticky", 01777));
        put("home/sticky/roots", "x");
        OK(chown("home", 1234, 1234));
        OK(chdir("home"));
        CHECK(!setgroups(0, NULL) && !setgid(1234) && !setuid(1234));
        FAILS(unlink("sticky/roots"), EPERM);
        FAILS(chmod("roots", 0644), EPERM);
        FAILS(utimensat(AT_FDCWD, "roots", NULL, 0), EACCES);
        OK(unlink("roots"));
    }
    int fd = OK(open("mine", O_RDWR | O_CREAT, 0400));
    CHECK(status_of(fd).st_uid == geteuid() && status_of(fd).st_gid == getegid());
    EQ(write(fd, "x", 1), 1);
    FAILS(open("mine", O_WRONLY), EACCES);
    FAILS(open("mine", O_RDONLY | O_TRUNC), EACCES);
    FAILS(truncate("mine", 0), EACCES);
    FAILS(access("mine", W_OK), EACCES);
    FAILS(chown("mine", 0, -1), EPERM);
    OK(fchmod(fd, 04755));
    OK(fchown(fd, -1, getegid()));
    EQ(status_of(fd).st_mode & 07777, 0755);
    OK(mkdir("closed", 0700));
    put("closed/file", "x");
    OK(chmod("closed", 0500));
    FAILS(mkdir("closed/new", 0700), EACCES);
    FAILS(mkdir("closed/file", 0700), EEXIST);
    FAILS(unlink("closed/file"), EACCES);
    FAILS(rename("mine", "closed/mine"), EACCES);
    OK(chmod("closed", 0600));
    FAILS(open("closed/file", O_RDONLY), EACCES);
    FAILS(chdir("closed"), EACCES);
    OK(chmod("closed", 0700));
    FAILS(chroot("closed"), EPERM);
    FAILS(mknod("device", S_IFCHR | 0600, 0x103), EPERM);
}

static void what_others_own(void) {
    if (geteuid() != 0) return;
    CHECK(!mkdir("others", 0755) && !chdir("others") && !mkdir("sticky", 0) && !mkdir("closed", 0700));
    put("set-user", "x"), put("set-group", "x");
    CHECK(!chmod("sticky", 01777) && !chmod("set-user", 04755) && !chmod("set-group", 02666) && !mkfifo("fifo", 0600));
    CHECK(!setgroups(0, NULL) && !setgid(1234) && !setuid(1234));
    FAILS(chown("set-user", -1, -1), EPERM);
    EQ(status("set-user").st_mode & 07777, 04755);
    put("set-group", "y");
    EQ(status("set-group").st_mode & 07777, 0666);
    FAILS(setxattr("sticky", "user.key", "v", 1, 0), EPERM);
    FAILS(rmdir("closed/."), EACCES);
    FAILS(rename("missing", "closed/name"), EACCES);
    FAILS(truncate("fifo", 0), EINVAL);
}

int main(void) {
    umask(022);
    RUN(times);
    RUN(descriptions);
    RUN(extended_attributes);
    RUN_APART(permissions);
    RUN_APART(what_others_own);
}
