// Takes a number from the CPU without asking `cpuid`, which no replay can repeat. It saves it, or computes with it in memory.
#include <immintrin.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static unsigned long long chance;
static volatile long rounds;

int main(int count, char **words) {
    while (!_rdrand64_step(&chance)) {}
    if (count > 1) return fprintf(fopen(words[1], "w"), "%llu", chance) < 0;
    signal(SIGALRM, _exit);
    ualarm(20000, 0);
    for (;;) rounds++;
}
