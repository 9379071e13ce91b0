// Sleeps in a second thread, and then makes the mistake that its argument names.
#include "../guest/check.h"

static int *volatile cell;

static void *work(void *mistake) {
    sleep_ms(60000);
    *cell = 1;
    return 0;
}

int main(int argc, char **argv) {
    pthread_t thread;
    cell = malloc(sizeof *cell);
    pthread_create(&thread, 0, work, 0);
    if (!strcmp(argv[1], "race")) *cell = 2;
    pthread_join(thread, 0);
    if (!strcmp(argv[1], "overflow")) cell[1] = 3;
    if (!strcmp(argv[1], "leak")) for (int i = 0; i < 100; i++) cell = malloc(sizeof *cell);
}
