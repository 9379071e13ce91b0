// How paths resolve, and what open makes of them.
#include "files.h"
#include <linux/openat2.h>

static void bad_paths(void) {
    put("file", "x");
    FAILS(open("", O_RDONLY), ENOENT);
    FAILS(open("missing/x", O_RDONLY | O_CREAT, 0644), ENOENT);
    FAILS(open("file/x", O_RDONLY), ENOTDIR);
    FAILS(open("file/", O_RDONLY), ENOTDIR);
    FAILS(open("file/.", O_RDONLY), ENOTDIR);
    FAILS(open("file/..", O_RDONLY), ENOTDIR);
    FAILS(open("new/", O_WRONLY | O_CREAT, 0644), EISDIR);
    FAILS(syscall(SYS_open, 8, O_RDONLY), EFAULT);
    char name[PATH_MAX + 1] = {0};
    memset(name, 'n', 255);
    put(name, "longest");
    name[255] = 'n';
    FAILS(open(name, O_RDONLY), ENAMETOOLONG);
    memset(name, '/', PATH_MAX);
    FAILS(open(name, O_RDONLY), ENAMETOOLONG);
    EQ(status("/../..").st_ino, status("/").st_ino);
}

static void open_flags(void) {
    FAILS(open("file", O_RDONLY | O_CREAT | O_EXCL, 0644), EEXIST);
    FAILS(open("file", O_RDONLY | O_DIRECTORY), ENOTDIR);
    FAILS(open(".", O_WRONLY), EISDIR);
    FAILS(open(".", O_RDONLY | O_CREAT, 0644), EISDIR);
    char byte;
    FAILS(read(OK(open(".", O_RDONLY)), &byte, 1), EISDIR);
    FAILS(read(OK(open("file", O_WRONLY)), &byte, 1), EBADF);
    FAILS(write(OK(open("file", O_RDONLY)), &byte, 1), EBADF);
    int fd = OK(open("file", O_RDWR | O_TRUNC | O_APPEND | O_CLOEXEC));
    EQ(fcntl(fd, F_GETFL) & (O_ACCMODE | O_TRUNC | O_APPEND | O_CLOEXEC), O_RDWR | O_APPEND);
    EQ(fcntl(fd, F_GETFD), FD_CLOEXEC);
    EQ(status("file").st_size, 0);
    umask(027);
    EQ(status_of(OK(open("masked", O_WRONLY | O_CREAT, 0777))).st_mode, S_IFREG | 0750);
    EQ(umask(022), 027);
}

static void symlinks(void) {
    OK(mkdir("a", 0755));
    OK(mkdir("a/b", 0755));
    put("a/inner", "inner");
    OK(symlink("a/b", "deep"));
    SAME(get("deep/../inner"), "inner");
    SAME(target("deep"), "a/b");
    EQ(status("deep").st_size, 3);
    CHECK(S_ISDIR(status("deep/").st_mode));
    char two[2];
    EQ(readlink("deep", two, 2), 2);
    FAILS(readlink("a", two, 2), EINVAL);
    FAILS(open("deep", O_RDONLY | O_NOFOLLOW), ELOOP);
    FAILS(open("deep", O_RDONLY | O_NOFOLLOW | O_DIRECTORY), ENOTDIR);
    FAILS(symlink("", "empty"), ENOENT);
    OK(symlink("loop", "loop"));
    FAILS(open("loop", O_RDONLY), ELOOP);
    FAILS(open("loop", O_WRONLY | O_CREAT, 0644), ELOOP);
    OK(symlink("a/made", "dangling"));
    FAILS(open("dangling", O_WRONLY | O_CREAT | O_EXCL, 0644), EEXIST);
    put("dangling", "through");
    SAME(get("a/made"), "through");
}

static void relative_to_descriptors(void) {
    int folder = OK(open("a", O_PATH)), file = OK(open("a/inner", O_PATH));
    OK(rename("a", "moved"));
    OK(openat(folder, "inner", O_RDONLY));
    OK(openat(999, "/", O_RDONLY));
    FAILS(openat(999, "inner", O_RDONLY), EBADF);
    FAILS(openat(file, "inner", O_RDONLY), ENOTDIR);
    char text[8];
    FAILS(read(file, text, 1), EBADF);
    FAILS(fchmod(file, 0600), EBADF);
    EQ(status_of(file).st_size, 5);
    struct stat found;
    FAILS(fstatat(file, "", &found, 0), ENOENT);
    OK(fstatat(file, "", &found, AT_EMPTY_PATH));
    EQ(readlinkat(OK(open("deep", O_PATH | O_NOFOLLOW)), "", text, sizeof text), 3);
}

static void working_folder(void) {
    char before[PATH_MAX], now[PATH_MAX];
    CHECK(getcwd(before, sizeof before));
    FAILS(syscall(SYS_getcwd, now, 1), ERANGE);
    FAILS(chdir("file"), ENOTDIR);
    OK(chdir("moved/b"));
    OK(rename("../b", "../c"));
    SAME(getcwd(now, sizeof now), PATH("%s/moved/c", strcmp(before, "/") ? before : ""));
    OK(rmdir("../c"));
    FAILS(syscall(SYS_getcwd, now, sizeof now), ENOENT);
    FAILS(open("new", O_WRONLY | O_CREAT, 0644), ENOENT);
    FAILS(mkdir("new", 0755), ENOENT);
    EQ(status(".").st_nlink, 0);
    SAME(get("../inner"), "inner");
}

static void deep_folders(void) {
    int depth = 0;
    for (; depth < 5000; depth++) CHECK(!mkdir("d", 0755) && !chdir("d"));
    char path[PATH_MAX];
    FAILS(syscall(SYS_getcwd, path, sizeof path), ENAMETOOLONG);
    int deepest = OK(open(".", O_PATH));
    while (depth--) CHECK(!chdir("..") && !rmdir("d"));
    OK(close(deepest));
}

// Linux asks for another try if anything on the machine is renamed or mounted while it follows a `..`.
static long open_limited(int folder, const char *path, uint64_t resolve) {
    long fd;
    do fd = syscall(SYS_openat2, folder, path, &(struct open_how){.resolve = resolve}, sizeof(struct open_how));
    while (fd == -1 && errno == EAGAIN);
    return fd;
}

static void limited_resolution(void) {
    int folder = OK(open("moved", O_PATH));
    OK(symlink("/inner", "moved/absolute"));
    OK(open_limited(folder, "./inner", RESOLVE_BENEATH));
    FAILS(open_limited(folder, "../file", RESOLVE_BENEATH), EXDEV);
    FAILS(open_limited(folder, "absolute", RESOLVE_BENEATH), EXDEV);
    OK(open_limited(folder, "../absolute", RESOLVE_IN_ROOT));
    FAILS(open_limited(folder, "absolute", RESOLVE_NO_SYMLINKS), ELOOP);
    FAILS(open_limited(AT_FDCWD, "/proc/self/cwd", RESOLVE_NO_MAGICLINKS), ELOOP);
    FAILS(open_limited(AT_FDCWD, "/proc/self", RESOLVE_NO_XDEV), EXDEV);
    FAILS(open_limited(folder, "inner", 1 << 20), EINVAL);
}

int main(void) {
    RUN(bad_paths);
    RUN(open_flags);
    RUN(symlinks);
    RUN(relative_to_descriptors);
    RUN_APART(working_folder);
    RUN(deep_folders);
    RUN(limited_resolution);
}
