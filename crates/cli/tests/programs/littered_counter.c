// A loop whose registers repeat, and that counts its outer rounds in memory. As a CPU of another model would, it leaves
// bytes that no replay has: in the page of the count if its first argument is `near`, and otherwise in the next.
// Unless a second has it print the count, only its state shows where it was preempted.
#include "unseen_chance.h"
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static volatile uint64_t stop;
static _Alignas(4096) uint64_t pages[2][512];

static void *watch(void *unused) {
    for (int look = 0; look < 12; look++) usleep(10000);
    stop = 1;
    return NULL;
}

int main(int count, char **words) {
    uint64_t *litter = &pages[strcmp(words[1], "near") != 0][1];
    pthread_t watcher;
    asm volatile("call unseen_chance; mov %%rax, (%0); xor %%eax, %%eax" ::"r"(litter) : "rax", "memory");
    pthread_create(&watcher, NULL, watch, NULL);
    asm volatile("1: mov $4000000, %%eax; 2: dec %%eax; jnz 2b; incq (%0); movb $0, 8(%1); cmpq $0, (%2); je 1b" ::"r"(pages), "r"(litter), "r"(&stop)
                 : "rax", "memory");
    if (count > 2) printf("%lu\n", pages[0][0]);
}
