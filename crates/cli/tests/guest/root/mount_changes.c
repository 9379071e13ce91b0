// Changes to a mount that stands: mount_setattr, and what refuses a remount or an unmount.
#include "mounts.h"
#include <sys/socket.h>
#include <sys/un.h>

#define SET(path, flags, ...) mount_setattr(AT_FDCWD, path, flags, &(struct mount_attr){__VA_ARGS__}, 32)

static void two_mounts(void) {
    FOLDERS("a");
    OK(TMPFS("a", 0, NULL));
    FOLDERS("a/inner", "a/plain");
    OK(TMPFS("a/inner", MS_NOSUID, NULL));
}

static void show_flags(void) {
    for (const char **path = (const char *[]){"a", "a/inner", NULL}; *path; path++) {
        const char *line = mount_line(*path);
        printf("%s %.*s%s\n", *path, (int)strcspn(line, " "), line, strstr(line, " shared:") ? " shared" : "");
    }
}

static void a_tree_changes_whole_or_not_at_all(void) {
    two_mounts();
    int writer = OK(open("a/inner/file", O_WRONLY | O_CREAT, 0644));
    FAILS(SET("a", AT_RECURSIVE, .attr_set = MOUNT_ATTR_RDONLY | MOUNT_ATTR_NODEV), EBUSY);
    show_flags();
    OK(SET("a", 0, .attr_set = MOUNT_ATTR_RDONLY));
    show_flags();
    OK(close(writer));
    OK(SET("a", AT_RECURSIVE, .attr_set = MOUNT_ATTR_RDONLY | MOUNT_ATTR_NOEXEC, .propagation = MS_SHARED));
    show_flags();
    FAILS(open("a/inner/file", O_WRONLY), EROFS);
    OK(SET("a", AT_RECURSIVE, .attr_clr = MOUNT_ATTR_RDONLY | MOUNT_ATTR_NOSUID, .propagation = MS_PRIVATE));
    put("a/inner/file", "written");
    show_flags();
}

static void each_flag_is_set_and_cleared(void) {
    two_mounts();
    int folder = OK(open("a", O_PATH));
    for (uint64_t bit = 1; bit; bit <<= 1) {
        struct mount_attr set = {.attr_set = bit, .userns_fd = -1}, clear = {.attr_clr = bit};
        if (mount_setattr(folder, "", AT_EMPTY_PATH, &set, sizeof set)) EQ(errno, EINVAL);
        else show_flags(), OK(mount_setattr(folder, "", AT_EMPTY_PATH, &clear, sizeof clear));
    }
    for (int rule = MOUNT_ATTR_STRICTATIME; rule >= 0; rule -= MOUNT_ATTR_NOATIME) {
        OK(SET("a", 0, .attr_set = rule, .attr_clr = MOUNT_ATTR__ATIME));
        show_flags();
    }
}

static void bad_requests_are_refused(void) {
    two_mounts();
    uint64_t longer[5] = {MOUNT_ATTR_NODEV, [4] = 1};
    OK(SET("missing", 0, 0));
    FAILS(SET("missing", 0, .attr_set = MOUNT_ATTR_NODEV), ENOENT);
    FAILS(SET("a/plain", 0, .attr_set = MOUNT_ATTR_NODEV), EINVAL);
    FAILS(SET("a", 1, 0), EINVAL);
    FAILS(SET("a", 0, .attr_clr = MOUNT_ATTR_NOATIME), EINVAL);
    FAILS(SET("a", 0, .propagation = MS_SHARED | MS_SLAVE), EINVAL);
    FAILS(mount_setattr(AT_FDCWD, "a", 0, (void *)longer, 31), EINVAL);
    FAILS(mount_setattr(AT_FDCWD, "a", 0, (void *)longer, sizeof longer), E2BIG);
    FAILS(mount_setattr(AT_FDCWD, "a", 0, NULL, 32), EFAULT);
    OK(setuid(1));
    FAILS(SET("a", 0, .attr_set = MOUNT_ATTR_NODEV), EPERM);
}

static void a_bound_socket_holds_its_mount(void) {
    two_mounts();
    int bound = OK(socket(AF_UNIX, SOCK_STREAM, 0));
    OK(bind(bound, (void *)&(struct sockaddr_un){AF_UNIX, "a/inner/socket"}, sizeof(struct sockaddr_un)));
    FAILS(umount("a/inner"), EBUSY);
    OK(close(bound));
    OK(umount("a/inner"));
}

static void an_overlay_with_no_upper_layer_stays_read_only(void) {
    FOLDERS("top", "bottom", "both");
    OK(mount("overlay", "both", "overlay", 0, "lowerdir=top:bottom"));
    FAILS(mount(NULL, "both", NULL, MS_REMOUNT, NULL), EROFS);
    OK(mount(NULL, "both", NULL, MS_REMOUNT | MS_RDONLY, NULL));
    OK(SET("both", 0, .attr_clr = MOUNT_ATTR_RDONLY));
    FAILS(mkdir("both/new", 0755), EROFS);
}

int main(void) {
    RUN_ALONE(a_tree_changes_whole_or_not_at_all);
    RUN_ALONE(each_flag_is_set_and_cleared);
    RUN_ALONE(bad_requests_are_refused);
    RUN_ALONE(a_bound_socket_holds_its_mount);
    RUN_ALONE(an_overlay_with_no_upper_layer_stays_read_only);
}
