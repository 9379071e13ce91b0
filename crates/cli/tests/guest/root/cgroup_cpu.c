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
    // So does what removed groups used.
    OK(rmdir("capped/inner"));
    CHECK(used_ms("capped") > before_ms + 50);
}

static void rivals_share_by_weight(void) {
    const char *groups[] = {"heavy", "light", "light/first", "light/second"};
    for (int at = 0; at < 4; at++) OK(mkdir(groups[at], 0755));
    PUT("heavy/cpu.weight", "300"), PUT("light/cgroup.subtree_control", "+cpu"), PUT("light/second/cpu.weight", "400");
    // More threads earn a group nothing. One outside any group weighs as much as a group does by default.
    pid_t rivals[] = {CHILD_IN("heavy", compute()), CHILD_IN("light/first", compute()), CHILD_IN("light/first", compute()),
                      CHILD_IN("light/second", compute()), CHILD(compute())};
    long long before_ms[4], start_ns = now_ns(CLOCK_MONOTONIC), percent[4];
    for (int at = 0; at < 4; at++) before_ms[at] = used_ms(groups[at]);
    sleep_ms(1000);
    for (int at = 0; at < 4; at++) percent[at] = (used_ms(groups[at]) - before_ms[at]) * 100 * MS / (now_ns(CLOCK_MONOTONIC) - start_ns);
    BETWEEN(percent[0], 55, 65), BETWEEN(percent[1], 16, 24), BETWEEN(percent[2], 2, 6), BETWEEN(percent[3], 12, 20);
    for (int at = 0; at < 5; at++) end(rivals[at]);
}

int main(void) {
    start_in_root();
    RUN(a_quota_binds_all_below_it);
    RUN(rivals_share_by_weight);
}
