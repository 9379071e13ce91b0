// As gates.c, with the calls that an instrumentor would add.
package main

/*
#cgo LDFLAGS: -lvoidstar
#include <stdbool.h>
#include <stdint.h>
uint64_t fuzz_get_random(void);
uint64_t init_coverage_module(uint64_t edges, const char *symbols);
bool notify_coverage(uint64_t edge);
*/
import "C"

import "time"

func main() {
	first := C.init_coverage_module(4, C.CString("gates.sym.tsv"))
	for round := 0; round < 50; round++ {
		for gate := C.uint64_t(1); C.fuzz_get_random()%64 == 11*gate; gate++ {
			C.notify_coverage(first + gate)
			if gate == 4 {
				panic("the planted bug")
			}
		}
		time.Sleep(100 * time.Millisecond)
	}
}
