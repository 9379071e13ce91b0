// Writes files in common patterns, loses power, and prints what is left: on Linux and in a guest alike.
//
// A case is a line "PATTERN AGE": the power fails AGE ms after the pattern's work, or with an age of 0 in its midst.
// An outcome is that line and each file, as runs of one byte: "log=a8,_40" is 8 of 'a' and then 40 zeroes.
#include "../guest/check.h"
#include <glob.h>
#include <linux/blkpg.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/random.h>
#include <sys/stat.h>

#define RECORD 3000
#define TABLE 12288
#define PART_BYTES (16LL << 20)

static unsigned draw(unsigned bound) {
    unsigned bits;
    OK(getrandom(&bits, sizeof bits, GRND_INSECURE));
    return bits % bound;
}

static int fill(int file, char letter, size_t count) {
    char bytes[count];
    EQ(write(file, memset(bytes, letter, count), count), count);
    return file;
}

static int opened(const char *name, int flags) { return OK(open(name, O_RDWR | O_CREAT | flags, 0644)); }
static void put(const char *name, char letter, size_t count) { close(fill(opened(name, O_TRUNC), letter, count)); }
static void flush(int file) { OK(fsync(file)), close(file); }
static void flush_another(void) { flush(fill(opened("../other", O_APPEND), 'x', 1)); }
static void *flush_file(void *) { return flush(opened("file", 0)), NULL; }

static void append_lines(void) { for (int i = 0; i < 5; i++) close(fill(opened("file", O_APPEND), 'b', 8)); }
static void append_pages(void) { for (int i = 0; i < 3; i++) close(fill(opened("file", O_APPEND), 'b', RECORD)); }
static void append_beside_flush(void) { append_lines(), flush_another(); }
static void create(void) { put("new", 'b', 5000); }
static void rename_to_new(void) { put("draft", 'b', 5000), OK(rename("draft", "new")); }
static void rename_over(void) { put("draft", 'b', 5000), OK(rename("draft", "file")); }
static void rename_beside_flush(void) { rename_over(), flush_another(); }
static void remove_and_create(void) { OK(unlink("file")), put("file", 'b', 5000); }
static void rewrite(void) { put("file", 'b', 5000); }
static void overwrite(void) { fill(opened("file", 0), 'b', TABLE); }
static void preallocate(void) { int file = opened("new", 0); OK(fallocate(file, 0, 0, TABLE)), fill(file, 'b', 5000); }
static void preallocate_and_rename(void) { preallocate(), OK(rename("new", "file")); }
static void store(void) { memset(OK(mmap(0, TABLE, PROT_WRITE, MAP_SHARED, opened("file", 0), 0)), 'b', 5000); }

static void group_commit(void) {
    pthread_t flusher;
    int file = fill(opened("file", O_APPEND), 'b', RECORD);
    EQ(pthread_create(&flusher, NULL, flush_file, NULL), 0);
    usleep(20);
    fill(file, 'c', 100);
    pthread_join(flusher, NULL);
}

static void logging(void) { for (int file = opened("file", O_APPEND);;) OK(fdatasync(fill(file, 'a', RECORD))); }
static void overwriting(void) { for (int i = 0;; i++) flush(fill(opened("file", 0), "ba"[i % 2], 4 * RECORD)); }
static void logging_in_groups(void) { fork(), logging(); }
static void rewriting(void) { for (;;) put("file", 'a', 2 * RECORD), flush_another(); }
static void renaming(void) { for (;;) put("draft", 'a', 2 * RECORD), OK(rename("draft", "file")), flush_another(); }

static void replacing(void) {
    for (;;) flush(fill(opened("draft", 0), 'a', 2 * RECORD)), OK(rename("draft", "file")), flush(open(".", O_RDONLY));
}

// Each begins with a flushed "file" of so many bytes.
#define PATTERN(work, bytes) {#work, work, bytes}
static const struct pattern { const char *name; void (*work)(void); size_t bytes; } PATTERNS[] = {
    PATTERN(append_lines, 8), PATTERN(append_pages, 100), PATTERN(append_beside_flush, 8), PATTERN(create, 1),
    PATTERN(rename_to_new, 1), PATTERN(rename_over, 100), PATTERN(rename_beside_flush, 100),
    PATTERN(remove_and_create, 100), PATTERN(rewrite, 100), PATTERN(overwrite, TABLE), PATTERN(preallocate, 1),
    PATTERN(preallocate_and_rename, 100), PATTERN(store, TABLE), PATTERN(group_commit, 8),
    PATTERN(logging, RECORD), PATTERN(overwriting, 4 * RECORD),
    PATTERN(logging_in_groups, RECORD), PATTERN(rewriting, 2 * RECORD), PATTERN(renaming, 2 * RECORD),
    PATTERN(replacing, 2 * RECORD),
};

struct test_case { const struct pattern *pattern; int age_ms; };

// The case on a line of a file, going round after the last.
static struct test_case read_case(const char *path, int line) {
    char name[32];
    struct test_case found = {PATTERNS, 0};
    FILE *cases = fopen(path, "r");
    while (line >= 0) fscanf(cases, "%31s %d", name, &found.age_ms) == 2 ? (void)line-- : rewind(cases);
    fclose(cases);
    while (strcmp(found.pattern->name, name)) found.pattern++;
    return found;
}

static void prepare(struct test_case it, const char *folder) {
    OK(mkdir(folder, 0755)), OK(chdir(folder));
    put("file", 'a', it.pattern->bytes);
    put("../other", 'x', 1);
    OK(syncfs(opened("file", 0)));
}

// Endless work has got anywhere, so its runs have no lengths, and "+" stands for a part of a record.
static void describe(struct test_case it, const char *folder) {
    printf("%s %d", it.pattern->name, it.age_ms);
    OK(chdir(folder));
    for (const char **name = (const char *[]){"draft", "file", "new", NULL}; *name; name++) {
        FILE *file = fopen(*name, "r");
        if (!file) continue;
        printf(" %s=", *name);
        for (int byte = getc(file), next, count; byte != EOF; byte = next) {
            for (count = 1; (next = getc(file)) == byte;) count++;
            printf(it.age_ms ? "%c%d" : "%c", byte ? byte : '_', count);
            if (next != EOF) putchar(',');
        }
        if (!it.age_ms && ftell(file) % RECORD) putchar('+');
        fclose(file);
    }
    puts(""), fflush(stdout);
}

// As a guest's command: at each boot, describes the last case of /cases and runs the next.
static void run_in_guest(int count) {
    char folder[32];
    int counter = opened("/counter", O_APPEND), done = lseek(counter, 0, SEEK_END);
    if (done) sprintf(folder, "/%d", done - 1), describe(read_case("/cases", done - 1), folder);
    if (done == count) return;
    struct test_case it = read_case("/cases", done);
    fill(counter, 'x', 1);
    sprintf(folder, "/%d", done), prepare(it, folder);
    it.age_ms ? it.pattern->work() : (void)CHILD(it.pattern->work());
    usleep(it.age_ms ? it.age_ms * 1000 : 500 + draw(1000));
    dprintf(OK(open("/run/lockstep/fault", O_WRONLY)), "restart = \"m\"\n");
    pause();
}

// Loads the disk's driver, and says how many partitions it made. The disk begins with an unused one.
static size_t make_partitions(void) {
    glob_t modules;
    EQ(glob("/*.ko", 0, NULL, &modules), 0);
    for (char **path = modules.gl_pathv; *path; path++) OK(syscall(SYS_finit_module, open(*path, O_RDONLY), "", 0));
    mkdir("/dev", 0755), OK(mount("dev", "/dev", "devtmpfs", 0, NULL));
    int disk = OK(open("/dev/vda", O_RDONLY)), count = lseek(disk, 0, SEEK_END) / PART_BYTES - 1;
    for (int number = 1; number <= count; number++) {
        struct blkpg_partition part = {.start = number * PART_BYTES, .length = PART_BYTES, .pno = number};
        OK(ioctl(disk, BLKPG, &(struct blkpg_ioctl_arg){BLKPG_ADD_PARTITION, 0, sizeof part, &part}));
    }
    return count;
}

// As Linux's first process, with a partition for each case: runs all for one cut, and describes them at the next boot.
static void run_on_linux(int lead_ms) {
    char point[32], device[32];
    size_t count = make_partitions();
    struct test_case cases[count];
    int was_cut = 0;
    for (size_t i = 0; i < count; i++) {
        sprintf(point, "/%zu", i), sprintf(device, "/dev/vda%zu", i + 1), OK(mkdir(point, 0755));
        OK(mount(device, point, "ext4", 0, NULL)), OK(chdir(point));
        cases[i] = read_case("case", 0);
        was_cut = access("work", F_OK) == 0;
        (was_cut ? describe : prepare)(cases[i], "work");
    }
    long long cut_ms = now_ns(CLOCK_MONOTONIC) / MS + lead_ms;
    for (size_t i = 0; i < count && !was_cut; i++) {
        if (OK(fork())) continue;
        sprintf(point, "/%zu/work", i), OK(chdir(point));
        // An earlier write starts the journal's timer at some other phase.
        int age_ms = cases[i].age_ms ?: 500 + draw(500), phase_ms = cases[i].age_ms ? draw(5000) : 0;
        sleep_ms(cut_ms - age_ms - phase_ms - now_ns(CLOCK_MONOTONIC) / MS);
        fill(opened("../other", 0), 'y', 1);
        struct timespec start = timespec_of((cut_ms - age_ms) * MS);
        clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &start, NULL);
        cases[i].pattern->work();
        pause();
    }
    if (!was_cut) sleep_ms(cut_ms - now_ns(CLOCK_MONOTONIC) / MS);
    puts("cut the power"), fflush(stdout);
    pause();
}

int main(int, char **arguments) { (getpid() == 1 ? run_on_linux : run_in_guest)(atoi(arguments[1])); }
