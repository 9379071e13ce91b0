// The capabilities that a program gets from its file. Each case prints them, for the two kernels to be compared.
#include "cgroups.h"
#include <linux/capability.h>
#include <sys/auxv.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/sendfile.h>
#include <sys/xattr.h>

#define NAME "security.capability"
#define BIND (1 << CAP_NET_BIND_SERVICE)
#define RAW (1 << CAP_NET_RAW)
#define AS(uid, ...) EQ(wait_status(CHILD(__VA_ARGS__; OK(setuid(uid)); execl("copy", "copy", "show", NULL); printf("%m\n"))), 0)

static int give(unsigned flags, unsigned permitted, unsigned inheritable) {
    return setxattr("copy", NAME, &(struct vfs_cap_data){VFS_CAP_REVISION_2 | flags, {{permitted, inheritable}}}, XATTR_CAPS_SZ_2, 0);
}

static void pass_on(unsigned inheritable) {
    struct __user_cap_header_struct header = {_LINUX_CAPABILITY_VERSION_3};
    struct __user_cap_data_struct sets[2];
    OK(syscall(SYS_capget, &header, sets));
    sets[0].inheritable = inheritable;
    OK(syscall(SYS_capset, &header, sets));
}

int main(int count, char **arguments) {
    if (count > 1) {
        struct __user_cap_data_struct sets[2];
        OK(syscall(SYS_capget, &(struct __user_cap_header_struct){_LINUX_CAPABILITY_VERSION_3}, sets));
        return printf("%x %x %lu\n", sets[0].permitted, sets[0].effective, getauxval(AT_SECURE)), 0;
    }
    int copy = OK(creat("copy", 0755)), own = OK(open("/proc/self/exe", O_RDONLY));
    while (OK(sendfile(copy, own, NULL, 1 << 30)));
    close(copy);
    AS(1000);
    OK(give(0, BIND, RAW));
    AS(1000), AS(1000, pass_on(RAW)), AS(1000, OK(prctl(PR_CAPBSET_DROP, CAP_NET_BIND_SERVICE))), AS(0);
    OK(give(VFS_CAP_FLAGS_EFFECTIVE, BIND, 0));
    AS(1000), AS(1000, OK(prctl(PR_CAPBSET_DROP, CAP_NET_BIND_SERVICE)));
    AS(1000, OK(unshare(CLONE_NEWNS)); OK(mount(NULL, "/", NULL, MS_REMOUNT | MS_BIND | MS_NOSUID, NULL)); OK(chdir("/work")));
    OK(chmod("copy", 04755));
    AS(1000);
    FAILS(setxattr("copy", NAME, "nonsense", 8, 0), EINVAL);
    EQ(wait_status(CHILD(OK(setuid(1000)); FAILS(give(0, RAW, 0), EPERM))), 0);
    OK(chown("copy", 1, 1));
    FAILS(getxattr("copy", NAME, NULL, 0), ENODATA);
    OK(give(0, BIND, 0));
    OK(write(OK(open("copy", O_WRONLY | O_APPEND)), "", 1));
    FAILS(getxattr("copy", NAME, NULL, 0), ENODATA);
}
