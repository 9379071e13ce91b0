// overlayfs: what shows through the layers, and what a change leaves in the upper one.
#include "mounts.h"
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/inotify.h>
#include <sys/sysmacros.h>
#include <sys/xattr.h>

#define OVERLAY(path, options) mount("overlay", path, "overlay", 0, options)
#define LAYERS "lowerdir=top:bottom,upperdir=upper,workdir=work,index=off"

static int is_whiteout(const char *path) { return S_ISCHR(status(path).st_mode) && status(path).st_rdev == 0; }

static void make_layers(void) {
    FOLDERS("bottom", "top", "upper", "work", "all", "bottom/both", "top/both", "bottom/opaque", "top/opaque", "bottom/low");
    put("bottom/both/a", "bottom");
    put("bottom/both/b", "bottom");
    put("top/both/b", "top");
    put("bottom/low/file", "low");
    put("bottom/opaque/hidden", "");
    put("bottom/gone", "");
    OK(mknod("top/gone", S_IFCHR, makedev(0, 0)));
    OK(setxattr("top/opaque", "trusted.overlay.opaque", "y", 1, 0));
    OK(OVERLAY("all", LAYERS));
}

static void layers_show_through(void) {
    make_layers();
    SAME(listing("all"), ". .. both low opaque ");
    SAME(listing("all/opaque"), ". .. ");
    SAME(get("all/both/a"), "bottom");
    SAME(get("all/both/b"), "top");
    EQ(listxattr("all/opaque", (char[64]){0}, 64), 0);
    FAILS(mknod("all/x", S_IFCHR, 0), EPERM);
    CHECK(status("all/both/a").st_dev == status("all").st_dev && status("all").st_dev != status("top").st_dev);
    struct statfs volume;
    OK(statfs("all/both/a", &volume));
    EQ(volume.f_type, OVERLAYFS_SUPER_MAGIC);
    CHECK(strstr(mount_line("all"), " - overlay overlay rw,lowerdir=top:bottom,upperdir=upper,workdir=work"));
    SAME(listing("upper"), ". .. ");
}

static void a_change_copies_a_file_up(void) {
    make_layers();
    OK(chown("bottom/low/file", 3, 4));
    OK(setxattr("bottom/low/file", "trusted.kept", "1", 1, 0));
    struct stat before = status("all/low/file"), folder = status("all/low");
    int reader = OK(open("all/low/file", O_RDONLY)), events = OK(inotify_init1(IN_NONBLOCK));
    OK(inotify_add_watch(events, "all/low", IN_MODIFY));
    OK(flock(reader, LOCK_EX));
    OK(flock(OK(open("bottom/low/file", O_RDONLY)), LOCK_EX | LOCK_NB));
    int writer = OK(open("all/low/file", O_WRONLY | O_APPEND));
    FAILS(flock(writer, LOCK_EX | LOCK_NB), EAGAIN);
    EQ(write(writer, "er", 2), 2);
    OK(close(writer));
    SAME(get("upper/low/file"), "lower");
    SAME(get("bottom/low/file"), "low");
    EQ(status("all/low/file").st_ino, before.st_ino);
    EQ(status("upper/low/file").st_uid, 3);
    EQ(status("all/low").st_mtim.tv_nsec, folder.st_mtim.tv_nsec);
    EQ(getxattr("all/low/file", "trusted.kept", NULL, 0), 1);
    char text[64];
    CHECK(read(events, text, sizeof text) > 0);
    OK(unlink("all/low/file"));
    EQ(read(reader, text, sizeof text), 5);
    CHECK(is_whiteout("upper/low/file"));
    OK(chmod("all/both/a", 0600));
    EQ(status("bottom/both/a").st_mode, S_IFREG | 0644);
    SAME(get("upper/both/a"), "bottom");
}

static void folders_of_lower_layers_stay(void) {
    make_layers();
    FAILS(rename("all/low", "all/moved"), EXDEV);
    FAILS(rmdir("all/low"), ENOTEMPTY);
    OK(rename("all/low/file", "all/file"));
    int folder = OK(open("all/low", O_DIRECTORY));
    OK(rmdir("all/low"));
    FAILS(mkdirat(folder, "x", 0755), ENOENT);
    CHECK(is_whiteout("upper/low"));
    OK(mkdir("all/low", 0755));
    EQ(getxattr("upper/low", "trusted.overlay.opaque", NULL, 0), 1);
    OK(rename("all/low", "all/moved"));
    SAME(listing("all"), ". .. both file moved opaque ");
}

static void bad_options_are_refused(void) {
    FOLDERS("a", "b", "c", "c/inner", "d", "all");
    FAILS(OVERLAY("all", "upperdir=b,workdir=d"), EINVAL);
    FAILS(OVERLAY("all", "lowerdir=a"), EINVAL);
    FAILS(OVERLAY("all", "lowerdir=a,upperdir=b"), EINVAL);
    FAILS(OVERLAY("all", "lowerdir=a:absent"), ENOENT);
    FAILS(OVERLAY("all", "lowerdir=a:b,nonsense"), EINVAL);
    FAILS(OVERLAY("all", "lowerdir=a,upperdir=c,workdir=c/inner"), EINVAL);
    FAILS(OVERLAY("all", "lowerdir=c/inner,upperdir=c,workdir=d"), ELOOP);
    FAILS(OVERLAY("all", "lowerdir=a:a"), ELOOP);
    OK(OVERLAY("all", "lowerdir=a:b"));
    FAILS(mkdir("all/x", 0755), EROFS);
}

static const char *random_path(const char *under) {
    static char paths[2][64];
    static int next;
    char *path = strcpy(paths[next ^= 1], under);
    for (int depth = 1 + draw(2) + draw(2) * draw(2); depth--;) sprintf(path + strlen(path), "/%c", 'a' + draw(3));
    return path;
}

static int remove_tree(const char *path) {
    for (char name = 'a', child[64]; name <= 'c' && exists(path); name++) sprintf(child, "%s/%c", path, name), remove_tree(child);
    return errno = remove(path) ? errno : 0;
}

static int change_at_random(const char *under, int step) {
    const char *path = random_path(under), *other = random_path(under);
    int fd;
    errno = 0;
    switch (draw(15)) {
    case 0 ... 2: case 10: case 11: mkdir(path, 0755); break;
    case 3: if ((fd = open(path, O_WRONLY | O_CREAT | O_APPEND, 0644)) >= 0) dprintf(fd, "%d,", step), close(fd), errno = 0; break;
    case 4: truncate(path, 2); break;
    case 5: unlink(path); break;
    case 6: rmdir(path); break;
    case 7: chmod(path, 0700 + step % 8); break;
    case 8: link(path, other); break;
    case 9: renameat2(AT_FDCWD, path, AT_FDCWD, other, RENAME_EXCHANGE); break;
    case 12: remove_tree(path); break;
    default: rename(path, other);
    }
    return errno;
}

static void print_tree(const char *path) {
    struct stat found;
    if (lstat(path, &found)) return;
    printf("%s %o %s\n", path, found.st_mode, S_ISDIR(found.st_mode) ? listing(path) : get(path));
    for (char name = 'a', child[64]; name <= 'c'; name++) sprintf(child, "%s/%c", path, name), print_tree(child);
}

// Each round's upper layer becomes a lower layer of the next, as in an image.
static void random_changes(void) {
    FOLDERS("work", "all", "0");
    for (int step = 0; step < 60; step++) change_at_random("0", step);
    char lowers[512] = "0", options[600], before[512];
    for (int round = 1; round < 40; round++) {
        OK(mkdir(PATH("%d", round), 0755));
        sprintf(options, "lowerdir=%s,upperdir=%d,workdir=work,index=off,redirect_dir=off", lowers, round);
        OK(OVERLAY("all", options));
        print_tree("all");
        for (int step = 0; step < 50; step++) printf("%d ", change_at_random("all", step));
        print_tree("all");
        OK(umount("all"));
        snprintf(lowers, sizeof lowers, "%d:%.400s", round, strcpy(before, lowers));
    }
}

int main(void) {
    RUN_ALONE(layers_show_through);
    RUN_ALONE(a_change_copies_a_file_up);
    RUN_ALONE(folders_of_lower_layers_stay);
    RUN_ALONE(bad_options_are_refused);
    RUN_ALONE(random_changes);
}
