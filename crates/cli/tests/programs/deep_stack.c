// Goes ever deeper into its first stack, in bursts that are preempted, while another thread prints the size that it is shown.
// With an argument it reads its own code too, so that a replay runs too far and has to go back.
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

extern const volatile unsigned char __executable_start[], etext[];
static volatile unsigned long sum;
static volatile int looks;

static void *look(void *unused) {
    for (long pages; !usleep(700); looks++) {
        FILE *sizes = fopen("/proc/self/statm", "r");
        if (!sizes || fscanf(sizes, "%ld", &pages) != 1 || fclose(sizes)) exit(1);
        printf("%ld\n", pages);
    }
    return NULL;
}

static int __attribute__((noinline)) descend(int frames, int reads_code) {
    volatile char room[20000];
    room[0] = 1;
    for (int round = 0; round < 50; round++)
        for (const volatile unsigned char *at = __executable_start; at < etext; at++) sum = sum * 31 + (reads_code ? *at : 1);
    return frames ? descend(frames - 1, reads_code) + room[0] : 0;
}

int main(int count, char **words) {
    pthread_t thread;
    pthread_create(&thread, NULL, look, NULL);
    descend(200, count > 1);
    return looks < 3;
}
