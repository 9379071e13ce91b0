// Relatives take turns at random operations on a file and on their private mappings of it. A model says what Linux shows.
// Arguments: the file, a seed, the rounds, the operations in each, and the milliseconds of sleep after each.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <semaphore.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

enum { PAGE = 4096, PAGES = 80, BYTES = PAGES * PAGE, PROCESSES = 4, KINDS = 40, BOTH = PROT_READ | PROT_WRITE };

static struct model {
    unsigned short chance[3];
    long step, size, kinds;
    char file[BYTES];
    sem_t end;
    int is_right;
    struct view {
        sem_t turn;
        int is_alive;
        char protection[PAGES], is_own[PAGES], own[BYTES];
    } views[PROCESSES];
} *all;
static struct view *mine;
static char *private, *shared, buffer[BYTES];
static int file, read_only;

#define NOTE(format, ...) (getenv("TRACE") && dprintf(1, "%ld [%td] " format "\n", all->step, mine - all->views, __VA_ARGS__))
#define CHECK(claim) ((claim) ? 0 : fail(#claim))
static int fail(const char *claim) {
    dprintf(1, "step %ld of process %td: not %s\n", all->step, mine - all->views, claim);
    sem_post(&all->end);
    _exit(1);
}

static void crashed(int signal) { fail(strsignal(signal)); }
static long below(long end) { return nrand48(all->chance) % end; }
static long least(long one, long other) { return one < other ? one : other; }
static int allows(long page, int access) { return page * PAGE < all->size && mine->protection[page] & access; }

static void look(long page) {
    const char *expected = (mine->is_own[page] ? mine->own : all->file) + page * PAGE;
    if (!allows(page, BOTH)) CHECK(access(private + page * PAGE, F_OK) && errno == EFAULT);
    if (allows(page, PROT_READ) && memcmp(private + page * PAGE, expected, PAGE)) {
        dprintf(1, "page %ld is %s\n", page, mine->is_own[page] ? "its own" : "the file's");
        fail("as on Linux");
    }
}

static char *own(long at) {
    long page = at / PAGE;
    if (!mine->is_own[page]) memcpy(mine->own + page * PAGE, all->file + page * PAGE, PAGE);
    mine->is_own[page] = 1;
    return mine->own + at;
}

static void write_file(const char *from, long at, long len) {
    memcpy(buffer, from, len);
    CHECK(pwrite(file, from, len, at) == len);
    memcpy(all->file + at, buffer, len);
    if (at + len > all->size) all->size = at + len;
}

static void map(long page, long pages, int protection) {
    char *start = private + page * PAGE;
    CHECK(mmap(start, pages * PAGE, protection, MAP_PRIVATE | MAP_FIXED, below(2) ? file : read_only, page * PAGE) == start);
    memset(mine->protection + page, protection, pages);
    memset(mine->is_own + page, 0, pages);
}

static void operate(void) {
    static char bytes[BYTES];
    long kind = below(KINDS), at = below(BYTES), page = at / PAGE, pages = least(1 + below(below(4) ? 3 : 40), PAGES - page);
    long len = least(1 + below(pages * PAGE), BYTES - at);
    // A page that is written with zeroes is easily taken for one that was never written.
    char byte = below(3) ? below(256) : 0;
    int protection = (int[]){PROT_NONE, PROT_READ, PROT_READ, PROT_WRITE, PROT_READ | PROT_EXEC, BOTH | PROT_EXEC, BOTH, BOTH}[below(8)];
    struct view *other = all->views + below(PROCESSES);
    while (!(all->kinds >> kind & 1)) kind = below(KINDS);
    switch (kind) {
    case 0 ... 7:
        if (allows(page, PROT_WRITE)) private[at] = *own(at) = byte;
        break;
    case 8:
        if (allows(page, PROT_WRITE)) memset(own(page * PAGE), byte, PAGE), memset(private + page * PAGE, byte, PAGE);
        break;
    case 9:
        if (allows(page, PROT_WRITE)) *own(at) = all->file[0], CHECK(pread(file, private + at, 1, 0) == 1);
        break;
    case 10 ... 14: write_file(memset(bytes, byte, len), at, len); break;
    case 15:
        if (allows(page, PROT_READ)) write_file(private + page * PAGE, page * PAGE, PAGE);
        break;
    case 16:
        if (!shared) shared = mmap(0, BYTES, BOTH, MAP_SHARED, file, 0);
        if (at < all->size) shared[at] = all->file[at] = byte;
        break;
    case 17 ... 18:
        all->size = below(2) ? BYTES : below(2) ? at : page * PAGE;
        CHECK(ftruncate(file, all->size) == 0);
        memset(all->file + all->size, 0, BYTES - all->size);
        page = (all->size + PAGE - 1) / PAGE;
        for (int nth = 0; nth < PROCESSES; nth++) memset(all->views[nth].is_own + page, 0, PAGES - page);
        break;
    case 19:
        CHECK(fallocate(file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, at, len) == 0);
        memset(all->file + at, 0, len);
        break;
    case 20 ... 22:
        CHECK(mprotect(private + page * PAGE, pages * PAGE, protection) == 0);
        memset(mine->protection + page, protection, pages);
        break;
    case 23 ... 24:
        CHECK(madvise(private + page * PAGE, pages * PAGE, MADV_DONTNEED) == 0);
        memset(mine->is_own + page, 0, pages);
        break;
    case 25: map(page, pages, protection); break;
    case 26:
        if (other->is_alive) break;
        *other = *mine;
        sem_init(&other->turn, 1, 0);
        if (!fork()) return (void)(mine = other);
        sem_wait(&mine->turn);
        break;
    case 27:
        if (other == mine || !other->is_alive) break;
        mine->is_alive = 0;
        sem_post(&other->turn);
        _exit(0);
    case 28: CHECK(fdatasync(file) == 0); break;
    case 29 ... 31:
        if (other->is_alive) sem_post(&other->turn), sem_wait(&mine->turn);
        break;
    default:
        for (long nth = 0; nth < pages; nth++) look(page + nth);
    }
    (void)NOTE("kind %ld page %ld+%ld at %ld+%ld byte %d prot %d size %ld", kind, page, pages, at, len, byte, protection, all->size);
}

int main(int, char **arguments) {
    long rounds = atol(arguments[3]), operations = atol(arguments[4]);
    file = open(arguments[1], O_RDWR | O_CREAT, 0600), read_only = open(arguments[1], O_RDONLY);
    all = mmap(0, sizeof *all, BOTH, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    mine = all->views;
    all->chance[1] = atoi(arguments[2]), all->size = read(file, all->file, BYTES), mine->is_alive = 1;
    sem_init(&all->end, 1, 0), sem_init(&mine->turn, 1, 0);
    // Each seed leaves half of the kinds out, so that what one kind undoes can pile up.
    all->kinds = below(1 << 20) << 20 | below(1 << 20) | 1L << (KINDS - 1);
    pid_t first = fork();
    if (first) return sem_wait(&all->end), kill(-first, SIGKILL), !all->is_right;
    setpgid(0, 0), signal(SIGCHLD, SIG_IGN), signal(SIGSEGV, crashed), signal(SIGBUS, crashed);
    private = mmap(0, BYTES, 0, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    map(0, PAGES, below(4) ? BOTH : PROT_READ);
    while (++all->step <= rounds * operations) {
        if (all->step % operations == 0) usleep(atol(arguments[5]) * 1000);
        operate();
    }
    for (long page = 0; page < PAGES; page++) look(page);
    all->is_right = 1;
    sem_post(&all->end);
}
