// Goes ever deeper into its first stack, in bursts that are preempted, and prints the size that it is shown after each.
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>

static volatile int ticks;

static void *tick(void *unused) {
    while (!usleep(2000)) ticks++;
    return NULL;
}

static void __attribute__((noinline)) work_at(long depth) {
    volatile unsigned long room[depth / sizeof(long)];
    room[0] = 0;
    for (int end = ticks + 3; ticks < end;) room[0] = room[0] * 31 + 1;
}

int main(void) {
    pthread_t thread;
    pthread_create(&thread, NULL, tick, NULL);
    for (long depth = 200000; depth < 2000000; depth += 200000) {
        long pages;
        work_at(depth);
        FILE *sizes = fopen("/proc/self/statm", "r");
        if (!sizes || fscanf(sizes, "%ld", &pages) != 1 || fclose(sizes)) return 1;
        printf("%ld\n", pages);
    }
}
