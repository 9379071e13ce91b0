// The native methods of Gates.java.
#include <stdbool.h>
#include <stdint.h>

uint64_t fuzz_get_random(void);
uint64_t init_coverage_module(uint64_t edges, const char *symbols);
bool notify_coverage(uint64_t edge);

uint64_t Java_Gates_register(void *env, void *class, uint64_t edges) {
    return init_coverage_module(edges, "gates.sym.tsv");
}

void Java_Gates_reach(void *env, void *class, uint64_t edge) {
    notify_coverage(edge);
}

uint64_t Java_Gates_draw(void) {
    return fuzz_get_random();
}
