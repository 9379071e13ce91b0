// Making, listing, linking, renaming and removing names.
#include "files.h"
#include <sys/socket.h>
#include <sys/un.h>

static void folders(void) {
    OK(mkdir("a/", 0755));
    FAILS(mkdir("a", 0755), EEXIST);
    FAILS(mkdir("a/.", 0755), EEXIST);
    FAILS(mkdir("/", 0755), EEXIST);
    put("a/file", "x");
    FAILS(rmdir("a"), ENOTEMPTY);
    FAILS(rmdir("a/."), EINVAL);
    FAILS(rmdir("a/.."), ENOTEMPTY);
    FAILS(rmdir("a/file"), ENOTDIR);
    FAILS(unlink("a"), EISDIR);
    FAILS(unlink("a/file/"), ENOTDIR);
    FAILS(unlinkat(AT_FDCWD, "a/file", 1), EINVAL);
    OK(unlink("a/file"));
    FAILS(unlink("a/file"), ENOENT);
    OK(rmdir("a/"));
}

static void hard_links(void) {
    put("one", "shared");
    OK(link("one", "two"));
    EQ(status("one").st_nlink, 2);
    EQ(status("one").st_ino, status("two").st_ino);
    FAILS(link("one", "two"), EEXIST);
    FAILS(link(".", "three"), EPERM);
    FAILS(link("one", "three/"), ENOENT);
    OK(rename("one", "two"));
    SAME(get("one"), "shared");
    OK(symlink("one", "soft"));
    OK(link("soft", "same"));
    CHECK(S_ISLNK(status("same").st_mode));
    OK(linkat(AT_FDCWD, "soft", AT_FDCWD, "followed", AT_SYMLINK_FOLLOW));
    EQ(status("followed").st_nlink, 3);
    OK(unlink("followed"));
    int fd = OK(open("one", O_RDONLY));
    SAME(strrchr(target(PATH("/proc/self/fd/%d", fd)), '/'), "/one");
}

static void nameless_files(void) {
    put("doomed", "still here");
    int fd = OK(open("doomed", O_RDONLY));
    OK(unlink("doomed"));
    EQ(status_of(fd).st_nlink, 0);
    SAME(get(PATH("/proc/self/fd/%d", fd)), "still here");
    CHECK(strstr(target(PATH("/proc/self/fd/%d", fd)), "/doomed (deleted)"));
    FAILS(linkat(AT_FDCWD, PATH("/proc/self/fd/%d", fd), AT_FDCWD, "back", AT_SYMLINK_FOLLOW), ENOENT);
    FAILS(open(".", O_TMPFILE | O_RDONLY, 0600), EINVAL);
    fd = OK(open(".", O_TMPFILE | O_WRONLY, 0600));
    EQ(write(fd, "named later", 11), 11);
    OK(linkat(AT_FDCWD, PATH("/proc/self/fd/%d", fd), AT_FDCWD, "named", AT_SYMLINK_FOLLOW));
    SAME(get("named"), "named later");
    fd = OK(open(".", O_TMPFILE | O_WRONLY | O_EXCL, 0600));
    FAILS(linkat(AT_FDCWD, PATH("/proc/self/fd/%d", fd), AT_FDCWD, "never", AT_SYMLINK_FOLLOW), ENOENT);
}

static void renames(void) {
    put("old", "old");
    put("new", "new");
    OK(mkdir("empty", 0755));
    OK(mkdir("full", 0755));
    OK(mkdir("full/inner", 0755));
    FAILS(rename("old", "empty"), EISDIR);
    FAILS(rename("empty", "old"), ENOTDIR);
    FAILS(rename("old", "other/"), ENOTDIR);
    FAILS(rename("empty", "full"), ENOTEMPTY);
    FAILS(rename("full/inner", "full"), ENOTEMPTY);
    FAILS(rename("full", "full/inner/deeper"), EINVAL);
    FAILS(rename("full/.", "other"), EBUSY);
    FAILS(rename("missing", "other"), ENOENT);
    FAILS(rename("old", "/dev/shm/other"), EXDEV);
    FAILS(renameat2(AT_FDCWD, "old", AT_FDCWD, "new", RENAME_NOREPLACE), EEXIST);
    FAILS(renameat2(AT_FDCWD, "old", AT_FDCWD, "missing", RENAME_EXCHANGE), ENOENT);
    FAILS(renameat2(AT_FDCWD, "old", AT_FDCWD, "new", RENAME_EXCHANGE | RENAME_NOREPLACE), EINVAL);
    OK(renameat2(AT_FDCWD, "old", AT_FDCWD, "full/inner", RENAME_EXCHANGE));
    SAME(get("full/inner"), "old");
    EQ(status("old/..").st_ino, status(".").st_ino);
    int replaced = OK(open("new", O_RDONLY));
    OK(rename("full/inner", "new"));
    SAME(get("new"), "old");
    EQ(status_of(replaced).st_nlink, 0);
    EQ(status("new").st_nlink, 1);
    OK(rename("full/", "empty/"));
    FAILS(access("full", F_OK), ENOENT);
}

static void listings(void) {
    OK(mkdir("many", 0755));
    SAME(listing("many"), ". .. ");
    for (int i = 0; i < 3000; i++) put(PATH("many/entry-%d", i), "");
    DIR *folder = opendir("many");
    char small[8];
    FAILS(getdents64(dirfd(folder), small, sizeof small), EINVAL);
    FAILS(getdents64(OK(open("new", O_RDONLY)), small, sizeof small), ENOTDIR);
    for (int i = 0; i < 2000; i++) CHECK(readdir(folder));
    long position = telldir(folder);
    ino_t next = readdir(folder)->d_ino;
    seekdir(folder, position);
    EQ(readdir(folder)->d_ino, next);
    put("many/late", "");
    rewinddir(folder);
    int removed = 0;
    for (struct dirent *entry; (entry = readdir(folder));) {
        EQ(entry->d_ino, status(PATH("many/%s", entry->d_name)).st_ino);
        if (entry->d_type == DT_REG) removed += 1 + OK(unlinkat(dirfd(folder), entry->d_name, 0));
    }
    EQ(removed, 3001);
    OK(rmdir("many"));
}

static void fifos(void) {
    OK(mkfifo("fifo", 0600));
    FAILS(open("fifo", O_WRONLY | O_NONBLOCK), ENXIO);
    pid_t writer = CHILD(put("fifo", "through"));
    SAME(get("fifo"), "through");
    EQ(wait_status(writer), 0);
    int fd = OK(open("fifo", O_RDWR));
    EQ(status_of(fd).st_ino, status("fifo").st_ino);
    EQ(status_of(fd).st_mode, S_IFIFO | 0600);
    FAILS(fsync(fd), EINVAL);
    FAILS(mknod("odd", S_IFDIR | 0600, 0), EPERM);
    OK(mknod("plain", 0600, 0));
    EQ(status("plain").st_mode, S_IFREG | 0600);
}

static void socket_nodes(void) {
    struct sockaddr_un address = {AF_UNIX, "socket"};
    int server = OK(socket(AF_UNIX, SOCK_STREAM, 0)), client = OK(socket(AF_UNIX, SOCK_STREAM, 0));
    FAILS(connect(client, (void *)&address, sizeof address), ENOENT);
    OK(bind(server, (void *)&address, sizeof address));
    OK(listen(server, 1));
    EQ(status("socket").st_mode, S_IFSOCK | 0755);
    FAILS(open("socket", O_RDONLY), ENXIO);
    FAILS(bind(client, (void *)&address, sizeof address), EADDRINUSE);
    OK(rename("socket", "new"));
    strcpy(address.sun_path, "named");
    FAILS(connect(client, (void *)&address, sizeof address), ECONNREFUSED);
    strcpy(address.sun_path, "new");
    OK(connect(client, (void *)&address, sizeof address));
}

int main(void) {
    umask(022);
    RUN(folders);
    RUN(hard_links);
    RUN(nameless_files);
    RUN(renames);
    RUN(listings);
    RUN(fifos);
    RUN(socket_nodes);
}
