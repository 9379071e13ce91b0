// A control group's share of the CPU.
#include "cgroups.h"

#define BETWEEN(value, least, most) ({ long long value_ = (value); \
    if (value_ < (least) || value_ > (most)) FAIL("%s is %lld, not %d to %d", #value, value_, least, most); })

static void compute(void) {
    for (;; getppid())
        for (volatile int count = 0; count < 20000; count++);
}

static long long used_ms(const char *group) { return field(format("%s/cpu.stat", group), "usage_usec") / 1000; }

static void a_quota_binds_all_below_it(void) {
    OK(mkdir("capped", 0755)), OK(mkdir("capped/inner", 0755));
    PUT("capped/cpu.max", "10000 100000");
    pid_t first = CHILD_IN("capped/inner", compute()), second = CHILD_IN("capped/inner", compute());
    long long start_ns = now_ns(CLOCK_MONOTONIC);
    sleep_ms(1000);
    BETWEEN(used_ms("capped/inner") * 100 * MS / (now_ns(CLOCK_MONOTONIC) - start_ns), 8, 14);
    BETWEEN(field("capped/cpu.stat", "nr_throttled"), 7, 14);
    BETWEEN(field("capped/cpu.stat", "throttled_usec") / 1000, 600, 1300);
    long long before_ms = used_ms("capped");
    PUT("capped/cpu.max", "max");
    sleep_ms(100);
    CHECK(used_ms("capped") - before_ms > 50);
    end(first), end(second);
    // What ended processes used stays.
    CHECK(used_ms("capped") > before_ms + 50);
    CHECK(used_ms(".") >= used_ms("capped"));
}

int main(void) {
    start_in_root();
    RUN(a_quota_binds_all_below_it);
}
