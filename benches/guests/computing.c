// A fixed amount of computing with no calls, or with `wake`, a process that wakes every 2 ms.
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static uint64_t dice = 1;

static uint32_t roll(void) { return (dice = dice * 6364136223846793005 + 1) >> 33; }

static int compare(const void *one, const void *other) { return *(const int *)one - *(const int *)other; }

int main(int count, char **words) {
    enum { SORTED = 12000000, SCATTERED = 32 << 20 };
    while (!strcmp(words[1], "wake")) usleep(2000);
    if (!strcmp(words[1], "registers")) {
        for (long round = 0; round < 2000000000; round++) roll();
    } else if (!strcmp(words[1], "sort")) {
        int *numbers = malloc(SORTED * sizeof *numbers);
        for (int nth = 0; nth < SORTED; nth++) numbers[nth] = roll();
        qsort(numbers, SORTED, sizeof *numbers, compare);
    } else {
        volatile uint64_t *counts = calloc(SCATTERED, sizeof *counts);
        for (long round = 0; round < 200000000; round++) counts[roll() % SCATTERED]++;
    }
    return dice == 0;
}
