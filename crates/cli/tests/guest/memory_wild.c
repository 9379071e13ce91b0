// What a program does to itself at addresses that it never mapped.
#include "check.h"
#include <sys/resource.h>
#include <sys/time.h>

static void a_bad_index_into_the_stack_is_fatal(void) {
    static volatile long indexes[] = {8400000, 16777215, 0x12345678, 0x41414141, INT32_MAX, UINT32_MAX};
    OK(setrlimit(RLIMIT_CORE, &(struct rlimit){0, 0}));
    for (int nth = 0; nth < sizeof indexes / sizeof *indexes; nth++) {
        CHECK(WIFSIGNALED(wait_status(CHILD(volatile int table[16]; table[indexes[nth]] = 1; (void)table))));
        CHECK(WIFSIGNALED(wait_status(CHILD(volatile long table[16]; table[2 * indexes[nth]] = 1; (void)table))));
    }
}

static void call_the_vsyscall_page(void) {
    long (*const call[])(void *, void *) = {(void *)0xffffffffff600000, (void *)0xffffffffff600400, (void *)0xffffffffff600800};
    struct timeval now;
    unsigned cpu = -1;
    time_t before = time(NULL), stored;
    EQ(call[0](&now, NULL), 0);
    time_t returned = call[1](&stored, NULL);
    CHECK(before <= now.tv_sec && now.tv_sec <= time(NULL) + 1);
    CHECK(before <= stored && stored == returned && stored <= time(NULL));
    EQ(call[2](&cpu, NULL), 0);
    CHECK(cpu < sysconf(_SC_NPROCESSORS_CONF));
}

// A Linux may have been built without that page.
static void the_vsyscall_page_answers(void) {
    int status = wait_status(CHILD(call_the_vsyscall_page()));
    CHECK(status == 0 || (WTERMSIG(status) == SIGSEGV && access("/run/lockstep/branch", F_OK) < 0));
    EQ(WTERMSIG(wait_status(CHILD(((void (*)(void))0xffffffffff600004)()))), SIGSEGV);
}

int main(void) {
    RUN(a_bad_index_into_the_stack_is_fatal);
    RUN(the_vsyscall_page_answers);
}
