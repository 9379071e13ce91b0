// A loop among more mappings than a host allows. Its rounds differ only in a count in shared memory, which a signal prints.
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <unistd.h>

enum { COUNT = 64000 };

static volatile char *pages[COUNT];
static volatile int *rounds;

static void *shared_page(int protection) { return mmap(NULL, 4096, protection, MAP_SHARED | MAP_ANONYMOUS, -1, 0); }

static void report(int signal) {
    dprintf(1, "%d\n", *rounds);
    _exit(0);
}

int main(void) {
    if (write(open("/proc/sys/vm/max_map_count", O_WRONLY), "262144", 6) != 6) return 2;
    for (int nth = 0; nth < COUNT; nth++) pages[nth] = shared_page(PROT_READ);
    rounds = shared_page(PROT_READ | PROT_WRITE);
    signal(SIGVTALRM, report);
    setitimer(ITIMER_VIRTUAL, &(struct itimerval){.it_value = {.tv_sec = 1, .tv_usec = 500000}}, NULL);
    for (;;) {
        ++*rounds;
        for (int nth = 0; nth < COUNT; nth++) (void)*pages[nth];
    }
}
