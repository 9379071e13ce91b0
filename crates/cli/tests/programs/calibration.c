// Finds how many rounds take a microsecond, as some runtimes do at their start. Each try is sized by what the last ones took.
#include "../guest/check.h"

static void double_until_it_shows(void) {
    for (long long rounds = 16, took_ns = 0; took_ns <= 1000; rounds *= 2) {
        CHECK(rounds < 10000);
        long long began_ns = now_ns(CLOCK_MONOTONIC);
        for (int round = 0; round < rounds; round++) __builtin_ia32_pause();
        took_ns = now_ns(CLOCK_MONOTONIC) - began_ns;
    }
}

int main(void) {
    double_until_it_shows();
    for (int measurement = 0; measurement < 8; measurement++) {
        long long all = 0, next = 28;
        for (long long began_ns = now_ns(CLOCK_MONOTONIC), took_ns = 0; took_ns < 1000;) {
            CHECK(next < 10000);
            for (int round = 0; round < next; round++) __builtin_ia32_pause();
            took_ns = now_ns(CLOCK_MONOTONIC) - began_ns, all += next;
            next = all * (1000 - took_ns) / took_ns + 4;
        }
    }
}
