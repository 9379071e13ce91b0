// Threads in nested groups over several CPUs, against a model of Linux's shares. usage: nested_crowds NAME [CROWDS [SEED]]
#include "../guest/check.h"
#include <sched.h>
#include <sys/mman.h>
#include <sys/stat.h>

enum { MOST_GROUPS = 129, MOST_WORKERS = 32, ROOT = 0 };

// One that naps does so after each 40 µs of work.
static struct worker {
    int group, nice, cpus, nap_us, pid;
    volatile long long had_ns, seen_ns, longest_wait_ns;
    double share;
} *workers;
static struct { int parent, weight; char path[512]; } groups[MOST_GROUPS] = {{-1, 0, "/sys/fs/cgroup"}};
static int count, group_count = 1, cpu_count, all_cpus;

#define EACH_WORKER(it) for (struct worker *it = workers; it < workers + count; it++)
#define EACH_CHILD(it, group) for (int it = 1; it < group_count; it++) if (groups[it].parent == group)

static void put(int group, const char *name, const char *format, int number) {
    char path[600];
    sprintf(path, "%s/%s", groups[group].path, name);
    int file = OK(open(path, O_WRONLY));
    OK(dprintf(file, format, number)), close(file);
}

static int add_group(int parent, int weight) {
    int new = group_count++;
    groups[new].parent = parent, groups[new].weight = weight;
    sprintf(stpcpy(groups[new].path, groups[parent].path), "/%d", new);
    OK(mkdir(groups[new].path, 0755));
    put(parent, "cgroup.subtree_control", "+cpu", 0), put(new, "cpu.weight", "%d", weight);
    return new;
}

static void work(struct worker *self) {
    for (;;) {
        for (long long end_ns = self->had_ns + 40000; (self->had_ns = now_ns(CLOCK_THREAD_CPUTIME_ID)) < end_ns;) {}
        if (self->nap_us) usleep(self->nap_us);
        long long wait_ns = now_ns(CLOCK_MONOTONIC) - self->seen_ns;
        if (wait_ns > self->longest_wait_ns) self->longest_wait_ns = wait_ns;
        self->seen_ns += wait_ns;
    }
}

static void add(int group, int niceness, int cpus, int nap_us) {
    struct worker *new = &workers[count++];
    *new = (struct worker){group, niceness, cpus, nap_us, .seen_ns = now_ns(CLOCK_MONOTONIC)};
    int pid = OK(fork());
    if (!pid) {
        OK(sched_setaffinity(0, sizeof(long), (cpu_set_t *)&(long){cpus}));
        put(group, "cgroup.procs", "0", 0), nice(niceness), work(new);
    }
    new->pid = pid;
}

static double weight_of(struct worker *it) {
    double weight = 100;
    for (int step = 0; step < abs(it->nice); step++) weight *= it->nice < 0 ? 1.25 : 0.8;
    return weight;
}

static int threads_in(int group) {
    int threads = 0;
    EACH_WORKER(it) threads += it->group == group;
    EACH_CHILD(child, group) threads += threads_in(child);
    return threads;
}

// With no affinities, CPUs are divided by weight, and what a thread cannot use goes to the rest.
static void share_freely(int group, double cpus) {
    double low = 0, high = 1000;
#define PART(weight, most) ((weight) * high < (most) ? (weight) * high : (most))
    for (int round = 0; round < 60; round++) {
        double sum = 0, above = high;
        high = (low + high) / 2;
        EACH_WORKER(it) if (it->group == group) sum += PART(weight_of(it), 1);
        EACH_CHILD(child, group) sum += PART(groups[child].weight, threads_in(child));
        if (sum < cpus) low = high, high = above;
    }
    EACH_WORKER(it) if (it->group == group) it->share = PART(weight_of(it), 1);
    EACH_CHILD(child, group) share_freely(child, PART(groups[child].weight, threads_in(child)));
}

static double weight_on(int group, int cpus);

static double load_on(int group, int cpus) {
    double load = 0;
    EACH_WORKER(it) if (it->group == group && it->cpus & cpus) load += weight_of(it);
    EACH_CHILD(child, group) load += weight_on(child, cpus);
    return load;
}

// Linux divides a group's weight among CPUs by its load on each.
static double weight_on(int group, int cpus) {
    if (!threads_in(group)) return 0;
    return groups[group].weight * (cpus == all_cpus ? 1 : load_on(group, cpus) / load_on(group, all_cpus));
}

// What a thread has if all that want one of these CPUs are on the same.
static double share_on(struct worker *it, int cpus) {
    double share = weight_of(it) / load_on(it->group, cpus);
    for (int group = it->group; group != ROOT; group = groups[group].parent)
        share *= weight_on(group, cpus) / load_on(groups[group].parent, cpus);
    return share;
}

// The model takes all to be busy. Where affinities overlap, Linux's shares depend on its balancer, and this is the least.
static void model_shares(void) {
    int are_free = 1, are_bound = 1;
    EACH_WORKER(it) are_free &= it->cpus == all_cpus, are_bound &= !(it->cpus & (it->cpus - 1));
    if (are_free) share_freely(ROOT, cpu_count);
    else EACH_WORKER(it) it->share = share_on(it, are_bound ? it->cpus : all_cpus);
}

// Each busy worker has this part of its share, but for a few slices. None waits much longer than it takes to earn a few.
static void expect_shares(double part, long for_ms) {
    long long before_ns[MOST_WORKERS];
    model_shares(), sleep_ms(50);
    long long began_ns = now_ns(CLOCK_MONOTONIC);
    EACH_WORKER(it) before_ns[it - workers] = it->had_ns;
    sleep_ms(for_ms);
    long long ended_ns = now_ns(CLOCK_MONOTONIC);
    int wronged = -1;
    EACH_WORKER(it) {
        double had_ns = it->had_ns - before_ns[it - workers];
        long long wait_ns = ended_ns - it->seen_ns > it->longest_wait_ns ? ended_ns - it->seen_ns : it->longest_wait_ns;
        printf("%s of weight %d, niceness %d, CPUs %x, naps of %d us: %.3f for %.3f, waited %lld ms\n", groups[it->group].path,
               groups[it->group].weight, it->nice, it->cpus, it->nap_us, had_ns / (ended_ns - began_ns), it->share, wait_ns / MS);
        if ((!it->nap_us && had_ns < part * it->share * (ended_ns - began_ns) - 12 * MS) || wait_ns > 30 * MS / it->share)
            wronged = it - workers;
    }
    if (wronged >= 0 && !getenv("SURVEY")) FAIL("worker %d was wronged", wronged);
    printf("wronged %d\n\n", wronged), fflush(stdout);
    EACH_WORKER(it) OK(kill(it->pid, SIGKILL));
    while (count) OK(waitpid(workers[--count].pid, 0, 0));
    while (group_count > 1) OK(rmdir(groups[--group_count].path));
}

static void a_group_on_two_cpus_leaves_its_sibling_a_share(void) {
    int pod = add_group(ROOT, 100), other = add_group(ROOT, 100), x = add_group(pod, 100), y = add_group(pod, 100);
    add(other, 0, 1, 500), add(y, 0, 2, 0), add(y, 0, 1, 0), add(x, 0, 1, 0), expect_shares(0.9, 500);
}

static void a_group_on_two_cpus_divides_its_weight(void) {
    int light = add_group(ROOT, 100), heavy = add_group(ROOT, 300);
    add(light, 0, 1, 0), add(light, 0, 2, 0), add(heavy, 0, 2, 0), expect_shares(0.95, 500);
    int spread = add_group(ROOT, 100), other = add_group(ROOT, 100);
    for (int at = 0; at < 4; at++) add(spread, 19, 2, 0);
    add(spread, 0, 1, 0), add(other, 0, 1, 0), expect_shares(0.95, 500);
}

static void a_heavy_group_keeps_its_cpus(void) {
    for (int round = 0; round < 2; round++) {
        int light = add_group(ROOT, round ? 100 : 1), heavy = add_group(ROOT, round ? 200 : 10000);
        for (int at = 0; at < 4; at++) add(light, 0, all_cpus, 0);
        add(heavy, 0, all_cpus, 0), add(heavy, 0, all_cpus, 0), expect_shares(0.95, 500);
    }
}

static void niceness_counts_beside_a_group(void) {
    for (int niceness = 19; niceness >= -10; niceness -= 29)
        add(add_group(ROOT, 100), 0, 1, 0), add(ROOT, niceness, 1, 0), expect_shares(0.95, 500);
}

static void bound_threads_do_not_make_up_for_their_past(void) {
    add(ROOT, 0, 1, 0), add(ROOT, 0, 1, 0), add(ROOT, 0, 3, 0), sleep_ms(600);
    for (int at = 0; at < 4; at++) add(ROOT, 0, 3, 0);
    // The model gives each a seventh of one CPU, and they have two.
    expect_shares(1.95, 1000);
}

// The ticker ends all slices at once, so the group often gets two CPUs together.
static void a_napper_leaves_its_neighbour_a_share(void) {
    int group = add_group(ROOT, 100);
    add(group, 0, all_cpus, 20), add(group, 0, all_cpus, 0), add(ROOT, 0, all_cpus, 200);
    for (int at = 0; at < 4; at++) add(ROOT, 0, all_cpus, 0);
    expect_shares(0.95, 1000);
}

static void the_deepest_group_has_its_share(void) {
    while (group_count < MOST_GROUPS) add_group(group_count - 1, 100);
    add(MOST_GROUPS - 1, 0, 1, 0), add(MOST_GROUPS - 1, 0, 1, 500), add(ROOT, 0, 1, 0), expect_shares(0.9, 300);
}

static int draw_free(void) { return all_cpus; }
static int draw_bound(void) { return 1 << rand() % cpu_count; }
static int draw_any(void) { return 1 + rand() % all_cpus; }

static void draw_crowds(int crowds, int (*draw_cpus)(void), double part) {
    while (crowds--) {
        for (int left = rand() % 6; left--;) add_group(rand() % group_count, (int[]){5, 39, 100, 100, 500}[rand() % 5]);
        for (int left = 3 + rand() % 10; left;) {
            int group = rand() % group_count, is_leaf = 1, niceness = rand() % 2 ? 0 : rand() % 15 - 5, cpus = draw_cpus();
            EACH_CHILD(child, group) is_leaf = 0;
            if (is_leaf || group == ROOT) add(group, niceness, cpus, rand() % 3 ? 0 : 50 << rand() % 6), left--;
        }
        expect_shares(part, 500);
    }
}

static void drawn_free_crowds(int crowds) { draw_crowds(crowds, draw_free, 0.85); }
static void drawn_bound_crowds(int crowds) { draw_crowds(crowds, draw_bound, 0.85); }
static void drawn_mixed_crowds(int crowds) { draw_crowds(crowds, draw_any, 0.85); }

int main(int argument_count, char **arguments) {
    int crowds = argument_count > 2 ? atoi(arguments[2]) : 8;
    srand(argument_count > 3 ? atoi(arguments[3]) : 1);
    cpu_count = sysconf(_SC_NPROCESSORS_ONLN), all_cpus = (1 << cpu_count) - 1;
    workers = mmap(0, MOST_WORKERS * sizeof *workers, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
#define OFFER(check, ...) if (!strcmp(arguments[1], #check)) return check(__VA_ARGS__), 0
    OFFER(a_group_on_two_cpus_leaves_its_sibling_a_share);
    OFFER(a_group_on_two_cpus_divides_its_weight);
    OFFER(a_heavy_group_keeps_its_cpus);
    OFFER(niceness_counts_beside_a_group);
    OFFER(bound_threads_do_not_make_up_for_their_past);
    OFFER(a_napper_leaves_its_neighbour_a_share);
    OFFER(the_deepest_group_has_its_share);
    OFFER(drawn_free_crowds, crowds);
    OFFER(drawn_bound_crowds, crowds);
    OFFER(drawn_mixed_crowds, crowds);
    return 2;
}
