// A loop among many mappings counts in a register and in memory, and a signal ends it. It says whether they agree.
#include "unseen_chance.h"
#include <signal.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

static volatile long in_memory, stop;
static char litter[1 << 20];

static void end(int signal) { stop = 1; }

int main(void) {
    long in_register = 0;
    for (int nth = 0; nth < 11000; nth++) mmap(NULL, 4096, nth % 2 ? PROT_READ : PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    // As a CPU of another model would, it leaves bytes that no replay has, and never uses them.
    asm volatile("call unseen_chance; mov %%rax, (%0); xor %%eax, %%eax" ::"r"(&litter[sizeof litter / 2]) : "rax", "memory");
    signal(SIGALRM, end);
    ualarm(20000, 0);
    asm volatile("1: inc %0; incq (%1); cmpq $0, (%2); je 1b" : "+r"(in_register) : "r"(&in_memory), "r"(&stop) : "memory");
    puts(in_register == in_memory ? "equal" : "unequal");
}
