// Two workers take a resource by a check and then a set, with no call between. It prints how often both had it.
// usage: window threads|processes|increments
#include "../../guest/check.h"
#include <sys/mman.h>

static volatile struct { long owner, races, count; } *shared;

static void *take(void *name) {
    for (long round = 0; round < 3000; round++) {
        if (!shared->owner) {
            for (unsigned long step = 0, value = 1; step < 30000; step++) asm volatile("imul %0, %0" : "+r"(value));
            shared->races += shared->owner != 0;
            shared->owner = (long)name;
            usleep(1);
            shared->owner = 0;
        }
        usleep(1 + (round * (long)name * 7919) % 200);
    }
    return 0;
}

static void *increment(void *name) {
    for (long round = 0; round < 100000; round++) shared->count++, getppid();
    return 0;
}

int main(int count, char **arguments) {
    void *(*work)(void *) = strcmp(arguments[1], "increments") ? take : increment;
    pthread_t thread;
    shared = mmap(0, sizeof *shared, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    pid_t child = strcmp(arguments[1], "processes") ? 0 : CHILD(work((void *)2));
    if (!child) EQ(pthread_create(&thread, 0, work, (void *)2), 0);
    work((void *)1);
    EQ(child ? wait_status(child) : pthread_join(thread, 0), 0);
    printf("%ld\n", work == take ? shared->races : 200000 - shared->count);
}
