// Logs nothing, and crashes only if four draws in a row are each the right one of 64.
#include <stdint.h>
#include <stdlib.h>

uint64_t fuzz_get_random(void);

static int draws(uint64_t wanted) {
    return fuzz_get_random() % 64 == wanted;
}

int main(void) {
    for (int round = 0; round < 50; round++) {
        if (draws(11) && draws(22) && draws(33) && draws(44)) {
            abort();
        }
    }
}
