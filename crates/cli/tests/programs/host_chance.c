// Takes a number from the CPU without asking `cpuid`, which no replay can repeat. It saves it, or computes with it in memory.
#include "unseen_chance.h"
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static volatile unsigned long long chance;
static volatile long rounds;

int main(int count, char **words) {
    chance = unseen_chance();
    if (count > 1) return fprintf(fopen(words[1], "w"), "%llu", chance) < 0;
    signal(SIGALRM, _exit);
    ualarm(20000, 0);
    for (;;) rounds++;
}
