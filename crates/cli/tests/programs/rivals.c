// A thread's share depends only on those with which it competes. usage: rivals NAME [CROWDS]
#include "../guest/check.h"
#include <pthread.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>

enum { GROUPS = 4, MOST_WORKERS = 24 };

// It is bound to one CPU. One that naps does so after each 40 µs of work.
static struct worker {
    int group, nice, cpu, nap_us, pid;
    volatile long long had_ns, longest_wait_ns;
} *workers;
static int count, weights[GROUPS];

static void put(int group, const char *name, int number) {
    char path[64];
    sprintf(path, "/sys/fs/cgroup/%d/%s", group, name);
    int file = OK(open(path, O_WRONLY));
    OK(dprintf(file, "%d", number)), close(file);
}

static void weigh(int group, int weight) {
    char path[64];
    sprintf(path, "/sys/fs/cgroup/%d", group), mkdir(path, 0755);
    int file = OK(open("/sys/fs/cgroup/cgroup.subtree_control", O_WRONLY));
    OK(write(file, "+cpu", 4)), close(file);
    put(group, "cpu.weight", weights[group] = weight);
}

static void work(struct worker *self) {
    for (long long last_ns = now_ns(CLOCK_MONOTONIC);;) {
        for (long long end_ns = self->had_ns + 40000; (self->had_ns = now_ns(CLOCK_THREAD_CPUTIME_ID)) < end_ns;) {}
        if (self->nap_us) usleep(self->nap_us);
        long long wait_ns = now_ns(CLOCK_MONOTONIC) - last_ns;
        if (wait_ns > self->longest_wait_ns) self->longest_wait_ns = wait_ns;
        last_ns += wait_ns;
    }
}

// A group that has no weight stands for the root.
static void add(int group, int niceness, int cpu, int nap_us) {
    struct worker *new = &workers[count++];
    *new = (struct worker){group, niceness, cpu, nap_us};
    int pid = OK(fork());
    if (!pid) {
        unsigned long mask = 1ul << cpu;
        OK(sched_setaffinity(0, sizeof mask, (cpu_set_t *)&mask)), OK(nice(niceness));
        if (weights[group]) put(group, "cgroup.procs", 0);
        work(new);
    }
    new->pid = pid;
}

static double weight_of(struct worker *it) {
    double weight = 1;
    for (int step = 0; step < it->nice; step++) weight /= 1.25;
    return weight;
}

// If all on its CPU were always busy.
static double fair_share(struct worker *it) {
    double threads = 0, groups = 0;
    unsigned seen = 0;
    for (struct worker *other = workers; other < workers + count; other++) {
        if (other->cpu != it->cpu) continue;
        if (other->group == it->group) threads += weight_of(other);
        if (!(seen >> other->group & 1)) groups += weights[other->group];
        seen |= 1 << other->group;
    }
    return weight_of(it) / threads * (groups ? weights[it->group] / groups : 1);
}

// Each busy worker has about its share, or more. None waits much longer than it takes to earn a few slices.
static void expect_shares(long for_ms) {
    long long before_ns[MOST_WORKERS], began_ns = now_ns(CLOCK_MONOTONIC);
    for (int at = 0; at < count; at++) before_ns[at] = workers[at].had_ns;
    sleep_ms(for_ms);
    double passed_ns = now_ns(CLOCK_MONOTONIC) - began_ns;
    for (struct worker *it = workers; it < workers + count; it++) {
        double had_ns = it->had_ns - before_ns[it - workers], share = fair_share(it);
        if ((!it->nap_us && had_ns < 0.8 * share * passed_ns - 6 * MS) || it->longest_wait_ns > 15 * MS / share) {
            for (struct worker *any = workers; any < workers + count; any++)
                fprintf(stderr, "group %d of weight %d, niceness %d, CPU %d, naps of %d us: %.3f for %.3f, waited %lld ms\n",
                        any->group, weights[any->group], any->nice, any->cpu, any->nap_us,
                        (any->had_ns - before_ns[any - workers]) / passed_ns, fair_share(any), any->longest_wait_ns / MS);
            FAIL("worker %d was wronged", (int)(it - workers));
        }
    }
    while (count) OK(kill(workers[--count].pid, SIGKILL)), OK(waitpid(workers[count].pid, 0, 0));
}

static void niceness_counts_beside_a_light_group(void) {
    weigh(0, 1), weigh(1, 100), add(0, 0, 0, 0), add(1, 0, 0, 0), add(1, 5, 0, 0);
    sleep_ms(100), expect_shares(400);
}

static void nappers_take_turns_beside_a_light_group(void) {
    weigh(0, 1), weigh(1, 100), add(0, 0, 0, 0);
    for (int at = 0; at < 8; at++) add(1, 0, 0, 100);
    sleep_ms(100), add(1, 0, 0, 0), expect_shares(400);
}

static void a_waiting_thread_joins_a_slower_group(void) {
    weigh(0, 100), weigh(1, 100), add(0, 0, 0, 0), add(1, 10, 0, 0), add(1, 10, 0, 0);
    sleep_ms(300);
    for (int at = 1; at < 3; at++) put(workers[at].group = 0, "cgroup.procs", workers[at].pid);
    expect_shares(400);
}

// Returns once a worker has had another slice, and its rivals have the CPU again.
static void await_slice(struct worker *it) {
    for (long long had_ns = it->had_ns; it->had_ns < had_ns + MS / 2;) sleep_ms(1);
    sleep_ms(5), it->longest_wait_ns = 0;
}

static void a_group_made_heavier_owes_little(void) {
    weigh(0, 1), weigh(1, 1000), add(0, 0, 0, 0), add(1, 0, 0, 0);
    await_slice(workers), weigh(0, 1000), expect_shares(100);
}

static void a_thread_made_less_nice_owes_little(void) {
    add(0, 19, 0, 0), add(0, 0, 0, 0), add(0, 0, 0, 0), await_slice(workers);
    OK(setpriority(PRIO_PROCESS, workers->pid, workers->nice = 0)), expect_shares(100);
}

static void *tick(void *unused) {
    for (;;) {
        long long at_ns = (now_ns(CLOCK_MONOTONIC) / (50 * MS) + 1) * 50 * MS;
        clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &(struct timespec){at_ns / (1000 * MS), at_ns % (1000 * MS)}, 0);
        for (long long end_ns = now_ns(CLOCK_THREAD_CPUTIME_ID) + 30000; now_ns(CLOCK_THREAD_CPUTIME_ID) < end_ns;) {}
    }
    return unused;
}

// They all wake at one instant, before their group has had anything, and each job fits in a short slice.
static void a_group_of_tickers_leaves_its_sibling_a_share(void) {
    weigh(0, 100), weigh(1, 100), put(0, "cgroup.procs", 0);
    for (int at = 0; at < 1000; at++) EQ(pthread_create(&(pthread_t){0}, 0, tick, 0), 0);
    add(1, 0, 0, 0), sleep_ms(100);
    long long before_ns = workers->had_ns, began_ns = now_ns(CLOCK_MONOTONIC);
    sleep_ms(500);
    long long percent = 100 * (workers->had_ns - before_ns) / (now_ns(CLOCK_MONOTONIC) - began_ns);
    if (percent < 45 || percent > 55) FAIL("the busy group had %lld%%", percent);
}

static void niceness_counts_beside_a_crowded_cpu(void) {
    for (int at = 0; at < 20; at++) add(0, 0, 0, 0);
    add(0, 0, 1, 0), add(0, 5, 1, 0), sleep_ms(100), expect_shares(300);
}

static void weights_count_beside_a_group_on_another_cpu(void) {
    weigh(0, 100), weigh(1, 100), weigh(2, 1000), add(0, 0, 0, 0), add(1, 0, 1, 0), add(2, 0, 1, 0);
    sleep_ms(50), expect_shares(300);
}

// Each group keeps to one CPU, so that the shares are plain.
static void drawn_crowds_get_their_shares(int crowds) {
    for (srand(1); crowds--;) {
        for (int group = 0; group < GROUPS; group++) {
            weigh(group, (int[]){5, 30, 100, 500}[rand() % 4]);
            for (int cpu = rand() % 2, left = 1 + rand() % 3; left--;) {
                int niceness = rand() % 8;
                add(group, niceness, cpu, rand() % 3 ? 0 : 50 << rand() % 6);
            }
        }
        sleep_ms(50), expect_shares(250);
    }
}

int main(int argument_count, char **arguments) {
    workers = mmap(0, MOST_WORKERS * sizeof *workers, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
#define OFFER(check, ...) if (!strcmp(arguments[1], #check)) return check(__VA_ARGS__), 0
    OFFER(niceness_counts_beside_a_light_group);
    OFFER(nappers_take_turns_beside_a_light_group);
    OFFER(a_waiting_thread_joins_a_slower_group);
    OFFER(a_group_made_heavier_owes_little);
    OFFER(a_thread_made_less_nice_owes_little);
    OFFER(a_group_of_tickers_leaves_its_sibling_a_share);
    OFFER(niceness_counts_beside_a_crowded_cpu);
    OFFER(weights_count_beside_a_group_on_another_cpu);
    OFFER(drawn_crowds_get_their_shares, argument_count > 2 ? atoi(arguments[2]) : 4);
    return 2;
}
