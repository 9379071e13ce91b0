// Stores to protected pages of shared memory after a long sleep, and prints the error code of each fault.
#include "../guest/check.h"
#include <sys/mman.h>
#include <ucontext.h>

static volatile long long error_code;

static void open_page(int signal, siginfo_t *info, void *context) {
    error_code = ((ucontext_t *)context)->uc_mcontext.gregs[REG_ERR];
    OK(mprotect(info->si_addr, 4096, PROT_READ | PROT_WRITE));
}

static volatile char *used_page(int protection) {
    char *page = OK(mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
    *page = 1;
    OK(mprotect(page, 4096, protection));
    return page;
}

int main(void) {
    OK(sigaction(SIGSEGV, &(struct sigaction){.sa_sigaction = open_page, .sa_flags = SA_SIGINFO}, NULL));
    volatile char *read_only = used_page(PROT_READ), *closed = used_page(PROT_NONE);
    sleep(120);
    *read_only = 2;
    printf("read-only %lld\n", error_code);
    *closed = 2;
    printf("closed %lld\n", error_code);
}
