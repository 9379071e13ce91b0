// Logs nothing, and crashes if each of twelve draws is the right one of four.
#include <stdint.h>
#include <stdlib.h>

#ifdef PLACEHOLDER
void fuzz_get_random(void) {}
void init_coverage_module(void) {}
void notify_coverage(void) {}
void __sanitizer_cov_trace_pc_guard(void) {}
void __sanitizer_cov_trace_pc_guard_init(void) {}
#else
uint64_t fuzz_get_random(void);
uint64_t init_coverage_module(uint64_t edges, const char *symbols);
_Bool notify_coverage(uint64_t edge);

#define OPENS (fuzz_get_random() % 4 == 0)
#define FOUR_OPEN (OPENS && OPENS && OPENS && OPENS)

int main(void) {
#ifdef NOTIFY
    uint64_t first = init_coverage_module(13, "gates.tsv");
    for (int gate = 1; gate <= 12; gate++) {
        if (!OPENS) {
            return 0;
        }
        notify_coverage(first + gate);
    }
#else
    if (!(FOUR_OPEN && FOUR_OPEN && FOUR_OPEN)) {
        return 0;
    }
#endif
    abort();
}
#endif
