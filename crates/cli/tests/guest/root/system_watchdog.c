// The watchdog's interface. If it fired, the test would not end.
#include "../check.h"
#include <linux/watchdog.h>
#include <sys/ioctl.h>

static int ask(int fd, unsigned long request) {
    int value;
    return OK(ioctl(fd, request, &value)), value;
}

static void it_describes_itself(void) {
    struct watchdog_info info;
    int fd = OK(open("/dev/watchdog", O_RDWR));
    FAILS(open("/dev/watchdog0", O_WRONLY), EBUSY);
    OK(ioctl(fd, WDIOC_GETSUPPORT, &info));
    printf("%s %x %d %d\n", info.identity, info.options, ask(fd, WDIOC_GETTIMEOUT), ask(fd, WDIOC_GETBOOTSTATUS));
    for (int nth = 0; nth < 2; nth++) printf("%x\n", ask(fd, WDIOC_GETSTATUS));
    FAILS(ioctl(fd, WDIOC_SETTIMEOUT, &(int){0}), EINVAL);
    FAILS(ioctl(fd, WDIOC_SETTIMEOUT, &(int){65536}), EINVAL);
    FAILS(ioctl(fd, WDIOC_GETTIMELEFT, &(int){0}), EOPNOTSUPP);
    FAILS(ioctl(fd, WDIOC_GETTEMP, &(int){0}), ENOTTY);
    FAILS(read(fd, &info, 1), EINVAL);
    printf("%d\n", ioctl(fd, WDIOC_SETOPTIONS, &(int){0}));
    EQ(write(fd, "aVb", 3), 3);
    printf("%x\n", ask(fd, WDIOC_GETSTATUS));
    close(fd), sleep(70);
}

static void feeding_or_stopping_it_keeps_the_machine_up(void) {
    int fd = OK(open("/dev/watchdog", O_WRONLY));
    OK(ioctl(fd, WDIOC_SETTIMEOUT, &(int){4}));
    sleep(3), OK(write(fd, ".", 1));
    sleep(3), OK(ioctl(fd, WDIOC_KEEPALIVE, 0));
    sleep(3), close(fd);
    sleep(3), fd = OK(open("/dev/watchdog", O_WRONLY));
    OK(ioctl(fd, WDIOC_SETOPTIONS, &(int){WDIOS_DISABLECARD}));
    OK(write(fd, ".", 1)), sleep(10);
    EQ(ask(fd, WDIOC_GETTIMEOUT), 4);
    close(fd), sleep(10);
}

int main(void) {
    RUN(it_describes_itself);
    RUN(feeding_or_stopping_it_keeps_the_machine_up);
}
