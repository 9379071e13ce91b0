// Random programs, in which workers take private memory, shared memory and a tmpfs's in turn. Those that are killed must be
// the ones that a model kills, which charges page by page.
//
// The arguments are how many programs to draw, and `member` if the limit is the member's own and not a group's.
#include "cgroups.h"
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>

#define PAGE 4096L
#define MIB (1L << 20)
#define LIMIT (32 * MIB)
// Linux charges up to this much beside the pages, and a size can be off by as much. A step that this could decide is not drawn.
#define DOUBT (2 * MIB)
#define MOST_WORKERS 4
#define MOST_STEPS 12
#define ROOM (MOST_STEPS * 2 * LIMIT)

// AGAIN uses shared memory that another has filled, and OUTSIDE is an append by a process that no limit holds.
enum kind { PRIVATE, SHARED, APPEND, MAPPED, AGAIN, FREE, OUTSIDE, KINDS, PING = KINDS };
enum way { STORES, ONE_CALL, POPULATE, WAYS };

struct step { int worker, kind, way; long at, bytes; };

struct model {
    long limit, lasting, own[MOST_WORKERS], size[MOST_WORKERS];
    int living, is_unsure;
};

static int is_member, file, zeroes, own_kills, other_kills;
static char *pool, *view, *source;
static uint64_t dice;

static long below(long count) {
    dice = dice * 6364136223846793005 + 1442695040888963407;
    return (dice >> 33) % count;
}

static int lives(const struct model *model, int worker) { return model->living >> worker & 1; }

static long used(const struct model *model) {
    long bytes = model->lasting;
    for (int worker = 0; worker < MOST_WORKERS; worker++) bytes += lives(model, worker) * model->own[worker];
    return bytes;
}

static void kill_largest(struct model *model) {
    int victim = __builtin_ctz(model->living);
    for (int other = 0; other < MOST_WORKERS; other++)
        if (lives(model, other) && model->size[other] > model->size[victim]) victim = other;
    model->living &= ~(1 << victim);
    for (int other = 0; other < MOST_WORKERS; other++)
        model->is_unsure |= lives(model, other) && model->size[other] + DOUBT > model->size[victim];
}

static void predict(struct model *model, struct step step) {
    int worker = step.worker, is_file = step.kind == APPEND || step.kind == MAPPED;
    int is_charged = step.kind == PRIVATE || step.kind == SHARED || (is_file && !is_member);
    if (step.kind == FREE) model->size[worker] -= model->own[worker], model->own[worker] = 0;
    for (long done = 0; done < step.bytes && step.kind != FREE && step.kind != OUTSIDE; done += PAGE) {
        while (is_charged && lives(model, worker) && used(model) + PAGE > model->limit) kill_largest(model);
        if (!lives(model, worker)) return;
        *(step.kind == PRIVATE ? &model->own[worker] : &model->lasting) += is_charged * PAGE;
        model->size[worker] += step.kind == APPEND ? 0 : PAGE;
    }
    // A victim leaves as much room under either limit. So where a step fills that to the last page, the two agree on a tie.
    model->is_unsure |= is_charged && model->limit == LIMIT && used(model) == LIMIT;
}

static void fill(char *memory, struct step step) {
    if (step.way == ONE_CALL) EQ(read(zeroes, memory, step.bytes), step.bytes);
    else if (step.way == POPULATE) OK(madvise(memory, step.bytes, MADV_POPULATE_WRITE));
    else memset(memory, 1, step.bytes);
}

static void work(int line) {
    char *heap = OK(mmap(NULL, ROOM, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0));
    for (struct step step; read(line, &step, sizeof step) == sizeof step; OK(write(line, "", 1))) switch (step.kind) {
        case PRIVATE: fill(heap + step.at, step); break;
        case SHARED: case AGAIN: fill(pool + step.at, step); break;
        case MAPPED: fill(view + step.at, step); break;
        case APPEND: EQ(pwrite(file, source, step.bytes, step.at), step.bytes); break;
        case FREE: OK(madvise(heap, ROOM, MADV_DONTNEED));
    }
}

// Says whether the worker lives to answer.
static int ask(int line, struct step step) { return send(line, &step, sizeof step, MSG_NOSIGNAL) > 0 && read(line, &(char){0}, 1) == 1; }

static void try(int seed) {
    const char *group = format("drawn%d", seed);
    dice = seed, below(1);
    int count = 2 + below(MOST_WORKERS - 1), lines[MOST_WORKERS], ends[2];
    pid_t workers[MOST_WORKERS];
    if (!is_member) OK(mkdir(group, 0755)), PUT(format("%s/memory.max", group), "%ld", LIMIT);
    file = OK(open("/dev/shm/drawn", O_RDWR | O_CREAT, 0600));
    OK(ftruncate(file, ROOM));
    view = OK(mmap(NULL, ROOM, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0));
    pool = OK(mmap(NULL, ROOM, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0));
    for (int nth = 0; nth < count; nth++) {
        OK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends));
        workers[nth] = CHILD(if (!is_member) join(group); PUT("/proc/self/oom_score_adj", "0"); work(ends[1]));
        close(ends[1]);
        CHECK(ask(lines[nth] = ends[0], (struct step){.kind = PING}));
    }
    struct model models[2] = {{LIMIT, .living = (1 << count) - 1}, {LIMIT - DOUBT, .living = (1 << count) - 1}};
    struct step filled = {0};
    long file_bytes = 0;
    printf("%d:", seed);
    for (int steps = 0, draws = 0; steps < MOST_STEPS && draws < 200 && models[0].living; draws++) {
        struct step step = {.at = steps * 2 * LIMIT};
        step.worker = below(count), step.kind = below(KINDS), step.way = below(WAYS);
        step.bytes = (1 + below(below(5) ? 14 : 63)) * MIB;
        // A large worker that holds still is what another's growth should kill.
        if (step.bytes < 8 * MIB && !below(4)) step.kind = PRIVATE, step.bytes += 14 * MIB;
        if (step.kind == AGAIN) step.at = filled.at, step.bytes = step.worker == filled.worker ? 0 : filled.bytes;
        long more_file_bytes = step.kind == APPEND || step.kind == MAPPED || step.kind == OUTSIDE ? step.bytes : 0;
        int before = models[0].living;
        if (!lives(models, step.worker) || !step.bytes || file_bytes + more_file_bytes > (is_member ? LIMIT - DOUBT : 4 * LIMIT)) continue;
        struct model next[2] = {models[0], models[1]};
        predict(next, step), predict(next + 1, step);
        if (next[0].living != next[1].living || next[0].is_unsure || next[1].is_unsure) continue;
        memcpy(models, next, sizeof models), steps++, file_bytes += more_file_bytes;
        if (step.kind == SHARED || step.kind == AGAIN) filled = step.kind == SHARED && lives(models, step.worker) ? step : (struct step){0};

        printf(" %d%c%d/%ld", step.worker, "psamgfo"[step.kind], step.way, step.bytes / MIB), fflush(stdout);
        if (step.kind == OUTSIDE) EQ(pwrite(file, source, step.bytes, step.at), step.bytes);
        else ask(lines[step.worker], step);
        int living = 0;
        for (int nth = 0; nth < count; nth++) living |= ask(lines[nth], (struct step){.kind = PING}) << nth;
        EQ(living, models[0].living);
        own_kills += !lives(models, step.worker), other_kills += ((before ^ living) & ~(1 << step.worker)) != 0;
        if (living != before) printf("=%x", living);
    }
    puts("");
    for (int nth = 0; nth < count; nth++) end(workers[nth]), close(lines[nth]);
    OK(munmap(view, ROOM)), OK(munmap(pool, ROOM)), close(file), OK(unlink("/dev/shm/drawn"));
}

int main(int count, char **arguments) {
    int programs = count > 1 ? atoi(arguments[1]) : 16;
    is_member = count > 2;
    start_in_root();
    prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0);
    PUT("/proc/self/oom_score_adj", "-1000");
    zeroes = OK(open("/dev/zero", O_RDONLY));
    source = OK(mmap(NULL, 2 * LIMIT, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    for (int seed = 0; seed < programs; seed++) try(seed);
    // This one has a worker use shared memory that is there already, while its group is at the limit.
    if (programs <= 312) try(312);
    CHECK(own_kills >= programs / 3 && other_kills >= programs / 3);
}
