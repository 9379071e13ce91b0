// A copy that kills a holder of memory files goes on with the room that those leave, however it copies.
#include "cgroups.h"
#include <sys/mman.h>
#include <sys/random.h>
#include <sys/sendfile.h>

#define MIB (1L << 20)
#define HELD (24 * MIB)
#define COPIED (16 * MIB)

static int source;

static char *shared(int file, long bytes) {
    if (file != -1) OK(ftruncate(file, bytes));
    return OK(mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_SHARED | (file == -1 ? MAP_ANONYMOUS : 0), file, 0));
}

static int memory_file(void) { return OK(memfd_create("", 0)); }

static void by_sendfile(void) { EQ(sendfile(memory_file(), source, &(off_t){0}, COPIED), COPIED); }
static void by_read(void) { EQ(pread(source, shared(-1, COPIED), COPIED, 0), COPIED); }
static void by_read_into_a_file(void) { EQ(pread(source, shared(memory_file(), COPIED), COPIED, 0), COPIED); }
static void by_read_of_zeroes(void) { EQ(read(OK(open("/dev/zero", O_RDONLY)), shared(-1, COPIED), COPIED), COPIED); }
static void by_getrandom(void) { EQ(getrandom(shared(-1, COPIED), COPIED, 0), COPIED); }

static void through_a_pipe(int is_spliced) {
    static char piece[64 << 10];
    int ends[2], file = memory_file();
    char *pool = shared(-1, COPIED);
    OK(pipe(ends));
    for (long done = 0; done < COPIED; done += sizeof piece) {
        EQ(write(ends[1], piece, sizeof piece), sizeof piece);
        EQ(is_spliced ? splice(ends[0], NULL, file, NULL, sizeof piece, 0) : read(ends[0], pool + done, sizeof piece), sizeof piece);
    }
}

static void by_read_of_a_pipe(void) { through_a_pipe(0); }
static void by_splice(void) { through_a_pipe(1); }

// Pages of a file that has a name outlast the holder, so then the copier is the second victim.
static void try(const char *name, void copy(void), int has_name) {
    const char *group = format("%s%d", name, has_name);
    int full[2];
    OK(mkdir(group, 0755)), PUT(format("%s/memory.max", group), "32M"), OK(pipe(full));
    pid_t holder = CHILD_IN(group,
        memset(shared(has_name ? OK(open("/dev/shm/held", O_RDWR | O_CREAT, 0600)) : memory_file(), HELD), 1, HELD);
        OK(write(full[1], "", 1)); pause());
    EQ(read(full[0], &(char){0}, 1), 1);
    EQ(wait_status(CHILD_IN(group, copy())), has_name ? SIGKILL : 0);
    EQ(wait_status(holder), SIGKILL);
    if (has_name) OK(unlink("/dev/shm/held"));
    puts(group), fflush(stdout);
}

#define TRY(copy) try(#copy, copy, 0), try(#copy, copy, 1)

int main(void) {
    start_in_root();
    source = memory_file();
    memset(shared(source, COPIED), 1, COPIED);
    TRY(by_sendfile), TRY(by_splice);
    TRY(by_read), TRY(by_read_into_a_file), TRY(by_read_of_zeroes), TRY(by_getrandom), TRY(by_read_of_a_pipe);
}
