// Corners of calls that few programs reach.
#include "check.h"
#include <linux/capability.h>
#include <sys/mman.h>
#include <sys/resource.h>

static void the_first_process_has_capabilities_to_read(void) {
    struct __user_cap_data_struct sets[2];
    OK(syscall(SYS_capget, &(struct __user_cap_header_struct){_LINUX_CAPABILITY_VERSION_3, 1}, sets));
    EQ(sets->effective & ~sets->permitted, 0);
}

// Programs probe for advice with no pages.
static void advice_is_checked_before_its_pages(void) {
    OK(madvise(NULL, 0, MADV_DONTNEED));
    OK(madvise(NULL, 0, MADV_WIPEONFORK));
    FAILS(madvise(NULL, 4096, MADV_NORMAL), ENOMEM);
    for (int *unknown = (int[]){-1, 5, 7, 12345, 0}; *unknown; unknown++) {
        FAILS(madvise(NULL, 0, *unknown), EINVAL);
        FAILS(madvise(NULL, 4096, *unknown), EINVAL);
    }
}

static volatile sig_atomic_t warnings;
static void note_warning(int signal) { warnings++; }

static void soft_limit_after(int count, int seconds) {
    struct rlimit limit;
    while (warnings < count) {}
    OK(getrlimit(RLIMIT_CPU, &limit));
    EQ(limit.rlim_cur, seconds);
    EQ(limit.rlim_max, 100);
}

static void each_warning_raises_the_soft_cpu_limit(void) {
    signal(SIGXCPU, note_warning);
    OK(setrlimit(RLIMIT_CPU, &(struct rlimit){1, 100}));
    // A timer of the program's own does not.
    timer_t timer;
    OK(timer_create(CLOCK_PROCESS_CPUTIME_ID, &(struct sigevent){.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGXCPU}, &timer));
    OK(timer_settime(timer, 0, &(struct itimerspec){.it_value = timespec_of(MS)}, NULL));
    soft_limit_after(1, 1);
    soft_limit_after(2, 2);
    soft_limit_after(3, 3);
}

int main(void) {
    RUN(the_first_process_has_capabilities_to_read);
    RUN(advice_is_checked_before_its_pages);
    RUN_APART(each_warning_raises_the_soft_cpu_limit);
}
