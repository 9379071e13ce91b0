// The calls of reboot(2) that leave the machine up.
#include "../check.h"
#include <sched.h>
#include <sys/reboot.h>

static void wrong_calls_are_refused(void) {
    FAILS(syscall(SYS_reboot, 1, 672274793, RB_AUTOBOOT, 0), EINVAL);
    FAILS(syscall(SYS_reboot, 0xfee1dead, 1, RB_AUTOBOOT, 0), EINVAL);
    FAILS(reboot(7), EINVAL);
    OK(reboot(RB_DISABLE_CAD));
    OK(setuid(1000));
    FAILS(reboot(RB_AUTOBOOT), EPERM);
    FAILS(open("/proc/sysrq-trigger", O_WRONLY), EACCES);
}

static void a_container_only_ends(void) {
    int commands[] = {RB_AUTOBOOT, RB_POWER_OFF, RB_HALT_SYSTEM, RB_ENABLE_CAD};
    for (int nth = 0; nth < 4; nth++) {
        pid_t runtime = CHILD({
            OK(unshare(CLONE_NEWPID));
            printf("%d\n", wait_status(CHILD(wait_status(CHILD(FAILS(reboot(commands[nth]), EINVAL))), _exit(3))));
        });
        EQ(wait_status(runtime), 0);
    }
}

int main(void) {
    RUN_APART(wrong_calls_are_refused);
    RUN(a_container_only_ends);
}
