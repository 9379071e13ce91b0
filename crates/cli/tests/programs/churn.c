// Makes and ends processes and threads without a break, and checks that none of their work is lost or done twice.
#include "../guest/check.h"
#include <sys/mman.h>

static volatile int finished;

// Keeps a count in a floating-point register, across every preemption and fork.
static void *count(void *unused) {
    long double counted = 0;
    long expected = 0;
    while (!finished) counted += 1, expected++;
    EQ(counted, expected);
    return NULL;
}

int main(void) {
    int file = OK(open("/count", O_RDWR | O_CREAT, 0600));
    OK(ftruncate(file, 4096));
    long *on_disk = OK(mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0));
    long *in_memory = OK(mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
    pthread_t counter;
    pthread_create(&counter, NULL, count, NULL);
    for (long round = 1, read_back; now_ns(CLOCK_MONOTONIC) < 100 * MS; round++) {
        pid_t execs = CHILD(++*on_disk; execl("/bin/true", "true", NULL); _exit(1));
        pid_t exits = CHILD(++*in_memory), killed = CHILD(pause());
        OK(kill(killed, SIGKILL));
        CHECK(wait_status(execs) == 0 && wait_status(exits) == 0 && wait_status(killed) == SIGKILL);
        OK(fsync(file));
        EQ(pread(file, &read_back, sizeof read_back, 0), sizeof read_back);
        CHECK(read_back == round && *in_memory == round);
    }
    finished = 1;
    pthread_join(counter, NULL);
}
